package leadership

import (
	"fmt"
	"math"
	"time"
)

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
	wait := max(p.getBlockInterval(commitDelay), p.getLoadedInterval(loadMarginFactor*p.load.value), costFactor*parentCost)
	return p.network.roundTrips[p.self][p.view.leader] + wait + p.getMargin()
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
	// During a backoff, the leader postpones its blocks on purpose.
	if block.WorkSentAt.IsZero() && !block.isFirst || p.IsBackingOff() {
		return
	}
	record := &p.peers[p.view.leader]
	record.turnaround += (max(respondedAt.Sub(sentAt), 0) - record.turnaround) / sampleCount
	// The leader has waited for the commit at most one round trip longer than this manager.
	commitDelay := p.network.roundTrips[p.self][p.view.leader] + now.Sub(respondedAt)
	deadline := sentAt.Add(p.getBlockDelay(block.parentCost, commitDelay) + costFactor*block.cost)
	// Only the vote waits for the leader's execution. The block itself gets one cost, to be built and sent.
	respondedAt = getLatest(respondedAt, block.ArrivedAt.Add((costFactor-1)*block.cost))
	// The timeout of a block misses this while the leader keeps the window full, or the follower busy.
	lateness := respondedAt.Sub(deadline) - p.measurePause(deadline, respondedAt)
	if lateness <= 0 {
		return
	}
	if lateness > p.tolerance.stall {
		p.view.stalledAt = now
		p.complain("a block did not arrive in time")
	}
	var overdueTime time.Duration
	if start := getLatest(deadline, record.overdueUntil); respondedAt.After(start) {
		overdueTime, record.overdueUntil = respondedAt.Sub(start)-p.measurePause(start, respondedAt), respondedAt
	}
	p.recordLeaderDelay(now, sentAt, lateness, overdueTime)
	if record.overdue.addDelay(now, lateness, overdueTime) >= p.tolerance.burst {
		p.complain(fmt.Sprintf("its blocks were overdue for %v within %v", p.tolerance.burst.Round(time.Millisecond), delayPeriodLength))
	} else if record.overdue.sumDelays(now) >= p.tolerance.total {
		p.complain(fmt.Sprintf("its blocks were overdue for %v in all", p.tolerance.total.Round(time.Millisecond)))
	}
}

func (p *Policy) complain(reason string) {
	if p.view.complaint == "" {
		p.view.complaint = reason
		p.logger.Warn("complained about the leader", "manager", p.names[p.view.leader], "reason", reason)
	}
}
