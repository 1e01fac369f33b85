package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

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
	delayRecord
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

// recordLocalCost notes the duration of an execution or a sync. A rise beyond stallThreshold is a stall like those
// of the leaders, and offsets them. It raises no threshold, because the slack covers it.
func (p *LeaderPolicy) recordLocalCost(cost time.Duration) {
	cost = min(cost, p.maxTimeout)
	if unexplained := cost - p.localCost - stallThreshold; unexplained > 0 {
		p.offsetStalls(p.self, unexplained)
	}
	p.localCost = max(cost, smoothSample(p.localCost, cost))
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
