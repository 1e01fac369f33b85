package gctuning

import "time"

const (
	// The heap may grow by heapHeadroomBytes between collections, within the range of GOGC from minGCPercent to
	// maxGCPercent, in multiples of gcPercentStep.
	heapHeadroomBytes          = 112 << 20
	minGCPercent, maxGCPercent = 100, 300
	gcPercentStep              = 25
	gcTuningInterval           = 250 * time.Millisecond

	// hugePageHeapBytes is the part of the heap that gets huge pages. It is address space until it is used.
	hugePageHeapBytes  = 2 << 30
	hugePageChunkBytes = 8 << 20
)
