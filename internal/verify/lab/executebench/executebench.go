// Package executebench measures the state machine alone. It turns a trace into blocks, with simulated clients, workers
// and reporters, and then executes those blocks again under a timer.
package executebench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Options describes the simulated cluster and the measurement.
type Options struct {
	FeatureLevel  uint32
	BlockInterval time.Duration
	// CrashPercent is the share of the services whose tasks all fail at their start during the run phase.
	CrashPercent int
	// VolumePercent is the share of the container services whose slots mount a local volume each.
	VolumePercent int
	// IsPaced starts each block at its time in the trace, instead of right after its parent.
	IsPaced bool
	// Profile, if set, receives a CPU profile of the timed execution.
	Profile io.Writer
	// HeapProfile, if set, receives a profile of the heap after the last block.
	HeapProfile io.Writer
	// MeasuresSnapshot adds a write and a load of the last state's snapshot.
	MeasuresSnapshot bool
}

func (o *Options) validate() error {
	switch {
	case o.BlockInterval < time.Millisecond:
		return fmt.Errorf("the block interval is %v, expected at least 1ms", o.BlockInterval)
	case o.CrashPercent < 0 || o.CrashPercent > 100:
		return fmt.Errorf("the crash percentage is %d, expected 0 to 100", o.CrashPercent)
	}
	return nil
}

// Run executes workload twice, and measures the run phase of the second execution. It fails if their hashes differ.
func Run(workload *trace.Trace, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	recorded, err := recordBlocks(workload, options)
	if err != nil {
		return nil, err
	}
	if options.Profile != nil {
		if err := pprof.StartCPUProfile(options.Profile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return replayBlocks(recorded, options)
}

func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	// The call fails only for an unknown clock.
	_ = unix.ClockGettime(clockID, &now)
	return time.Duration(now.Nano())
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// usage holds counters of the process that only grow.
type usage struct {
	processCPU, threadCPU            time.Duration
	allocatedBytes, allocatedObjects uint64
}

func readUsage() usage {
	return usage{
		allocatedBytes: readMetric("/gc/heap/allocs:bytes"), allocatedObjects: readMetric("/gc/heap/allocs:objects"),
		processCPU: readClock(unix.CLOCK_PROCESS_CPUTIME_ID), threadCPU: readClock(unix.CLOCK_THREAD_CPUTIME_ID),
	}
}

// addInterval adds the growth of each counter from start to end.
func (u *usage) addInterval(start, end usage) {
	u.processCPU += end.processCPU - start.processCPU
	u.threadCPU += end.threadCPU - start.threadCPU
	u.allocatedBytes += end.allocatedBytes - start.allocatedBytes
	u.allocatedObjects += end.allocatedObjects - start.allocatedObjects
}

// replayBlocks takes the state after the setup from recorded, so that its rows can become garbage.
func replayBlocks(recorded *recording, options Options) (*Report, error) {
	// The clock of the thread measures the goroutine only while that keeps its thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runtime.GC()
	report := &Report{SetupSeconds: recorded.setupDuration.Seconds(), Digest: recorded.digest.String()}
	parent, retained := recorded.afterSetup, statestore.New()
	recorded.afterSetup = nil
	var used usage
	var durations, delays []time.Duration
	var digest certificate.Hash
	start := time.Now()
	for index, payload := range recorded.payloads {
		block, err := decodeBlock(parent, payload)
		if err != nil {
			return nil, err
		}
		dueAt := time.Now()
		if options.IsPaced {
			dueAt = start.Add(time.Duration(index) * options.BlockInterval)
			time.Sleep(time.Until(dueAt))
		}
		usageBefore, startedAt := readUsage(), time.Now()
		next, effects := parent.Execute(block)
		durations, delays = append(durations, time.Since(startedAt)), append(delays, time.Since(dueAt))
		used.addInterval(usageBefore, readUsage())

		digest = extendDigest(digest, next, effects)
		report.CommandCount += len(block.Commands)
		report.TaskChangeCount += len(effects.TaskChanges)
		committedAt := start.Add(time.Duration(index) * options.BlockInterval)
		retained.Retain(next.Height(), next, len(effects.TaskChanges), committedAt)
		retained.Prune(committedAt)
		parent = next
	}
	if digest != recorded.digest {
		return nil, errors.New("two executions of the same blocks have different hashes")
	}
	if report.CommandCount == 0 {
		return nil, errors.New("the run phase of the trace has no command")
	}
	report.setCosts(used, durations, delays)
	collectionStart := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	runtime.GC()
	report.CollectionCPUMs = trace.ToMilliseconds(readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - collectionStart)
	report.LiveMiB = float64(readMetric("/gc/heap/live:bytes")) / (1 << 20)
	report.ScannableMiB = float64(readMetric("/gc/scan/heap:bytes")) / (1 << 20)
	report.PendingTaskCount = parent.Fleet().Summarize().GetPendingTasks()
	if options.HeapProfile != nil {
		if err := pprof.WriteHeapProfile(options.HeapProfile); err != nil {
			return nil, err
		}
	}
	runtime.KeepAlive(retained)
	if !options.MeasuresSnapshot {
		return report, nil
	}
	return report, report.measureSnapshot(parent)
}

// measureSnapshot times a write of the snapshot of final to memory, and its load.
func (r *Report) measureSnapshot(final *state.State) error {
	var encoded bytes.Buffer
	startedAt := time.Now()
	if err := final.WriteSnapshot(&encoded); err != nil {
		return err
	}
	r.SnapshotMiB, r.SnapshotWriteMs = float64(encoded.Len())/(1<<20), trace.ToMilliseconds(time.Since(startedAt))
	startedAt = time.Now()
	loaded, err := state.ReadSnapshot(&encoded)
	r.SnapshotLoadMs = trace.ToMilliseconds(time.Since(startedAt))
	if err == nil && loaded.AssignmentsRoot() != final.AssignmentsRoot() {
		return errors.New("the state from the snapshot has another assignments root than the one that wrote it")
	}
	return err
}
