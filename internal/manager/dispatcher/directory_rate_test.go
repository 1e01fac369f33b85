package dispatcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
)

func TestDirectoryRateGrowsWithTheFleetAndYieldsToCongestion(t *testing.T) {
	const workerCount, neededBytesPerSecond = 20_000, 56e6
	var allowance fleetAllowance
	now := time.Unix(1000, 0)
	require.Zero(t, allowance.updateRate(baseRateWorkerCount, time.Time{}, now), "a small fleet has only the base rate")
	wholeRate := allowance.updateRate(workerCount, time.Time{}, now)
	require.Greater(t, wholeRate, 2*neededBytesPerSecond)

	for _, divisor := range []float64{2, 4, 8} {
		now = now.Add(time.Second)
		require.InEpsilon(t, wholeRate/divisor, allowance.updateRate(workerCount, now, now), 1e-9)
	}
	congestedAt := now
	require.InEpsilon(t, wholeRate*3/8, allowance.updateRate(workerCount, congestedAt, now.Add(allowanceRecoveryTime/4)), 1e-9)
	require.InEpsilon(t, wholeRate, allowance.updateRate(workerCount, congestedAt, now.Add(2*allowanceRecoveryTime)), 1e-9)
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
