package gctuning

import "time"

const (
	// The heap may grow by heapHeadroomBytes between collections, or by steadyHeadroomPercent if that is more. GOGC is a
	// multiple of gcPercentStep, and at most maxGCPercent.
	heapHeadroomBytes              = 120 << 20
	steadyHeadroomPercent          = 75
	defaultGCPercent, maxGCPercent = 100, 300
	gcPercentStep                  = 5
	gcTuningInterval               = 250 * time.Millisecond
	// While at most maxSmallHeapBytes are live, the headroom is reduced by the growth beyond minBaselineBytes over the last
	// baselineCollectionCount collections, and by at most maxBurstBytes (journal/manager-heap.md).
	minBaselineBytes        = 80 << 20
	maxSmallHeapBytes       = 160 << 20
	baselineCollectionCount = 4
	maxBurstBytes           = 48 << 20
	// A collection that marks more than maxShortMarkBytes takes long enough that blocks queue. The headroom then is the marked
	// bytes, plus extraHeadroomFactor times that excess (journal/manager-collections.md).
	maxShortMarkBytes   = 120 << 20
	extraHeadroomFactor = 16
	// The heap stays within largeHeapGoalBytes while a collection marks at most largeMarkBytes, as at 20,000 workers. That bound
	// rises by goalGrowthFactor times the excess, up to largestHeapGoalBytes, with which a manager of 100,000 workers needs
	// less than 4 GiB. A heap that is too large for its bound gets steadyHeadroomPercent, or in a burst minHeadroomPercent.
	largeHeapGoalBytes   = 1200 << 20
	largeMarkBytes       = 320 << 20
	goalGrowthFactor     = 8
	largestHeapGoalBytes = 3400 << 20
	minHeadroomPercent   = 25

	// hugePageHeapBytes is the part of the heap that gets huge pages. It is address space until it is used.
	hugePageHeapBytes  = 7 << 29
	hugePageChunkBytes = 8 << 20
	// probeBytes is the size of each mapping that tests whether the address space is available. By default, Linux refuses
	// only a single mapping that exceeds the machine's memory.
	probeBytes = 1 << 30
	// populatedGoalPercent is the part of the heap's goal that is populated in advance, or all but maxUnpopulatedBytes if that is more.
	populatedGoalPercent = 80
	maxUnpopulatedBytes  = 192 << 20
	// Up to maxPopulators chunks are populated at once. The heap's goal is read every minPopulateInterval after a start, and
	// less often later.
	maxPopulators       = 3
	minPopulateInterval = 10 * time.Millisecond
)
