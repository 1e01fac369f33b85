package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// windowedExtreme holds the extreme of the current time window and of the previous one.
type windowedExtreme struct {
	current, previous time.Duration
	startedAt         time.Time
}

// advanceWindow starts a new window with the value initial if the current one is older than length.
func (w *windowedExtreme) advanceWindow(now time.Time, length, initial time.Duration) {
	if age := now.Sub(w.startedAt); age > 2*length {
		*w = windowedExtreme{initial, initial, now}
	} else if age > length {
		*w = windowedExtreme{initial, w.current, now}
	}
}

// linkRecord is what pings say about a peer.
type linkRecord struct {
	isConnected, isVoting bool
	lastSeenAt            time.Time
	// Zero means unknown in all round trips.
	smoothedRoundTrip time.Duration
	minRoundTrip      windowedExtreme
	// excesses holds by how much each of the last pings exceeded the minimum round trip.
	excesses  [jitterSampleCount]time.Duration
	pingCount int
	// reportedRoundTrips are the peer's own claims.
	reportedRoundTrips [certificate.ManagerCount]time.Duration
}

func (l *linkRecord) getMinRoundTrip() time.Duration {
	return min(l.minRoundTrip.current, l.minRoundTrip.previous)
}

func (l *linkRecord) measureJitter() time.Duration {
	sorted := l.excesses
	slices.Sort(sorted[:])
	return sorted[len(sorted)-1-jitterOutlierCount]
}

// SetConnected records whether a stream to peer is open.
func (p *Policy) SetConnected(peer int, isConnected bool) { p.peers[peer].isConnected = isConnected }

// RecordPing records a ping of peer. roundTrip is 0 if the ping did not measure one.
func (p *Policy) RecordPing(now time.Time, peer int, isVoting bool, roundTrip time.Duration) {
	record := &p.peers[peer]
	record.lastSeenAt, record.isVoting, p.firstPingAt = now, isVoting, cmp.Or(p.firstPingAt, now)
	if roundTrip <= 0 {
		return
	}
	if roundTrip = min(roundTrip, p.maxTimeout); record.smoothedRoundTrip == 0 {
		record.smoothedRoundTrip = roundTrip
	}
	record.smoothedRoundTrip += (roundTrip - record.smoothedRoundTrip) / 8
	record.minRoundTrip.advanceWindow(now, roundTripWindow, roundTrip)
	record.minRoundTrip.current = min(record.minRoundTrip.current, roundTrip)
	record.chosenRoundTrip = min(cmp.Or(record.chosenRoundTrip, roundTrip), roundTrip)
	excess := roundTrip - record.getMinRoundTrip()
	record.excesses[record.pingCount%jitterSampleCount] = excess
	record.pingCount++
	p.creditOthers(peer, pingCreditFactor*(excess-p.GetBlockInterval()-deadlineMargin-record.measureJitter()*3/2))
}

// ListRoundTrips returns this manager's round trip to each manager in microseconds, for a ping.
func (p *Policy) ListRoundTrips() []uint32 {
	roundTrips := make([]uint32, len(p.peers))
	for index := range p.peers {
		roundTrips[index] = uint32(p.peers[index].getMinRoundTrip().Microseconds())
	}
	return roundTrips
}

// RecordReportedRoundTrips records the result of ListRoundTrips at peer.
func (p *Policy) RecordReportedRoundTrips(peer int, roundTripsUs []uint32) {
	for index, roundTrip := range roundTripsUs[:min(len(roundTripsUs), certificate.ManagerCount)] {
		p.peers[peer].reportedRoundTrips[index] = min(time.Duration(roundTrip)*time.Microsecond, p.maxTimeout)
	}
}

// getRoundTrip returns the longer of the measurements at both ends of a link, so that a manager cannot make another look
// distant without looking distant itself.
func (p *Policy) getRoundTrip(first, second int) time.Duration {
	if first == second {
		return 0
	}
	return max(cmp.Or(p.getMeasurement(first, second), unknownRoundTrip), cmp.Or(p.getMeasurement(second, first), unknownRoundTrip))
}

// getMeasurement returns the round trip that manager from has measured to manager to, or 0.
func (p *Policy) getMeasurement(from, to int) time.Duration {
	if from == p.self {
		return p.peers[to].getMinRoundTrip()
	}
	return p.peers[from].reportedRoundTrips[to]
}

// measureTriangleWithout returns how long the network delays a commit among the other three than omitted: from a
// follower to the leader, on to the third manager, and back. Nothing that omitted says or does enters it.
func (p *Policy) measureTriangleWithout(omitted int) time.Duration {
	var sum, longest time.Duration
	for first := range p.peers {
		for second := range first {
			if first != omitted && second != omitted {
				roundTrip := p.getRoundTrip(first, second)
				sum, longest = sum+roundTrip, max(longest, roundTrip)
			}
		}
	}
	return max(sum/2, longest)
}

// knowsTriangleWithout reports whether each link among the other three than omitted is measured at one of its ends.
func (p *Policy) knowsTriangleWithout(omitted int) bool {
	for first := range p.peers {
		for second := range first {
			if first != omitted && second != omitted && p.getMeasurement(first, second)+p.getMeasurement(second, first) == 0 {
				return false
			}
		}
	}
	return true
}

// IsAvailable reports whether peer is this manager, or is connected, responds and says that it votes.
func (p *Policy) IsAvailable(now time.Time, peer int) bool {
	record := &p.peers[peer]
	return peer == p.self || record.isConnected && record.isVoting && now.Sub(record.lastSeenAt) < pingTimeout+2*p.getLocalCost()
}

// FindOnlyUnavailablePeer returns NoPeer unless exactly one is unavailable. With more, the fault may be local, and so it
// may be with a peer whose first ping can still be on its way.
func (p *Policy) FindOnlyUnavailablePeer(now time.Time) int {
	found := NoPeer
	for index := range p.peers {
		if !p.IsAvailable(now, index) {
			if found != NoPeer || p.peers[index].lastSeenAt.IsZero() && now.Sub(p.firstPingAt) < pingTimeout {
				return NoPeer
			}
			found = index
		}
	}
	return found
}
