package leadership

import (
	"cmp"
	"time"
)

// A follower that has returned can vote neither for the blocks that mark it nor for their descendants in the view. Those
// need both other followers, of which one may be faulty, and that one can raise the commit timeout to seconds by delaying
// its probes. The leader therefore resigns after a timeout that no single follower can raise.

// updateMarkTimeout records whether progress.MarkedPeer has returned, and returns the timeout for the commit of the oldest
// block that marks it. Like all timeouts, it doubles with each failed view.
func (p *Policy) updateMarkTimeout(now time.Time, progress *Progress) timeout {
	if progress.OldestMarkedAt.IsZero() {
		p.view.returnedAt = [len(p.view.returnedAt)]time.Time{}
		return timeout{}
	}
	marked, isReportedByBoth := progress.MarkedPeer, true
	var unmarked []int
	for peer := range p.peers {
		if peer != p.self && peer != marked {
			unmarked = append(unmarked, peer)
			isReportedByBoth = isReportedByBoth && p.HasReportedUnavailable(peer, marked)
		}
	}
	if isReportedByBoth || !p.IsAvailable(now, marked) {
		p.view.returnedAt[marked] = time.Time{}
		return timeout{}
	}
	p.view.returnedAt[marked] = cmp.Or(p.view.returnedAt[marked], now)
	since := getLatest(progress.OldestMarkedAt, p.view.returnedAt[marked], p.view.timedFrom)
	delay := 2*p.network.longestRoundTrip + costFactor*p.view.longestCost
	commonDelay := min(p.peers[unmarked[0]].linkDelays.getRecurringDelay(now), p.peers[unmarked[1]].linkDelays.getRecurringDelay(now))
	limit := doubleDuration(delay+stallTimeout+toleranceFactor*commonDelay, progress.FailedViewCount)
	return timeout{since, since.Add(delay), since.Add(limit), "its blocks did not commit without a marked manager that has returned"}
}

// getRecurringDelay returns the longest delay of the second worst period.
func (h *delayHistory) getRecurringDelay(now time.Time) time.Duration {
	var longest highestPair
	for age := range periodCount {
		longest.add(h.getPeriod(now, age).longest)
	}
	return longest.second
}
