package leadership

import "time"

// A leader may be as late as the other managers have recently been. Its own delays never count in its favor, so a faulty
// leader gets room only in proportion to the delays of honest managers, and a load that delays them all deposes nobody.

// tolerance is how late the current leader may be.
type tolerance struct {
	// stall limits the lateness of one block or commit. burst limits the overdue time of all blocks in one period, and total
	// that in all periods.
	stall, burst, total time.Duration
	// periodNumber is that of the last update, or 0 if another manager has been late since.
	periodNumber int64
}

// delayHistory holds the delays of one kind that one manager has had, for each period within memory.
type delayHistory [periodCount]delayPeriod

type delayPeriod struct {
	number       int64
	longest, sum time.Duration
}

func getPeriodNumber(now time.Time) int64 { return now.UnixNano() / int64(delayPeriodLength) }

// addDelay records a delay, of which overdueTime overlaps no earlier one, and returns the sum of its period.
func (h *delayHistory) addDelay(now time.Time, delay, overdueTime time.Duration) time.Duration {
	number := getPeriodNumber(now)
	period := &h[uint64(number)%uint64(periodCount)]
	if period.number != number {
		*period = delayPeriod{number: number}
	}
	period.longest, period.sum = max(period.longest, delay), period.sum+overdueTime
	return period.sum
}

// getPeriod returns the period that is age periods old. Its delays count for at most fadingDelay/age, so the long delays of
// an overload soon excuse nothing, while those of a garbage collector last.
func (h *delayHistory) getPeriod(now time.Time, age int64) delayPeriod {
	number := getPeriodNumber(now) - age
	period, limit := h[uint64(number)%uint64(periodCount)], fadingDelay/time.Duration(max(age, 1))
	if period.number != number {
		return delayPeriod{}
	}
	return delayPeriod{number, min(period.longest, limit), min(period.sum, limit)}
}

func (h *delayHistory) sumDelays(now time.Time) (total time.Duration) {
	for age := range periodCount {
		total += h.getPeriod(now, age).sum
	}
	return total
}

func (p *Policy) recordLinkDelay(now time.Time, source int, delay time.Duration) {
	p.peers[source].linkDelays.addDelay(now, delay, delay)
	p.tolerance.periodNumber = 0
}

// recordLeaderDelay records the delay of something that has been expected since expectedAt. The previous leader can delay
// all that precedes the first commit of a view, so that raises no tolerance.
func (p *Policy) recordLeaderDelay(now, expectedAt time.Time, delay, overdueTime time.Duration) {
	if !p.view.startedAt.IsZero() && !expectedAt.Before(p.view.startedAt) {
		p.peers[p.view.leader].leaderDelays.addDelay(now, delay, overdueTime)
	}
}

// highestPair holds the two highest of some durations.
type highestPair struct{ first, second time.Duration }

func (h *highestPair) add(duration time.Duration) {
	h.first, h.second = max(h.first, duration), max(h.second, min(h.first, duration))
}

// updateTolerance derives the tolerance of the current leader. It ignores the worst period, so one event raises no limit on
// stalls or bursts.
func (p *Policy) updateTolerance(now time.Time) {
	if p.self == NoPeer || p.view.leader == NoPeer {
		return
	}
	histories := make([]*delayHistory, 0, 2*len(p.peers))
	var longest, sum highestPair
	var total time.Duration
	for manager := range p.peers {
		if record := &p.peers[manager]; manager != p.view.leader || manager == p.self {
			histories = append(histories, &record.linkDelays, &record.leaderDelays)
			total = max(total, record.linkDelays.sumDelays(now), record.leaderDelays.sumDelays(now))
		}
	}
	for age := range periodCount {
		var worst delayPeriod
		for _, history := range histories {
			period := history.getPeriod(now, age)
			worst.longest, worst.sum = max(worst.longest, period.longest), max(worst.sum, period.sum)
		}
		longest.add(worst.longest)
		sum.add(worst.sum)
	}
	// One retransmission costs a round trip.
	stall := max(stallTimeout, p.network.roundTrips[p.self][p.view.leader]+retransmissionMargin) + toleranceFactor*longest.second
	p.maxTimeout = max(p.baseMaxTimeout, 2*p.getBackoffAllowance())
	p.tolerance = tolerance{
		stall:        min(max(stall, p.getBackoffAllowance()), p.maxTimeout),
		burst:        overdueLimit + toleranceFactor*sum.second,
		total:        overdueLimit + max(total, min(missedDelayFactor*total, missedDelayFactor*overdueLimit)),
		periodNumber: getPeriodNumber(now),
	}
}
