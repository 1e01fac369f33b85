package leadership

import (
	"cmp"
	"slices"
	"time"
)

// A follower that has returned can vote neither for the blocks that mark it nor for their descendants in the view. Those
// need all three other managers, of which one may be faulty. That one can raise the commit timeout to seconds, by delaying its
// probes or letting views fail during the absence. The others therefore complain after a timeout that it cannot raise.

const markTimeoutReason = "its blocks did not commit without a marked manager that has returned"

// updateMarkTimeout records whether progress.MarkedPeer has returned, and returns the timeout for the commit of the oldest
// block that marks it. It doubles with each expiry for that follower within memory. Otherwise a faulty one could alternate
// its own availability, and have each stall of one honest manager end a view.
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
		}
		if peer != p.view.leader && peer != marked {
			isReportedByBoth = isReportedByBoth && p.HasReportedUnavailable(peer, marked)
		}
	}
	if isReportedByBoth || !p.IsAvailable(now, marked) {
		p.view.returnedAt[marked] = time.Time{}
		return timeout{}
	}
	p.view.returnedAt[marked] = cmp.Or(p.view.returnedAt[marked], now)
	since := getLatest(progress.OldestMarkedAt, p.view.returnedAt[marked], p.view.timedFrom)
	delay := min(2*p.network.longestRoundTrip+costFactor*p.view.longestCost, p.maxTimeout)
	commonDelay := min(p.peers[unmarked[0]].linkDelays.getRecurringDelay(now), p.peers[unmarked[1]].linkDelays.getRecurringDelay(now))
	expiries := &p.peers[marked].markExpiries
	*expiries = slices.DeleteFunc(*expiries, func(expiredAt time.Time) bool { return now.Sub(expiredAt) >= memory })
	limit := min(doubleDuration(delay+stallTimeout+toleranceFactor*commonDelay, uint64(len(*expiries))), p.maxTimeout)
	return timeout{since, since.Add(delay), since.Add(limit), markTimeoutReason, true}
}

// getRecurringDelay returns the longest delay of the second worst period.
func (h *delayHistory) getRecurringDelay(now time.Time) time.Duration {
	var longest highestPair
	for age := range periodCount {
		longest.add(h.getPeriod(now, age).longest)
	}
	return longest.second
}
