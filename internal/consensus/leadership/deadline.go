package leadership

import (
	"cmp"
	"math"
	"time"
)

// overdueRecord is the time for which work has been overdue under one leader, over all its terms.
type overdueRecord struct {
	// overdueUntil is the end of the last counted interval.
	overdueTime  time.Duration
	overdueUntil time.Time
	// credit is the recent delay that others have caused. A network or a load that delays everyone deposes nobody.
	credit time.Duration
}

func (r *overdueRecord) applyDecay(elapsed time.Duration) {
	r.overdueTime = max(0, r.overdueTime-elapsed/overdueLeakDivisor)
	r.credit = time.Duration(float64(r.credit) * math.Exp2(-float64(elapsed)/float64(creditHalfLife)))
}

// creditOthers credits a delay, if it is positive, to every manager but its source.
func (p *Policy) creditOthers(source int, delay time.Duration) {
	for index := range p.peers {
		if record := &p.peers[index]; index != source && delay > 0 {
			record.credit = min(record.credit+delay, maxCredit)
		}
	}
}

// getProcessingMargin returns the delay of leader's response that the load and the jitter explain. Both are measured
// without leader.
func (p *Policy) getProcessingMargin(leader int) time.Duration {
	return deadlineMargin + 3*p.meanLocalCost + p.peers[leader].jitterOfOthers*3/2
}

// GetLongestResponseTime returns within how long every other manager than omitted responds to a message.
func (p *Policy) GetLongestResponseTime(omitted int) time.Duration {
	var longest time.Duration
	for index := range p.peers {
		if index != omitted {
			longest = max(longest, p.getLeaderRoundTrip(index))
		}
	}
	return longest + p.getProcessingMargin(omitted)
}

// getRoundTripLimit returns the longest round trip of a leader: not much more than the other three would need without it.
func (r *peerRecord) getRoundTripLimit() time.Duration {
	return max(unknownRoundTrip, r.triangleOfOthers*3/2)
}

// exceedsRoundTripLimit reports whether the round trip to peer exceeds its limit. For this manager, it predicts the
// verdict of the others. It waits until all round trips of the limit are known: a manager that is alone in its verdict
// leaves a complaint with which the faulty one can depose an honest leader.
func (p *Policy) exceedsRoundTripLimit(peer int) bool {
	record, roundTrip := &p.peers[peer], p.peers[peer].getMinRoundTrip()
	if peer == p.self {
		roundTrip = p.maxTimeout
		for other := range p.peers {
			if other != peer {
				roundTrip = min(roundTrip, p.peers[other].getMinRoundTrip())
			}
		}
	}
	return roundTrip > record.getRoundTripLimit() && p.knowsTriangleWithout(peer)
}

// getLeaderRoundTrip returns the round trip that leader has to meet: the one for which it was chosen.
func (p *Policy) getLeaderRoundTrip(leader int) time.Duration {
	record := &p.peers[leader]
	if leader == p.self {
		return 0
	}
	return min(cmp.Or(record.chosenRoundTrip, unknownRoundTrip), record.getRoundTripLimit())
}

// RecordResponse records that work which was sent to leader at sentAt has come back at respondedAt, in a block with the
// leader's vote, and has committed now. It reports whether leader is too slow.
func (p *Policy) RecordResponse(now time.Time, leader int, sentAt, respondedAt time.Time) (isSlow bool) {
	p.refreshDerivedFields(now)
	record, roundTrip := &p.peers[leader], p.getLeaderRoundTrip(leader)
	record.turnaround += (respondedAt.Sub(sentAt) - record.turnaround) / 64
	// A leader proposes less often while commits are slow.
	blockInterval := max(p.GetBlockInterval(), max(roundTrip, now.Sub(respondedAt))/blocksPerCommitDelay)
	deadline := sentAt.Add(roundTrip + blockInterval + p.getProcessingMargin(leader))
	added := min(respondedAt.Sub(deadline), respondedAt.Sub(record.overdueUntil))
	if added <= 0 {
		return false
	}
	limit := (overdueLimit + overdueCostFactor*p.meanLocalCost + record.credit) << record.excludedOthersCount
	record.overdueTime, record.overdueUntil = min(record.overdueTime+added, limit), respondedAt
	p.creditOthers(leader, 2*added)
	return record.overdueTime == limit
}
