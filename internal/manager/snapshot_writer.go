package manager

import (
	"io"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// The processors count as saturated while minSaturatedRunnableCount goroutines wait for one.
	minSaturatedRunnableCount = 2
	// The pauses of a snapshot are extended by up to snapshotExtensionPerPause on average, and by maxSnapshotExtension in all.
	// That is the length of a collection at 100,000 workers, on half of the CPU time.
	snapshotExtensionPerPause = 16 * time.Millisecond
	maxSnapshotExtension      = 2 * time.Second
)

// pausingWriter releases its processor after each snapshotPauseIntervalBytes. All managers write their snapshots at the same height, and
// the runtime polls the network promptly only on an idle processor.
//
// It extends a pause while other goroutines wait for a processor, as they do during a collection on a machine that lacks CPU
// time. Those extensions are bounded, because a manager that is still writing when two more snapshots are due skips one.
type pausingWriter struct {
	output io.Writer
	// countRunnable returns the number of goroutines that wait for a processor.
	countRunnable   func() uint64
	bytesSincePause int
	// allowedExtension grows with each pause, and usedExtension with each extension.
	allowedExtension, usedExtension time.Duration
}

func (w *pausingWriter) Write(data []byte) (int, error) {
	if w.bytesSincePause += len(data); w.bytesSincePause >= snapshotPauseIntervalBytes {
		w.bytesSincePause = 0
		defer w.pause()
	}
	return w.output.Write(data)
}

func (w *pausingWriter) pause() {
	time.Sleep(snapshotWritePause)
	w.allowedExtension = min(w.allowedExtension+snapshotExtensionPerPause, maxSnapshotExtension)
	for w.usedExtension < w.allowedExtension && w.countRunnable() >= minSaturatedRunnableCount {
		startedAt := time.Now()
		time.Sleep(snapshotWritePause)
		w.usedExtension += time.Since(startedAt)
	}
}

func countRunnableGoroutines() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()
}
