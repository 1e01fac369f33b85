package dispatcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
)

func TestDirectoryRateYieldsToCongestionAndRecovers(t *testing.T) {
	const workerCount, wholeRate, windowFraction = 1000, 1000 * allowanceBytesPerWorker, 0.1
	var allowance fleetAllowance
	now := time.Unix(1000, 0)
	var congestedAt, timelyAt time.Time
	expectFraction := func(expected float64, elapsed time.Duration) {
		t.Helper()
		now = now.Add(elapsed)
		require.InEpsilon(t, expected*wholeRate, allowance.updateRate(workerCount, windowFraction*wholeRate, congestedAt, timelyAt, now), 1e-9)
	}
	congestLink := func() {
		t.Helper()
		congestedAt = now.Add(time.Millisecond)
		expectFraction(windowFraction, time.Second)
	}
	expectRise := func(expected float64, elapsed time.Duration) {
		t.Helper()
		timelyAt = now.Add(elapsed)
		expectFraction(expected, elapsed)
	}
	expectFraction(1, 0)
	// Without a rise between them, these count as one congestion.
	congestLink()
	congestLink()
	// No probe has been timely since.
	expectFraction(windowFraction, time.Second)
	expectRise(0.25, minRecoveryTime/4)
	// The last timely probe is too old.
	expectFraction(0.25, time.Minute)

	for _, recoveryTime := range []time.Duration{recoveryBackoffFactor * minRecoveryTime, maxRecoveryTime, maxRecoveryTime} {
		congestLink()
		expectRise(0.5, recoveryTime/2)
	}
	expectRise(1, maxRecoveryTime)
	expectRise(1, time.Second)
	congestLink()
	expectRise(0.5, minRecoveryTime/2)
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
