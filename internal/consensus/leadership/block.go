package leadership

import "time"

// Block holds the times of one block. The caller keeps it with the block, and sets the exported fields.
type Block struct {
	ArrivedAt time.Time
	// WorkSentAt is when the leader was sent the oldest work that the block's parent lacked, or zero.
	WorkSentAt time.Time
	// VotedAt is when this manager voted for the block, or zero.
	VotedAt time.Time

	// chargedUntil is ArrivedAt, plus the time to execute what the leader has added at will up to this block.
	chargedUntil time.Time
	// queueTime is how long the block has waited for the execution of its view's earlier ones, which began at firstStartedAt.
	queueTime      time.Duration
	firstStartedAt time.Time
	// cost is the part of this manager's execution time that the leader has to spend too, and cannot choose.
	cost, parentCost time.Duration
	isFirst          bool
	isSaturated      bool
}

// Execution describes a block that this manager has just found valid.
type Execution struct {
	// IsFirst is set for the first block of a view.
	IsFirst bool
	// LeaderCost is the time for the part that the leader alone has authored, and ValidationCost that for the
	// checks that the leader had made before it proposed.
	LeaderCost, ValidationCost time.Duration
	// TransferTime is how long the block needs on a slow link. It is 0 if the followers echo blocks of its size.
	TransferTime time.Duration
	// IsSaturated means that a limit on one block has left work for the next, so a pause would cost throughput.
	IsSaturated bool
	// EstimatedCost is the same at all managers, and omits what the leader alone has authored.
	EstimatedCost time.Duration
	// IsFinal means that the block was final before its execution, as in a catch-up.
	IsFinal bool
}

// RecordExecution records that this manager began to execute block, a child of parent, at startedAt. The next call of
// Resume ends that execution.
//
// The work that a leader is free to add, namely more blocks and its own part of each, counts as a delay of the block.
// Otherwise it could meet every deadline while the followers' execution falls behind.
func (p *Policy) RecordExecution(startedAt time.Time, block, parent *Block, execution Execution) {
	block.isFirst, block.isSaturated, block.parentCost = execution.IsFirst, execution.IsSaturated, parent.cost
	p.load.addCost(startedAt, execution.EstimatedCost)
	if execution.IsFinal {
		// The average decays only in addCost.
		p.pacingLoad.addCost(startedAt, 0)
	} else {
		p.pacingLoad.addCost(startedAt, execution.EstimatedCost)
	}
	block.cost = -execution.LeaderCost - execution.ValidationCost
	block.chargedUntil, block.firstStartedAt = block.ArrivedAt, startedAt
	if !execution.IsFirst {
		// An honest leader's blocks can arrive in a burst, whose charge then drains faster than it grew.
		blockCharge := max(p.getBlockInterval(0)/costFactor, minBlockInterval)
		block.chargedUntil = getLatest(block.ArrivedAt, parent.chargedUntil.Add(blockCharge))
		block.firstStartedAt = parent.firstStartedAt
		queuedAt := getLatest(block.ArrivedAt, block.firstStartedAt)
		block.queueTime = startedAt.Sub(queuedAt) - p.measurePause(queuedAt, startedAt)
	}
	block.chargedUntil = block.chargedUntil.Add(execution.LeaderCost)
	if execution.TransferTime > 0 {
		// Any client can cause such a block, and a faulty successor would stall for the whole allowance in every term.
		allowance := p.network.longestRoundTrip + min(execution.TransferTime, stallTimeout/2)
		p.largeBlockDueAt = getLatest(p.largeBlockDueAt, startedAt.Add(allowance))
	}
	p.executing, p.executingSince = block, startedAt
}

// Resume must be called whenever the manager starts to work. wakeAt is the timer for which it has been waiting, or zero.
func (p *Policy) Resume(now, wakeAt time.Time) {
	if !wakeAt.IsZero() && now.Sub(wakeAt) > costFactor*deadlineMargin {
		p.pausedAt, p.resumedAt = wakeAt, now
		if p.self != NoPeer {
			p.recordLinkDelay(now, p.self, now.Sub(wakeAt))
		}
	}
	executed := p.executing
	if executed == nil {
		return
	}
	p.executing = nil
	elapsed := now.Sub(p.executingSince)
	executed.cost = max(executed.cost+elapsed, 0)
	p.view.longestCost = max(p.view.longestCost, elapsed)
	if p.view.leader == p.self {
		p.pauseAfterExecution(now, executed)
	}
	p.pauseForLaggingPeers(now, elapsed)
}

// measurePause returns how much of this manager's last pause lies between start and end.
func (p *Policy) measurePause(start, end time.Time) time.Duration {
	if p.resumedAt.Before(end) {
		end = p.resumedAt
	}
	return max(end.Sub(getLatest(start, p.pausedAt)), 0)
}

// RecordVote records a block vote of this manager in the current view. isOldest says that its earlier votes have committed.
func (p *Policy) RecordVote(now time.Time, isOldest bool) {
	p.view.votedAt = now
	if isOldest {
		p.view.uncommittedSince = now
	}
}

// RecordCommit records the commit of block, which is of the current view. leaderVotedAt is when the leader's vote for
// it arrived, or now if that has not. certifiedAt is when this manager first held a certificate that covers it.
func (p *Policy) RecordCommit(now time.Time, block *Block, leaderVotedAt, certifiedAt time.Time) {
	p.view.uncommittedSince = now
	if pacing := &p.view.pacing; p.view.leader == p.self {
		pacing.uncommittedTimes = pacing.uncommittedTimes[min(1, len(pacing.uncommittedTimes)):]
	} else if p.self != NoPeer {
		p.measureResponse(now, block, getLatest(block.chargedUntil, leaderVotedAt, p.chargeQueueTime(block, certifiedAt)))
	}
}

// chargeQueueTime returns the time at which block counts as delivered, given its wait for execution. An honest leader
// pauses while its commits are late, but learns of that a round trip later, and no pause helps against one long execution.
// The wait is not the leader's fault either once other managers have certified the block.
func (p *Policy) chargeQueueTime(block *Block, certifiedAt time.Time) time.Time {
	allowance := max(p.network.longestRoundTrip, stallTimeout) + p.view.longestCost
	// The deadline includes the leader's execution of block, which only its vote waits for.
	allowance = max(allowance-costFactor*block.cost, 0)
	return block.ArrivedAt.Add(min(block.queueTime, certifiedAt.Sub(block.ArrivedAt)) - allowance)
}

// RecordLockedBlock records a block of the current view that will commit only after that view, which is ending as planned.
func (p *Policy) RecordLockedBlock(now time.Time, block *Block) {
	if p.view.leader != p.self && p.self != NoPeer {
		p.measureResponse(now, block, block.chargedUntil)
	}
}
