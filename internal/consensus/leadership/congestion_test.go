package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/roundtrip"
)

const probedPeer = 1

// measureCongestion probes an idle link with roundTrip for a minute, and returns for how long it counts as congested.
func (f *fixture) measureCongestion(roundTrip time.Duration) (congestedTime time.Duration) {
	const pingInterval = 100 * millisecond
	var probe Probe
	noncesByArrival := map[time.Duration]uint64{}
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += millisecond {
		f.advanceTime(millisecond)
		if elapsed%pingInterval == 0 {
			noncesByArrival[elapsed+roundTrip] = probe.Start(f.now, func() uint64 { return uint64(elapsed) + 1 })
		}
		if sample, isValid := probe.Finish(f.now, noncesByArrival[elapsed]); isValid {
			f.RecordRoundTrip(f.now, probedPeer, sample)
		}
		if f.IsCongested(f.now, probedPeer) {
			congestedTime += millisecond
		}
	}
	return congestedTime
}

func TestLinkWithALongRoundTripIsCongestedOnlyOnceProbesStop(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * millisecond, 600 * millisecond, 750 * millisecond, 999 * millisecond} {
		f := newFixture(0)
		f.SetCertifiedRoundTrips(roundtrip.NewMatrix(slices.Repeat([]uint32{uint32(roundTrip.Microseconds())}, roundtrip.LinkCount)))
		require.Zero(t, f.measureCongestion(roundTrip), "round trip %v", roundTrip)
		require.True(t, f.IsCongested(f.now.Add(pingTimeout+2*roundTrip), probedPeer), "round trip %v", roundTrip)
	}
}

func TestCongestionEndsAfterALastingRiseOfTheRoundTrip(t *testing.T) {
	f := newFixture(0)
	f.measureCongestion(20 * millisecond)
	require.Positive(t, f.measureCongestion(750*millisecond))
	require.Zero(t, f.measureCongestion(750*millisecond))
}

func TestLearnerHasNoCongestedLink(t *testing.T) {
	require.False(t, New(NoPeer, DefaultMaxTimeout).IsCongested(time.Unix(1e9, 0), probedPeer))
}

func TestCongestionEndsAfterARiseAboveTheProbeTimeout(t *testing.T) {
	const roundTrip = pingTimeout + 200*millisecond
	f := newFixture(0)
	f.measureCongestion(20 * millisecond)
	f.measureCongestion(roundTrip)
	require.Zero(t, f.measureCongestion(roundTrip))
}
