package gctuning

import "time"

const (
	// The heap may grow by heapHeadroomBytes between collections, or double if that is more. GOGC is a multiple of
	// gcPercentStep, and at most maxGCPercent.
	heapHeadroomBytes              = 120 << 20
	defaultGCPercent, maxGCPercent = 100, 300
	gcPercentStep                  = 5
	gcTuningInterval               = 250 * time.Millisecond
	// While at most maxSmallHeapBytes are live, the headroom is reduced by the growth beyond minBaselineBytes over the last
	// baselineCollectionCount collections, and by at most maxBurstBytes (journal/manager-heap.md).
	minBaselineBytes        = 80 << 20
	maxSmallHeapBytes       = 160 << 20
	baselineCollectionCount = 4
	maxBurstBytes           = 48 << 20
	// A larger heap takes long enough to mark that blocks queue. Its headroom also includes extraHeadroomFactor
	// times its excess over maxSmallHeapBytes, as long as the heap stays within largeHeapGoalBytes.
	extraHeadroomFactor = 8
	largeHeapGoalBytes  = 1200 << 20

	// hugePageHeapBytes is the part of the heap that gets huge pages. It is address space until it is used.
	hugePageHeapBytes  = 2 << 30
	hugePageChunkBytes = 8 << 20
	// populatedGoalPercent is the part of the heap's goal that is populated in advance.
	populatedGoalPercent = 80
	// Up to maxPopulators chunks are populated at once. The heap's goal is read every minPopulateInterval after a start, and
	// less often later.
	maxPopulators       = 3
	minPopulateInterval = 10 * time.Millisecond
)
