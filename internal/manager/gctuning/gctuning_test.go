package gctuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// recordCollection adds a collection to history, and returns the goal that the runtime derives from the resulting GOGC.
func recordCollection(history *heapHistory, liveMiB, pointerMiB, stackMiB uint64) (goalMiB uint64) {
	// Two collections never find the same number of bytes.
	heap := heapSample{liveBytes: liveMiB<<20 + (history.getNewest().liveBytes+1)%2, pointerBytes: pointerMiB << 20, stackBytes: stackMiB << 20}
	// The loop samples one collection several times, while the allocations since add to pointerBytes.
	for range 2 * baselineCollectionCount {
		history.record(heap)
		heap.pointerBytes += 30 << 20
	}
	return liveMiB + (liveMiB+stackMiB)*uint64(history.computeGCPercent())/100
}

func createSteadyHistory(liveMiB, pointerMiB uint64) (history *heapHistory, goalMiB uint64) {
	history = new(heapHistory)
	for range baselineCollectionCount {
		goalMiB = recordCollection(history, liveMiB, pointerMiB, 0)
	}
	return history, goalMiB
}

func TestGCPercentOfASteadyHeap(t *testing.T) {
	for _, test := range []struct {
		liveMiB, pointerMiB uint64
		expectedPercent     int
	}{
		{0, 0, 300}, {10, 5, 300}, {32, 20, 300}, {60, 40, 200}, {80, 50, 150}, {120, 80, 100}, {160, 100, 75}, {180, 120, 75}, {180, 130, 160},
		{240, 170, 300}, {400, 300, 200}, {500, 360, 200}, {950, 720, 255}, {1700, 1400, 100}, {4096, 3000, 75},
	} {
		heap := heapSample{liveBytes: test.liveMiB << 20, pointerBytes: test.pointerMiB << 20}
		history := heapHistory{heap, heap, heap, heap}
		require.Equal(t, test.expectedPercent, history.computeGCPercent(), "%d MiB live, %d MiB with pointers", test.liveMiB, test.pointerMiB)
	}
}

func TestGoalFollowsTheBytesThatACollectionMarks(t *testing.T) {
	for name, test := range map[string]struct{ liveMiB, pointerMiB, expectedGoalMiB uint64 }{
		"an empty cluster":                 {10, 5, 40},
		"2,000 workers":                    {80, 50, 200},
		"the same with specs and secrets":  {280, 90, 480},
		"20,000 workers":                   {300, 210, 1200},
		"20,000 workers with networks":     {420, 320, 1200},
		"100,000 workers":                  {950, 720, 3400},
		"100,000 workers with networks":    {1700, 1400, 3400},
		"a larger fleet":                   {4000, 3000, 7000},
		"mostly secrets, beyond the bound": {2000, 100, 3500},
	} {
		_, goalMiB := createSteadyHistory(test.liveMiB, test.pointerMiB)
		require.InDelta(t, test.expectedGoalMiB, goalMiB, float64(test.liveMiB*gcPercentStep/100), name)
	}
}

// The live sizes are those of a manager that starts 30,000 tasks, and then runs at peak load.
func TestBurstDoesNotRaiseTheGoalOfASmallHeap(t *testing.T) {
	var history heapHistory
	var goalMiB uint64
	for _, liveMiB := range []uint64{20, 40, 85, 116, 90, 86, 85, 86, 86, 86} {
		goalMiB = recordCollection(&history, liveMiB, liveMiB*2/3, 6)
		require.LessOrEqual(t, goalMiB, uint64(86+120), "%d MiB live", liveMiB)
	}
	require.Greater(t, goalMiB, uint64(86+113), "a steady heap has its full headroom")
}

// A manager that installs a snapshot holds two states for a while.
func TestBurstDoesNotRaiseTheGoalOfTheLargestHeap(t *testing.T) {
	history, _ := createSteadyHistory(950, 720)
	for _, liveMiB := range []uint64{1600, 2400, 2200, 1000} {
		require.InDelta(t, 3350, recordCollection(history, liveMiB, liveMiB*3/4, 0), 100, "%d MiB live", liveMiB)
	}
	require.EqualValues(t, 5000, recordCollection(history, 4000, 3000, 0), "a burst beyond the bound has the least headroom")
}

func TestGrowingHeapKeepsItsHeadroomOutsideTheRangeOfBursts(t *testing.T) {
	history, _ := createSteadyHistory(10, 5)
	require.InDelta(t, 180, recordCollection(history, 60, 40, 0), 3)
	history, _ = createSteadyHistory(50, 30)
	recordCollection(history, 250, 200, 0)
	require.InDelta(t, 1200, recordCollection(history, 400, 300, 0), 20)
}

func TestGoalFromAnOutdatedGCPercentIsNotPopulated(t *testing.T) {
	require.Equal(t, uint64(160<<20), computePopulatedBytes(heapSample{liveBytes: 80 << 20, goalBytes: 330 << 20}, new(heapHistory)))
	require.Equal(t, uint64(80<<20), computePopulatedBytes(heapSample{liveBytes: 25 << 20, goalBytes: 100 << 20}, new(heapHistory)))
}

func TestLargeGoalIsPopulatedExceptForAFixedSize(t *testing.T) {
	heap := heapSample{liveBytes: 950 << 20, pointerBytes: 720 << 20, goalBytes: 3400 << 20}
	require.Equal(t, uint64(3208<<20), computePopulatedBytes(heap, &heapHistory{heap, heap, heap, heap}))
}
