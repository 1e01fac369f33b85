package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// termRecord describes the current term.
type termRecord struct {
	leader    int
	startedAt time.Time
	// If this manager leads, it chooses length and successor once, so that no later report can change them. Until then
	// length is 0.
	length    time.Duration
	successor int
}

// measureDistance returns the mean of the two longest round trips of peer. The longest carries the commands of the worst
// region. The other one counts because a leader has to meet the deadlines of only two followers.
func (p *Policy) measureDistance(peer int) time.Duration {
	var roundTrips [certificate.ManagerCount]time.Duration
	for other := range roundTrips {
		roundTrips[other] = p.getRoundTrip(peer, other)
	}
	slices.Sort(roundTrips[:])
	return (roundTrips[len(roundTrips)-1] + roundTrips[len(roundTrips)-2]) / 2
}

func (p *Policy) isEligible(now time.Time, peer int) bool {
	return p.IsAvailable(now, peer) && !p.peers[peer].isExcluded && !p.peers[peer].isTooDistant
}

// rankLeaders prefers the two nearest eligible managers, and any that is as near as the second.
func (p *Policy) rankLeaders(now time.Time) {
	distances := make([]time.Duration, 0, certificate.ManagerCount)
	for index := range p.peers {
		if p.peers[index].distance = p.measureDistance(index); p.isEligible(now, index) {
			distances = append(distances, p.peers[index].distance)
		}
	}
	if slices.Sort(distances); len(distances) > 0 {
		p.preferredDistance = distances[min(1, len(distances)-1)]
	}
	for index := range p.peers {
		p.peers[index].isPreferred = p.isEligible(now, index) && p.peers[index].distance <= p.preferredDistance+rankTolerance
	}
}

// StartTerm records the first commit of a view of leader.
func (p *Policy) StartTerm(now time.Time, leader int) {
	for index := range p.peers {
		record := &p.peers[index]
		if index == p.term.leader {
			record.trialAt = now.Add(max(minTrialInterval, trialBackoff*min(now.Sub(p.term.startedAt), fullTerm)))
			if record.deposedAt.Before(p.term.startedAt) {
				record.omissionCount = 0
			}
		} else if record.trialAt.IsZero() {
			record.trialAt = now.Add(minTrialInterval)
		}
		if index != leader {
			record.chosenRoundTrip = record.getMinRoundTrip()
		}
	}
	p.term = termRecord{leader: leader, startedAt: now, successor: NoPeer}
}

// isTrialDue reports whether peer has not led for long, and is at most twice as distant as a preferred manager.
func (p *Policy) isTrialDue(now time.Time, peer int) bool {
	record := &p.peers[peer]
	return p.isEligible(now, peer) && now.After(record.trialAt) && record.distance <= max(2*p.preferredDistance, timeoutMargin)
}

// GetOwnTerm returns how long this manager should lead the current term.
func (p *Policy) GetOwnTerm(now time.Time) time.Duration {
	if p.term.length == 0 && now.Sub(p.term.startedAt) >= shortTerm/2 {
		p.refreshDerivedFields(now)
		if p.term.length = p.maxTerm; !p.peers[p.self].isPreferred && now.Sub(p.shortTermAt) >= shortTermInterval {
			p.term.length, p.shortTermAt = min(shortTerm, p.maxTerm), now
		}
	}
	return cmp.Or(p.term.length, p.maxTerm)
}

// GetOwnSuccessor returns the next leader that this manager, as the leader, has chosen, or NoPeer.
func (p *Policy) GetOwnSuccessor(now time.Time) int {
	if now.Sub(p.term.startedAt) < min(p.GetOwnTerm(now)/2, successorDelay) {
		return NoPeer
	}
	if p.term.successor == NoPeer {
		p.term.successor = p.chooseSuccessor(now)
	}
	return p.term.successor
}

// chooseSuccessor returns the next manager that is due for a trial, or else the next preferred one, or NoPeer.
func (p *Policy) chooseSuccessor(now time.Time) int {
	p.refreshDerivedFields(now)
	successor := NoPeer
	for offset := 1; offset < len(p.peers); offset++ {
		peer := (p.self + offset) % len(p.peers)
		if p.isTrialDue(now, peer) {
			return peer
		}
		if p.peers[peer].isPreferred && successor == NoPeer {
			successor = peer
		}
	}
	return successor
}

// LimitTerm shortens the terms of this manager, so that a short simulation has planned rotations.
func (p *Policy) LimitTerm(limit time.Duration) { p.maxTerm = min(limit, fullTerm) }
