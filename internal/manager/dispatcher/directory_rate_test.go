package dispatcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
)

func TestDirectoryRateYieldsToCongestionAndRecovers(t *testing.T) {
	const workerCount, wholeRate = 1000, 1000 * allowanceBytesPerWorker
	var allowance fleetAllowance
	now := time.Unix(1000, 0)
	var congestedAt, timelyAt time.Time
	expectFraction := func(expected float64, elapsed time.Duration) {
		t.Helper()
		now = now.Add(elapsed)
		require.InEpsilon(t, expected*wholeRate, allowance.updateRate(workerCount, congestedAt, timelyAt, now), 1e-9)
	}
	expectFraction(1, 0)
	for _, fraction := range []float64{0.5, 0.25, 0.125} {
		timelyAt, congestedAt = now, now.Add(time.Millisecond)
		expectFraction(fraction, time.Second)
	}
	// No probe has been timely since the congestion.
	expectFraction(0.125, 500*time.Millisecond)
	timelyAt = now
	expectFraction(0.225, allowanceRecoveryTime/10)
	// The last timely probe is too old.
	expectFraction(0.225, time.Minute)
	timelyAt = now.Add(time.Minute)
	expectFraction(1, time.Minute)
}

func TestDirectoryUpdatesOfALargeFleetAreNotDelayed(t *testing.T) {
	// Each worker polls one manager every 2 s.
	const workerCount, updateBytes, pollInterval = 20_000, 6000, 2 * time.Second
	workers := newWorkerRegistry()
	for index := range uint32(workerCount) {
		workers.add(&workerStream{index: index})
	}
	d := &Dispatcher{workers: workers, pacer: pacer.New(workers.count), resources: newResources(nil)}
	d.AdaptDirectoryRate()
	now := time.Now()
	for range workerCount {
		now = now.Add(pollInterval / workerCount)
		require.Zero(t, d.resources.directoryLinkBytes.Charge(struct{}{}, updateBytes, now))
	}
}
