package leadership

import (
	"fmt"
	"math"
	"time"
)

// overdueAccount is the time for which work has been overdue under one leader, over all its terms. It is negative
// after delays that the leader had no part in, so a network or a load that delays everyone deposes nobody.
type overdueAccount struct {
	balance   time.Duration
	updatedAt time.Time
	// countedUntil is the end of the last interval in balance, since several blocks are overdue at the same time.
	countedUntil time.Time
}

// addTime lets the balance decay towards 0, and adds duration, which may be negative.
func (a *overdueAccount) addTime(now time.Time, duration time.Duration) {
	decay := math.Exp(-max(now.Sub(a.updatedAt), 0).Seconds() / memory.Seconds())
	a.balance = max(time.Duration(float64(a.balance)*decay)+duration, -creditFactor*overdueLimit)
	a.updatedAt = getLatest(a.updatedAt, now)
}

// getMargin returns the delay of the current leader that syncs and jitter explain. The leader has no part in either.
func (p *Policy) getMargin() time.Duration {
	var jitter time.Duration
	for peer := range p.peers {
		if peer != p.self && peer != p.view.leader {
			jitter = max(jitter, p.getJitter(peer))
		}
	}
	return deadlineMargin + p.getJitter(p.self) + jitter
}

// getBlockDelay returns within how long after it was sent work the leader must deliver a block with it. The work may
// have to wait for the execution of the block's parent, or for the block interval.
func (p *Policy) getBlockDelay(parentCost, commitDelay time.Duration) time.Duration {
	wait := max(p.getBlockInterval(commitDelay), costFactor*parentCost)
	return p.network.roundTrips[p.self][p.view.leader] + wait + p.getMargin()
}

// applyBackoff returns limit, raised for the terms that have failed recently. A single failure raises nothing. A series
// of failures that the current leader has seconded counts as one, or a faulty manager could raise its own limits.
func (p *Policy) applyBackoff(limit time.Duration) time.Duration {
	ignoredCount := max(p.peers[p.view.leader].secondedCount, 1)
	return min(doubleDuration(limit, backoffShift*(max(p.failedTermCount, ignoredCount)-ignoredCount)), p.maxTimeout)
}

// doubleDuration doubles duration count times, without an overflow.
func doubleDuration(duration time.Duration, count uint64) time.Duration {
	for ; count > 0 && duration < math.MaxInt64/8; count-- {
		duration *= 2
	}
	return duration
}

// measureResponse charges the leader for the time by which block and its own vote for it, the later of which arrived at
// respondedAt, were overdue. No other follower can delay either, so none can make the leader look slow.
func (p *Policy) measureResponse(now time.Time, block *Block, respondedAt time.Time) {
	sentAt := getLatest(block.WorkSentAt, p.view.timedFrom)
	if block.WorkSentAt.IsZero() && !block.isFirst {
		return
	}
	record := &p.peers[p.view.leader]
	record.turnaround += (max(respondedAt.Sub(sentAt), 0) - record.turnaround) / sampleCount
	// The leader has waited for the commit at most one round trip longer than this manager.
	commitDelay := p.network.roundTrips[p.self][p.view.leader] + now.Sub(respondedAt)
	deadline := sentAt.Add(p.getBlockDelay(block.parentCost, commitDelay) + costFactor*block.cost)
	// The timeout of a block misses this while the leader keeps the window full, or the follower busy.
	lateness := respondedAt.Sub(deadline) - p.measurePause(deadline, respondedAt)
	if lateness > p.applyBackoff(stallTimeout) {
		p.view.stalledAt = now
		p.complain("a block did not arrive in time")
	}
	start := getLatest(deadline, record.overdue.countedUntil)
	if !respondedAt.After(start) {
		return
	}
	overdueTime := respondedAt.Sub(start) - p.measurePause(start, respondedAt)
	record.overdue.addTime(now, overdueTime)
	record.overdue.countedUntil = respondedAt
	p.view.overdueTime += overdueTime
	p.view.hasNeededBackoff = p.view.hasNeededBackoff || lateness > stallTimeout || p.view.overdueTime >= overdueLimit
	// Raised limits are for stalls. They excuse a slow term only if that of another manager has just been slow too.
	if p.isTermSlow(now) && (p.slowLeader == NoPeer || p.slowLeader == p.view.leader) {
		p.complain("its blocks were overdue for half of its term")
	}
	if limit := p.applyBackoff(overdueLimit); record.overdue.balance >= limit {
		record.overdue.balance = limit
		p.complain(fmt.Sprintf("its blocks were overdue for %v in all", limit))
	}
}

func (p *Policy) isTermSlow(now time.Time) bool {
	age := now.Sub(p.view.startedAt)
	return !p.view.startedAt.IsZero() && age >= minSlowTerm && 2*p.view.overdueTime >= age
}

func (p *Policy) complain(reason string) {
	if p.view.complaint == "" {
		p.view.complaint = reason
		p.logger.Warn("complained about the leader", "manager", p.names[p.view.leader], "reason", reason)
	}
}
