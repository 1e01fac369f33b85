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

// addOverdueTime lets the balance of leader decay towards 0, and adds duration, which may be negative. Credit lasts only
// as long as the jitter, or one burst of delays would excuse a slow leader for minutes.
func (p *Policy) addOverdueTime(now time.Time, leader int, duration time.Duration) {
	a := &p.peers[leader].overdue
	decay := math.Exp(-max(now.Sub(a.updatedAt), 0).Seconds() / memory.Seconds())
	maxCredit := min(overdueLimit+sampleCount*p.getMargin()/2, creditFactor*overdueLimit)
	a.balance = max(time.Duration(float64(a.balance)*decay), -maxCredit) + duration
	a.updatedAt = getLatest(a.updatedAt, now)
	if leader == p.view.leader {
		p.view.overdueTime += duration
	}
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

// DeferBulkData returns from when the leader is timed for bulk data. isBlocked says that uncommitted blocks leave no
// room for more. The leader may see them commit a round trip later than this manager.
func (p *Policy) DeferBulkData(now time.Time, isBlocked bool) time.Time {
	if isBlocked || p.wasBulkBlocked {
		p.bulkTimedFrom = now.Add(p.network.longestRoundTrip)
	}
	p.wasBulkBlocked = isBlocked
	return p.bulkTimedFrom
}

// getStallTimeout returns for how long one block may be overdue, before any backoff. That allows for one retransmission.
// The margin is a high percentile of the jitter, and its rare peaks are about three times as high.
func (p *Policy) getStallTimeout() time.Duration {
	return max(stallTimeout, p.network.roundTrips[p.self][p.view.leader]) + 2*p.getMargin()
}

// getOverdueLimit returns for how long all blocks together may be overdue, before any backoff.
func (p *Policy) getOverdueLimit() time.Duration { return overdueLimit + creditFactor*p.getMargin() }

// applyBackoff returns limit, raised for the terms that have failed recently. A single failure raises nothing, and
// a leader that was ever accused gets no backoff.
func (p *Policy) applyBackoff(limit time.Duration) time.Duration {
	if !p.peers[p.view.leader].accusedAt.IsZero() {
		return min(limit, p.maxTimeout)
	}
	return min(doubleDuration(limit, backoffShift*(max(p.failedTermCount, 1)-1)), p.maxTimeout)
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
	lateness, timeout := respondedAt.Sub(deadline)-p.measurePause(deadline, respondedAt), p.getStallTimeout()
	if lateness > p.applyBackoff(timeout) {
		p.view.stalledAt = now
		p.complain("a block did not arrive in time")
	}
	start := getLatest(deadline, record.overdue.countedUntil)
	if !respondedAt.After(start) {
		return
	}
	p.addOverdueTime(now, p.view.leader, respondedAt.Sub(start)-p.measurePause(start, respondedAt))
	record.overdue.countedUntil = respondedAt
	if lateness > timeout || p.view.overdueTime > timeout {
		p.view.wasSlow, record.slowAt = true, now
	}
	if limit := p.applyBackoff(p.getOverdueLimit()); record.overdue.balance >= limit {
		record.overdue.balance = limit
		p.complain(fmt.Sprintf("its blocks were overdue for %v in all", limit.Round(time.Millisecond)))
	}
}

func (p *Policy) complain(reason string) {
	if p.view.complaint == "" {
		p.view.complaint = reason
		p.logger.Warn("complained about the leader", "leader", p.names[p.view.leader], "reason", reason)
	}
}
