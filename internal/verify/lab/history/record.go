// Package history defines what each component of the lab records, and the files that hold it.
package history

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Record is one observation. Besides Time, exactly one field is set.
type Record struct {
	// Time is on the clock of the machine that wrote the record.
	Time   clock.Time    `json:"time_us"`
	Header *Header       `json:"header,omitempty"`
	Clock  *clock.Sample `json:"clock,omitempty"`
	Stage  Stage         `json:"stage,omitempty"`
	Fault  *Fault        `json:"fault,omitempty"`
	// Failure is the error with which a component ended.
	Failure string  `json:"failure,omitempty"`
	Sample  *Sample `json:"sample,omitempty"`

	Command *Command `json:"command,omitempty"`
	// AdminCommand was sent by the lab's administrator, to enrol a key or to replace a manager.
	AdminCommand ID `json:"admin_command,omitempty"`
	// ColludingCommand was sent by the colluding client of a faulty manager.
	ColludingCommand ID    `json:"colluding_command,omitempty"`
	Read             *Read `json:"read,omitempty"`
	// Proof is an encoded api.CheckpointProof, which the receipts of one block share.
	Proof []byte `json:"proof,omitempty"`
	// Trust is an encoded api.TrustChain.
	Trust []byte `json:"trust,omitempty"`
	Final *Final `json:"final,omitempty"`

	Block  *Block       `json:"block,omitempty"`
	Worker *WorkerEvent `json:"worker,omitempty"`

	Milestone *Milestone `json:"milestone,omitempty"`
}

// Kind is the job of a component.
type Kind string

// The kinds of component.
const (
	KindManager      Kind = "manager"
	KindConcentrator Kind = "concentrator"
	KindFleet        Kind = "fleet"
	KindSynthetic    Kind = "synthetic"
	KindReplay       Kind = "replay"
	KindSupervisor   Kind = "supervisor"
)

// Header is the first record of a file. Each start of a process writes its own file.
type Header struct {
	Version   int              `json:"version"`
	ClusterID certificate.Hash `json:"cluster_id"`
	Kind      Kind             `json:"kind"`
	Name      string           `json:"name"`
	// ManagerIndex is the position in the set of a manager, or of a concentrator's manager.
	ManagerIndex int `json:"manager_index"`
	// Machine identifies one boot of one machine, and so one monotonic clock.
	Machine string `json:"machine"`
	// UnixMicros is the wall clock at the record's Time.
	UnixMicros int64 `json:"unix_us"`
}

// Stage is a point that the replay has reached.
type Stage string

// The stages, in order.
const (
	// StageEnrolled: the cluster knows every operator and worker.
	StageEnrolled Stage = "enrolled"
	// StageSetup: the workers are connected, and the setup phase starts.
	StageSetup Stage = "setup"
	// StageReady: every task of the setup phase that fits is running.
	StageReady Stage = "ready"
	StageRun   Stage = "run"
	// StageSent: the last event of the run phase is due.
	StageSent Stage = "sent"
	// StageConverged: the cluster has no work left.
	StageConverged Stage = "converged"
	// StageIdle: the idle period that followed convergence is over.
	StageIdle Stage = "idle"
)

// Fault is the start or the end of a fault whose target does not depend on the view.
type Fault struct {
	// ID pairs a start with its end, within one file.
	ID    int  `json:"id"`
	IsEnd bool `json:"is_end,omitempty"`
	trace.Fault
}

// SampleInterval is how long a component sleeps between two periodic samples.
const SampleInterval = time.Second

// Sample holds the resource use of a process since its start and, for a manager, its status.
type Sample struct {
	CPUMicros  int64 `json:"cpu_us"`
	PeakRSSKiB int64 `json:"peak_rss_kib"`
	DiskKiB    int64 `json:"disk_kib,omitempty"`

	IsReady          bool   `json:"is_ready,omitempty"`
	View             uint64 `json:"view,omitempty"`
	SkippedViews     uint64 `json:"skipped_views,omitempty"`
	ConnectedWorkers uint64 `json:"connected_workers,omitempty"`
	// ConsensusBytes counts the messages sent on peer streams.
	ConsensusBytes int64 `json:"consensus_bytes,omitempty"`
	// Counters holds the manager's Prometheus counters, in some samples.
	Counters []Counter `json:"counters,omitempty"`
}

// SentBytesCounter names the Counter of the message bytes that a manager has sent on all channels.
const SentBytesCounter = "sent_bytes"

// Counter is the value of one Prometheus counter.
type Counter struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// ID is the first 8 bytes of a hash. It is 0 if there is no hash.
type ID uint64

// NewID truncates hash.
func NewID(hash []byte) ID {
	if len(hash) < 8 {
		return 0
	}
	return ID(binary.BigEndian.Uint64(hash))
}

// NewCheckpointID truncates the hash of checkpoint.
func NewCheckpointID(checkpoint *certificate.Checkpoint) ID {
	hash := checkpoint.Hash()
	return NewID(hash[:])
}

// String returns the ID in hexadecimal.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalJSON writes a string, because many readers of JSON round numbers of 64 bits.
func (id ID) MarshalJSON() ([]byte, error) { return []byte(strconv.Quote(id.String())), nil }

// UnmarshalJSON reverses MarshalJSON.
func (id *ID) UnmarshalJSON(text []byte) error {
	_, err := fmt.Sscanf(string(text), `"%x"`, (*uint64)(id))
	return err
}

// Status is the outcome of a command or a read.
type Status string

// The outcomes. A read of a service that does not exist is rejected.
const (
	StatusApplied  Status = "applied"
	StatusRejected Status = "rejected"
	StatusRefused  Status = "refused"
	StatusUnknown  Status = "unknown"
)

// Request holds what commands and reads have in common. The record's Time is that of the outcome.
type Request struct {
	// Event is an index into the trace's events.
	Event int `json:"event"`
	// Client identifies one session of one operator in one region, within one file.
	Client int `json:"client"`
	// Operator and Region are set if they differ from the event's, as they do in a closed loop.
	Operator string `json:"operator,omitempty"`
	Region   string `json:"region,omitempty"`
	// Latency counts from the time at which the event was due.
	Latency clock.Time `json:"latency_us"`
	Status  Status     `json:"status"`
	Error   string     `json:"error,omitempty"`
}

// Command is a command of the trace with its outcome.
type Command struct {
	Request
	// Order is the position among the commands that the client has sent.
	Order int `json:"order"`
	// ID is 0 for a command that was never signed.
	ID ID `json:"id"`
	// The following fields come from the result. Height is 0 if there is none.
	Height         uint64         `json:"height,omitempty"`
	Index          uint32         `json:"index,omitempty"`
	Code           api.ResultCode `json:"code,omitempty"`
	ServiceVersion uint64         `json:"service_version,omitempty"`
	// Checkpoint identifies the checkpoint of the receipt.
	Checkpoint ID `json:"checkpoint,omitempty"`
	// Receipt is an encoded api.Receipt without its proof. It is kept for the sampled heights.
	Receipt []byte `json:"receipt,omitempty"`
}

// Read is a read of the trace with its outcome.
type Read struct {
	Request
	Height  uint64  `json:"height,omitempty"`
	Service Service `json:"service,omitzero"`
}

// Service is what a read shows of a service. It is the zero value if the service does not exist.
type Service struct {
	Name     string `json:"name"`
	Image    string `json:"image"`
	Replicas uint32 `json:"replicas"`
	Version  uint64 `json:"version"`
}

// Final is the certified state, read at the end of the replay.
type Final struct {
	IsConverged bool `json:"is_converged"`
	// Latency is how long the reads took.
	Latency  clock.Time `json:"latency_us"`
	Height   uint64     `json:"height"`
	Services []Service  `json:"services"`
	// Tasks holds the tasks in the workers' assignments.
	Tasks []Task `json:"tasks"`
	// PendingTasks counts, by service, the replicas that fit on no worker.
	PendingTasks map[string]uint32 `json:"pending_tasks,omitempty"`
	// OutdatedTasks counts, by service, the assigned tasks that run another image than the service's.
	OutdatedTasks  map[string]int `json:"outdated_tasks,omitempty"`
	Secrets        []string       `json:"secrets,omitempty"`
	DrainedWorkers []int          `json:"drained_workers,omitempty"`
	DownWorkers    []int          `json:"down_workers,omitempty"`
}

// Task is an assigned task. Here and below, a worker is an index into trace.Fleet.ListWorkers.
type Task struct {
	ID      uint64 `json:"id"`
	Service string `json:"service"`
	Worker  int    `json:"worker"`
}

// Block is one manager's account of a committed block.
type Block struct {
	Height uint64 `json:"height"`
	// Digest is the result of ComputeDigest. If IsDigestOnly is set, the fields below it are omitted.
	Digest       ID       `json:"digest"`
	IsDigestOnly bool     `json:"is_digest_only,omitempty"`
	Checkpoint   ID       `json:"checkpoint,omitempty"`
	Results      []Result `json:"results,omitempty"`
	Changes      []Change `json:"changes,omitempty"`
}

// Result is the result of one command of a block.
type Result struct {
	Command ID             `json:"command"`
	Code    api.ResultCode `json:"code"`
}

// Change records that a task entered or left an assignment.
type Change struct {
	Task
	IsStart bool          `json:"is_start,omitempty"`
	Cause   api.CauseKind `json:"cause"`
	// Command is set for a cause that is a command or its continuation, and CauseWorker for the other causes.
	Command     ID  `json:"command,omitempty"`
	CauseWorker int `json:"cause_worker,omitempty"`
}

// NewChange converts a change of the state machine.
func NewChange(change orchestrator.TaskChange, workers trace.WorkerIndexes) Change {
	converted := Change{
		Task:    Task{ID: change.TaskID, Service: change.Service, Worker: workers.Find(change.Worker)},
		IsStart: change.Start, Cause: change.Cause.GetKind(), Command: NewID(change.Cause.GetCommandId()),
	}
	if name := change.Cause.GetWorker(); name != "" {
		converted.CauseWorker = workers.Find(name)
	}
	return converted
}

// ComputeDigest hashes the block's content, so that the accounts of two managers can be compared.
func (b *Block) ComputeDigest() ID {
	var encoded []byte
	appendNumbers := func(numbers ...uint64) {
		for _, number := range numbers {
			encoded = binary.AppendUvarint(encoded, number)
		}
	}
	appendNumbers(b.Height, uint64(b.Checkpoint), uint64(len(b.Results)))
	for _, result := range b.Results {
		appendNumbers(uint64(result.Command), uint64(result.Code))
	}
	for _, change := range b.Changes {
		appendNumbers(change.ID, uint64(change.Worker), uint64(change.Cause), uint64(change.Command), uint64(change.CauseWorker), uint64(len(change.Service)))
		encoded = strconv.AppendBool(append(encoded, change.Service...), change.IsStart)
	}
	digest := certificate.HashTagged("quorate-lab/block/v1", encoded)
	return NewID(digest[:])
}

// WorkerEvent is something that an agent or its driver did. Besides Worker, one field is set.
type WorkerEvent struct {
	Worker int `json:"worker"`
	// Started, Stopped and Exited are task IDs. Stopped is the stop signal. Exited is a failed start,
	// or an exit without a stop signal.
	Started uint64 `json:"started,omitempty"`
	Stopped uint64 `json:"stopped,omitempty"`
	Exited  uint64 `json:"exited,omitempty"`
	// AuthorizationAge accompanies Started. It is the time since the driver began its last call of Task.MayStart.
	AuthorizationAge clock.Time `json:"authorization_age,omitempty"`
	// OrderHeight is the height of an assignment update that the agent has verified and acted on.
	OrderHeight uint64 `json:"order_height,omitempty"`
	// HasGainedLease is recorded only by synthetic workers.
	HasGainedLease bool `json:"has_gained_lease,omitempty"`
	// Listing is taken from the driver when an agent starts, and when the component ends.
	Listing *Listing `json:"listing,omitempty"`
	// EndpointUpdates accompanies Listing, and counts the verified changes of endpoints since the previous one.
	EndpointUpdates int `json:"endpoint_updates,omitempty"`
	// RemovedEndpoints holds a sample of the tasks to which a change of the worker's view has stopped sending connections.
	// ServingEndpoints accompanies Listing, and holds the same sample of those to which the view still sends them.
	RemovedEndpoints []uint64 `json:"removed_endpoints,omitempty"`
	ServingEndpoints []uint64 `json:"serving_endpoints,omitempty"`
}

// Listing holds the IDs of the tasks that run on a worker.
type Listing struct {
	Tasks []uint64 `json:"tasks"`
}
