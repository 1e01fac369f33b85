// Package leadership decides who should lead, and how long to wait for a leader. It only causes complaints, which are
// always safe, so each manager decides alone.
//
// The two managers with the shortest round trips take turns, and each has to meet those round trips: work that a follower
// forwards must come back in a block that soon. A leader whose work is overdue for too long is deposed, and is then
// excluded for a while.
package leadership

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// NoPeer is the index of no manager.
const NoPeer = -1

// Policy is one manager's evaluation of the leaders. It has no clock, and is not safe for concurrent use.
type Policy struct {
	self       int
	maxTimeout time.Duration
	maxTerm    time.Duration
	peers      [certificate.ManagerCount]peerRecord
	// localCost is the longest recent execution or sync of this manager, which its peers have to do too.
	localCost     windowedExtreme
	meanLocalCost time.Duration
	term          termRecord
	// shortTermAt is when this manager last chose a short term.
	shortTermAt time.Time
	firstPingAt time.Time

	refreshedAt time.Time
	isStale     bool
	// preferredDistance is that of the second nearest eligible manager.
	preferredDistance time.Duration
}

type peerRecord struct {
	linkRecord
	overdueRecord
	exclusionRecord
	// chosenRoundTrip is the lowest round trip since the start of the last term of another manager, in which the peer
	// may have been chosen as the successor.
	chosenRoundTrip time.Duration
	// turnaround is the moving average of its response time as the leader.
	turnaround time.Duration
	trialAt    time.Time

	// These fields are set by refreshDerivedFields.
	distance, triangleOfOthers, jitterOfOthers time.Duration
	isExcluded, isPreferred, isTooDistant      bool
	// Each other excluded manager doubles the tolerance: either that one is faulty, or honest managers miss deadlines.
	excludedOthersCount int
}

// New returns the policy of manager self, which is NoPeer outside the manager set.
func New(self int, maxTimeout time.Duration) *Policy {
	return &Policy{self: self, maxTimeout: maxTimeout, maxTerm: fullTerm, term: termRecord{leader: NoPeer}}
}

// refreshDerivedFields recomputes the derived fields if they are old.
func (p *Policy) refreshDerivedFields(now time.Time) {
	elapsed := now.Sub(p.refreshedAt)
	if elapsed < refreshInterval && !p.isStale {
		return
	}
	p.refreshedAt, p.isStale = now, false
	var jitters [certificate.ManagerCount]time.Duration
	for index := range p.peers {
		record := &p.peers[index]
		record.applyDecay(max(0, elapsed))
		record.triangleOfOthers, jitters[index] = p.measureTriangleWithout(index), record.measureJitter()
		record.isTooDistant = p.exceedsRoundTripLimit(index)
	}
	for index := range p.peers {
		p.peers[index].isExcluded = p.qualifiesForExclusion(now, index)
	}
	for index := range p.peers {
		record := &p.peers[index]
		record.jitterOfOthers, record.excludedOthersCount = 0, 0
		for other := range p.peers {
			if other == index {
				continue
			}
			if record.jitterOfOthers = max(record.jitterOfOthers, jitters[other]); p.peers[other].isExcluded {
				record.excludedOthersCount++
			}
		}
	}
	p.rankLeaders(now)
}

// RecordLocalCost notes the duration of an execution or a sync.
func (p *Policy) RecordLocalCost(now time.Time, cost time.Duration) {
	p.localCost.advanceWindow(now, localCostWindow, 0)
	p.localCost.current = max(p.localCost.current, min(cost, p.maxTimeout))
	p.creditOthers(p.self, 2*(cost-p.GetBlockInterval()-deadlineMargin-3*p.meanLocalCost))
	// Each cost is weighted by itself, because more work waits for a long one.
	p.meanLocalCost += time.Duration(float64(min(cost, p.maxTimeout)-p.meanLocalCost) * float64(max(0, cost)) / float64(cost.Abs()+meanCostMemory))
}

func (p *Policy) getLocalCost() time.Duration { return max(p.localCost.current, p.localCost.previous) }

// GetBlockInterval returns the shortest time between two proposals. It follows the smallest triangle, which a faulty
// manager cannot enlarge beyond that of the honest ones.
func (p *Policy) GetBlockInterval() time.Duration {
	smallest := p.maxTimeout
	for index := range p.peers {
		smallest = min(smallest, p.peers[index].triangleOfOthers)
	}
	return max(smallest/blocksPerCommitDelay, minBlockInterval)
}

// GetCommitDelay returns the time from a proposal to its commit that the block interval assumes.
func (p *Policy) GetCommitDelay() time.Duration { return p.GetBlockInterval() * blocksPerCommitDelay }

func (p *Policy) getTimeoutMargin(leader int) time.Duration {
	record := &p.peers[leader]
	return timeoutMargin + timeoutCostFactor*p.meanLocalCost + 2*(p.getLocalCost()+record.jitterOfOthers) + record.credit/16<<(2*record.excludedOthersCount)
}

// GetProposalTimeout returns how long after it was sent work leader may take to deliver a block.
func (p *Policy) GetProposalTimeout(now time.Time, leader int, failedViewCount uint64) time.Duration {
	p.refreshDerivedFields(now)
	base := p.getLeaderRoundTrip(leader) + p.getTimeoutMargin(leader)
	return min(min(base, p.maxTimeout)<<min(failedViewCount, maxDoublings), p.maxTimeout)
}

// GetCommitTimeout returns how long a block of leader may stay uncommitted after this manager's vote.
//
// It has no cap while another manager than the leader is unavailable. Then the leader is honest and its blocks will
// commit, or two managers have failed and another view would only lengthen the uncommitted chain.
func (p *Policy) GetCommitTimeout(now time.Time, leader int, failedViewCount uint64) time.Duration {
	p.refreshDerivedFields(now)
	base := max(p.peers[leader].triangleOfOthers*3/2, p.getLeaderRoundTrip(leader)) + p.getTimeoutMargin(leader)
	timeout := min(base, p.maxTimeout) << min(failedViewCount, maxDoublings)
	for index := range p.peers {
		if !p.IsAvailable(now, index) && p.IsAvailable(now, leader) {
			return timeout
		}
	}
	return min(timeout, p.maxTimeout)
}

// DescribePeers returns what this manager observes of each peer.
func (p *Policy) DescribePeers(now time.Time) []*api.PeerStatus {
	p.refreshDerivedFields(now)
	var statuses []*api.PeerStatus
	for index := range p.peers {
		if index == p.self {
			continue
		}
		record := &p.peers[index]
		status := &api.PeerStatus{
			Index: uint32(index), Connected: record.isConnected,
			RoundTripUs: uint64(record.smoothedRoundTrip.Microseconds()), TurnaroundUs: uint64(record.turnaround.Microseconds()),
		}
		switch {
		case now.Before(record.accusedUntil):
			status.Suspicion = record.accusation
		case record.isExcluded:
			status.LeadershipNote = fmt.Sprintf("was replaced as a slow leader, and may lead again in %v", record.excludedUntil.Sub(now).Round(time.Second))
		case !record.isPreferred && p.IsAvailable(now, index):
			status.LeadershipNote = fmt.Sprintf("leads less, %d ms slower", (record.distance - p.preferredDistance).Round(time.Millisecond).Milliseconds())
		}
		statuses = append(statuses, status)
	}
	return statuses
}
