package dispatcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
