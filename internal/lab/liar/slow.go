package liar

import (
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// slowLeader holds back its proposals, and its votes for them, which would disclose their headers.
type slowLeader struct {
	obstructor
	// computeDelay returns the delay of the liar's nth proposal, counted from 0.
	computeDelay func(proposalCount int) time.Duration

	mutex         sync.Mutex
	proposalCount int
	// The messages of view are held until releaseAt.
	view      uint64
	releaseAt time.Time
	// earlyProposals holds, for each peer, the proposal whose justification is still missing. No peer's timer runs
	// before that, so the delay starts with the liar's own vote.
	earlyProposals [certificate.ManagerCount]*api.Block
}

// newSlowLeader stays just under the timeout. It assumes that the peers' median round trips are like its own, and
// allows one round trip for entering the view later than they do and for the proposal's transit.
func newSlowLeader(base obstructor) strategy {
	return &slowLeader{obstructor: base, computeDelay: func(int) time.Duration {
		roundTrip := base.epoch.getMedianRoundTrip()
		return max(minViewTimeout, 2*roundTrip+viewTimeoutMargin) - roundTrip - timeoutSafetyMargin
	}}
}

func (l *slowLeader) getRemainingDelay(view uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if view > l.view {
		delay := l.mode.behavior.Delay
		if delay == 0 {
			delay = l.computeDelay(l.proposalCount)
		}
		l.view, l.releaseAt = view, time.Now().Add(delay)
		l.proposalCount++
	}
	if view < l.view {
		return 0
	}
	return time.Until(l.releaseAt)
}

func (l *slowLeader) sendProposal(to int, block *api.Block, header certificate.Header) {
	if block.Justification == nil {
		l.swapEarlyProposal(to, block)
		return
	}
	l.holdProposal(to, block, header)
}

func (l *slowLeader) swapEarlyProposal(to int, block *api.Block) (previous *api.Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, l.earlyProposals[to] = l.earlyProposals[to], block
	return previous
}

func (l *slowLeader) holdProposal(to int, block *api.Block, header certificate.Header) {
	delay := l.getRemainingDelay(header.View)
	if delay > 0 {
		l.liar.countAction(DelayedProposals, 1)
	}
	time.AfterFunc(delay, func() { l.obstructor.sendProposal(to, block, header) })
}

func (l *slowLeader) sendVote(to int, vote *api.Vote) {
	if len(vote.Checkpoint) == 0 || !l.epoch.isOwnView(vote.View) {
		l.obstructor.sendVote(to, vote)
		return
	}
	early := l.swapEarlyProposal(to, nil)
	if header, err := certificate.DecodeHeader(early.GetHeader().GetHeader()); err == nil && header.View == vote.View {
		l.holdProposal(to, early, header)
	}
	time.AfterFunc(l.getRemainingDelay(vote.View), func() { l.obstructor.sendVote(to, vote) })
}

// unsuspectedLeader takes all the delay that the suspicion rules tolerate. Each proposal uses the slack. Whenever
// timely views have cleared its score, one proposal spends the whole threshold, which hurts the tail latency most.
//
// It also inflates its round trips, which raises every peer's median, and so its timeout, to the larger honest
// value. A peer takes the inflated round trip as an excuse for lateness only after it has forgotten the true one.
type unsuspectedLeader struct {
	slowLeader
	// excusedAt is when the peers have no true round trip left.
	excusedAt time.Time
}

func newUnsuspectedLeader(base obstructor) strategy {
	l := &unsuspectedLeader{slowLeader: slowLeader{obstructor: base}, excusedAt: base.mode.startedAt}
	if base.epoch.getView() > 0 || base.epoch.number > 1 {
		l.excusedAt = l.excusedAt.Add(roundTripMemory)
	}
	l.computeDelay = l.computeToleratedDelay
	return l
}

func (l *unsuspectedLeader) computeToleratedDelay(proposalCount int) time.Duration {
	const burstPeriod = int(suspicionThreshold/scoreDecay) + 1
	delay := baseSlack - slackSafetyMargin
	if proposalCount%burstPeriod == 0 {
		delay += suspicionThreshold - thresholdSafetyMargin
	}
	if time.Now().After(l.excusedAt) {
		// A peer excuses at most twice its median round trip, of which the true round trip uses a part.
		farthest := time.Duration(0)
		for _, index := range l.epoch.listPeers() {
			farthest = max(farthest, l.epoch.getPeer(index).minRoundTrip)
		}
		delay += max(0, 2*l.epoch.getMedianRoundTrip()-farthest)
	}
	return delay
}

func (l *unsuspectedLeader) sendPing(to int, ping *api.Ping) {
	if ping.EchoUs != 0 {
		// An earlier echo is a longer round trip. The value 0 would mean that there is no echo.
		ping.EchoUs = max(1, ping.EchoUs-(minViewTimeout+2*l.epoch.getMedianRoundTrip()).Microseconds())
		l.liar.countAction(InflatedRoundTrips, 1)
	}
	l.obstructor.sendPing(to, ping)
}
