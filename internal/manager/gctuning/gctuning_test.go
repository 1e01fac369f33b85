package gctuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 300, 10: 300, 32: 300, 60: 200, 80: 150, 120: 100, 160: 100, 180: 185, 240: 300, 400: 200, 800: 100, 4096: 100} {
		require.Equal(t, expected, computeGCPercent(heapSample{liveBytes: liveMiB << 20}, liveMiB<<20), "%d MiB live", liveMiB)
	}
}

// The live sizes are those of a manager that starts 30,000 tasks, and then runs at peak load.
func TestBurstDoesNotRaiseTheGoalOfASmallHeap(t *testing.T) {
	var history liveHistory
	var goalMiB uint64
	for _, liveMiB := range []uint64{20, 40, 85, 116, 90, 86, 85, 86, 86, 86} {
		heap := heapSample{liveBytes: liveMiB << 20, stackBytes: 6 << 20}
		// The loop samples one collection several times.
		for range 2 * baselineCollectionCount {
			history.record(heap.liveBytes)
		}
		goalMiB = liveMiB + (liveMiB+6)*uint64(computeGCPercent(heap, history.getMinimum()))/100
		require.LessOrEqual(t, goalMiB, uint64(86+120), "%d MiB live", liveMiB)
	}
	require.Greater(t, goalMiB, uint64(86+113), "a steady heap has its full headroom")
}

func TestGrowingHeapKeepsItsHeadroomOutsideTheRangeOfBursts(t *testing.T) {
	require.Equal(t, 200, computeGCPercent(heapSample{liveBytes: 60 << 20}, 10<<20))
	require.Equal(t, 200, computeGCPercent(heapSample{liveBytes: 400 << 20}, 50<<20))
}

func TestGoalFromAnOutdatedGCPercentIsNotPopulated(t *testing.T) {
	require.Equal(t, uint64(160<<20), computePopulatedBytes(heapSample{liveBytes: 80 << 20, goalBytes: 330 << 20}))
	require.Equal(t, uint64(80<<20), computePopulatedBytes(heapSample{liveBytes: 25 << 20, goalBytes: 100 << 20}))
}
