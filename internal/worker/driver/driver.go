// Package driver defines the interface between a worker's agent and whatever runs its tasks.
package driver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Driver runs the tasks of one worker. Tasks outlive the agent: a later agent attaches and adopts them.
// Calls for different tasks may overlap, and so may ReadLog with any call. Only Attach, Prepare, Start and ReadLog may
// block, and none of them may make a call for another task wait.
type Driver interface {
	// GetTraits returns the same value at every call.
	GetTraits() Traits
	// Attach returns every task that has been started and not removed. Until Detach, the driver then calls
	// report, from any goroutine, when a task becomes healthy, begins to fail or exits. report does not block or
	// call the driver.
	Attach(report func(Status)) ([]Record, error)
	// Detach stops the reports. Tasks keep running.
	Detach()
	// Prepare does the slow work that precedes a start, such as pulling an image, and runs none of the task's code. It
	// returns soon after ctx ends. A failed call leaves nothing behind, and the next Attach discards a successful one.
	Prepare(ctx context.Context, task Task) error
	// Start returns when the prepared task runs, may run, or has failed to start. It never runs an ID twice, unless Remove came between.
	// A status with neither Started nor Exited means that none of the task's code has run, and that it needs Remove and
	// another Prepare. That is the result if Task.MayStart fails.
	Start(task Task) Status
	// Stop sends the task's stop signal, and kills the task after its grace period. It does not wait for the exit.
	Stop(taskID uint64)
	// Remove discards a task that has exited, or that was prepared and not started.
	Remove(taskID uint64)
	// ReadLog returns at most maxBytes of the output of a task of service, and their offset in that output.
	// It starts at offset or at the oldest byte that is retained. A negative offset counts from the end.
	// The error may be tasklog.ErrPending.
	ReadLog(service string, taskID uint64, offset int64, maxBytes int) (data []byte, dataOffset int64, err error)
}

// Traits describes a driver.
type Traits struct {
	// Runtime is what the driver's tasks are. The agent fails every task of another runtime.
	Runtime api.Runtime
	// IsImmediate is set if Start never blocks and needs no Prepare. The agent then calls it without a goroutine.
	IsImmediate bool
	// LacksEngine, unless nil, is true while the driver can start and stop no task because its engine does not respond,
	// or can start none because its disk does not.
	LacksEngine *atomic.Bool
	// Problem, unless nil, holds the fault of the machine that the driver cannot repair, or nil.
	Problem *atomic.Pointer[api.WorkerProblem]
	// Tunnel is nil unless the driver's tasks have service networks.
	Tunnel *api.WorkerTunnel
	// GetAppliedTunnel, unless nil, returns the current value of Tunnel.AppliedKind. It does not block.
	GetAppliedTunnel func() api.TunnelKind
	// WaitUntilUnused, unless nil, blocks until no worker sends new connections to a task that has left the endpoints, or until
	// ctx ends. healthyAt is when the task became healthy, or zero if that is long ago.
	WaitUntilUnused func(ctx context.Context, taskID uint64, healthyAt time.Time)
	// Volumes is nil unless the driver's tasks can have mounts.
	Volumes VolumeEngine
	// GetImageID, unless nil, returns the engine's ID of the image of a task that has not been removed, or "".
	GetImageID func(taskID uint64) string
	// WaitUntilLost, unless nil, returns true when the result of a task's Prepare has been deleted outside the driver, or false
	// when cancelled is closed.
	WaitUntilLost func(taskID uint64, cancelled <-chan struct{}) bool
}

// GetProblem returns the current value of Problem.
func (t Traits) GetProblem() *api.WorkerProblem {
	if t.Problem == nil {
		return nil
	}
	return t.Problem.Load()
}

// Identity is a task's entry in an assignment.
type Identity struct {
	ID       uint64
	Service  string
	Slot     uint32
	SpecHash certificate.Hash
}

// Task is all that a driver needs to start a task.
type Task struct {
	Identity
	// Spec is shared between tasks and must not be modified.
	Spec *api.TaskSpec
	// Secrets holds the value of each of Spec.ListSecretVersions, which is empty for unavailable alternate credentials.
	// The driver must not retain the values, which the caller erases.
	Secrets [][]byte
	// Address is that of workerpb.AssignedTask.
	Address uint32
	// RequiredVolumeMask and AdoptedVolumeMask are those of workerpb.AssignedTask.
	RequiredVolumeMask, AdoptedVolumeMask uint64
	// StoreCopyMask has the bit of each volume that binds a copy in the worker's store.
	StoreCopyMask uint64
	// ChecksImageVolumes is that of workerpb.AssignedTask.
	ChecksImageVolumes bool
	// PerTaskVolumeMask has the bit of each volume whose name is unique to this task.
	PerTaskVolumeMask uint64
	// FeatureLevel is a lower bound of the cluster's feature level. What the driver creates for the task must stay usable
	// by the release of that level, to which the worker may return.
	FeatureLevel uint32
	// RunsToCompletion is that of workerpb.AssignedTask. The task's exit code then decides whether it is restarted.
	RunsToCompletion bool
	// IsRestart is set if the task has run before its last Remove. Its log then continues.
	IsRestart bool
	// WasHealthy is set if an earlier run was healthy, so that the managers may count the task as ready.
	WasHealthy bool
	// ImageID, unless empty, is the result of Traits.GetImageID for that run. The task gets that image, and nothing is pulled.
	ImageID string
	// GPUMask is that of workerpb.AssignedTask.
	GPUMask uint64
	// Cancelled, unless nil, is closed when the task is omitted or the agent stops. A Start that waits for an engine then
	// returns soon, and does not run the task if it can still prevent that.
	Cancelled <-chan struct{}
	// IsAuthorized, unless nil, reports whether the agent may start the task at this moment. Drivers call it through MayStart.
	IsAuthorized func() bool
}

// MayStart reports whether the task's code may run now. The agent's own check can be arbitrarily old after a wait for a
// processor, a disk or an engine, so Start calls it after its last such wait, and without a mutex of the driver.
func (t *Task) MayStart() bool { return t.IsAuthorized == nil || t.IsAuthorized() }

// Record is what a driver knows of a task.
type Record struct {
	Identity
	Status Status
	// StopDelay and StopGracePeriod are those of the task's spec. They may be 0 for a task that has exited.
	StopDelay, StopGracePeriod time.Duration
	// HasExtensibleStopDelay is that of the spec. A driver without Traits.WaitUntilUnused may omit it.
	HasExtensibleStopDelay bool
	// WritableSources holds at least the result of ListWritableSources.
	WritableSources []string
	// WritesSharedVolume is set if a writable mount has the scope shared, or an unknown one.
	WritesSharedVolume bool
	// GPUMask is that of the Task. A driver whose tasks cannot use GPUs may omit it.
	GPUMask uint64
	// Address is that of the Task. A driver may omit it for a task that does not use it.
	Address uint32
	// WasHealthy is that of the Task.
	WasHealthy bool
}

// NewRecord returns the record of a task with spec, which may be nil.
func NewRecord(identity Identity, status Status, spec *api.TaskSpec) Record {
	return Record{
		Identity: identity, Status: status,
		StopDelay: GetStopDelay(spec), StopGracePeriod: GetStopGracePeriod(spec), WritableSources: ListWritableSources(spec),
		WritesSharedVolume: WritesSharedVolume(spec), HasExtensibleStopDelay: spec.HasExtensibleStopDelay(),
	}
}

// ExitCodeUnknown is the exit code of a task that failed without an exit status of its own.
const ExitCodeUnknown = -1

// Status is everything that has happened to a task. Each flag, once set, stays set.
type Status struct {
	TaskID uint64
	// Prepared is set by the agent, and only for a task that its assignment holds.
	Prepared bool
	Started  bool
	// Healthy is set together with Started for a task that has no health check.
	Healthy bool
	// Failing is set when the driver begins to stop the task by itself, as after a failed health check.
	Failing bool
	Exited  bool
	// ExitCode is not 0 for every failure, a failed start and a failed health check included.
	ExitCode int32
	// Completed is set together with Exited if the command is known to have exited with 0 before any stop signal reached it.
	// Without it, ExitCode is 0 after the signal of Stop, or if the driver does not know the order of the two.
	Completed bool
	// Message is the cause of the exit.
	Message string
}

// NewFailedStatus returns the status of a task that could not start.
func NewFailedStatus(taskID uint64, cause error) Status {
	return Status{TaskID: taskID, Exited: true, ExitCode: ExitCodeUnknown, Message: cause.Error()}
}

// Merge returns the union of s and other, so that the order in which they were observed does not matter.
func (s Status) Merge(other Status) Status {
	s.Prepared = s.Prepared || other.Prepared
	s.Started = s.Started || other.Started
	s.Healthy = s.Healthy || other.Healthy
	s.Failing = s.Failing || other.Failing
	if other.Exited && !s.Exited {
		s.Exited, s.ExitCode, s.Completed, s.Message = true, other.ExitCode, other.Completed, other.Message
	}
	return s
}
