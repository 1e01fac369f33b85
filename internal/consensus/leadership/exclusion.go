package leadership

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// LeaveView records the end of the current view. complainers says which managers have complained about it, and
// isDeposed that their complaints sufficed to end it.
func (p *Policy) LeaveView(now time.Time, complainers [certificate.ManagerCount]bool, isDeposed bool) {
	if !isDeposed {
		// The leader has ended its view before complaints could.
		if now.Sub(p.view.stalledAt) <= p.network.longestRoundTrip {
			p.excludeManager(now, p.view.leader, "its last blocks did not arrive in time")
		}
		return
	}
	if reason := p.explainDeposition(now, complainers); reason != "" && !p.view.isRefused {
		p.view.isDeposed = true
		p.releaseMarks()
		p.excludeManager(now, p.view.leader, reason)
	}
}

// explainDeposition returns why the leader has lost the current view, or "" if that does not count against it. It does
// not if the previous leader, which chooses its successor by complaining, may have had the view skipped.
func (p *Policy) explainDeposition(now time.Time, complainers [certificate.ManagerCount]bool) string {
	if p.view.complaint != "" {
		return p.view.complaint
	}
	if p.isBanned(p.view.leader) {
		return bannedReason
	}
	if complainers[p.view.leader] {
		return "it resigned"
	}
	// A follower that supports the choice may be a round trip behind, and the closing votes take half of another.
	isChoiceRecent := now.Sub(p.view.previousStartedAt) <= shortTerm/2+p.network.longestRoundTrip*3/2
	if isChoiceRecent && complainers[p.view.previousLeader] {
		return ""
	}
	return "two other managers complained about it"
}

func (p *Policy) excludeManager(now time.Time, manager int, reason string) {
	p.peers[manager].excludedAt, p.peers[manager].exclusionReason = now, reason
	p.logger.Warn("excluded a manager from leading", "manager", p.names[manager], "reason", reason, "duration", memory)
}

// Accuse records that peer has sent something that no honest manager sends, and reports whether it was not yet accused.
func (p *Policy) Accuse(now time.Time, peer int, reason string) (isNew bool) {
	if peer < 0 || peer >= len(p.peers) || peer == p.self {
		return false
	}
	record := &p.peers[peer]
	isNew = !record.isAccused(now)
	record.accusedAt, record.accusation = now, reason
	record.excludedAt, record.exclusionReason = now, "it is suspected"
	return isNew
}

// bannedReason explains the complaints about a banned manager, and its exclusion.
const bannedReason = "it is proven faulty"

// RecordEvidence records that signer, which may be this manager, has signed conflicting messages in this epoch.
func (p *Policy) RecordEvidence(signer int) { p.peers[signer].isProvenFaulty = true }

// isBanned reports whether evidence keeps manager from leading. Evidence against several managers bans none, so that
// a cluster beyond its limit of one fault still has leaders.
func (p *Policy) isBanned(manager int) bool {
	for index := range p.peers {
		if p.peers[index].isProvenFaulty != (index == manager) {
			return false
		}
	}
	return manager != NoPeer
}

// IsExcluded reports whether this manager, as the leader, avoids peer as its successor.
func (p *Policy) IsExcluded(now time.Time, peer int) bool {
	return p.isBanned(peer) || now.Sub(p.peers[peer].excludedAt) < memory
}
