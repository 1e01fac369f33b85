package state

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/roundtrip"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The leader policy follows from the round trips that the state certifies. A manager can make its links look longer
// than they are, and never shorter. So reports may set and lower an entry, and only an administrator may raise it.

// GetRoundTrips returns the certified round trips between the managers.
func (c *clusterContext) GetRoundTrips() roundtrip.Matrix {
	return roundtrip.NewMatrix(c.membership.RoundTripsUs)
}

func (c *clusterContext) storeRoundTrips(matrix roundtrip.Matrix) {
	if matrix != c.GetRoundTrips() {
		c.membership = c.membership.CloneVT()
		c.membership.RoundTripsUs = slices.Clone(matrix[:])
	}
}

// copyRoundTrips returns the part of a report's round trips that the state keeps.
func copyRoundTrips(report *statepb.Report) []uint32 {
	return slices.Clone(report.RoundTripsUs[:min(len(report.RoundTripsUs), certificate.ManagerCount)])
}

// lowerRoundTrips sets or lowers each entry that both of its ends have reported.
func (c witnessController) lowerRoundTrips() {
	var measurements roundtrip.Measurements
	for index := range measurements {
		copy(measurements[index][:], c.witnesses.findRecentReporter(index).GetRoundTripsUs())
	}
	c.storeRoundTrips(c.GetRoundTrips().Lower(measurements.Combine()))
}

func (s *State) setRoundTrips(roundTripsUs []uint32) error {
	if len(roundTripsUs) != roundtrip.LinkCount {
		return fmt.Errorf("round_trips_us has %d values, expected %d", len(roundTripsUs), roundtrip.LinkCount)
	}
	for _, value := range roundTripsUs {
		if value == 0 || value > roundtrip.MaxMicroseconds {
			return fmt.Errorf("round_trips_us has the value %d, expected 1 to %d", value, roundtrip.MaxMicroseconds)
		}
	}
	s.storeRoundTrips(roundtrip.NewMatrix(roundTripsUs))
	return nil
}

// forgetRoundTrips clears the entries of the manager with index, whose replacement may be in another region.
func (s *State) forgetRoundTrips(index int) {
	certified := s.GetRoundTrips()
	for link, ends := range roundtrip.Links {
		if slices.Contains(ends[:], index) {
			certified[link] = 0
		}
	}
	s.storeRoundTrips(certified)
}
