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
		if p.failedTermCount > 0 && p.isTermEnding(now, p.maxTerm) {
			p.relaxBackoff()
		}
		return
	}
	reason := p.explainDeposition(now, complainers)
	if reason == "" || p.view.isRefused {
		return
	}
	p.view.isDeposed = true
	p.excludeManager(now, p.view.leader, reason)
	// A leader that is down, resigns or fails twice in succession is no sign that the deadlines are too short.
	isRepeated := p.failedTermCount > 0 && p.lastFailedLeader == p.view.leader
	if p.IsAvailable(now, p.view.leader) && !complainers[p.view.leader] && !isRepeated {
		p.failedTermCount++
		p.lastFailedLeader = p.view.leader
	}
}

// relaxBackoff runs after a full term. If its leader has needed no backoff, no other does. A leader cannot tell that of
// its own term.
func (p *Policy) relaxBackoff() {
	if p.view.wasSlow || p.view.leader == p.self {
		p.failedTermCount--
	} else {
		p.failedTermCount = 0
	}
}

// ListSlowManagers returns a bit for each manager that this one has found slow as the leader within the last term.
func (p *Policy) ListSlowManagers(now time.Time) (managers uint32) {
	for manager := range p.peers {
		if now.Sub(p.peers[manager].slowAt) < FullTerm {
			managers |= 1 << manager
		}
	}
	return managers
}

// RecordSlowManagers records the result of ListSlowManagers at peer. A leader that all its followers find slow is
// excluded, and ends its term. So an overloaded machine usually stops leading before a view change is needed.
func (p *Policy) RecordSlowManagers(now time.Time, peer int, managers uint32) {
	if p.self == NoPeer {
		return
	}
	p.peers[peer].slowManagers, p.peers[p.self].slowManagers = managers, p.ListSlowManagers(now)
	for manager := range p.peers {
		if manager != p.self && !p.IsExcluded(now, manager) && p.isSlowForAll(manager) {
			p.excludeManager(now, manager, "all its followers found it slow")
		}
	}
}

func (p *Policy) isSlowForAll(manager int) bool {
	for follower := range p.peers {
		if follower != manager && p.peers[follower].slowManagers&(1<<manager) == 0 {
			return false
		}
	}
	return true
}

// explainDeposition returns why the leader has lost the current view, or "" if that does not count against it. It does
// not if the previous leader, which chooses its successor by complaining, may have had the view skipped.
func (p *Policy) explainDeposition(now time.Time, complainers [certificate.ManagerCount]bool) string {
	if p.view.complaint != "" {
		return p.view.complaint
	}
	if complainers[p.view.leader] {
		// A fork of the previous leader can void the early blocks of its successor.
		for peer := range p.peers {
			if peer != p.view.leader && now.Sub(p.peers[peer].accusedAt) < shortTerm && p.view.startedAt.IsZero() {
				return ""
			}
		}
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
	record := &p.peers[manager]
	record.startExclusion(now, reason)
	p.logger.Warn("excluded a manager from leading", "leader", p.names[manager], "reason", reason, "duration", record.exclusionLength)
}

// startExclusion doubles the length of an exclusion that follows soon after the end of the previous one.
func (r *peerRecord) startExclusion(now time.Time, reason string) {
	switch sinceEnd := now.Sub(r.excludedUntil); {
	case sinceEnd >= memory:
		r.exclusionLength = memory
	case sinceEnd >= 0:
		r.exclusionLength = min(2*r.exclusionLength, maxExclusion)
	}
	r.excludedUntil, r.exclusionReason = now.Add(r.exclusionLength), reason
}

// Accuse records that peer has sent something that no honest manager sends, and reports whether it was not yet accused.
func (p *Policy) Accuse(now time.Time, peer int, reason string) (isNew bool) {
	if peer < 0 || peer >= len(p.peers) || peer == p.self {
		return false
	}
	record := &p.peers[peer]
	isNew = !record.isAccused(now)
	record.accusedAt, record.accusation = now, reason
	record.startExclusion(now, "it is suspected")
	return isNew
}

// RecordEvidence records that manager, which may be this one, has signed conflicting messages in this epoch.
func (p *Policy) RecordEvidence(manager int) { p.evidenceSigners |= 1 << manager }

// IsProvenFaulty reports whether peer may not lead again in this epoch. Only the first evidence against it is sent to all
// managers, so a later fork may be known to one alone. Evidence against several managers bars nobody, or no honest
// leader might remain.
func (p *Policy) IsProvenFaulty(peer int) bool { return peer != p.self && p.evidenceSigners == 1<<peer }

// IsExcluded reports whether this manager, as the leader, avoids peer as its successor.
func (p *Policy) IsExcluded(now time.Time, peer int) bool {
	return now.Before(p.peers[peer].excludedUntil)
}

// wasExcludedBefore compares the starts of the last exclusions. By their ends, a leader that fails in every term would
// precede managers with longer exclusions.
func (p *Policy) wasExcludedBefore(first, second int) bool {
	getStart := func(record *peerRecord) time.Time { return record.excludedUntil.Add(-record.exclusionLength) }
	return getStart(&p.peers[first]).Before(getStart(&p.peers[second]))
}
