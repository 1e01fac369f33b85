package check

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Report is the verdict and the figures of a run. docs/internals/lab.md defines each key.
type Report struct {
	Violations []string `json:"violations"`
	Converged  bool     `json:"converged"`

	Commands                 Outcomes        `json:"commands"`
	AckMs                    Latency         `json:"ack_ms"`
	EffectMs                 Latency         `json:"effect_ms"`
	ReadMs                   Latency         `json:"read_ms"`
	WorstOperatorEffectP99Ms float64         `json:"worst_operator_effect_p99_ms"`
	LongestCommitGapMs       float64         `json:"longest_commit_gap_ms"`
	SetupSeconds             float64         `json:"setup_s"`
	CommandsPerSecond        float64         `json:"commands_per_second"`
	TaskChangesPerSecond     float64         `json:"task_changes_per_second"`
	TasksMovedWithoutCause   int             `json:"tasks_moved_without_cause"`
	Managers                 []ManagerReport `json:"managers"`

	// SyntheticWorkers had no agent. If there are any, AgentEffectMs is EffectMs for the task changes on the other workers.
	SyntheticWorkers int     `json:"synthetic_workers,omitempty"`
	AgentEffectMs    Latency `json:"agent_effect_ms,omitzero"`

	WorstBusyOperatorEffectP99Ms float64            `json:"worst_busy_operator_effect_p99_ms"`
	ViolationCounts              map[Rule]int       `json:"violation_counts"`
	SetupCommands                Outcomes           `json:"setup_commands"`
	Reads                        Outcomes           `json:"reads"`
	Errors                       map[string]int     `json:"errors"`
	LeftOut                      LeftOut            `json:"left_out"`
	Checked                      Coverage           `json:"checked"`
	RunSeconds                   float64            `json:"run_s"`
	BlocksPerSecond              float64            `json:"blocks_per_second"`
	EndpointUpdates              int                `json:"endpoint_updates,omitempty"`
	EndpointMs                   Latency            `json:"endpoint_ms,omitzero"`
	LabCPUCores                  map[string]float64 `json:"lab_cpu_cores"`
	Clock                        ClockReport        `json:"clock"`
	Faults                       []FaultReport      `json:"faults"`
	EffectMsByType               map[string]Latency `json:"effect_ms_by_type"`
	EffectMsByRegion             map[string]Latency `json:"effect_ms_by_region"`
	EffectMsByOperator           map[string]Latency `json:"effect_ms_by_operator"`
	// EffectMsBySecond is indexed by the second of the run phase in which the commands were due.
	EffectMsBySecond []Latency `json:"effect_ms_by_second"`
	// OtherEffectMs and OtherEffectMsBySecond omit the commands of trace.BulkOperator.
	OtherEffectMs         Latency   `json:"other_effect_ms"`
	OtherEffectMsBySecond []Latency `json:"other_effect_ms_by_second"`

	SetupMs SetupReport `json:"setup_ms,omitzero"`
	// Phases is nil unless the components have recorded milestones.
	Phases *PhaseReport `json:"phases,omitempty"`
}

// Outcomes counts requests by their outcome.
type Outcomes struct {
	Sent     int `json:"sent"`
	Applied  int `json:"applied"`
	Rejected int `json:"rejected"`
	Refused  int `json:"refused"`
	Unknown  int `json:"unknown"`
}

func (o *Outcomes) add(status history.Status) {
	o.Sent++
	switch status {
	case history.StatusApplied:
		o.Applied++
	case history.StatusRejected:
		o.Rejected++
	case history.StatusRefused:
		o.Refused++
	default:
		o.Unknown++
	}
}

// Latency summarizes a sample of milliseconds, with nearest-rank percentiles.
type Latency struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

func summarizeLatency(sample []float64) Latency {
	if len(sample) == 0 {
		return Latency{}
	}
	slices.Sort(sample)
	return Latency{P50: getPercentile(sample, 50), P99: getPercentile(sample, 99), Max: getPercentile(sample, 100), Count: len(sample)}
}

func getPercentile(sorted []float64, percent int) float64 {
	return sorted[(len(sorted)*percent+99)/100-1]
}

// Distribution is a Latency with its mean and its 90th percentile.
type Distribution struct {
	Latency
	P90  float64 `json:"p90"`
	Mean float64 `json:"mean"`
}

func summarizeDistribution(sample []float64) Distribution {
	if len(sample) == 0 {
		return Distribution{}
	}
	latency := summarizeLatency(sample)
	return Distribution{Latency: latency, P90: getPercentile(sample, 90), Mean: computeMean(sample)}
}

func computeMean(sample []float64) float64 {
	var sum float64
	for _, value := range sample {
		sum += value
	}
	return roundToThousandths(sum / float64(len(sample)))
}

// LeftOut counts what the latencies do not cover.
type LeftOut struct {
	// CutOffCommands and CutOffReads came from clients that could not reach three honest managers.
	CutOffCommands int `json:"cut_off_commands"`
	CutOffReads    int `json:"cut_off_reads"`
	// CutOffTaskChanges were for workers that could not.
	CutOffTaskChanges int `json:"cut_off_task_changes"`
	// PendingTasks fit on no worker at the end.
	PendingTasks int `json:"pending_tasks"`
	// OutdatedTasks belong to rolling updates that a failed task has paused, or that wait for capacity.
	OutdatedTasks int `json:"outdated_tasks"`
}

// Coverage counts what the checker has examined.
type Coverage struct {
	Receipts    int `json:"receipts"`
	Blocks      int `json:"blocks"`
	TaskChanges int `json:"task_changes"`
	// SupersededTaskChanges were undone by a later change before the worker acted on them.
	SupersededTaskChanges int `json:"superseded_task_changes"`
	Reads                 int `json:"reads"`
	// ReadSegmentTimeouts counts the groups of reads that were checked against the commands,
	// but whose order among themselves was not decided in time.
	ReadSegmentTimeouts int `json:"read_segment_timeouts"`
	FinalTasks          int `json:"final_tasks"`
	OfflineRestarts     int `json:"offline_restarts"`
	WriterRuns          int `json:"writer_runs"`
}

// ManagerReport holds the cost of one position of the manager set during the run phase.
type ManagerReport struct {
	CPUCores                float64            `json:"cpu_cores"`
	PeakRSSMiB              float64            `json:"peak_rss_mib"`
	DiskMiB                 float64            `json:"disk_mib"`
	IdleCPUCores            float64            `json:"idle_cpu_cores,omitempty"`
	Views                   uint64             `json:"views"`
	SkippedViews            uint64             `json:"skipped_views"`
	ConsensusBytesPerSecond float64            `json:"consensus_bytes_per_second"`
	SentBytesPerSecond      float64            `json:"sent_bytes_per_second"`
	CountersPerSecond       map[string]float64 `json:"counters_per_second"`
}

// ClockReport states how well the times of different machines agree. It is all zero for one machine.
type ClockReport struct {
	// MaxErrorMs is half of the longest round trip that an offset rests on. The error is that large
	// only if all the delay is in one direction.
	MaxErrorMs float64 `json:"max_error_ms"`
	// MaxStepMs is the largest change between two successive estimates of one offset.
	MaxStepMs float64 `json:"max_step_ms"`
	// Unsynchronized names the components that had no clock sample, and were aligned by their wall clocks.
	Unsynchronized []string `json:"unsynchronized,omitempty"`
}

// FaultReport is a fault as it was injected, and the recovery from it.
type FaultReport struct {
	trace.Fault
	AtMs float64 `json:"at_ms"`
	// ReadyMs counts from the fault's end until the managers that it affected are ready.
	ReadyMs float64 `json:"ready_ms,omitempty"`
	// ReconnectMs counts from the fault's end until each manager has all workers connected.
	ReconnectMs float64 `json:"reconnect_ms,omitempty"`
	// LeaseMs counts from the fault's end until the last synthetic worker has regained its lease.
	LeaseMs float64 `json:"lease_ms,omitempty"`
}

func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }

// HasPassed reports whether the cluster kept every promise and converged.
func (r *Report) HasPassed() bool { return len(r.Violations) == 0 && r.Converged }

// Save writes the report to path as JSON.
func (r *Report) Save(path string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// FormatSummary returns the main figures and the violations, as lines of text.
func (r *Report) FormatSummary() string {
	text := fmt.Sprintf("commands   %d sent, %d applied, %d rejected, %d refused, %d unknown; %.0f/s, %.0f task changes/s\n",
		r.Commands.Sent, r.Commands.Applied, r.Commands.Rejected, r.Commands.Refused, r.Commands.Unknown, r.CommandsPerSecond, r.TaskChangesPerSecond)
	for i, latency := range []Latency{r.AckMs, r.EffectMs, r.ReadMs} {
		text += fmt.Sprintf("%-10s p50 %.1f, p99 %.1f, max %.1f ms\n", []string{"ack", "effect", "read"}[i], latency.P50, latency.P99, latency.Max)
	}
	if delay := r.EndpointMs; delay.Count > 0 {
		text += fmt.Sprintf("endpoints  p50 %.1f, p99 %.1f, max %.1f ms\n", delay.P50, delay.P99, delay.Max)
	}
	if setup := r.SetupCommands; setup.Rejected+setup.Unknown > 0 {
		text += fmt.Sprintf("WARNING    the setup is incomplete: of its commands, %d were rejected and %d have no result\n", setup.Rejected, setup.Unknown)
	}
	if r.SyntheticWorkers > 0 {
		text += fmt.Sprintf("SYNTHETIC  %d workers had no agent; effect on the agents alone: p50 %.1f, p99 %.1f, max %.1f ms, of %d commands\n",
			r.SyntheticWorkers, r.AgentEffectMs.P50, r.AgentEffectMs.P99, r.AgentEffectMs.Max, r.AgentEffectMs.Count)
	}
	text += fmt.Sprintf("cluster    setup %.2f s, longest commit gap %.0f ms, %.0f blocks/s, converged %t\n", r.SetupSeconds, r.LongestCommitGapMs, r.BlocksPerSecond, r.Converged)
	for index, manager := range r.Managers[:certificate.ManagerCount] {
		text += fmt.Sprintf("manager %d  %.2f cores, %.0f MiB peak, %.0f MiB on disk, %d of %d views skipped\n",
			index, manager.CPUCores, manager.PeakRSSMiB, manager.DiskMiB, manager.SkippedViews, manager.Views)
	}
	if r.Phases != nil {
		text += r.Phases.formatTable() + r.SetupMs.formatTable()
	}
	for _, violation := range r.Violations {
		text += fmt.Sprintf("VIOLATION  %q\n", violation)
	}
	return text
}
