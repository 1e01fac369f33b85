package leadership

import (
	"math"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// On a network that cannot carry even the traffic of idle managers, queues grow until every timeout expires, and each view
// change lengthens them. So while the links to two peers have long queues, which the faulty manager cannot cause alone, a
// manager backs off: it sends less, and its timeouts follow those queues.

// backoff is zero unless the manager backs off.
type backoff struct {
	// interval is the least time between two blocks. It rises to each queueDelay, and halves in each backoffHalfLife.
	interval  time.Duration
	updatedAt time.Time
	// queueDelay is the result of measureQueueDelay at updatedAt.
	queueDelay time.Duration
}

// RecordEcho records a round trip to peer without the time for which that peer has held the ping, so a busy manager does
// not look like a slow link.
func (p *Policy) RecordEcho(now time.Time, peer int, roundTrip time.Duration) {
	if p.self == NoPeer || peer == p.self {
		return
	}
	echoes := &p.network.links[peer].echoes
	copy(echoes[:], echoes[1:])
	echoes[len(echoes)-1], p.network.links[peer].echoedUntil = roundTrip, now.Add(-roundTrip)
	queueDelay, wasBackingOff := p.measureQueueDelay(), p.IsBackingOff()
	if !wasBackingOff && queueDelay < backoffQueueDelay {
		return
	}
	halfLifeCount := float64(max(now.Sub(p.backoff.updatedAt), 0)) / float64(backoffHalfLife)
	decayed := time.Duration(float64(p.backoff.interval) * math.Exp2(-halfLifeCount))
	p.backoff = backoff{interval: max(decayed, min(queueDelay, maxBackoffInterval)), updatedAt: now, queueDelay: queueDelay}
	if p.backoff.interval < minBackoffInterval {
		p.backoff = backoff{}
		p.logger.Info("the links between the managers have no long queues any more")
	} else if !wasBackingOff {
		p.logger.Warn("backing off, because the links to two managers have long queues", "queue_delay", queueDelay)
	}
	p.updateTolerance(now)
}

// measureQueueDelay returns by how much the last echoes of two peers have all exceeded the round trips of their idle links.
func (p *Policy) measureQueueDelay() time.Duration {
	var delays [certificate.ManagerCount]time.Duration
	for peer := range delays {
		delays[peer] = slices.Min(p.network.links[peer].echoes[:]) - p.getIdleRoundTrip(peer)
	}
	slices.Sort(delays[:])
	return min(max(delays[len(delays)-certificate.Witnesses], 0), maxQueueDelay)
}

// IsBackingOff reports whether the links to two peers have recently had long queues.
func (p *Policy) IsBackingOff() bool { return p.backoff.interval > 0 }

// GetMinPingInterval returns the least time between two rounds of pings, which is 0 without a backoff.
func (p *Policy) GetMinPingInterval() time.Duration { return min(p.backoff.interval, pingTimeout/2) }

// getBackoffAllowance returns by how much the backoff lets a peer be late. The leader's interval is unknown, and a
// commit or a view change passes several queues.
func (p *Policy) getBackoffAllowance() time.Duration {
	if !p.IsBackingOff() {
		return 0
	}
	return maxBackoffInterval + backoffQueueCount*p.backoff.queueDelay
}

// hasOmittedProposal reports whether the leader has proposed nothing, although it has had work since workSentAt. The
// allowance of a backoff is for queues that grow, and for blocks that take several round trips. Neither explains a missing
// vote of the leader, which overtakes its block, once both other followers have echoed a ping of backoffProposalTimeout
// later. The leader can delay neither echo.
func (p *Policy) hasOmittedProposal(now, workSentAt time.Time, progress *Progress) bool {
	// An honest leader may be fetching the base of its view, or waiting for a commit.
	if !p.IsBackingOff() || progress.IsNextBlockAnnounced || progress.IsFirstBlockMissing || progress.HasUncommittedVote {
		return false
	}
	since := getLatest(workSentAt, p.view.uncommittedSince)
	limit := backoffProposalTimeout + costFactor*p.view.longestCost + p.measurePause(since, now)
	for peer := range p.peers {
		if peer != p.self && peer != p.view.leader && p.network.links[peer].echoedUntil.Before(since.Add(limit)) {
			return false
		}
	}
	return true
}
