package consensus

import (
	"bytes"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// viewTimers holds the times that matter within the current view.
type viewTimers struct {
	// proposedAt holds the times of this manager's recent proposals, by height modulo WindowBlocks.
	proposedAt [WindowBlocks]time.Time
	// termStartedAt is the time of the view's first commit.
	enteredAt, firstVotedAt, termStartedAt time.Time
	// previousView is the view from which the manager has entered this one.
	previousView uint64
	// nextProposalAt paces the leader.
	nextProposalAt time.Time
	// votedAt is the time of the last block vote. uncommittedSince is the later of the last commit and the first vote
	// after it.
	votedAt, uncommittedSince time.Time
	// isBlocked is set while the leader cannot propose, and blockedAt is when that last ended.
	isBlocked bool
	blockedAt time.Time
	// polledAt is the time of the last ForwardWork, on the block polledHash, and hasWork and workSentAt are its result.
	polledAt, workSentAt time.Time
	polledHash           certificate.Hash
	hasWork              bool
	// hasOmittedWork means that forwarded work has timed out while other blocks kept arriving.
	hasOmittedWork     bool
	blockRequestCounts [FromLog + 1]int
}

func getLatest(first time.Time, others ...time.Time) time.Time {
	for _, other := range others {
		if other.After(first) {
			first = other
		}
	}
	return first
}

// measureLocalDelay notes how long the last execution took, and whether this manager was not scheduled.
func (c *Core) measureLocalDelay() {
	if !c.executingSince.IsZero() {
		cost := c.now.Sub(c.executingSince)
		c.policy.RecordLocalCost(c.now, max(cost-c.executingLeaderCost, 0))
		c.executingLeaderCost = 0
		// The pause lets slower followers keep up, and the next block share its fixed costs among more commands.
		pause := max(min(cost/2, maxBatchingPause), c.computeCongestionPause(cost))
		c.timers.nextProposalAt, c.executingSince = getLatest(c.timers.nextProposalAt, c.now.Add(pause)), time.Time{}
	}
	if !c.idleUntil.IsZero() && c.now.Sub(c.idleUntil) > stallThreshold && c.now.Sub(c.resumedAt) > max(stallInterval, 2*c.GetTimeout()) {
		c.resumedAt = c.now
	}
}

// chargeLeader counts the work that a leader is free to add, namely more blocks and its own part of each, as a delay of
// target and its descendants. Otherwise it could meet every deadline while the followers' execution falls behind, and
// even widen their margins. No other manager can add to that work, and a worker only with changes of its own tasks.
func (c *Core) chargeLeader(target, parent *block) {
	c.executingLeaderCost = target.execution.AuthorCosts[peerpb.GetLeader(target.View)]
	target.chargedUntil = target.arrivedAt
	if !target.header.IsFirst() {
		target.chargedUntil = getLatest(target.arrivedAt, parent.chargedUntil.Add(blockCost))
	}
	target.chargedUntil = target.chargedUntil.Add(c.executingLeaderCost)
}

func (c *Core) measureVote(current *round, target *block) {
	if target.isLast && !target.header.RejoinNonce.IsZero() {
		c.recordRejoinTerm()
	}
	if current.view != c.view {
		return
	}
	if c.timers.firstVotedAt.IsZero() {
		c.timers.firstVotedAt = c.now
	}
	if c.timers.votedAt = c.now; !c.hasUncommittedVote(current) {
		c.timers.uncommittedSince = c.now
	}
	if c.timers.hasWork && c.timers.polledHash == target.header.ParentHash {
		target.workSentAt = c.timers.workSentAt
	}
}

// measureCommit tells the policy when the leader delivered final and its vote for it, and complains if that is too late.
// No other follower can delay either, so none can make the leader look slow.
func (c *Core) measureCommit(final *block) {
	if final.View != c.view {
		return
	}
	c.timers.uncommittedSince = c.now
	leader, current := c.getLeader(), c.addRound(c.view)
	if leader == c.self || !c.maySign() || final.workSentAt.IsZero() {
		return
	}
	votedAt := c.now
	if voted := current.findSlot(final.Height); voted != nil && bytes.Equal(voted.votes[leader].GetCheckpoint(), final.checkpoint.Encode()) {
		votedAt = voted.leaderVotedAt
	}
	// The previous leader can delay the first block, so only the timeout applies to that.
	sentAt := getLatest(final.workSentAt, c.timers.firstVotedAt, c.resumedAt)
	if c.policy.RecordResponse(c.now, leader, sentAt, getLatest(final.chargedUntil, votedAt)) {
		c.sendComplaint(current)
	}
}

func (c *Core) hasUncommittedVote(current *round) bool {
	last := current.own.getLastVote()
	return last != nil && !c.root.Reaches(last.header.Position)
}

// countFailedViews returns by how many views the last commit is older than early skips explain.
func (c *Core) countFailedViews() uint64 {
	return max(c.view, c.root.View+MaxEarlySkips) - c.root.View - MaxEarlySkips
}

// GetTimeout returns how long the leader of the current view may take to propose.
func (c *Core) GetTimeout() time.Duration {
	return c.policy.GetProposalTimeout(c.now, c.getLeader(), c.countFailedViews())
}

// getNextBlockTimeout returns the timeout of the next block. The first one after a view change gets the time to fetch
// its base, which the deposed leader may have given only to the most distant manager.
func (c *Core) getNextBlockTimeout() time.Duration {
	if c.entry == nil || c.entry.proof.GetClosingVotes() == nil || !c.timers.firstVotedAt.IsZero() {
		return c.GetTimeout()
	}
	fetchTime := c.policy.GetLongestResponseTime(peerpb.GetLeader(c.base.View))
	return max(c.GetTimeout(), c.policy.GetProposalTimeout(c.now, c.getLeader(), 0)+fetchTime)
}

// runTimers complains if the current view has failed, and reports whether it did.
func (c *Core) runTimers() bool {
	current := c.addRound(c.view)
	expectedSince, isExpected := c.getExpectedProposal(current)
	isStalled := c.hasUncommittedVote(current) || current.complaints[c.self] != nil
	if isStalled && c.isDue(getLatest(c.timers.enteredAt, c.timers.uncommittedSince).Add(resendInterval)) {
		c.resendPeriodically(AllManagers)
	}
	if current.complaints[c.self] != nil {
		return false
	}
	switch {
	case isExpected && c.isDue(getLatest(expectedSince, c.timers.enteredAt, c.resumedAt).Add(c.getNextBlockTimeout())):
		c.timers.hasOmittedWork = c.now.Sub(c.timers.votedAt) < c.GetTimeout()/4
	case c.hasUncommittedVote(current) && c.isDue(getLatest(c.timers.uncommittedSince, c.timers.enteredAt, c.resumedAt).Add(c.getCommitTimeout())):
	case c.hasOverstayed():
	default:
		return false
	}
	c.statistics.Timeouts++
	c.sendComplaint(current)
	return true
}

// getCommitTimeout doubles the timeout for the leader, whose complaint ends the view by itself.
func (c *Core) getCommitTimeout() time.Duration {
	timeout := c.policy.GetCommitTimeout(c.now, c.getLeader(), c.countFailedViews())
	if c.getLeader() == c.self {
		return 2 * timeout
	}
	return timeout
}

// hasOverstayed reports whether the leader has gone on proposing, or kept a rejoin waiting, after the longest term.
func (c *Core) hasOverstayed() bool {
	if c.timers.termStartedAt.IsZero() || c.getLeader() == c.self {
		return false
	}
	end, current := c.timers.termStartedAt.Add(leadership.MaxTerm), c.addRound(c.view)
	return c.timers.votedAt.After(end) && current.own.closingVote == nil || !c.selectRejoinNonce().IsZero() && c.isDue(end)
}

// findHead returns the valid block that the next proposal of the current view should extend, or nil.
func (c *Core) findHead(current *round) *block {
	if !c.hasUncommittedVote(current) {
		return c.base
	}
	if head := c.blocks[current.own.getLastVote().header.hash]; head.isValid() {
		return head
	}
	return nil
}

// getExpectedProposal forwards work to the leader, and returns since when this manager has expected a block from it.
func (c *Core) getExpectedProposal(current *round) (since time.Time, isExpected bool) {
	head := c.findHead(current)
	if c.getLeader() == c.self || head == nil {
		return time.Time{}, false
	}
	if head.View < c.view {
		since, isExpected = c.getFirstBlockTime()
	}
	// Work is forwarded and measured even while the window is full, or a leader could escape its deadlines by filling it.
	hasEnded, wasBlocked := head.endsEpoch() || head.View == c.view && !acceptsChildInView(head), c.timers.isBlocked
	if c.timers.isBlocked = hasEnded || !c.hasWindowSpace(head, 2); hasEnded {
		c.timers.hasWork = false
		return since, isExpected
	}
	if wasBlocked {
		c.timers.blockedAt = c.now
	}
	if c.isDue(c.timers.polledAt.Add(forwardInterval)) {
		var gossip []byte
		gossip, c.timers.workSentAt, c.timers.hasWork = c.application.ForwardWork(head.execution.State, c.view, c.now)
		if c.timers.polledAt, c.timers.polledHash = c.now, head.hash; gossip != nil {
			c.sendMessage(SelectPeer(c.getLeader()), &peerpb.PeerMessage{Gossip: gossip})
			c.scheduleWake(c.now.Add(forwardInterval))
		}
	}
	if c.timers.isBlocked || !c.timers.hasWork || c.timers.polledHash != head.hash {
		return since, isExpected
	}
	workSince := getLatest(c.timers.workSentAt, c.timers.blockedAt)
	if c.timers.workSentAt.IsZero() {
		workSince = getLatest(workSince, c.timers.votedAt, c.timers.uncommittedSince)
	}
	if isExpected && since.Before(workSince) {
		return since, true
	}
	return workSince, true
}
