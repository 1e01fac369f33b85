package executebench

import (
	"fmt"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Report is the outcome of Run.
type Report struct {
	CommandCount     int    `json:"commands"`
	TaskChangeCount  int    `json:"task_changes"`
	PendingTaskCount uint64 `json:"pending_tasks"`
	// Digest covers the state hash, the assignments root and the results root of each block of the run phase.
	Digest       string  `json:"digest"`
	SetupSeconds float64 `json:"setup_seconds"`

	// The costs of a command. SerialUs is the CPU time of the executing thread, ElapsedUs includes its waits for other
	// threads, and ProcessUs is the CPU time of all threads meanwhile.
	SerialUs         float64 `json:"serial_us"`
	ElapsedUs        float64 `json:"elapsed_us"`
	ProcessUs        float64 `json:"process_us"`
	AllocatedBytes   float64 `json:"allocated_bytes"`
	AllocatedObjects float64 `json:"allocated_objects"`

	// The time from when a block is due until it is executed.
	DelayP50Ms float64 `json:"delay_p50_ms"`
	DelayP99Ms float64 `json:"delay_p99_ms"`
	DelayMaxMs float64 `json:"delay_max_ms"`

	// LiveMiB is the heap with the retained versions, and CollectionCPUMs the cost of one collection of it.
	LiveMiB         float64 `json:"live_mib"`
	CollectionCPUMs float64 `json:"collection_cpu_ms"`
	ScannableMiB    float64 `json:"scannable_mib"`

	// The snapshot's figures are set with Options.MeasuresSnapshot.
	SnapshotMiB     float64 `json:"snapshot_mib,omitempty"`
	SnapshotWriteMs float64 `json:"snapshot_write_ms,omitempty"`
	SnapshotLoadMs  float64 `json:"snapshot_load_ms,omitempty"`
}

func (r *Report) setCosts(used usage, durations, delays []time.Duration) {
	commandCount := float64(r.CommandCount)
	r.SerialUs = float64(used.threadCPU.Microseconds()) / commandCount
	r.ElapsedUs = float64(lo.Sum(durations).Microseconds()) / commandCount
	r.ProcessUs = float64(used.processCPU.Microseconds()) / commandCount
	r.AllocatedBytes = float64(used.allocatedBytes) / commandCount
	r.AllocatedObjects = float64(used.allocatedObjects) / commandCount
	slices.Sort(delays)
	r.DelayP50Ms = trace.ToMilliseconds(delays[len(delays)/2])
	r.DelayP99Ms = trace.ToMilliseconds(delays[len(delays)*99/100])
	r.DelayMaxMs = trace.ToMilliseconds(delays[len(delays)-1])
}

// FormatSummary returns the report as lines of text.
func (r *Report) FormatSummary() string {
	summary := fmt.Sprintf(`run: %d commands, %d task changes, %d tasks pending at the end, digest %.16s; setup %.2f s
command: serial %.1f us, elapsed %.1f us, process %.1f us, %.0f bytes in %.1f objects
block: delay p50 %.2f ms, p99 %.2f ms, max %.2f ms
heap: %.0f MiB live, %.0f MiB scannable, %.0f ms of CPU for a collection
`,
		r.CommandCount, r.TaskChangeCount, r.PendingTaskCount, r.Digest, r.SetupSeconds,
		r.SerialUs, r.ElapsedUs, r.ProcessUs, r.AllocatedBytes, r.AllocatedObjects,
		r.DelayP50Ms, r.DelayP99Ms, r.DelayMaxMs, r.LiveMiB, r.ScannableMiB, r.CollectionCPUMs)
	if r.SnapshotMiB == 0 {
		return summary
	}
	return summary + fmt.Sprintf("snapshot: %.0f MiB, write %.0f ms, load %.0f ms\n", r.SnapshotMiB, r.SnapshotWriteMs, r.SnapshotLoadMs)
}
