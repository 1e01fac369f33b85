package leadership

import "time"

// exclusionRecord says whether and why a manager's views are skipped.
type exclusionRecord struct {
	// exclusion is the length of the last exclusion, and omissionCount the number of successive terms that ended with
	// omitted work. A completed term resets the latter.
	exclusion                time.Duration
	deposedAt, excludedUntil time.Time
	omissionCount            int

	accusation   string
	accusedUntil time.Time
}

// RecordDeposition excludes leader, whose view complaints have ended. It returns an accusation if leader has let work
// time out in two successive terms although it was reachable, while no other leader was deposed.
func (p *Policy) RecordDeposition(now time.Time, leader int, hasOmittedWork bool) (accusation string) {
	record := &p.peers[leader]
	if now.Sub(record.excludedUntil) > maxExclusion {
		record.exclusion = 0
	}
	var credit time.Duration
	if p.term.leader == leader && record.deposedAt.Before(p.term.startedAt) {
		credit = exclusionCreditFactor * now.Sub(p.term.startedAt)
	}
	record.exclusion = min(max(minExclusion, exclusionBackoff*(record.exclusion-credit)), maxExclusion)
	record.deposedAt, record.excludedUntil, p.isStale = now, now.Add(record.exclusion), true
	record.overdueTime = min(record.overdueTime, overdueLimit)
	for index := range p.peers {
		if index != leader || !hasOmittedWork || !p.IsAvailable(now, leader) {
			p.peers[index].omissionCount = 0
		} else if record.omissionCount++; record.omissionCount > 1 {
			accusation = "omitted forwarded commands in successive terms as the leader"
		}
	}
	return accusation
}

// Accuse records that peer has sent something that no honest manager sends, and reports whether it was not yet accused.
func (p *Policy) Accuse(now time.Time, peer int, reason string) (isNew bool) {
	if peer < 0 || peer >= len(p.peers) || peer == p.self {
		return false
	}
	record := &p.peers[peer]
	if isNew = !now.Before(record.accusedUntil); isNew {
		p.isStale = true
	}
	record.accusation, record.accusedUntil, record.excludedUntil = reason, now.Add(maxExclusion), now.Add(maxExclusion)
	return isNew
}

// qualifiesForExclusion reports whether peer is among the maxExcludedPeers whose exclusions last longest. That of a
// manager that is too distant never ends.
func (p *Policy) qualifiesForExclusion(now time.Time, peer int) bool {
	until, longerCount := p.peers[peer].excludedUntil, 0
	for index := range p.peers {
		if order := p.peers[index].excludedUntil.Compare(until); order > 0 || order == 0 && index < peer || index != peer && p.peers[index].isTooDistant {
			longerCount++
		}
	}
	return now.Before(until) && longerCount < maxExcludedPeers
}

// IsExcluded reports whether the views of peer should be skipped.
func (p *Policy) IsExcluded(now time.Time, peer int) bool {
	p.refreshDerivedFields(now)
	return peer != p.self && p.peers[peer].isExcluded || p.peers[peer].isTooDistant
}
