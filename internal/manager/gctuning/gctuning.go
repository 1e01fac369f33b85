// Package gctuning configures the Go runtime of a manager process for short garbage collections.
package gctuning

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/async/wait"
)

// Start shortens collections, and makes those of a small heap rarer, until ctx ends. It affects the whole
// process, and must precede Manager.Run. An explicit GOGC keeps its meaning.
func Start(ctx context.Context) {
	adviseHugePages()
	go runTuningLoop(ctx)
}

func runTuningLoop(ctx context.Context) {
	defer coroutine.StartPool()()
	if os.Getenv("GOGC") != "" {
		return
	}
	samples, current := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, minGCPercent
	for wait.Sleep(ctx, gcTuningInterval) == nil {
		runtimemetrics.Read(samples)
		// SetGCPercent stops the world.
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// computeGCPercent returns the GOGC that lets a heap of liveBytes grow by about heapHeadroomBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(min(100*heapHeadroomBytes/max(liveBytes, 1), maxGCPercent))
	return max(percent/gcPercentStep*gcPercentStep, minGCPercent)
}
