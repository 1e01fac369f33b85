// Package roundtrip describes the round trips between the four managers. The state machine certifies them, and the
// leader policy and the command line derive the same ranking from them.
package roundtrip

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/certificate"
)

const (
	// LinkCount is the number of pairs of managers.
	LinkCount = certificate.ManagerCount * (certificate.ManagerCount - 1) / 2
	// MaxMicroseconds is the longest round trip that a Matrix holds.
	MaxMicroseconds = 1_000_000
	// minDecreaseMicroseconds is the least by which Lower changes an entry, so that noise changes a matrix rarely.
	minDecreaseMicroseconds = 250
	// A round trip has drifted if it exceeds the certified one by driftMicroseconds plus one part in driftDivisor.
	driftMicroseconds, driftDivisor = 2000, 10
)

// Links lists the pairs of manager indexes, in the order of a Matrix.
var Links = [LinkCount][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}

// Matrix holds the round trip of each link in microseconds. 0 means unknown.
type Matrix [LinkCount]uint32

// NewMatrix converts the repeated field of a message. Missing values are unknown.
func NewMatrix(roundTripsUs []uint32) (matrix Matrix) {
	copy(matrix[:], roundTripsUs)
	return matrix
}

// Get returns the round trip between the managers first and second, which is 0 if they are the same.
func (m Matrix) Get(first, second int) uint32 {
	index := slices.Index(Links[:], [2]int{min(first, second), max(first, second)})
	if index < 0 {
		return 0
	}
	return m[index]
}

// IsComplete reports whether every round trip is known.
func (m Matrix) IsComplete() bool { return !slices.Contains(m[:], 0) }

// Lower returns m with the known entries of measured that are clearly shorter, or that m lacks.
func (m Matrix) Lower(measured Matrix) Matrix {
	for link, roundTrip := range measured {
		if roundTrip != 0 && (m[link] == 0 || roundTrip+minDecreaseMicroseconds <= m[link]) {
			m[link] = roundTrip
		}
	}
	return m
}

// GetDistance returns the sum of the two longest round trips of manager. The longest carries the commands of the worst
// region. The other one counts because a leader has to meet the deadlines of only two followers.
func (m Matrix) GetDistance(manager int) uint32 {
	var roundTrips [certificate.ManagerCount]uint32
	for other := range roundTrips {
		roundTrips[other] = m.Get(manager, other)
	}
	slices.Sort(roundTrips[:])
	return roundTrips[len(roundTrips)-1] + roundTrips[len(roundTrips)-2]
}

// RankManagers returns the manager indexes by ascending distance, and then by index.
func (m Matrix) RankManagers() (ranking [certificate.ManagerCount]int) {
	for index := range ranking {
		ranking[index] = index
	}
	slices.SortStableFunc(ranking[:], func(first, second int) int {
		return cmp.Compare(m.GetDistance(first), m.GetDistance(second))
	})
	return ranking
}

// Measurements holds, for each manager, the round trip that it has measured to each manager. 0 means unknown.
type Measurements [certificate.ManagerCount][certificate.ManagerCount]uint32

// Combine returns the longer measurement of each link that both ends have measured. A manager can lengthen the round
// trip that a peer measures but cannot shorten it, so no result is below the true round trip.
func (m *Measurements) Combine() (matrix Matrix) {
	for index, link := range Links {
		forward, backward := m[link[0]][link[1]], m[link[1]][link[0]]
		if forward != 0 && backward != 0 {
			matrix[index] = min(max(forward, backward), MaxMicroseconds)
		}
	}
	return matrix
}

// HasDrifted reports whether measuredUs is clearly longer than certifiedUs, which may be unknown.
func HasDrifted(certifiedUs, measuredUs uint32) bool {
	return certifiedUs != 0 && measuredUs > certifiedUs+certifiedUs/driftDivisor+driftMicroseconds
}
