package oracle

import (
	"fmt"
	"runtime/debug"
)

// Kind classifies a violation.
type Kind string

// The kinds of violations.
const (
	// EmptyStart is the start of a replica on an empty directory, although it has used another.
	EmptyStart Kind = "empty start"
	// OutdatedStart is the start of a replica on data other than its newest.
	OutdatedStart Kind = "outdated start"
	// ForeignStart is the first start of a replica on the directory of another volume or instance.
	ForeignStart Kind = "start on another instance's data"
	// SecondWriter is the start of a writer beside one with which the operator has not let it share.
	SecondWriter Kind = "second writer"
	// DeletedData is the deletion of a directory that a task mounts, or that holds an instance's newest data.
	DeletedData Kind = "deleted data"
	// UnreachableData is a lost instance whose newest copy exists and cannot be selected.
	UnreachableData Kind = "unreachable data"
	// AmbiguousCommand is an applied command that leaves open which instance a replica means.
	AmbiguousCommand Kind = "ambiguous command applied"
	// StuckSlot is a slot that does not run after all faults have ended and the operator has followed its message.
	StuckSlot Kind = "stuck slot"
	// ReplicaDownAfterMove is a replica that a move has stopped, and that cannot start again or needs a command for that.
	ReplicaDownAfterMove Kind = "replica down after a move"
	// JobInterruptedByMove is a running job that a move has stopped before its drain timeout.
	JobInterruptedByMove Kind = "job interrupted by a move"
	// JobRepeated is a task that repeats completed work, or work that must run at most once.
	JobRepeated Kind = "job repeated"
	// FalseOutcome is a job or a run whose result contradicts what its tasks have done.
	FalseOutcome Kind = "false outcome"
	// WrongRun is a task of a scheduled run at a time, with a spec or on a worker that the run does not permit.
	WrongRun Kind = "wrong run"
	// LastReadyTaskStopped is the stop of a service's last ready task that its update order does not require.
	LastReadyTaskStopped Kind = "last ready task stopped"
	// WrongVictim is the preemption of a task that is exempt from it.
	WrongVictim Kind = "wrong victim"
	// WrongCanaries is an unpromoted update with more canaries than its spec states, or one that awaits the promotion without any.
	WrongCanaries Kind = "wrong canaries"
	// WrongRollback is a rollback without a revision to one that has failed or was undone.
	WrongRollback Kind = "wrong rollback"
	// LimitExceeded is a sum of reservations above a worker's capacity or a key's quota.
	LimitExceeded Kind = "limit exceeded"
	// NoConvergence is a service that lacks a task for which a worker has room, after all faults have ended.
	NoConvergence Kind = "no convergence"
	// RejectionChangedState is a rejected command with a visible effect.
	RejectionChangedState Kind = "rejection changed the state"
	// RaiseRestartedTask is a task that the raise of the feature level has stopped.
	RaiseRestartedTask Kind = "raise restarted a task"
	// RaiseBlockedUpdate is a rejected deploy of the specs that the raise has written.
	RaiseBlockedUpdate Kind = "raise blocked an update"
	// SnapshotDiverged is a snapshot that does not load, or whose state behaves differently.
	SnapshotDiverged Kind = "snapshot diverged"
	// BrokenContract is an output of the state machine that contradicts its API.
	BrokenContract Kind = "broken contract"
	// Panic is a panic during a history.
	Panic Kind = "panic"
)

// Violation is a broken promise. A history ends with its first one.
type Violation struct {
	Kind        Kind
	Description string
}

func (v *Violation) Error() string { return string(v.Kind) + ": " + v.Description }

// reportViolation ends the history: runGuarded recovers the value.
func reportViolation(kind Kind, format string, arguments ...any) {
	panic(&Violation{Kind: kind, Description: fmt.Sprintf(format, arguments...)})
}

// convertPanic returns the violation for a result of recover, or nil if there was no panic.
func convertPanic(recovered any) *Violation {
	if violation, isViolation := recovered.(*Violation); isViolation || recovered == nil {
		return violation
	}
	return &Violation{Kind: Panic, Description: fmt.Sprintf("%v\n%s", recovered, debug.Stack())}
}
