package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// managerStream is one stream to one manager. Nothing in it is trusted. Agent.mutex guards its mutable fields.
type managerStream struct {
	index  int
	stream transport.Stream
	// specs holds the encoded specs that the stream's last assignment update refers to, under hashes that the agent
	// computed. Only the stream's goroutine replaces the map, and it never modifies a published one.
	specs map[certificate.Hash][]byte
	// assignmentCounter is the change counter that the stream's last assignment update claimed.
	assignmentCounter uint64
	// pushedShares came with an assignment update that reconcile has yet to act on.
	pushedShares  []*workerpb.PushedShare
	shareRequests shareRequests
	// deferredRequests wait for the next heartbeat.
	deferredRequests []*workerpb.WorkerRequest

	heartbeats [heartbeatWindow]sentHeartbeat
	// polledHeartbeatAt is when a poll last carried a heartbeat. Unless it is zero, heartbeatTimer runs.
	polledHeartbeatAt time.Time
	heartbeatTimer    *time.Timer
	// replyDelay is that of the last reply, and waitingSince when the first heartbeat after it was sent, or zero.
	replyDelay   time.Duration
	waitingSince time.Time
	// claimedCounter is the change counter in the manager's last heartbeat reply.
	claimedCounter uint64
	// revokedLogReaders is that of the newest heartbeat reply.
	revokedLogReaders [][]byte
	// clockMs is the manager's clock in the reply that arrived at clockReceivedAt.
	clockMs         int64
	clockReceivedAt time.Time

	// deltaBase belongs to the stream's goroutine.
	deltaBase delta.Base
	// logRequests is nil until the first relayed request, which starts logServer.
	logRequests chan *api.RelayMessage
	logServer   sync.WaitGroup
	// hasWarned limits the log to one line about invalid assignment updates per stream.
	hasWarned atomic.Bool
	// awaitsDirectory is set from a directory request until its response.
	awaitsDirectory atomic.Bool
	// acceptsPollsWithHeartbeats is set once a response has had that field.
	acceptsPollsWithHeartbeats atomic.Bool
	swarmViews                 swarmViewRequests
}

// serveManager handles the messages of manager index, whose key package link has checked.
func (a *Agent) serveManager(ctx context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
	if a.yieldToOriginal(ctx, index) {
		return
	}
	s := &managerStream{index: index, stream: stream}
	openedAt := time.Now()
	a.openStream(s)
	defer a.closeStream(s)
	ctx, cancel := context.WithCancel(ctx)
	defer s.logServer.Wait()
	defer cancel()
	for {
		response := &workerpb.WorkerResponse{}
		size, err := link.ReceiveBounded(stream, response)
		if err != nil {
			// A message that cannot be decoded is charged to the next stream.
			a.peers[index].workLimiter.ReserveN(time.Now(), size)
			return
		}
		if response.IsDuplicateAgent {
			a.recordDuplicateRefusal(index, guard.Refusal{Update: response.AssignmentUpdate, RequestedAt: openedAt})
			return
		}
		isExpected := true
		if err = a.receiveDeltaAndProbe(s, response); err == nil {
			isExpected, err = a.receiveAssignmentAndHeartbeat(s, response)
		}
		a.queueDirectoryUpdate(s, response)
		s.swarmViews.deliverResponse(response.SwarmView)
		if response.Secret != nil {
			a.receiveSecretReply(s, response.Secret)
		}
		if response.Relay != nil {
			a.queueLogRequest(ctx, s, response.Relay)
		}
		if response.ExecOfferId != 0 {
			a.acceptExecOffer(index, response.ExecOfferId)
		}
		cost := estimateCost(response, size, isExpected, int(a.assignmentBytes.Load()))
		if waitForBudget(ctx, a.peers[index].workLimiter, cost) != nil {
			return
		}
		switch {
		case errors.Is(err, guard.ErrEpochEnded):
			// The next greeting brings the reconfiguration.
			return
		case err != nil:
			a.recordInvalidUpdate(s, err)
			if wait.Sleep(ctx, invalidUpdatePenalty) != nil {
				return
			}
		}
	}
}

// receiveDeltaAndProbe replaces the delta of response with the whole assignment update, and echoes its probe.
func (a *Agent) receiveDeltaAndProbe(s *managerStream, response *workerpb.WorkerResponse) error {
	err := s.deltaBase.Expand(response, guard.MaxAssignmentBytes)
	if err == nil && response.Probe != 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.sendDeferrable(s, &workerpb.WorkerRequest{ProbeReply: response.Probe})
	}
	return err
}

func (a *Agent) openStream(s *managerStream) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	// Batched status updates go to the other streams first, so that this one gets none that its complete status already
	// has.
	a.sendStatus()
	a.peers[s.index].keyUnknownSince = time.Time{}
	// The refusal of a duplicate follows the opening of the stream, so only a heartbeat reply disproves it.
	if a.streams[s.index] = s; !errors.Is(a.dialErrors[s.index], ErrDuplicateAgent) {
		a.dialErrors[s.index] = nil
	}
	a.sendFirstRequest(s, &workerpb.WorkerRequest{
		Heartbeat: a.createHeartbeat(s, true, now), Status: a.getCompleteStatus(), SupportsDeltasAndProbes: true, Agent: a.description,
	})
	if err := a.guard.CheckLease(now); err != nil {
		a.retrySoon()
	}
}

func (a *Agent) closeStream(s *managerStream) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.streams[s.index] = nil
}

// receiveAssignmentAndHeartbeat passes the assignment update and the heartbeat reply of response to the guard.
// It reports whether an honest manager could have sent response. The error is guard.ErrEpochEnded, or why the assignment
// update is invalid.
func (a *Agent) receiveAssignmentAndHeartbeat(s *managerStream, response *workerpb.WorkerResponse) (isExpected bool, _ error) {
	var update *guard.UnverifiedUpdate
	specs := s.specs
	if response.AssignmentUpdate != nil {
		decode := a.pushDecoder.DecodeAssignmentUpdate
		if response.Heartbeat != nil {
			// The response to a read needs a message of its own, because a new pointer starts a reconciliation.
			decode = guard.DecodeAssignmentUpdate
		}
		decoded, err := decode(response.AssignmentUpdate)
		if err != nil {
			return false, err
		}
		update = &decoded
		// The manager will not repeat these specs, so they are kept whatever becomes of the assignment update.
		if specs, err = collectSpecs(s.specs, update); err != nil {
			return false, err
		}
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.specs = specs
	now := time.Now()
	previous := a.guard.GetAssignment()
	before, _ := a.guard.AuthorizeAction(now)
	var err error
	a.recordRevokedKeys(s, response.Heartbeat)
	sent, found := a.receiveHeartbeatReply(s, response.Heartbeat, now)
	isReadResponse := found && sent.read && update != nil
	if isReadResponse {
		a.peers[s.index].startedTaskIDs = slices.Clone(response.StartedTaskIds[:min(len(response.StartedTaskIds), guard.MaxAssignmentFields)])
		err = a.guard.AcceptRead(s.index, update, sent.sentAt, now)
	} else if update != nil {
		err = a.guard.AcceptAssignmentUpdate(update, false)
	}
	after, _ := a.guard.AuthorizeAction(now)
	isChange := a.guard.GetAssignment().GetChangeCounter() != previous.GetChangeCounter()
	isExpected = update == nil || isReadResponse && !isChange || a.countAssignmentUpdate(s.index, isChange)
	if isChange {
		a.updateSpecs = specs
		a.assignmentBytes.Store(int64(len(update.Assignment)))
		if after == nil {
			a.retrySoon()
		}
	}
	if after != nil && (after != before || a.lacksSpec && update != nil) {
		a.requestReconcile()
	}
	a.scheduleMarkWrite()
	if errors.Is(err, guard.ErrStaleUpdate) {
		a.counters.staleUpdates++
		err = nil
	}
	if err == nil && update != nil {
		s.assignmentCounter = update.GetClaimedAssignment().ChangeCounter
		a.receivePushedShares(s, response.Shares)
	}
	return isExpected, err
}

// collectSpecs returns the specs that update refers to, from among its own and those of the previous
// assignment update.
func collectSpecs(previous map[certificate.Hash][]byte, update *guard.UnverifiedUpdate) (map[certificate.Hash][]byte, error) {
	received := make(map[certificate.Hash][]byte)
	for _, encoded := range update.Specs {
		received[certificate.HashTaskSpec(encoded)] = encoded
	}
	specs, totalBytes := make(map[certificate.Hash][]byte, len(previous)), 0
	for hash := range update.ListClaimedSpecs() {
		encoded, found := previous[hash]
		if !found {
			encoded, found = received[hash]
		}
		if found {
			specs[hash] = encoded
			totalBytes += len(encoded)
		}
	}
	if totalBytes > maxStreamSpecBytes {
		return nil, fmt.Errorf("the assignment update refers to %d bytes of specs, limit %d", totalBytes, maxStreamSpecBytes)
	}
	return specs, nil
}

// findSpec returns the encoded spec with hash from any stream: the first to deliver an assignment update may withhold
// its specs.
func (a *Agent) findSpec(hash certificate.Hash) ([]byte, bool) {
	for _, s := range a.streams {
		if s != nil {
			if encoded, found := s.specs[hash]; found {
				return encoded, true
			}
		}
	}
	encoded, found := a.updateSpecs[hash]
	return encoded, found
}

func (a *Agent) recordInvalidUpdate(s *managerStream, err error) {
	a.mutex.Lock()
	a.counters.invalidUpdates[s.index]++
	name := a.getManager(s.index).Name
	a.mutex.Unlock()
	if !s.hasWarned.Swap(true) {
		a.config.Logger.Warn("refused an invalid assignment update; its sender is faulty", "manager", name, "error", err)
	}
}

// recordRevokedKeys also accepts a reply that responds to no heartbeat. reply may be nil.
func (a *Agent) recordRevokedKeys(s *managerStream, reply *workerpb.HeartbeatReply) {
	if reply == nil {
		return
	}
	if s.revokedLogReaders = reply.RevokedLogReaders; reply.Number == 0 {
		a.revocations.recordClaim(s.index, reply.RevokedAdministrators)
	}
}
