// Package gctuning configures the Go runtime of a manager process for short garbage collections.
package gctuning

import (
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
	var history liveHistory
	currentPercent := defaultGCPercent
	for wait.Sleep(ctx, gcTuningInterval) == nil {
		heap := readHeap()
		history.record(heap.liveBytes)
		// SetGCPercent stops the world.
		if percent := computeGCPercent(heap, history.getMinimum()); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}

// heapSample is what the last collection found, and the size at which the next one ends.
type heapSample struct{ liveBytes, stackBytes, goalBytes uint64 }

func readHeap() heapSample {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	runtimemetrics.Read(samples)
	return heapSample{liveBytes: samples[0].Value.Uint64(), stackBytes: samples[1].Value.Uint64(), goalBytes: samples[2].Value.Uint64()}
}

// getScannedBytes returns the size of which GOGC is a percentage.
func (h heapSample) getScannedBytes() uint64 { return max(h.liveBytes+h.stackBytes, 1) }

// getMaxHeadroomBytes returns the largest growth that the tuning allows until the next collection.
func (h heapSample) getMaxHeadroomBytes() uint64 {
	scannedBytes := h.getScannedBytes()
	extraBytes := extraHeadroomFactor * (max(scannedBytes, maxSmallHeapBytes) - maxSmallHeapBytes)
	availableBytes := largeHeapGoalBytes - min(scannedBytes, largeHeapGoalBytes)
	return max(heapHeadroomBytes, scannedBytes, min(scannedBytes+extraBytes, availableBytes))
}

// liveHistory holds the live bytes after the newest collections, oldest first.
type liveHistory [baselineCollectionCount]uint64

// record adds liveBytes, unless it is the result of the same collection as the last call's.
func (h *liveHistory) record(liveBytes uint64) {
	if h[len(h)-1] != liveBytes {
		copy(h[:], h[1:])
		h[len(h)-1] = liveBytes
	}
}

func (h *liveHistory) getMinimum() uint64 { return slices.Min(h[:]) }

// computeGCPercent returns the GOGC for heap, whose live bytes were at least baselineBytes in the newest collections.
// What a small heap has above that is probably a burst. It counts against the headroom, so that it does not raise the peak.
func computeGCPercent(heap heapSample, baselineBytes uint64) int {
	headroomBytes := heap.getMaxHeadroomBytes()
	baselineBytes = max(baselineBytes, minBaselineBytes)
	if heap.liveBytes > baselineBytes && heap.liveBytes <= maxSmallHeapBytes {
		headroomBytes -= min(heap.liveBytes-baselineBytes, maxBurstBytes)
	}
	percent := int(min(100*headroomBytes/heap.getScannedBytes(), maxGCPercent))
	return percent / gcPercentStep * gcPercentStep
}
