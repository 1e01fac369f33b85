package leadership

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// EnterView starts the timers of a view of leader. A follower sends the leader the justification at this time. It has
// also echoed the base, unless that was too large or isViewChange says that complaints have ended the base's view.
// The leader then gets the time to fetch it.
func (p *Policy) EnterView(now time.Time, leader int, isViewChange bool) {
	timedFrom := getLatest(now, p.largeBlockDueAt)
	if isViewChange {
		timedFrom = getLatest(timedFrom, now.Add(p.network.longestRoundTrip))
	}
	previousLeader, previousStartedAt, isRefused := p.view.previousLeader, p.view.previousStartedAt, false
	if !p.view.startedAt.IsZero() {
		previousLeader, previousStartedAt = p.view.leader, p.view.startedAt
	} else if p.view.isDeposed && leader == previousLeader && leader != p.self && p.IsExcluded(now, leader) {
		// A leader can make its successor fail before that one's choice, for example with a long base that one follower
		// lacks. If that gave it the next view, no exclusion would apply to it. Each refusal needs another term, so
		// refusals cannot stop commits.
		previousLeader, previousStartedAt, isRefused = NoPeer, time.Time{}, true
	}
	p.view = viewRecord{
		leader: leader, previousLeader: previousLeader, previousStartedAt: previousStartedAt, timedFrom: timedFrom, isRefused: isRefused,
	}
	p.updateTolerance(now)
	if isRefused {
		p.complain("it is excluded, and the successor that it chose has failed")
	}
}

// StartTerm records that a block of the current view has committed. A term starts only then, so views do not rotate,
// and the uncommitted chain does not grow, while nothing commits.
func (p *Policy) StartTerm(now time.Time) {
	if !p.view.startedAt.IsZero() {
		return
	}
	p.view.startedAt = now
	p.view.isTermKnown = p.network.certified.IsComplete() && !p.view.votedAt.IsZero()
	// A manager can have its own view skipped in advance, so that nobody ever enters it.
	if p.successor != NoPeer && p.successor != p.view.leader && !p.IsExcluded(now, p.successor) {
		p.excludeManager(now, p.successor, "it did not take its turn")
	}
	p.successor = NoPeer
}

// getTermLength returns for how long the current leader should lead.
func (p *Policy) getTermLength() time.Duration {
	if p.view.leader == p.network.ranking[certificate.ManagerCount-1] {
		return min(shortTerm, p.maxTerm)
	}
	return p.maxTerm
}

// GetTermEnd returns from when this manager, as the leader, makes its next block the last. isRejoinWaiting says that a
// rejoining manager needs the view to end. There is no end before the term has started.
func (p *Policy) GetTermEnd(now time.Time, isRejoinWaiting bool) (end time.Time, hasStarted bool) {
	length := p.getTermLength()
	if isRejoinWaiting && p.mayShortenTerm(now) {
		length = min(length, shortTerm)
	}
	return p.view.startedAt.Add(length), !p.view.startedAt.IsZero()
}

func (p *Policy) mayShortenTerm(now time.Time) bool { return now.Sub(p.rejoinTermEnds[0]) >= memory }

// RecordLastBlock records the execution of the block that ends the current view. hasNonce says that the block
// serves a rejoin. Each change of the leader delays some commands, so a leader that ends its term early is excluded.
func (p *Policy) RecordLastBlock(now time.Time, hasNonce bool) {
	if p.isTermEnding(now, p.getTermLength()) {
		return
	}
	// The leader's count of shortened terms may have expired a little sooner than this one.
	if hasNonce && p.mayShortenTerm(now.Add(termTolerance)) && p.isTermEnding(now, min(shortTerm, p.maxTerm)) {
		p.rejoinTermEnds = [rejoinTermCount]time.Time(append(p.rejoinTermEnds[1:], now))
	} else if p.view.leader != p.self && (p.view.isTermKnown || p.view.startedAt.IsZero()) {
		p.excludeManager(now, p.view.leader, "it ended its term early")
	}
}

// isTermEnding reports whether the leader may now end a term of length.
func (p *Policy) isTermEnding(now time.Time, length time.Duration) bool {
	return !p.view.startedAt.IsZero() && now.Sub(p.view.startedAt) >= length-min(termTolerance, length/4)
}

// getLatestTermEnd returns from when a follower complains about further blocks of the term.
func (p *Policy) getLatestTermEnd() time.Time {
	if p.view.isTermKnown {
		return p.view.startedAt.Add(p.getTermLength() + termTolerance)
	}
	return p.view.startedAt.Add(p.maxTerm + termTolerance)
}

// ChooseSuccessor returns the manager to which this one, as the leader, hands over. That is the nearest candidate that is
// available and not excluded, or else the one that was excluded first. It returns NoPeer outside of the time for that
// choice. Without certified round trips, that time starts late, so that a new manager can measure them.
func (p *Policy) ChooseSuccessor(now time.Time) int {
	isMeasuring := !p.network.certified.IsComplete() && now.Sub(p.view.startedAt) < min(shortTerm, p.maxTerm)/4
	if !p.MayChooseSuccessor(now) || isMeasuring {
		return NoPeer
	}
	if p.successor != NoPeer {
		return p.successor
	}
	for _, peer := range p.network.ranking[:p.network.candidateCount] {
		if peer == p.self || !p.IsAvailable(now, peer) || p.isBanned(peer) {
			continue
		}
		if p.successor == NoPeer {
			p.successor = peer
		} else if p.IsExcluded(now, p.successor) && p.peers[peer].excludedAt.Before(p.peers[p.successor].excludedAt) {
			p.successor = peer
		}
	}
	return p.successor
}

// MayChooseSuccessor reports whether the term has only just started, so that the followers support the leader's
// complaints about the next views. Later, that support could arrive when one of those views has begun, and end it.
func (p *Policy) MayChooseSuccessor(now time.Time) bool {
	return !p.view.startedAt.IsZero() && now.Sub(p.view.startedAt) < shortTerm/2
}
