package consensus

import (
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// This file turns the timing of rounds into samples for the LeaderPolicy. None of it affects safety.

// measureLocalDelay notes how long the last execution or sync took, and whether this manager was not scheduled.
func (c *Core) measureLocalDelay() {
	if !c.busySince.IsZero() {
		c.policy.recordLocalCost(c.now.Sub(c.busySince))
		c.busySince = time.Time{}
	}
	if !c.idleUntil.IsZero() && c.now.Sub(c.idleUntil) > stallThreshold && c.stalledAt.IsZero() {
		c.stalledAt = c.now
		if current := c.findRound(c.view); current != nil {
			current.isDistorted = true
		}
	}
}

// isMeasurable reports whether the delays in current can be blamed on its leader.
func (c *Core) isMeasurable(current *round) bool {
	return c.isVoting && !current.isDistorted && certificate.GetLeader(current.view) != c.self && current.view+1 >= c.horizon
}

// measureProposal samples the lateness and the omissions of the block that was just validated.
func (c *Core) measureProposal(current *round, parent *block) {
	if !c.isMeasurable(current) || current.proposalAt.IsZero() || !c.acceptsPayload(parent) {
		return
	}
	var turnaround, omittedAge time.Duration
	if !current.startedAt.IsZero() {
		turnaround = current.proposalAt.Sub(current.startedAt)
	}
	if target := current.validBlock; target.execution.NextManagers == nil {
		if arrival, found := c.application.GetOldestOmitted(target.execution.State, len(target.message.Payload)); found {
			omittedAge = current.proposalAt.Sub(arrival)
		}
	}
	leader := certificate.GetLeader(current.view)
	c.policy.recordDelay(c.now, leader, delayProposal, turnaround)
	c.policy.recordDelay(c.now, leader, delayOmission, omittedAge)
}

// endRound notes that this manager has left a view. A timeout counts against the leader only if the view was really
// skipped: this manager may have been alone in waiting.
func (c *Core) endRound(current *round) {
	current.endedAt = c.now
	if current.skipCertificate == nil {
		return
	}
	c.statistics.SkippedViews++
	if c.isMeasurable(current) && current.validBlock == nil && !current.startedAt.IsZero() {
		c.policy.recordSkippedView(c.now, certificate.GetLeader(current.view), c.now.Sub(current.startedAt), current.hasTimedOut)
	}
}

// judgeRounds reports, in order, whether each view has committed by one timeout after its end, and then discards the
// rounds that nothing needs any more.
func (c *Core) judgeRounds() {
	for _, current := range c.listRoundsFrom(c.judgedView + 1) {
		if current.view >= c.view {
			break
		}
		hasCommitted := !current.committedAt.IsZero()
		if !hasCommitted && c.isVoting && c.now.Sub(current.endedAt) < c.policy.getTimeout(0) {
			break
		}
		if c.judgedView = current.view; c.isVoting && !current.isDistorted && !current.endedAt.IsZero() {
			c.policy.recordOutcome(hasCommitted)
			c.measureLeaderVote(current)
		}
	}
	if firstKept := min(c.judgedView, c.root.view, max(c.view, lateVoteViews)-lateVoteViews); firstKept > 0 {
		c.rounds = slices.Delete(c.rounds, 0, len(c.rounds)-len(c.listRoundsFrom(firstKept)))
	}
}

// measureLeaderVote samples how long the commit waited for the leader's own vote. Without this, a leader that one
// peer skips could keep all its blocks from committing.
func (c *Core) measureLeaderVote(current *round) {
	leader := certificate.GetLeader(current.view)
	if leader == c.self || current.votedAt.IsZero() || current.proposalAt.IsZero() {
		return
	}
	neededUntil := c.now
	for _, at := range [...]time.Time{current.leaderVoteAt, current.committedAt} {
		if !at.IsZero() && at.Before(neededUntil) {
			neededUntil = at
		}
	}
	c.policy.recordDelay(c.now, leader, delayVote, neededUntil.Sub(current.votedAt))
}
