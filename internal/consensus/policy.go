package consensus

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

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

const (
	noPeer   = -1
	infinity = time.Duration(math.MaxInt64)
)

// LeaderPolicy decides how long to wait for each leader, and whose views to skip early. Skip votes are always safe,
// so it is local and needs no agreement.
type LeaderPolicy struct {
	self       int
	maxTimeout time.Duration
	statistics *Statistics
	peers      [certificate.ManagerCount]peerRecord
	// localCost is a decaying maximum of this manager's own executions and syncs, which a leader has to do too.
	localCost time.Duration
	// suspect is the only suspected peer, or noPeer.
	suspect int
	// failedViews has one bit for each of the last four views, set if it did not commit.
	failedViews uint8
}

type peerRecord struct {
	isConnected, isVoting bool
	// heardAt is zero until the first ping.
	heardAt time.Time
	// roundTrip is smoothed. minRoundTrips holds the minimum of this window and of the last. Zero means unknown.
	roundTrip       time.Duration
	minRoundTrips   [2]time.Duration
	windowStartedAt time.Time

	turnaround time.Duration
	// excess is the smoothed delay beyond the round trip, and scores accumulate the part beyond the slack.
	excess, scores [delayKindCount]time.Duration

	offenseLevel   int
	suspectedUntil time.Time
	reason         string
}

// NewLeaderPolicy returns the policy of manager self, which is -1 outside the manager set.
func NewLeaderPolicy(self int, maxTimeout time.Duration, statistics *Statistics) *LeaderPolicy {
	return &LeaderPolicy{self: self, maxTimeout: maxTimeout, statistics: statistics, suspect: noPeer}
}

// SetConnected records whether a stream to peer is open.
func (p *LeaderPolicy) SetConnected(peer int, isConnected bool) {
	p.peers[peer].isConnected = isConnected
}

// RecordPing records a ping of peer. roundTrip is 0 if the ping did not measure one.
func (p *LeaderPolicy) RecordPing(now time.Time, peer int, isVoting bool, roundTrip time.Duration) {
	record := &p.peers[peer]
	record.heardAt, record.isVoting = now, isVoting
	if roundTrip <= 0 {
		return
	}
	roundTrip = min(roundTrip, p.maxTimeout)
	if record.roundTrip == 0 {
		record.roundTrip, record.minRoundTrips = roundTrip, [2]time.Duration{roundTrip, roundTrip}
	}
	record.roundTrip = smoothSample(record.roundTrip, roundTrip)
	if now.Sub(record.windowStartedAt) > roundTripWindow {
		record.windowStartedAt, record.minRoundTrips = now, [2]time.Duration{roundTrip, record.minRoundTrips[0]}
	}
	record.minRoundTrips[0] = min(record.minRoundTrips[0], roundTrip)
}

func smoothSample(average, sample time.Duration) time.Duration { return average + (sample-average)/8 }

// IsAvailable reports whether peer is connected, answers and says that it votes.
func (p *LeaderPolicy) IsAvailable(now time.Time, peer int) bool {
	record := &p.peers[peer]
	return record.isConnected && record.isVoting && now.Sub(record.heardAt) < peerSilenceTimeout+2*p.localCost
}

// getMedian returns the median of a measure over the three peers, which one liar cannot move outside the range of
// the honest two.
func (p *LeaderPolicy) getMedian(measure func(*peerRecord) time.Duration) time.Duration {
	values := make([]time.Duration, 0, certificate.ManagerCount)
	for index := range p.peers {
		if index != p.self {
			values = append(values, measure(&p.peers[index]))
		}
	}
	slices.Sort(values)
	return values[1]
}

func (p *LeaderPolicy) getMedianRoundTrip() time.Duration {
	median := p.getMedian(func(record *peerRecord) time.Duration {
		if record.roundTrip == 0 || !record.isConnected {
			return infinity
		}
		return record.roundTrip
	})
	if median == infinity {
		return unknownRoundTrip
	}
	return median
}

// getDistance returns the delay that the network explains for peer. The minimum keeps a liar from growing its round
// trip once it lies, and the cap limits one that lied from the start.
func (p *LeaderPolicy) getDistance(peer int) time.Duration {
	if p.peers[peer].roundTrip == 0 {
		return unknownRoundTrip
	}
	median := p.getMedianRoundTrip()
	return min(slices.Min(p.peers[peer].minRoundTrips[:]), median+max(median/4, min(median, maxDistanceExcess)))
}

// getSlack returns the delay beyond its distance that is normal for peer. It grows with the delays of the other
// peers, so that general overload makes nobody a suspect.
func (p *LeaderPolicy) getSlack(peer int, kind delayKind) time.Duration {
	slack := baseSlack + p.localCost
	for index := range p.peers {
		if index != peer && index != p.self && index != p.suspect {
			slack += p.peers[index].excess[kind]
		}
	}
	return slack
}

func (p *LeaderPolicy) getTimeout(failedRotations uint64) time.Duration {
	turnaround := p.getMedian(func(record *peerRecord) time.Duration { return record.turnaround })
	base := max(minTimeout, 2*p.getMedianRoundTrip()+timeoutMargin, 3*turnaround) + 2*p.localCost
	return min(min(base, p.maxTimeout)<<min(failedRotations, 16), p.maxTimeout)
}

// getCommitGrace returns how long after a lock its commit may still form.
func (p *LeaderPolicy) getCommitGrace() time.Duration {
	return min(p.getMedianRoundTrip()+p.localCost+baseSlack, p.maxTimeout/2)
}

func (p *LeaderPolicy) recordLocalCost(cost time.Duration) {
	p.localCost = max(min(cost, p.maxTimeout), smoothSample(p.localCost, cost))
}

func (p *LeaderPolicy) findSuspect(now time.Time) int {
	if p.suspect != noPeer && !now.Before(p.peers[p.suspect].suspectedUntil) {
		p.suspect = noPeer
	}
	return p.suspect
}

// selectSkippedLeader returns the one peer whose views are skipped without waiting, or noPeer.
func (p *LeaderPolicy) selectSkippedLeader(now time.Time) int {
	unavailable, count := noPeer, 0
	for index := range p.peers {
		if index != p.self && !p.IsAvailable(now, index) {
			unavailable, count = index, count+1
		}
	}
	if count == 1 {
		return unavailable
	}
	return p.findSuspect(now)
}

func (p *LeaderPolicy) getOffenseLevel(now time.Time, peer int) int {
	if peer == noPeer || now.Sub(p.peers[peer].suspectedUntil) > probationDuration {
		return 0
	}
	return p.peers[peer].offenseLevel
}

// getThreshold returns the score at which peer becomes the suspect. Honest jitter must not free a known liar.
func (p *LeaderPolicy) getThreshold(now time.Time, peer int) time.Duration {
	switch level := p.getOffenseLevel(now, peer); {
	case level < p.getOffenseLevel(now, p.findSuspect(now)):
		return displacementThreshold
	case level > 0:
		return probationThreshold
	}
	return suspicionThreshold
}

// getProbationDeadline returns, for a peer on probation, the delay that would make it the suspect again.
func (p *LeaderPolicy) getProbationDeadline(now time.Time, peer int) time.Duration {
	if p.getOffenseLevel(now, peer) == 0 {
		return infinity
	}
	return p.getDistance(peer) + p.getSlack(peer, delayProposal) + p.getThreshold(now, peer)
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
	if unexplained := excess - p.getSlack(peer, kind); unexplained > 0 {
		if kind == delayOmission {
			unexplained = min(unexplained, maxOmissionScore)
		}
		record.scores[kind] += unexplained
	} else {
		record.scores[kind] = max(record.scores[kind]-scoreDecay, 0)
	}
	if record.scores[kind] > p.getThreshold(now, peer) {
		p.SuspectPeer(now, peer, delayReasons[kind])
	}
}

// SuspectPeer makes peer the suspect, in place of any other. It ignores an index that is not a peer's.
func (p *LeaderPolicy) SuspectPeer(now time.Time, peer int, reason string) {
	if peer == p.self || peer >= certificate.ManagerCount {
		return
	}
	record := &p.peers[peer]
	if p.findSuspect(now) != peer {
		record.offenseLevel = min(p.getOffenseLevel(now, peer)+1, maxOffenseLevel)
		p.statistics.Suspicions++
	}
	duration := minSuspicion
	for range record.offenseLevel - 1 {
		duration *= suspicionBackoff
	}
	p.suspect, record.suspectedUntil, record.reason = peer, now.Add(duration), reason
	record.scores, record.excess = [delayKindCount]time.Duration{}, [delayKindCount]time.Duration{}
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

// DescribePeers returns what this manager observes of each peer.
func (p *LeaderPolicy) DescribePeers(now time.Time) []*api.PeerStatus {
	var statuses []*api.PeerStatus
	for index := range p.peers {
		if index == p.self {
			continue
		}
		record := &p.peers[index]
		status := &api.PeerStatus{
			Index: uint32(index), Connected: record.isConnected,
			RoundTripUs: uint64(record.roundTrip.Microseconds()), TurnaroundUs: uint64(record.turnaround.Microseconds()),
		}
		if p.findSuspect(now) == index {
			status.Suspicion = record.reason
		}
		statuses = append(statuses, status)
	}
	return statuses
}
