// Package leadership decides who should lead, and how long to wait for a leader. It only causes complaints, which are
// always safe, so each manager decides alone.
//
// The two managers that the round trips favor take turns. A leader is deposed when commands take longer to commit than
// the other three would need without it, and is then excluded for a while.
package leadership

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// NoPeer is the index of no manager.
const NoPeer = -1

// Policy is one manager's opinion of the leaders. It has no clock, and is not safe for concurrent use.
type Policy struct {
	self       int
	maxTimeout time.Duration
	maxTerm    time.Duration
	peers      [certificate.ManagerCount]peerRecord
	// localCost is the longest recent execution or sync of this manager, which its peers have to do too.
	localCost   windowedExtreme
	refreshedAt time.Time
	term        termRecord
}

type peerRecord struct {
	linkRecord
	resultRecord
	// ledAt is the start of the peer's last term, or else of the first term that this manager has seen.
	ledAt time.Time

	// These fields are derived by refresh.
	networkAllowance, allowance, predictedLatency time.Duration
	isExcluded, isPreferred                       bool
}

// New returns the policy of manager self, which is NoPeer outside the manager set.
func New(self int, maxTimeout time.Duration) *Policy {
	return &Policy{self: self, maxTimeout: maxTimeout, maxTerm: fullTerm, term: termRecord{leader: NoPeer}}
}

// refresh recomputes the derived fields if they are old.
func (p *Policy) refresh(now time.Time) {
	if now.Sub(p.refreshedAt) < refreshInterval {
		return
	}
	p.refreshedAt = now
	for index := range p.peers {
		record := &p.peers[index]
		record.networkAllowance = p.measureTriangleWithout(index)
		record.allowance = max(record.networkAllowance, p.getTailOfOthers(now, index))
		record.isExcluded = p.deservesExclusion(now, index)
	}
	p.rankLeaders(now)
}

// RecordLocalCost notes the duration of an execution or a sync.
func (p *Policy) RecordLocalCost(now time.Time, cost time.Duration) {
	p.localCost.advance(now, localCostWindow, 0)
	p.localCost.current = max(p.localCost.current, min(cost, p.maxTimeout))
}

func (p *Policy) getLocalCost() time.Duration { return max(p.localCost.current, p.localCost.previous) }

// GetBlockInterval returns the shortest time between two proposals. It follows the smallest triangle, which a faulty
// manager cannot enlarge beyond that of the honest ones.
func (p *Policy) GetBlockInterval() time.Duration {
	smallest := p.maxTimeout
	for index := range p.peers {
		smallest = min(smallest, p.peers[index].networkAllowance)
	}
	return smallest / blocksPerCommitDelay
}

// GetProposalTimeout returns how long after it was sent work leader may take to deliver a block.
func (p *Policy) GetProposalTimeout(now time.Time, leader int, failedViewCount uint64) time.Duration {
	p.refresh(now)
	record := &p.peers[leader]
	load := record.allowance - record.networkAllowance + p.getLocalCost()
	base := max(minTimeout, min(p.getRoundTrip(max(p.self, 0), leader), record.networkAllowance)+2*load+timeoutMargin)
	return min(min(base, p.maxTimeout)<<min(failedViewCount, maxDoublings), p.maxTimeout)
}

// GetCommitTimeout returns how long a block of leader may stay uncommitted after this manager's vote.
//
// It has no cap while another manager than the leader is unavailable. Then the leader is honest and its blocks will
// commit, or two managers have failed and another view would only lengthen the uncommitted chain.
func (p *Policy) GetCommitTimeout(now time.Time, leader int, failedViewCount uint64) time.Duration {
	p.refresh(now)
	base := max(minTimeout, p.peers[leader].allowance*3/2+2*p.getLocalCost()+timeoutMargin)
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
	p.refresh(now)
	var statuses []*api.PeerStatus
	for index := range p.peers {
		if index == p.self {
			continue
		}
		record := &p.peers[index]
		status := &api.PeerStatus{
			Index: uint32(index), Connected: record.isConnected,
			RoundTripUs: uint64(record.smoothedRoundTrip.Microseconds()), TurnaroundUs: uint64(record.tail.Microseconds()),
		}
		switch {
		case now.Before(record.accusedUntil):
			status.Suspicion = record.accusation
		case record.isExcluded:
			status.LeadershipNote = fmt.Sprintf("was replaced as a slow leader, and may lead again in %v", record.excludedUntil.Sub(now).Round(time.Second))
		case !record.isPreferred && p.IsAvailable(now, index):
			status.LeadershipNote = fmt.Sprintf("leads less, %d ms slower", (record.predictedLatency - p.getBestPrediction()).Milliseconds())
		}
		statuses = append(statuses, status)
	}
	return statuses
}
