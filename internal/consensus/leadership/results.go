package leadership

import (
	"cmp"
	"slices"
	"time"
)

// resultRecord is how a manager has done as the leader.
type resultRecord struct {
	// tail summarizes samples, the newest of which is from sampledAt.
	samples   []time.Duration
	tail      time.Duration
	sampledAt time.Time

	// exclusion is the length of the last exclusion, and omissionCount the number of successive terms that ended with
	// omitted work. A completed term resets the latter.
	exclusion                time.Duration
	deposedAt, excludedUntil time.Time
	omissionCount            int

	accusation   string
	accusedUntil time.Time
}

// termRecord is the evaluation of the current leader.
type termRecord struct {
	leader    int
	startedAt time.Time
	// sample is the highest latency since sampleStartedAt, and sampleExcess what that has added to excess.
	sampleStartedAt      time.Time
	sample, sampleExcess time.Duration
	excess               time.Duration
}

// StartTerm records the first commit of a view of leader.
func (p *Policy) StartTerm(now time.Time, leader int) {
	if previous := p.term.leader; previous != NoPeer && p.peers[previous].deposedAt.Before(p.term.startedAt) {
		p.peers[previous].omissionCount = 0
	}
	for index := range p.peers {
		if record := &p.peers[index]; index == leader || record.ledAt.IsZero() {
			record.ledAt = now
		}
	}
	p.term = termRecord{leader: leader, startedAt: now, sampleStartedAt: now}
}

// RecordLatency records the time from sending work to leader until a commit, and reports whether leader is too slow.
func (p *Policy) RecordLatency(now time.Time, leader int, latency time.Duration) (isSlow bool) {
	p.refresh(now)
	record, term := &p.peers[leader], &p.term
	if age := now.Sub(term.sampleStartedAt); age >= sampleInterval {
		record.addSample(now, term.sample)
		leaked := excessLeakPerSecond * time.Duration(min(age, time.Minute).Milliseconds()) / 1000
		term.sampleStartedAt, term.sample, term.sampleExcess, term.excess = now, 0, 0, max(0, term.excess-leaked)
	}
	term.sample = max(term.sample, latency)
	if excess := latency - record.allowance - 2*p.getLocalCost() - latencyMargin; excess > 0 {
		excess = max(term.sampleExcess, minExcess, min(excess, maxExcess))
		term.excess, term.sampleExcess = term.excess+excess-term.sampleExcess, excess
	}
	return leader != p.self && term.excess >= excessThreshold
}

func (r *resultRecord) addSample(now time.Time, sample time.Duration) {
	if now.Sub(r.sampledAt) > tailLifetime {
		r.samples = nil
	}
	r.samples, r.sampledAt = append(r.samples[max(0, len(r.samples)+1-sampleCount):], sample), now
	// A few high samples are one stall, however short the term.
	ignoredCount := min(sampleCount*(100-tailPercentile)/100, len(r.samples)-1)
	r.tail = slices.Sorted(slices.Values(r.samples))[len(r.samples)-1-ignoredCount]
}

// getTailOfOthers returns the lowest recent tail under other leaders than omitted, or 0. When load or loss slows all
// of them, replacing one gains nothing. This manager's own terms lack the way to the leader, and count only if there
// are no others.
func (p *Policy) getTailOfOthers(now time.Time, omitted int) time.Duration {
	var lowest, own time.Duration
	for index := range p.peers {
		switch record := &p.peers[index]; {
		case index == omitted || now.Sub(record.sampledAt) > tailLifetime:
		case index == p.self:
			own = record.tail
		case lowest == 0 || record.tail < lowest:
			lowest = record.tail
		}
	}
	return min(cmp.Or(lowest, own), p.maxTimeout)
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
	record.deposedAt, record.excludedUntil, p.refreshedAt = now, now.Add(record.exclusion), time.Time{}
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
		p.refreshedAt = time.Time{}
	}
	record.accusation, record.accusedUntil, record.excludedUntil = reason, now.Add(maxExclusion), now.Add(maxExclusion)
	return isNew
}

// deservesExclusion reports whether peer is among the maxExcludedPeers whose exclusions last longest.
func (p *Policy) deservesExclusion(now time.Time, peer int) bool {
	until, longerCount := p.peers[peer].excludedUntil, 0
	for index := range p.peers {
		if order := p.peers[index].excludedUntil.Compare(until); order > 0 || order == 0 && index < peer {
			longerCount++
		}
	}
	return now.Before(until) && longerCount < maxExcludedPeers
}

// IsExcluded reports whether the views of peer should be skipped.
func (p *Policy) IsExcluded(now time.Time, peer int) bool {
	p.refresh(now)
	return p.peers[peer].isExcluded && peer != p.self
}
