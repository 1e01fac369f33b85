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
	// A refused stream is not charged, or redialing would keep the worker out.
	if d.resources.processingTime.GetDelay(key, time.Now()) > 0 {
		return false, errors.New("the worker has exceeded its rate of messages and task status updates")
	}
	d.resources.processingTime.Charge(key, float64(streamOpeningTime), time.Now())
	return isRemoved, d.resources.streams.Acquire(key, 1)
}

// canAuthorize reports whether authorizeWorker would decide on key from more than an outdated state.
func (d *Dispatcher) canAuthorize(key certificate.PublicKey) bool {
	committed := d.config.States.GetLatest()
	return committed != nil && (d.config.GetStatus().Ready || hasEnrolled(committed, key))
}

// hasEnrolled reports whether key belongs to a current or a removed worker.
func hasEnrolled(committed *statestore.Committed, key certificate.PublicKey) bool {
	fleet := committed.State.Fleet()
	_, found := fleet.FindWorkerByKey(key)
	return found || fleet.IsRemovedWorker(key)
}

// waitForEnrolment delays a greeting until canAuthorize holds, for at most maxGreetingDelay. A manager that starts may
// not have replayed or fetched the enrolment of key yet, and a refusal would cost both ends another handshake.
func (d *Dispatcher) waitForEnrolment(ctx context.Context, key certificate.PublicKey) {
	if d.canAuthorize(key) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxGreetingDelay)
	defer cancel()
	d.config.Freshness.WaitForStateOrReadiness(ctx, func(committed *statestore.Committed) bool {
		return hasEnrolled(committed, key)
	})
}

// waitForSnapshot delays the greeting of a trunk until the manager has a state.
func (d *Dispatcher) waitForSnapshot(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxGreetingDelay)
	defer cancel()
	_, _ = d.config.States.WaitUntil(ctx, func(*statestore.Committed) bool { return true })
}

// admitAgent registers the stream of worker, unless another agent uses its key. agent is from the first request.
func (d *Dispatcher) admitAgent(worker *workerStream, agent *workerpb.AgentDescription) error {
	key := worker.stream.PeerKey()
	worker.instanceID = agent.GetInstanceId()
	err := d.config.Witness.BindAgent(key, agent, time.Now())
	if errors.Is(err, witness.ErrDuplicateAgent) {
		d.config.Metrics.DuplicateAgents.Inc()
		worker.stream.Send(&workerpb.WorkerResponse{IsDuplicateAgent: true})
	}
	if err != nil {
		return err
	}
	worker.creditedChangeCounter = d.config.States.GetLatest().State.Fleet().GetChangeCounter(worker.index)
	d.workers.add(worker)
	// CloseInvalidStreams may have run between the authorization and the registration.
	_, err = d.findWorker(key)
	if err != nil || d.config.GetStatus().Trust.Current().Epoch() != worker.epoch {
		return errStreamOutdated
	}
	return nil
}

var errStreamOutdated = errors.New("the key was revoked or the epoch changed while the stream opened")
