package dispatcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func (d *Dispatcher) findWorker(key certificate.PublicKey) (uint32, error) {
	if committed := d.config.States.GetLatest(); committed != nil {
		if index, found := committed.State.Fleet().FindWorkerByKey(key); found {
			return index, nil
		}
	}
	return 0, fmt.Errorf("key %s %s", key, link.UnknownWorkerReason)
}

// authorizeWorker sets the index of worker, or reports that it has been removed. On success, the caller must release
// one of the key's streams.
func (d *Dispatcher) authorizeWorker(worker *workerStream) (isRemoved bool, err error) {
	// Readiness is read first: a manager that replays its log or catches up may not have reached the key's enrolment.
	key, readyError := worker.stream.PeerKey(), d.config.Freshness.CheckReady()
	worker.index, err = d.findWorker(key)
	if err != nil {
		committed := d.config.States.GetLatest()
		isRemoved = committed != nil && committed.State.Fleet().IsRemovedWorker(key)
		if !isRemoved {
			return false, cmp.Or(readyError, err)
		}
	}
	if err := d.takeReleaseRefusal(worker); err != nil {
		return false, err
	}
	// A refused stream is not charged, or redialing would keep the worker out.
	if d.resources.processingTime.GetDelay(key, time.Now()) > 0 {
		return false, errors.New("the worker has exceeded its rate of messages and task status updates")
	}
	d.resources.processingTime.Charge(key, float64(streamOpeningTime), time.Now())
	return isRemoved, d.resources.streams.Acquire(key, 1)
}

// canAuthorize reports whether authorizeWorker would decide on key from more than an outdated state.
func (d *Dispatcher) canAuthorize(key certificate.PublicKey) bool {
	_, err := d.findWorker(key)
	return err == nil || d.config.GetStatus().Ready
}

// waitForSnapshot delays a greeting until the manager has a state. A refusal would cost both ends another handshake.
func (d *Dispatcher) waitForSnapshot(ctx context.Context) {
	if d.config.States.GetLatest() == nil {
		ctx, cancel := context.WithTimeout(ctx, maxGreetingDelay)
		defer cancel()
		_, _ = d.config.States.WaitUntil(ctx, func(*statestore.Committed) bool { return true })
	}
}

// admitAgent registers the stream of worker, unless another agent uses its key. agent is from the first request.
func (d *Dispatcher) admitAgent(ctx context.Context, worker *workerStream, agent *workerpb.AgentDescription) (err error) {
	key := worker.stream.PeerKey()
	worker.instanceID, worker.predatesStores = agent.GetInstanceId(), predatesStores(agent)
	if err := d.checkAgentRelease(worker); err != nil {
		return err
	}
	if agent.GetIsDisplaced() {
		err = witness.ErrDuplicateAgent
		d.config.Witness.RecordDuplicateAgent(key, time.Now())
	} else if err = d.waitForEarlierStream(ctx, worker); err == nil {
		err = d.config.Witness.BindAgent(key, agent, time.Now())
	}
	if errors.Is(err, witness.ErrDuplicateAgent) {
		d.config.Metrics.DuplicateAgents.Inc()
		worker.stream.Send(&workerpb.WorkerResponse{IsDuplicateAgent: true, AssignmentUpdate: d.buildRefusalUpdate(worker)})
	}
	if err != nil {
		return err
	}
	worker.creditedChangeCounter = d.config.States.GetLatest().State.Fleet().GetChangeCounter(worker.index)
	d.workers.add(worker)
	// CloseInvalidStreams may have run between the authorization and the registration.
	if _, err := d.findWorker(key); err != nil || d.config.GetStatus().Trust.Current().Epoch() != worker.epoch {
		return errStreamOutdated
	}
	return nil
}

// buildRefusalUpdate returns the assignment with which a displaced agent stops its replaced tasks. It is nil if the manager
// would confirm no lease, or the key has exceeded its rate.
func (d *Dispatcher) buildRefusalUpdate(worker *workerStream) *workerpb.AssignmentUpdate {
	key, committed := worker.stream.PeerKey(), d.config.States.GetLatest()
	if !d.config.Freshness.IsCurrent(worker.epoch) || !worker.canReceiveAssignment(committed) || d.resources.refusalBytes.GetDelay(key, time.Now()) > 0 {
		return nil
	}
	update := &workerpb.AssignmentUpdate{Certificate: committed.Certificate}
	update.Assignment, update.Path = committed.State.Fleet().EncodeAssignment(worker.index)
	d.resources.refusalBytes.Charge(key, float64(update.SizeVT()), time.Now())
	return update
}

var errStreamOutdated = errors.New("the key was revoked or the epoch changed while the stream opened")
