package dispatcher

import (
	"context"
	"errors"
	"time"

	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// session handles the requests of one stream, whether that has its own connection or is on a trunk. For each
// message, its owner calls decodeRequest, handleRequest and chargeTime, which do not block. For the first, it also calls
// admit. No calls may overlap.
type session struct {
	dispatcher *Dispatcher
	worker     *workerStream
	ctx        context.Context
	cancel     context.CancelFunc
	requests   requestgroup.Group
	// isAuthorized is set once authorize has succeeded.
	isAuthorized bool
	// isAdmitted is set once admit has succeeded.
	isAdmitted bool
	// removed is nil unless the worker has left the cluster.
	removed *witness.RemovedWorker
	// storeKey is the verified key in the last status of the worker's store.
	storeKey []byte
	// closeTimer ends the stream of a removed worker, and one without a first request. It is nil while it is not running.
	closeTimer *time.Timer

	// request is set from decodeRequest until handleRequest, so that it does not stay in memory during a wait.
	request     *pooledRequest
	requestSize int
	// unchargedTime is the cost of the messages since the last charge, invalid ones included.
	unchargedTime time.Duration
}

// newSession returns a session that the caller must close.
func (d *Dispatcher) newSession(ctx context.Context, worker *workerStream) *session {
	s := &session{dispatcher: d, worker: worker}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.requests = requestgroup.New(s.ctx, maxWorkerRequests)
	return s
}

// authorize returns why the worker's key is refused, or nil. It is called once.
func (s *session) authorize() error {
	isRemoved, err := s.dispatcher.authorizeWorker(s.worker)
	if err != nil {
		return err
	}
	timeout := firstWorkerRequestTimeout
	if isRemoved {
		s.removed, timeout = witness.NewRemovedWorker(s.worker.stream.PeerKey()), removedWorkerStreamDuration
	}
	s.isAuthorized, s.closeTimer = true, time.AfterFunc(timeout, s.worker.stream.Close)
	return nil
}

// close waits for the requests in progress, and releases all that the session holds.
func (s *session) close() {
	s.cancel()
	if !s.isAuthorized {
		return
	}
	s.stopCloseTimer()
	s.requests.Wait()
	s.dispatcher.workers.remove(s.worker)
	// The message that ends a stream is charged too.
	s.chargeAllTime()
	s.dispatcher.resources.streams.Release(s.worker.stream.PeerKey(), 1)
}

func (s *session) stopCloseTimer() {
	if s.closeTimer != nil {
		s.closeTimer.Stop()
		s.closeTimer = nil
	}
}

func (s *session) decodeRequest(encoded []byte) (err error) {
	s.request, err = decodePooledRequest(encoded)
	s.requestSize = len(encoded)
	s.unchargedTime += estimateRequestTime(&s.request.message, s.requestSize)
	return err
}

// admit decides on the agent that the first decoded request describes. It can block. After an error, the owner ends the stream.
func (s *session) admit() (err error) {
	switch {
	case !s.isAuthorized:
		return errors.New("the stream has been refused")
	case s.removed == nil:
		s.stopCloseTimer()
		s.worker.firstHeartbeatNumber = s.request.message.Heartbeat.GetNumber()
		err = s.dispatcher.admitAgent(s.ctx, s.worker, s.request.message.Agent)
	}
	s.isAdmitted = err == nil
	return err
}

// handleRequest handles the last decoded request. After an error, the owner ends the stream.
func (s *session) handleRequest() error {
	request := &s.request.message
	defer s.request.release()
	s.request = nil
	if s.removed != nil {
		return s.handleRequestOfRemovedWorker(request)
	}
	return s.handleWorkerRequest(request)
}

// chargeTime charges the messages since the last call to the worker. It reports whether the worker is above its share,
// in which case the owner calls waitForShare before the next message.
//
// A charge takes a lock that all streams share, and costs as much as a heartbeat, so small ones accumulate.
func (s *session) chargeTime() (isThrottled bool) {
	return s.unchargedTime >= minChargedTime && s.chargeAllTime()
}

func (s *session) chargeAllTime() (isThrottled bool) {
	cost := float64(s.unchargedTime)
	s.unchargedTime = 0
	return s.dispatcher.resources.processingTime.Charge(s.worker.stream.PeerKey(), cost, time.Now()) > 0
}

// waitForShare blocks while the worker is above its share of processing time.
func (s *session) waitForShare() error {
	var credit time.Duration
	if s.removed == nil {
		credit = s.dispatcher.collectAssignmentCredit(s.worker)
	}
	return s.dispatcher.resources.processingTime.ChargeAndWait(s.ctx, s.worker.stream.PeerKey(), -float64(credit))
}

func (s *session) handleWorkerRequest(request *workerpb.WorkerRequest) error {
	d, worker, requests := s.dispatcher, s.worker, s.requests
	if request.ProbeReply != 0 {
		d.recordProbeReply(worker, request.ProbeReply)
	}
	if request.UnservedPorts != nil {
		d.workers.unservedPorts.replace(worker, request.UnservedPorts.Ports)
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
		if err := s.recordVolumeStatus(request.Volumes); err != nil {
			return err
		}
	}
	if heartbeat := request.Heartbeat; heartbeat != nil {
		if err := d.checkAgentRelease(worker); err != nil {
			return err
		}
		d.config.Metrics.Heartbeats.Inc()
		now := time.Now()
		worker.lastHeartbeatNumber.Store(heartbeat.Number)
		worker.recordHeartbeatTime(now)
		if err := d.config.Witness.RecordHeartbeat(worker.stream.PeerKey(), worker.instanceID, heartbeat, now); err != nil {
			return err
		}
		if heartbeat.AcceptsPush && d.resources.responseBytes.GetDelay(worker.stream.PeerKey(), time.Now()) == 0 {
			// The assignment update may have to wait for the pacer, and the lease must not.
			d.queueRequestedPush(worker, requests)
		}
		if heartbeat.Read && !heartbeat.AcceptsPush {
			d.queueAssignmentRead(worker, heartbeat)
		} else {
			d.sendHeartbeatReply(worker, heartbeat)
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
	if request.SwarmView != nil {
		if err := d.startSwarmViewRequest(worker, request.SwarmView, requests); err != nil {
			return err
		}
	}
	if request.Relay == nil {
		return nil
	}
	isAwaited, err := worker.relays.deliverReply(request.Relay)
	if isAwaited {
		// A client has caused the reply, and relayToWorker bounds those.
		s.unchargedTime = estimateRequestTime(request, max(s.requestSize-request.Relay.SizeVT(), 0)) - messageTime
	}
	return err
}
