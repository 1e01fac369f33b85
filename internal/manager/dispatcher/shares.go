package dispatcher

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// This file holds both ways in which a share leaves a manager. Each releases it only for an assigned task that no
// earlier vote of this manager may have removed.

type secretVersion struct {
	name    string
	version uint64
}

var errWorkerOutdated = errors.New("the worker was removed or the epoch has ended")

// startSecretRequest responds to request in the background, unless the worker has too many requests in progress.
func (d *Dispatcher) startSecretRequest(worker *workerStream, request *workerpb.SecretRequest, requests requestgroup.Group) {
	id, requested := request.Id, secretVersion{request.Name, request.Version}
	var refusal string
	switch {
	case len(requested.name) > maxSecretNameBytes:
		refusal = fmt.Sprintf("the secret's name has %d bytes, limit %d", len(requested.name), maxSecretNameBytes)
	case requests.TryStart(func(ctx context.Context) { d.serveSecretRequest(ctx, worker, id, requested) }):
		return
	default:
		refusal = fmt.Sprintf("more than %d requests are in progress", maxWorkerRequests)
	}
	worker.stream.Send(&workerpb.WorkerResponse{Secret: &workerpb.SecretReply{Id: id, Error: refusal}})
}

// serveSecretRequest learns the outcome of this manager's votes from the read wait. A worker repeats a request that
// times out.
func (d *Dispatcher) serveSecretRequest(ctx context.Context, worker *workerStream, id uint64, requested secretVersion) {
	reply := &workerpb.SecretReply{Id: id}
	_, err := d.config.Freshness.WaitForRead(ctx)
	if err != nil {
		reply.Error = err.Error()
		d.sendSecretReply(ctx, worker, reply)
		return
	}
	_ = d.resources.responseBytes.Run(ctx, worker.stream.PeerKey(), func() float64 {
		// The task may have been removed during the wait for the worker's share.
		opened, err := d.openShare(worker, d.config.States.GetLatest(), requested)
		if err != nil {
			reply.Error = err.Error()
		} else {
			reply.Payload, reply.Share = opened.Payload, opened.Share
		}
		d.sendSecretReply(ctx, worker, reply)
		return float64(max(reply.SizeVT(), maxUnpacedSecretBytes))
	})
}

func (d *Dispatcher) sendSecretReply(ctx context.Context, worker *workerStream, reply *workerpb.SecretReply) {
	response := &workerpb.WorkerResponse{Secret: reply}
	if response.SizeVT() <= maxUnpacedSecretBytes {
		worker.stream.Send(response)
		return
	}
	// Assignment updates wait behind at most one secret.
	var isSent bool
	_ = d.resources.largeSecretSlot.Run(ctx, worker.stream.PeerKey(), func() {
		isSent = d.pacer.Admit(ctx, pacer.KindResponse, func() {
			response.Probe = d.pacer.RecordSend(pacer.KindResponse, worker.index, response.SizeVT())
			worker.stream.Send(response)
		})
	})
	if !isSent {
		// The worker would take silence for an unavailable secret, and fail its task.
		worker.stream.Send(&workerpb.WorkerResponse{Secret: &workerpb.SecretReply{Id: reply.Id, Error: workerpb.SecretPostponedError}})
	}
}

// openSharesOfNewTasks returns the shares for the tasks of committed that no assignment update on the stream has
// carried. In place of the read wait, it requires the task in every state that a vote of this process may have
// certified. IsCurrent implies that a read wait has decided the votes from before a restart. The caller holds
// sendMutex.
func (d *Dispatcher) openSharesOfNewTasks(worker *workerStream, committed *statestore.Committed) (shares []*workerpb.PushedShare) {
	references := committed.State.Fleet().ListSecretsOfNewTasks(worker.index, worker.lastTaskID)
	if len(references) == 0 || !d.config.Freshness.IsCurrent(worker.epoch) {
		return nil
	}
	possibleStates, visited, byteCount := d.config.States.ListPossibleStates(), map[secretVersion]bool{}, 0
	for _, reference := range references {
		used := secretVersion{reference.Name, reference.Version}
		if visited[used] {
			continue
		}
		visited[used] = true
		digest := committed.State.GetSecretVersionDigest(used.name, used.version)
		if slices.ContainsFunc(possibleStates, func(possible *state.State) bool {
			return !worker.isMemberOf(possible) || !possible.Fleet().WorkerUsesSecret(worker.index, used.name, used.version, digest)
		}) {
			continue
		}
		// After an error the worker requests the share, and gets the error in the reply.
		opened, err := d.openShare(worker, committed, used)
		if err != nil {
			continue
		}
		if byteCount += opened.SizeVT(); byteCount > maxPushedShareBytes {
			break
		}
		shares = append(shares, opened)
	}
	return shares
}

// openShare decrypts this manager's share only if, in committed, the worker has a task that uses the secret.
func (d *Dispatcher) openShare(worker *workerStream, committed *statestore.Committed, used secretVersion) (*workerpb.PushedShare, error) {
	status := d.config.GetStatus()
	if !worker.canReceiveAssignment(committed) || status.Index < 0 || status.Trust.Current().Epoch() != worker.epoch {
		return nil, errWorkerOutdated
	}
	payload, sealed, err := committed.State.GetSecretForWorker(worker.index, used.name, used.version, status.Index)
	if err != nil {
		return nil, err
	}
	if opened, found := committed.OpenedShares.Load(used); found {
		return opened.(*workerpb.PushedShare), nil
	}
	share, err := secret.OpenShare(status.Keys.Sealing, status.Trust.Current(), status.Index, used.name, secret.Digest(payload), sealed)
	if err != nil {
		return nil, err
	}
	opened := &workerpb.PushedShare{Name: used.name, Version: used.version, Payload: payload, Share: share}
	committed.OpenedShares.Store(used, opened)
	return opened, nil
}
