package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/link"
	"github.com/quorate/quorate/internal/orderdelta"
	"github.com/quorate/quorate/internal/transport"
	"github.com/quorate/quorate/internal/wait"
)

// session is one stream to one manager. Nothing in it is trusted. Agent.mutex guards its mutable fields.
type session struct {
	index  int
	stream transport.Stream
	// specs holds the encoded specs that the stream's last order refers to, under hashes that the agent computed.
	// Only the stream's goroutine replaces the map, and it never modifies a published one.
	specs map[certificate.Hash][]byte
	// orderCounter is the change counter that the stream's last order claimed.
	orderCounter uint64
	// pushedShares came with an order that reconcile has yet to act on.
	pushedShares []*api.PushedShare

	lastHeartbeatNumber uint64
	heartbeats          [heartbeatWindow]sentHeartbeat
	// replyDelay is that of the last reply, and waitingSince when the first heartbeat after it was sent, or zero.
	replyDelay   time.Duration
	waitingSince time.Time
	// claimedCounter is the change counter in the manager's last heartbeat reply.
	claimedCounter uint64
	// clockMs is the manager's clock in the reply that arrived at clockReceivedAt.
	clockMs         int64
	clockReceivedAt time.Time

	// deltaBase and deltaLimiter belong to the stream's goroutine.
	deltaBase    orderdelta.Base
	deltaLimiter *rate.Limiter
	// logLimiter is created by the first log request.
	logLimiter *rate.Limiter
	// hasWarned limits the log to one line about invalid orders per stream.
	hasWarned bool
}

// serveManager handles the messages of manager index, whose key package link has checked.
func (a *Agent) serveManager(ctx context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
	s := &session{index: index, stream: stream, deltaLimiter: rate.NewLimiter(deltaBytesPerSecond, deltaBurstBytes)}
	a.openSession(s)
	defer a.closeSession(s)
	for {
		response := &api.WorkerResponse{}
		if _, err := link.ReceiveBounded(stream, response); err != nil {
			return
		}
		err := s.receiveDeltaAndProbe(ctx, response)
		if ctx.Err() != nil {
			return
		} else if err == nil {
			err = a.receiveOrderAndHeartbeat(s, response)
		}
		if response.Secret != nil {
			a.receiveSecretReply(s, response.Secret)
		}
		if response.Relay != nil {
			a.receiveLogRequest(s, response.Relay)
		}
		switch {
		case errors.Is(err, errEpochEnded):
			// The next greeting brings the handover.
			return
		case err != nil:
			a.recordInvalidOrder(s, err)
			// Not reading the stream makes a flood cost its sender, through flow control, and not this worker.
			if wait.Sleep(ctx, invalidOrderPenalty) != nil {
				return
			}
		}
	}
}

// receiveDeltaAndProbe replaces the delta of response with the whole order, and echoes its probe. Both let a few bytes
// cause work, so both are rate-limited.
func (s *session) receiveDeltaAndProbe(ctx context.Context, response *api.WorkerResponse) error {
	isLimited := response.OrderDelta != nil || response.Probe != 0
	if err := s.deltaBase.Expand(response, maxAssignmentBytes); err != nil || !isLimited {
		return err
	}
	if response.Probe != 0 {
		s.stream.Send(&api.WorkerRequest{ProbeReply: response.Probe})
	}
	order := response.Order
	rebuiltBytes := len(order.GetAssignment()) + len(order.GetPath().GetSiblings()) + len(order.GetCertificate().GetCheckpoint())
	return s.deltaLimiter.WaitN(ctx, min(deltaOverheadBytes+rebuiltBytes, deltaBurstBytes))
}

func (a *Agent) openSession(s *session) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	// Batched facts go to the other streams first, so that this one gets none that its complete status already has.
	a.sendStatus()
	a.sessions[s.index], a.dialErrors[s.index] = s, nil
	s.stream.Send(&api.WorkerRequest{Heartbeat: s.createHeartbeat(true, now), Status: a.getCompleteStatus(), SupportsDeltasAndProbes: true})
	if err := a.guard.checkLease(now); err != nil {
		a.retrySoon()
	}
}

func (a *Agent) closeSession(s *session) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sessions[s.index] = nil
	for _, fetch := range a.fetches {
		fetch.requestedAt[s.index] = time.Time{}
	}
}

// receiveOrderAndHeartbeat passes the order and the heartbeat reply of response to the guard.
// It returns errEpochEnded, or why the order is invalid.
func (a *Agent) receiveOrderAndHeartbeat(s *session, response *api.WorkerResponse) error {
	var order *unverifiedOrder
	specs := s.specs
	if response.Order != nil {
		decoded, err := decodeOrder(response.Order)
		if err != nil {
			return err
		}
		order = &decoded
		// The manager will not repeat these specs, so they are kept whatever becomes of the order.
		if specs, err = collectSpecs(s.specs, order); err != nil {
			return err
		}
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.specs = specs
	now := time.Now()
	previous := a.guard.assignment
	before, _ := a.guard.authorizeAction(now)
	var err error
	if sent, found := a.receiveHeartbeatReply(s, response.Heartbeat, now); found && sent.read && order != nil {
		err = a.guard.acceptRead(s.index, order, sent.sentAt, now)
	} else if order != nil {
		err = a.guard.acceptOrder(order, false)
	}
	after, _ := a.guard.authorizeAction(now)
	if a.guard.assignment.GetChangeCounter() != previous.GetChangeCounter() {
		a.orderSpecs = specs
		if after == nil {
			a.retrySoon()
		}
	}
	if after != nil && (after != before || a.lacksSpec && order != nil) {
		a.requestReconcile()
	}
	a.scheduleMarkWrite()
	if errors.Is(err, errStaleOrder) {
		a.counters.staleOrders++
		err = nil
	}
	if err == nil && order != nil {
		s.orderCounter = order.assignment.ChangeCounter
		a.receivePushedShares(s, response.Shares)
	}
	return err
}

// collectSpecs returns the specs that order refers to, from among its own and those of the previous order.
func collectSpecs(previous map[certificate.Hash][]byte, order *unverifiedOrder) (map[certificate.Hash][]byte, error) {
	received := make(map[certificate.Hash][]byte)
	for _, encoded := range order.Specs {
		received[certificate.HashTaskSpec(encoded)] = encoded
	}
	specs, totalBytes := make(map[certificate.Hash][]byte, len(previous)), 0
	for _, assigned := range order.assignment.Tasks {
		hash := certificate.Hash(assigned.SpecHash)
		encoded, found := previous[hash]
		if !found {
			encoded, found = received[hash]
		}
		if _, isCounted := specs[hash]; found && !isCounted {
			specs[hash] = encoded
			totalBytes += len(encoded)
		}
	}
	if totalBytes > maxStreamSpecBytes {
		return nil, fmt.Errorf("the order refers to %d bytes of specs, limit %d", totalBytes, maxStreamSpecBytes)
	}
	return specs, nil
}

// findSpec returns the encoded spec with hash from any stream: the first to deliver an order may withhold its specs.
func (a *Agent) findSpec(hash certificate.Hash) ([]byte, bool) {
	for _, s := range a.sessions {
		if s != nil {
			if encoded, found := s.specs[hash]; found {
				return encoded, true
			}
		}
	}
	encoded, found := a.orderSpecs[hash]
	return encoded, found
}

func (a *Agent) recordInvalidOrder(s *session, err error) {
	a.mutex.Lock()
	a.counters.invalidOrders[s.index]++
	name := a.getManager(s.index).Name
	a.mutex.Unlock()
	if !s.hasWarned {
		s.hasWarned = true
		a.config.Logger.Warn("refused an invalid order; its sender is faulty", "manager", name, "error", err)
	}
}
