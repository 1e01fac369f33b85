// Package gctuning configures the Go runtime of a manager process for short garbage collections.
package gctuning

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"slices"

	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/async/wait"
)

// Start shortens collections, and makes those of a small heap rarer, until ctx ends. It affects the whole
// process, and must precede Manager.Run. An explicit GOGC keeps its meaning.
func Start(ctx context.Context) {
	go populateHeap(ctx, adviseHugePages())
	go runTuningLoop(ctx)
}

func runTuningLoop(ctx context.Context) {
	defer coroutine.StartPool()()
	if os.Getenv("GOGC") != "" {
		return
	}
	var history heapHistory
	currentPercent := defaultGCPercent
	for wait.Sleep(ctx, gcTuningInterval) == nil {
		history.record(readHeap())
		// SetGCPercent stops the world.
		if percent := history.computeGCPercent(); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}

// heapSample is what the last collection found, and the size at which the next one ends.
type heapSample struct {
	liveBytes, stackBytes, goalBytes uint64
	// pointerBytes is the part of liveBytes that the collection had to scan, plus that part of all allocations since.
	pointerBytes uint64
}

func readHeap() heapSample {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/scan/heap:bytes"},
	}
	runtimemetrics.Read(samples)
	return heapSample{
		liveBytes: samples[0].Value.Uint64(), stackBytes: samples[1].Value.Uint64(), goalBytes: samples[2].Value.Uint64(),
		pointerBytes: samples[3].Value.Uint64(),
	}
}

// getBaseBytes returns the size of which GOGC is a percentage.
func (h heapSample) getBaseBytes() uint64 { return max(h.liveBytes+h.stackBytes, 1) }

// heapHistory holds the first sample after each of the newest collections, oldest first.
type heapHistory [baselineCollectionCount]heapSample

// record adds heap, unless it is a result of the same collection as the last call's.
func (h *heapHistory) record(heap heapSample) {
	if h.getNewest().liveBytes != heap.liveBytes {
		copy(h[:], h[1:])
		h[len(h)-1] = heap
	}
}

func (h *heapHistory) getNewest() heapSample { return h[len(h)-1] }

// getBaselineBytes returns the least live bytes. What the heap has above that is probably a burst.
func (h *heapHistory) getBaselineBytes() uint64 {
	return slices.MinFunc(h[:], func(left, right heapSample) int { return cmp.Compare(left.liveBytes, right.liveBytes) }).liveBytes
}

// getMarkedBytes returns the bytes to which the time of a collection is proportional. Specs and secrets are not among them,
// because they hold no pointers. A sample includes up to gcTuningInterval of garbage, so the smaller of two counts.
func (h *heapHistory) getMarkedBytes() uint64 {
	return min(h.getNewest().pointerBytes, h[len(h)-2].pointerBytes) + h.getNewest().stackBytes
}

// computeHeadroomBytes returns the growth of the heap until the next collection.
func (h *heapHistory) computeHeadroomBytes() uint64 {
	heap, markedBytes, baselineBytes := h.getNewest(), h.getMarkedBytes(), h.getBaselineBytes()
	// A burst counts against the headroom of a small heap, so that it does not raise the peak.
	headroomBytes := uint64(heapHeadroomBytes)
	if heap.liveBytes <= maxSmallHeapBytes {
		headroomBytes -= min(subtractOrZero(heap.liveBytes, max(baselineBytes, minBaselineBytes)), maxBurstBytes)
	} else {
		headroomBytes = max(headroomBytes, heap.getBaseBytes()*steadyHeadroomPercent/100)
	}
	headroomBytes = max(headroomBytes, markedBytes+extraHeadroomFactor*subtractOrZero(markedBytes, maxShortMarkBytes))

	maxGoalBytes := min(largeHeapGoalBytes+goalGrowthFactor*subtractOrZero(markedBytes, largeMarkBytes), largestHeapGoalBytes)
	maxGoalBytes = max(maxGoalBytes, baselineBytes*(100+steadyHeadroomPercent)/100, heap.liveBytes*(100+minHeadroomPercent)/100)
	return min(headroomBytes, maxGoalBytes-heap.liveBytes)
}

func (h *heapHistory) computeGCPercent() int {
	percent := int(min(100*h.computeHeadroomBytes()/h.getNewest().getBaseBytes(), maxGCPercent))
	return max(percent/gcPercentStep*gcPercentStep, minHeadroomPercent)
}

func subtractOrZero(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }
