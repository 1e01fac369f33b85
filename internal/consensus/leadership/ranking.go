package leadership

import (
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// predictLatency returns the network delay under leader from a client in the worst region to a commit in the worst
// region. A manager's location stands for its region.
func (p *Policy) predictLatency(now time.Time, leader int) time.Duration {
	var farthest, slowest time.Duration
	for region := range p.peers {
		// Nothing is known of a region whose manager has never been reachable.
		if region != leader && p.findRoundTrip(leader, region) == 0 {
			continue
		}
		arrivals := make([]time.Duration, 0, certificate.ManagerCount)
		for voter := range p.peers {
			if p.IsAvailable(now, voter) {
				arrivals = append(arrivals, p.getRoundTrip(leader, voter)+p.getRoundTrip(voter, region))
			}
		}
		slices.Sort(arrivals)
		if farthest = max(farthest, p.getRoundTrip(leader, region)); len(arrivals) >= certificate.Quorum {
			slowest = max(slowest, arrivals[certificate.Quorum-1])
		}
	}
	return (farthest + slowest) / 2
}

func (p *Policy) isEligible(now time.Time, peer int) bool {
	return p.IsAvailable(now, peer) && !p.peers[peer].isExcluded
}

// rankLeaders prefers the two best eligible managers, and any that is as good as the second.
func (p *Policy) rankLeaders(now time.Time) {
	predictions := make([]time.Duration, 0, certificate.ManagerCount)
	for index := range p.peers {
		if p.peers[index].predictedLatency = p.predictLatency(now, index); p.isEligible(now, index) {
			predictions = append(predictions, p.peers[index].predictedLatency)
		}
	}
	slices.Sort(predictions)
	for index := range p.peers {
		record := &p.peers[index]
		record.isPreferred = p.isEligible(now, index) && record.predictedLatency <= predictions[min(1, len(predictions)-1)]+rankTolerance
	}
}

func (p *Policy) getBestPrediction() time.Duration {
	best := p.peers[0].predictedLatency
	for index := range p.peers {
		best = min(best, p.peers[index].predictedLatency)
	}
	return best
}

// GetOwnTerm returns how long this manager should lead.
func (p *Policy) GetOwnTerm(now time.Time) time.Duration {
	if p.refresh(now); p.peers[p.self].isPreferred {
		return p.maxTerm
	}
	return min(trialTerm, p.maxTerm)
}

// LimitTerm shortens the terms of this manager, so that a short simulation has planned rotations.
func (p *Policy) LimitTerm(limit time.Duration) { p.maxTerm = min(limit, fullTerm) }

// IsPassedOver reports whether this manager, as the leader, wants another successor than peer.
func (p *Policy) IsPassedOver(now time.Time, peer int) bool {
	p.refresh(now)
	isTrialDue := p.isEligible(now, peer) && now.Sub(p.peers[peer].ledAt) > trialInterval
	return !p.peers[peer].isPreferred && !isTrialDue && now.Sub(p.term.startedAt) >= trialTerm/2
}
