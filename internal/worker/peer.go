package worker

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// peer is what the agent keeps about one manager across its streams, so that a reconnection renews no allowance.
// Agent.mutex guards all but the limiters.
type peer struct {
	// workLimiter counts the cost of the manager's messages, in bytes.
	workLimiter *rate.Limiter
	// logRequestLimiter and logByteLimiter count relayed requests and the bytes of their replies.
	logRequestLimiter, logByteLimiter *rate.Limiter
	// expectedCopies is the number of accepted changes of which the manager may still send its own copy.
	expectedCopies int

	// lastHeartbeatNumber rises across streams, so the manager can tell a delayed heartbeat of a closed stream from a clone's.
	lastHeartbeatNumber uint64
	// congestedUntil is in the future while recent replies of the manager were late.
	congestedUntil time.Time
	// No two late replies between firstLateReplyAt and lastLateReplyAt are more than maxCongestionDuration apart.
	firstLateReplyAt, lastLateReplyAt time.Time

	// featureLevel and isOrchestrationPaused are from the manager's last heartbeat reply.
	featureLevel          uint32
	isOrchestrationPaused bool
	// startedTaskIDs is from the manager's last response to a read.
	startedTaskIDs []uint64
	// reachableSince is the time of the first stream since a dial failed, or zero.
	reachableSince time.Time
	// hasFinalStatus is set once the manager has replied to a heartbeat that followed the last status of a removed worker.
	hasFinalStatus bool
	// keyUnknownSince is the first of the manager's consecutive refusals of the worker's key as unknown, or zero.
	keyUnknownSince time.Time
	// These bound the manager's consecutive refusals of the agent as a duplicate.
	firstRefusalAt, lastRefusalAt time.Time
}

func newPeer() peer {
	return peer{
		workLimiter:       rate.NewLimiter(workBytesPerSecond, workBurstBytes),
		logRequestLimiter: rate.NewLimiter(logRequestsPerSecond, logRequestsPerSecond),
		logByteLimiter:    rate.NewLimiter(logBytesPerSecond, logBurstBytes),
	}
}

// estimateCost returns the work that response has caused. Its encoding had size bytes, before a delta was expanded.
//
// An expected update is not charged for expanding to verifiedBytes, the size of the verified assignment. Commits cause
// that work, and a worker with thousands of tasks would otherwise delay every change.
func estimateCost(response *workerpb.WorkerResponse, size int, isExpected bool, verifiedBytes int) int {
	update := response.GetAssignmentUpdate()
	itemCount := len(update.GetSpecs()) + len(update.GetCertificate().GetSignatures()) + len(response.Shares) + len(response.StartedTaskIds)
	itemCount += len(response.Directory.GetProofs()) + len(response.Directory.GetCertificate().GetSignatures())
	itemCount += len(response.SwarmView.GetParts())
	if isExpected {
		return messageOverheadBytes + api.EstimateMemory(max(size, update.SizeVT()-verifiedBytes), itemCount)
	}
	return unexpectedUpdateCostFactor * (messageOverheadBytes + api.EstimateMemory(max(size, update.SizeVT()), itemCount))
}

// countAssignmentUpdate reports whether manager index had a reason to send an assignment update: it changed the
// assignment, or can be that manager's copy of such a change.
func (a *Agent) countAssignmentUpdate(index int, isChange bool) (isExpected bool) {
	if isChange {
		for other := range a.peers {
			a.peers[other].expectedCopies = min(a.peers[other].expectedCopies+1, maxExpectedCopies)
		}
	}
	sender := &a.peers[index]
	isExpected, sender.expectedCopies = sender.expectedCopies > 0, max(0, sender.expectedCopies-1)
	return isExpected
}

// waitForBudget blocks until limiter covers cost. Not reading a stream makes a flood cost its sender, through flow
// control.
func waitForBudget(ctx context.Context, limiter *rate.Limiter, cost int) error {
	for ; cost > 0; cost -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(cost, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
