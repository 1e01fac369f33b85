package dispatcher

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/manager/requestgroup"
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
	probes confirmationProbes
	// endEpoch ends the stream after a reconfiguration.
	endEpoch func(*certificate.Trust)
	// instanceID is that of the workerpb.AgentDescription.
	instanceID uint64
	// lastHeartbeatAt is when the stream opened or last carried a heartbeat.
	lastHeartbeatAt atomic.Pointer[time.Time]
	// These belong to the goroutine that reads the stream. See collectAssignmentCredit.
	creditedChangeCounter, creditedTaskID uint64

	// directoryRequest waits for its turn.
	directoryRequest atomic.Pointer[workerpb.DirectoryRequest]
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
	// isPushPaused is set while large assignment updates have exceeded the rate at which the worker reads them.
	isPushPaused bool
	// isFirstPushQueued is set while pushFirstAssignment runs.
	isFirstPushQueued bool
}

// errNewerStream ends a superseded stream, which must not overwrite the complete status of its successor.
var errNewerStream = errors.New("the worker has opened a newer stream")

// ServeWorker admits the worker of stream and handles its requests, until the stream ends.
func (d *Dispatcher) ServeWorker(ctx context.Context, stream *link.ServerStream) error {
	status, key := d.config.GetStatus(), stream.PeerKey()
	worker := &workerStream{stream: stream, epoch: status.Trust.Current().Epoch(), endEpoch: stream.EndEpoch}
	var isRemoved bool
	if err := stream.Accept(status.Trust, status.Keys.Signing, func() (err error) {
		d.waitForSnapshot(ctx)
		isRemoved, err = d.authorizeWorker(worker)
		return err
	}); err != nil {
		return err
	}
	defer d.resources.streams.Release(key, 1)
	receiver := newWorkerReceiver(stream)
	// The message that ends a stream is charged too.
	defer func() { d.resources.processingTime.Charge(key, float64(receiver.takeCost()), time.Now()) }()
	if isRemoved {
		return d.serveRemovedWorker(ctx, receiver, worker.epoch)
	}
	request, err := d.admitAgent(ctx, worker, receiver)
	if err != nil {
		return err
	}
	worker.creditedChangeCounter = d.config.States.GetLatest().State.Fleet().GetChangeCounter(worker.index)
	d.workers.add(worker)
	defer d.workers.remove(worker)
	// CloseInvalidStreams may have run between the authorization and the registration.
	if _, err := d.findWorker(key); err != nil || d.config.GetStatus().Trust.Current().Epoch() != worker.epoch {
		return errStreamOutdated
	}

	ctx, cancel := context.WithCancel(ctx)
	requests := requestgroup.New(ctx, maxWorkerRequests)
	defer requests.Wait()
	defer cancel()
	handleRequest := func() { err = d.handleWorkerRequest(worker, receiver, request, requests) }
	for {
		coroutine.RunJob(handleRequest)
		if err != nil {
			return err
		}
		// The request must not stay in memory during the waits.
		request = nil
		err = d.waitForProcessingTime(ctx, worker, receiver.takeCost())
		if err != nil {
			return err
		}
		request, err = receiver.receiveRequest()
		if err != nil {
			return err
		}
	}
}

func (d *Dispatcher) handleWorkerRequest(
	worker *workerStream, receiver *workerReceiver, request *workerpb.WorkerRequest, requests requestgroup.Group,
) error {
	if request.ProbeReply != 0 {
		d.recordProbeReply(worker, request.ProbeReply)
	}
	if request.Status != nil {
		if d.workers.find(worker.index) != worker {
			return errNewerStream
		}
		if err := d.config.Witness.RecordStatus(worker.stream.PeerKey(), request.Status); err != nil {
			return err
		}
		d.config.ReportSignal.Notify()
		d.acknowledgeAssignment(worker, request.Status)
	}
	if request.Volumes != nil {
		if err := d.recordVolumeStatus(worker, receiver, request.Volumes); err != nil {
			return err
		}
	}
	if heartbeat := request.Heartbeat; heartbeat != nil {
		d.config.Metrics.Heartbeats.Inc()
		worker.lastHeartbeatAt.Store(new(time.Now()))
		if err := d.config.Witness.RecordHeartbeat(worker.stream.PeerKey(), worker.instanceID, heartbeat, time.Now()); err != nil {
			return err
		}
		if heartbeat.AcceptsPush && d.resources.responseBytes.GetDelay(worker.stream.PeerKey(), time.Now()) == 0 {
			// The assignment update may have to wait for the pacer, and the lease must not.
			d.queueRequestedPush(worker, requests)
		}
		if heartbeat.Read && !heartbeat.AcceptsPush {
			// The copy drops unknown fields, which would stay in memory during the wait.
			heartbeat := &workerpb.Heartbeat{Number: heartbeat.Number}
			requests.TryStart(func(ctx context.Context) { d.serveAssignmentRead(ctx, worker, heartbeat) })
		} else if reply := d.confirmLease(worker, heartbeat); reply != nil {
			worker.stream.Send(&workerpb.WorkerResponse{Heartbeat: reply})
		}
	}
	if request.Secret != nil {
		d.startSecretRequest(worker, request.Secret, requests)
	}
	if request.Directory != nil {
		err := d.startDirectoryRequest(worker, request.Directory, requests)
		if err != nil {
			return err
		}
	}
	if request.Relay == nil {
		return nil
	}
	isAwaited, err := worker.relays.deliverReply(request.Relay)
	if isAwaited {
		// A client has caused the reply, and relayToWorker bounds those.
		receiver.unchargedTime = estimateRequestTime(request, max(receiver.size-request.Relay.SizeVT(), 0)) - messageTime
	}
	return err
}
