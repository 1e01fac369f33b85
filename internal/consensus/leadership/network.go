package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// network is what a manager knows of the links between the managers.
type network struct {
	self      int
	certified roundtrip.Matrix
	// lowest holds each manager's lowest measurements so far, which substitute for the entries that certified lacks.
	// They never rise, so a manager cannot be chosen for one round trip and then be held to a longer one.
	lowest roundtrip.Measurements
	// links is indexed by peer. The element of this manager holds the durations of its syncs.
	links       [certificate.ManagerCount]link
	firstPingAt time.Time

	// These fields are set by deriveMatrix.
	roundTrips [certificate.ManagerCount][certificate.ManagerCount]time.Duration
	ranking    [certificate.ManagerCount]int
	// candidateCount is the number of managers in ranking that may be chosen to lead.
	candidateCount int
	// longestRoundTrip is that of all links, and commitDelay the network's part of the fastest possible commit.
	longestRoundTrip, commitDelay time.Duration
}

// link is what pings say about one peer.
type link struct {
	isConnected, isVoting bool
	lastSeenAt            time.Time
	// deliveredUntil is when the last probe that has returned was sent.
	deliveredUntil time.Time
	// samples holds the last durations, by their number modulo sampleCount.
	samples    [sampleCount]time.Duration
	totalCount int
	// minimum is that of samples, and high their maximum apart from outliers.
	minimum, high time.Duration
	// echoes holds the last results of RecordEcho, oldest first.
	echoes [echoCount]time.Duration
	// echoedUntil is the time of the last echo minus its round trip.
	echoedUntil time.Time
}

func (l *link) addSample(sample time.Duration) {
	l.samples[l.totalCount%sampleCount] = sample
	l.totalCount++
	sorted := l.samples
	slices.Sort(sorted[:])
	l.minimum, l.high = sorted[max(sampleCount-l.totalCount, 0)], sorted[sampleCount-1-outlierCount]
}

// getMeasurement returns what substitutes for the round trip from one manager to another. For its own links, this manager
// ignores the peer's claim, which may differ from what the peer has told those who choose the leader.
func (n *network) getMeasurement(from, to int) uint32 {
	if to == n.self {
		return 0
	}
	return cmp.Or(n.lowest[from][to], uint32(unknownRoundTrip.Microseconds()))
}

func (n *network) deriveMatrix() {
	var matrix roundtrip.Matrix
	n.longestRoundTrip = 0
	for index, ends := range roundtrip.Links {
		first, second := ends[0], ends[1]
		matrix[index] = cmp.Or(n.certified[index], max(n.getMeasurement(first, second), n.getMeasurement(second, first)))
		roundTrip := time.Duration(matrix[index]) * time.Microsecond
		n.roundTrips[first][second], n.roundTrips[second][first] = roundTrip, roundTrip
		n.longestRoundTrip = max(n.longestRoundTrip, roundTrip)
	}
	n.ranking = matrix.RankManagers()
	// A command goes from a follower to the leader, its block to a third manager, and that one's vote back. A faulty
	// manager cannot enlarge the smallest of these triangles beyond that of the honest ones.
	var triangles [certificate.ManagerCount]time.Duration
	for omitted := range triangles {
		for _, ends := range roundtrip.Links {
			if ends[0] != omitted && ends[1] != omitted {
				triangles[omitted] += n.roundTrips[ends[0]][ends[1]] / 2
			}
		}
	}
	n.commitDelay = slices.Min(triangles[:])
	// The last manager's round trips, and so its deadlines, have no bound unless they are compared with the others'.
	n.candidateCount = certificate.ManagerCount
	lastDistance := time.Duration(matrix.GetDistance(n.ranking[n.candidateCount-1])) * time.Microsecond
	if lastDistance/2 > 2*n.commitDelay {
		n.candidateCount--
	}
}

// SetCertifiedRoundTrips gives the policy the matrix of the last committed state.
func (p *Policy) SetCertifiedRoundTrips(certified roundtrip.Matrix) {
	if certified == p.network.certified {
		return
	}
	previousRanking, wasComplete := p.network.ranking, p.network.certified.IsComplete()
	p.network.certified = certified
	p.network.deriveMatrix()
	if last := len(previousRanking) - 1; p.network.ranking[last] != previousRanking[last] {
		p.view.isTermKnown = false
	}
	if ranking := p.network.ranking; certified.IsComplete() && (!wasComplete || ranking != previousRanking) {
		p.logger.Info("the certified round trips rank the managers; the first two that are not excluded lead",
			"ranking", []string{p.names[ranking[0]], p.names[ranking[1]], p.names[ranking[2]], p.names[ranking[3]]},
			"round_trips_us", certified[:])
	}
}

// SetConnected records whether a stream to peer is open.
func (p *Policy) SetConnected(peer int, isConnected bool) {
	p.network.links[peer].isConnected = isConnected
}

// RecordPing records a ping of peer.
func (p *Policy) RecordPing(now time.Time, peer int, isVoting bool) {
	p.network.links[peer].lastSeenAt, p.network.links[peer].isVoting = now, isVoting
	p.network.firstPingAt = cmp.Or(p.network.firstPingAt, now)
	if p.tolerance.periodNumber != getPeriodNumber(now) {
		p.updateTolerance(now)
	}
}

// RecordRoundTrip records a round trip to peer, which a Probe has measured.
func (p *Policy) RecordRoundTrip(now time.Time, peer int, roundTrip time.Duration) {
	if p.self == NoPeer || peer == p.self {
		return
	}
	p.network.links[peer].deliveredUntil = now.Add(-roundTrip)
	p.recordSample(now, peer, max(roundTrip, time.Microsecond))
	p.RecordReportedRoundTrips(p.self, p.ListRoundTrips())
}

// RecordSync records how long this manager has waited for its signing journal.
func (p *Policy) RecordSync(now time.Time, duration time.Duration) {
	if p.self != NoPeer {
		p.recordSample(now, p.self, duration)
	}
}

// recordSample adds a sample of the link to source. If it is late, every other leader is probably late at times too.
func (p *Policy) recordSample(now time.Time, source int, sample time.Duration) {
	p.network.links[source].addSample(sample)
	expected := p.network.roundTrips[p.self][source] + p.getBlockInterval(0) + deadlineMargin + p.getJitter(source)
	if sample > expected {
		p.recordLinkDelay(now, source, sample-expected)
	}
}

// getJitter returns the allowance for how much longer than in the matrix the round trip to peer often is. For this
// manager, it is the allowance for a sync.
func (p *Policy) getJitter(peer int) time.Duration {
	excess := max(p.network.links[peer].high-p.network.roundTrips[p.self][peer], 0)
	return excess + excess/2
}

// ListRoundTrips returns this manager's recent lowest round trip to each manager in microseconds. 0 means unknown.
func (p *Policy) ListRoundTrips() []uint32 {
	roundTripsUs := make([]uint32, certificate.ManagerCount)
	for peer := range roundTripsUs {
		if peer != p.self {
			roundTripsUs[peer] = uint32(min(p.network.links[peer].minimum.Microseconds(), roundtrip.MaxMicroseconds))
		}
	}
	return roundTripsUs
}

// RecordReportedRoundTrips records the result of ListRoundTrips at peer.
func (p *Policy) RecordReportedRoundTrips(peer int, roundTripsUs []uint32) {
	previous := p.network.lowest[peer]
	for index, reported := range roundTripsUs[:min(len(roundTripsUs), certificate.ManagerCount)] {
		if lowest := &p.network.lowest[peer][index]; reported != 0 {
			*lowest = min(cmp.Or(*lowest, roundtrip.MaxMicroseconds), reported)
		}
	}
	if p.network.lowest[peer] != previous {
		p.network.deriveMatrix()
	}
}

// IsAvailable reports whether peer is this manager, or is connected, sends pings and says that it votes.
func (p *Policy) IsAvailable(now time.Time, peer int) bool {
	if peer == p.self {
		return true
	}
	link := &p.network.links[peer]
	return link.isConnected && link.isVoting && p.measureSilence(now, peer) < p.getSilenceTimeout(now, peer)
}

// measureSilence returns the time since the last ping of peer. This manager has read none during its own pause.
func (p *Policy) measureSilence(now time.Time, peer int) time.Duration {
	lastSeenAt := p.network.links[peer].lastSeenAt
	return now.Sub(lastSeenAt) - p.measurePause(lastSeenAt, now)
}

// getSilenceTimeout returns the silence after which peer is unavailable. A standing queue delays all pings alike, so the
// allowance of a backoff applies only while the pings of another peer are missing too.
func (p *Policy) getSilenceTimeout(now time.Time, peer int) time.Duration {
	if !p.IsBackingOff() {
		return pingTimeout
	}
	for other := range p.peers {
		if other != peer && other != p.self && p.measureSilence(now, other) >= pingTimeout {
			return pingTimeout + p.getBackoffAllowance()
		}
	}
	// The peer sends fewer pings, and its own half of the queue may have doubled.
	return pingTimeout + max(p.GetMinPingInterval(), p.backoff.queueDelay/2)
}

// IsCongested reports whether the probes of peer have stopped returning in time, or this manager backs off. What peer has been
// sent is then probably still queued, and a repetition would only lengthen that queue.
func (p *Policy) IsCongested(now time.Time, peer int) bool {
	if p.self == NoPeer {
		return false
	}
	// One probe is outstanding at a time, so deliveredUntil lags by up to two round trips on an idle link.
	return p.IsBackingOff() || p.IsInTransit(peer, now.Add(-pingTimeout-2*p.getIdleRoundTrip(peer)))
}

// getIdleRoundTrip returns the certified round trip to peer, or the measured minimum after a lasting rise.
func (p *Policy) getIdleRoundTrip(peer int) time.Duration {
	return max(p.network.roundTrips[p.self][peer], p.network.links[peer].minimum)
}

// IsNetworkCongested reports whether the links to two peers are congested, which the faulty manager cannot cause alone.
func (p *Policy) IsNetworkCongested(now time.Time) bool {
	congestedCount := 0
	for peer := range p.peers {
		if p.IsCongested(now, peer) {
			congestedCount++
		}
	}
	return congestedCount >= certificate.Witnesses
}

// IsInTransit reports whether peer returns probes, but has returned none that was sent after sentAt.
func (p *Policy) IsInTransit(peer int, sentAt time.Time) bool {
	deliveredUntil := p.network.links[peer].deliveredUntil
	return !deliveredUntil.IsZero() && !deliveredUntil.After(sentAt)
}

// isOnlyUnavailablePeer reports whether peer has certainly failed. If others are unavailable too, the fault may be
// local, and so it may be if the first ping of peer can still be on its way.
func (p *Policy) isOnlyUnavailablePeer(now time.Time, peer int) bool {
	for other := range p.peers {
		if p.IsAvailable(now, other) == (other == peer) {
			return false
		}
	}
	return !p.network.links[peer].lastSeenAt.IsZero() || now.Sub(p.network.firstPingAt) >= pingTimeout
}
