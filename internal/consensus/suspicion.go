package consensus

import (
	"math"
	"math/bits"
	"time"

	"github.com/quorate/quorate/certificate"
)

// This file decides which peer the LeaderPolicy suspects. A delay counts against a leader only as far as it stands out
// from the delays of the other managers, before it or after it.

// delayKind is a way in which a leader can cost time.
type delayKind int

const (
	delayProposal delayKind = iota
	delayOmission
	delayVote
	delayKindCount
)

var delayReasons = [delayKindCount]string{
	delayProposal: "proposes later than its round trip explains",
	delayOmission: "omits commands that it had time to include",
	delayVote:     "withholds its vote for its own blocks",
}

// delayRecord holds the delays and the offenses of one manager.
type delayRecord struct {
	// excess is the smoothed delay beyond the round trip, and scores accumulate the part beyond the slack.
	excess, scores [delayKindCount]time.Duration
	scoredAt       [delayKindCount]time.Time
	// lateBalance is the number of late samples less the number of timely ones, and never negative.
	lateBalance [delayKindCount]int

	// noise is the sum of all delays beyond the slack, decayed up to noiseAt. A suspicion does not reset it.
	noise   time.Duration
	noiseAt time.Time

	offenseLevel   int
	suspectedUntil time.Time
	reason         string
	// penalty is the delay of the remembered offenses that has not been offset. At 0 they are forgotten.
	penalty time.Duration
	// isPersistent is set if the last offense was no isolated stall. The noise of others then offsets nothing.
	isPersistent bool
}

func applyHalfLife(value, elapsed time.Duration) time.Duration {
	return time.Duration(float64(value) * math.Exp2(-max(0, elapsed.Seconds())/noiseHalfLife.Seconds()))
}

func (r *delayRecord) getNoise(now time.Time) time.Duration {
	return applyHalfLife(r.noise, now.Sub(r.noiseAt))
}

func (p *LeaderPolicy) findSuspect(now time.Time) int {
	if p.suspect != noPeer && !now.Before(p.peers[p.suspect].suspectedUntil) {
		p.suspect = noPeer
	}
	return p.suspect
}

func (p *LeaderPolicy) getOffenseLevel(now time.Time, peer int) int {
	if peer == noPeer || now.Sub(p.peers[peer].suspectedUntil) > probationDuration {
		return 0
	}
	return p.peers[peer].offenseLevel
}

// getBaseThreshold returns the score at which peer becomes the suspect if no other manager has been late. Honest
// jitter must not free a known liar.
func (p *LeaderPolicy) getBaseThreshold(now time.Time, peer int) time.Duration {
	switch level := p.getOffenseLevel(now, peer); {
	case level < p.getOffenseLevel(now, p.findSuspect(now)):
		return displacementThreshold
	case level > 0:
		return probationThreshold
	}
	return suspicionThreshold
}

// sumOtherNoise returns the recent delays of the leaders other than peer, which raise its threshold. Unlike the slack, they
// excuse a liar once and not in every view.
func (p *LeaderPolicy) sumOtherNoise(now time.Time, peer int) (noise time.Duration) {
	for index := range p.peers {
		if index != peer {
			noise += p.peers[index].getNoise(now)
		}
	}
	return noise
}

func (p *LeaderPolicy) getThreshold(now time.Time, peer int) time.Duration {
	return p.getBaseThreshold(now, peer) + p.sumOtherNoise(now, peer)
}

// getProbationDeadline returns, for a peer on probation, the delay that would make it the suspect again.
func (p *LeaderPolicy) getProbationDeadline(now time.Time, peer int) time.Duration {
	if p.getOffenseLevel(now, peer) == 0 {
		return infinity
	}
	return p.getExplainedDelay(peer) + p.getThreshold(now, peer)
}

// getExplainedDelay returns how long peer may take for a proposal without being late.
func (p *LeaderPolicy) getExplainedDelay(peer int) time.Duration {
	return p.getDistance(peer) + p.getSlack(peer, delayProposal)
}

func (p *LeaderPolicy) recordDelay(now time.Time, peer int, kind delayKind, delay time.Duration) {
	record := &p.peers[peer]
	excess := min(max(delay, 0), p.maxTimeout)
	if kind == delayProposal {
		record.turnaround = smoothSample(record.turnaround, excess)
	}
	if kind != delayVote {
		// The leader's vote travels the same way as its proposal, so distance does not delay it.
		excess = max(excess-p.getDistance(peer), 0)
	}
	record.excess[kind] = smoothSample(record.excess[kind], excess)
	unexplained := excess - p.getSlack(peer, kind)
	if unexplained <= 0 {
		p.recordTimelySample(now, peer, kind)
		return
	}
	if kind == delayOmission {
		unexplained = min(unexplained, maxOmissionScore)
	}
	if p.addScore(now, peer, kind, unexplained) > p.getThreshold(now, peer) {
		p.suspectLatePeer(now, peer, kind, delayReasons[kind])
	}
}

// recordSkippedView notes that a view of peer was skipped after this manager had waited for its proposal.
func (p *LeaderPolicy) recordSkippedView(now time.Time, peer int, waitDuration time.Duration, hasTimedOut bool) {
	if hasTimedOut {
		if p.addScore(now, peer, delayProposal, min(waitDuration, p.maxTimeout)) > p.sumOtherNoise(now, peer) {
			p.suspectLatePeer(now, peer, delayProposal, "timed out as leader")
		}
	} else if waitDuration > p.getExplainedDelay(peer) {
		// An early skip is no timely view: the leader had no time to be late.
		p.recordDelay(now, peer, delayProposal, waitDuration)
	}
}

func (p *LeaderPolicy) recordTimelySample(now time.Time, peer int, kind delayKind) {
	record := &p.peers[peer]
	record.lateBalance[kind] = max(record.lateBalance[kind]-1, 0)
	if kind == delayProposal && record.scores == [delayKindCount]time.Duration{} && p.findSuspect(now) != peer {
		p.reducePenalty(peer, scoreDecay)
	}
	record.scores[kind] = max(record.scores[kind]-scoreDecay, 0)
}

// addScore records a late sample, and returns the new score.
func (p *LeaderPolicy) addScore(now time.Time, peer int, kind delayKind, unexplained time.Duration) time.Duration {
	record, base := &p.peers[peer], p.getBaseThreshold(now, peer)
	// A stall that the noise of others has excused decays with that noise, or the falling threshold would reach it.
	if score := record.scores[kind]; score > base && record.lateBalance[kind] == 0 {
		record.scores[kind] = base + applyHalfLife(score-base, now.Sub(record.scoredAt[kind]))
	}
	record.scoredAt[kind] = now
	record.scores[kind] += unexplained
	// The samples of one stall can arrive after it has made the peer the suspect.
	if p.findSuspect(now) != peer {
		record.lateBalance[kind]++
	}
	record.noise, record.noiseAt = record.getNoise(now)+unexplained, now
	p.offsetStalls(peer, unexplained)
	return record.scores[kind]
}

// offsetStalls takes a delay of manager source off the penalties of the others. Otherwise the first leader to stall
// under a new load would be skipped for as long as a liar.
func (p *LeaderPolicy) offsetStalls(source int, unexplained time.Duration) {
	for peer := range p.peers {
		if peer != source && !p.peers[peer].isPersistent {
			p.reducePenalty(peer, unexplained)
		}
	}
}

func (p *LeaderPolicy) reducePenalty(peer int, amount time.Duration) {
	record := &p.peers[peer]
	if record.penalty = max(record.penalty-amount, 0); record.penalty == 0 {
		record.offenseLevel = 0
		if p.suspect == peer {
			p.suspect = noPeer
		}
	}
}

// suspectLatePeer makes peer the suspect for its score of kind. The offense is persistent if the peer was late in
// most of its recent views, or in the first one after a suspicion.
func (p *LeaderPolicy) suspectLatePeer(now time.Time, peer int, kind delayKind, reason string) {
	record := &p.peers[peer]
	// However long a leader stalls, the cluster waits for one timeout.
	p.recordOffense(now, peer, reason, min(record.scores[kind], p.getTimeout(0)), record.lateBalance[kind] >= persistentLateCount)
	record.lateBalance[kind] = persistentLateCount - 1
}

// SuspectPeer makes peer the suspect for a message that no honest manager sends. It ignores an index that is not a
// peer's.
func (p *LeaderPolicy) SuspectPeer(now time.Time, peer int, reason string) {
	if peer != p.self && peer < certificate.ManagerCount {
		p.recordOffense(now, peer, reason, p.maxTimeout, true)
	}
}

// recordOffense makes peer the suspect, in place of any other.
func (p *LeaderPolicy) recordOffense(now time.Time, peer int, reason string, penalty time.Duration, isPersistent bool) {
	record, level := &p.peers[peer], p.getOffenseLevel(now, peer)
	if level == 0 {
		record.penalty = 0
	}
	record.penalty = min(record.penalty+penalty, p.maxTimeout)
	if p.findSuspect(now) != peer {
		record.offenseLevel, record.isPersistent = min(level+1, maxOffenseLevel), false
		p.statistics.Suspicions++
	}
	duration := minSuspicion
	for range record.offenseLevel - 1 {
		duration *= suspicionBackoff
	}
	p.suspect, record.suspectedUntil, record.reason = peer, now.Add(duration), reason
	record.isPersistent = record.isPersistent || isPersistent
	clear(record.scores[:])
	clear(record.excess[:])
}

// recordOutcome drops the suspicion when two of four consecutive views have not committed. Otherwise three honest
// managers that suspect each other would leave the liar as the only leader.
func (p *LeaderPolicy) recordOutcome(hasCommitted bool) {
	p.failedViews = p.failedViews << 1 & (1<<certificate.ManagerCount - 1)
	if !hasCommitted {
		p.failedViews |= 1
	}
	if bits.OnesCount8(p.failedViews) >= 2 {
		p.suspect, p.failedViews = noPeer, 0
	}
}
