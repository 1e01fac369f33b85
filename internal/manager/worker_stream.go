package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// workerStream is the stream of one worker, in one epoch.
type workerStream struct {
	stream transport.Stream
	index  uint32
	epoch  uint64
	relays relayTable
	// endEpoch ends the stream after a reconfiguration.
	endEpoch func(*certificate.Trust)
	// instanceID is that of the workerpb.AgentDescription.
	instanceID uint64
	// directoryLimiter belongs to the goroutine that reads the stream.
	directoryLimiter *rate.Limiter

	supportsDeltasAndProbes atomic.Bool
	// earlyRead is the read that waits for the manager's readiness, and queuedRead the one that has passed the read wait
	// and waits for the pacer.
	earlyRead, queuedRead atomic.Pointer[workerpb.Heartbeat]

	sendMutex sync.Mutex
	deltaBase delta.Base
	// sentSpecs holds the sorted hashes of the last assignment update's specs that the stream has carried. It is nil
	// before the first.
	sentSpecs []certificate.Hash
	// sentChangeCounter is that of the last assignment update, previousChangeCounter that of the assignment sent before
	// it, and acknowledgedChangeCounter the highest in the worker's statuses.
	sentChangeCounter, previousChangeCounter, acknowledgedChangeCounter uint64
	// startedChangeCounter is that of the last status that had has_started_all, and lastStartedTaskID is the highest in
	// the statuses.
	startedChangeCounter, lastStartedTaskID uint64
	// lastTaskID is the highest task ID that an assignment update has carried or that the worker has started.
	lastTaskID uint64
	// isPushHeld is set while a push waits for an acknowledgement.
	isPushHeld bool
}

// workerRegistry holds the newest stream of each worker.
type workerRegistry struct {
	mutex   sync.RWMutex
	streams map[uint32]*workerStream
}

func newWorkerRegistry() *workerRegistry { return &workerRegistry{streams: map[uint32]*workerStream{}} }

func (r *workerRegistry) add(worker *workerStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.streams[worker.index]; previous != nil {
		previous.stream.Close()
	}
	r.streams[worker.index] = worker
}

func (r *workerRegistry) remove(worker *workerStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.streams[worker.index] == worker {
		delete(r.streams, worker.index)
	}
}

func (r *workerRegistry) find(index uint32) *workerStream {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.streams[index]
}

func (r *workerRegistry) list() []*workerStream {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Values(r.streams))
}

func (r *workerRegistry) count() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.streams)
}

var errStreamOutdated = errors.New("the key was revoked or the epoch changed while the stream opened")

func (m *Manager) findWorker(key certificate.PublicKey) (uint32, error) {
	if committed := m.history.getLatest(); committed != nil {
		if index, found := committed.state.Fleet().FindWorkerByKey(key); found {
			return index, nil
		}
	}
	return 0, fmt.Errorf("key %s %s", key, link.UnknownWorkerReason)
}

// authorizeWorker sets the index of worker, or reports that it has been removed.
func (m *Manager) authorizeWorker(worker *workerStream) (isRemoved bool, err error) {
	// Readiness is read first: a manager that replays its log or catches up may not have reached the key's enrolment.
	key, readyError := worker.stream.PeerKey(), m.CheckReady()
	if worker.index, err = m.findWorker(key); err != nil {
		if committed := m.history.getLatest(); committed != nil && committed.state.Fleet().IsRemovedWorker(key) {
			return true, nil
		}
		return false, cmp.Or(readyError, err)
	}
	if m.witness.GetStatusDelay(key, time.Now()) > 0 {
		return false, errors.New("the worker has exceeded its rate of task facts")
	}
	return false, nil
}

// waitForSnapshot delays a greeting until the manager has a state. A refusal would cost both ends another handshake.
func (m *Manager) waitForSnapshot(ctx context.Context) {
	if m.history.getLatest() == nil {
		ctx, cancel := context.WithTimeout(ctx, maxGreetingDelay)
		defer cancel()
		_, _ = m.history.waitUntil(ctx, func(*committedState) bool { return true })
	}
}

// admitAgent returns the first request of the stream, unless another agent uses the worker's key.
func (m *Manager) admitAgent(worker *workerStream) (*workerpb.WorkerRequest, error) {
	defer time.AfterFunc(firstWorkerRequestTimeout, worker.stream.Close).Stop()
	request, err := newWorkerReceiver(worker.stream).receiveRequest()
	if err != nil {
		return nil, err
	}
	worker.instanceID = request.Agent.GetInstanceId()
	if err = m.witness.BindAgent(worker.stream.PeerKey(), request.Agent, time.Now()); errors.Is(err, witness.ErrDuplicateAgent) {
		m.metrics.duplicateAgents.Inc()
		worker.stream.Send(&workerpb.WorkerResponse{IsDuplicateAgent: true})
	}
	return request, err
}

func (m *Manager) serveWorker(ctx context.Context, stream *link.ServerStream) error {
	status, key := m.replica.GetStatus(), stream.PeerKey()
	worker := &workerStream{stream: stream, epoch: status.Trust.Current().Epoch(), endEpoch: stream.EndEpoch}
	var isRemoved bool
	if err := stream.Accept(status.Trust, status.Keys.Signing, func() (err error) {
		m.waitForSnapshot(ctx)
		isRemoved, err = m.authorizeWorker(worker)
		return err
	}); err != nil {
		return err
	}
	if isRemoved {
		return m.serveRemovedWorker(ctx, stream, worker.epoch)
	}
	request, err := m.admitAgent(worker)
	if err != nil {
		return err
	}
	m.workers.add(worker)
	defer m.workers.remove(worker)
	// closeInvalidStreams may have run between the authorization and the registration.
	if _, err := m.findWorker(key); err != nil || m.replica.GetStatus().Trust.Current().Epoch() != worker.epoch {
		return errStreamOutdated
	}

	ctx, cancel := context.WithCancel(ctx)
	requests := newRequestGroup(ctx, maxWorkerRequests)
	defer requests.wait()
	defer cancel()
	limiter := rate.NewLimiter(workerMessagesPerSecond, workerMessagesPerSecond)
	receiver, handleRequest := newWorkerReceiver(stream), func() { err = m.handleWorkerRequest(worker, request, requests) }
	for {
		if coroutine.RunJob(handleRequest); err != nil {
			return err
		}
		if err := cmp.Or(limiter.Wait(ctx), m.waitForStatusUpdateRate(ctx, key, request.Status)); err != nil {
			return err
		}
		// The request must not stay in memory during the wait for the next one.
		request = nil
		if request, err = receiver.receiveRequest(); err != nil {
			return err
		}
	}
}

// waitForStatusUpdateRate blocks while the worker with key, which has just sent status, is above its rate of status
// updates.
func (m *Manager) waitForStatusUpdateRate(ctx context.Context, key certificate.PublicKey, status *workerpb.WorkerStatus) error {
	if len(status.GetStatusUpdates()) > 0 {
		if delay := m.witness.GetStatusDelay(key, time.Now()); delay > 0 {
			return wait.Sleep(ctx, delay)
		}
	}
	return nil
}

func (m *Manager) handleWorkerRequest(worker *workerStream, request *workerpb.WorkerRequest, requests requestGroup) error {
	if request.SupportsDeltasAndProbes {
		worker.supportsDeltasAndProbes.Store(true)
	}
	if request.ProbeReply != 0 {
		m.pacer.RecordReply(request.ProbeReply)
	}
	if request.Status != nil {
		// A superseded stream must not overwrite the complete status of its successor.
		if m.workers.find(worker.index) != worker {
			return errors.New("the worker has opened a newer stream")
		}
		if err := m.witness.RecordStatus(worker.stream.PeerKey(), request.Status, time.Now()); err != nil {
			return err
		}
		m.reportSignal.Notify()
		m.acknowledgeAssignment(worker, request.Status)
	}
	if heartbeat := request.Heartbeat; heartbeat != nil {
		m.metrics.heartbeats.Inc()
		if err := m.witness.RecordHeartbeat(worker.stream.PeerKey(), worker.instanceID, heartbeat, time.Now()); err != nil {
			return err
		}
		if heartbeat.AcceptsPush {
			// The assignment update may have to wait for the pacer, and the lease must not.
			m.queueRequestedPush(worker)
		}
		if heartbeat.Read && !heartbeat.AcceptsPush {
			requests.tryStart(func(ctx context.Context) { m.serveAssignmentRead(ctx, worker, heartbeat) })
		} else if reply := m.confirmLease(worker, heartbeat); reply != nil {
			worker.stream.Send(&workerpb.WorkerResponse{Heartbeat: reply})
		}
	}
	if request.Secret != nil && !requests.tryStart(func(ctx context.Context) { m.serveSecretRequest(ctx, worker, request.Secret) }) {
		refusal := fmt.Sprintf("more than %d requests are in progress", maxWorkerRequests)
		worker.stream.Send(&workerpb.WorkerResponse{Secret: &workerpb.SecretReply{Id: request.Secret.Id, Error: refusal}})
	}
	if request.Directory != nil {
		if err := m.serveDirectory(worker, request.Directory); err != nil {
			return err
		}
	}
	if request.Relay != nil {
		return worker.relays.deliverReply(request.Relay)
	}
	return nil
}
