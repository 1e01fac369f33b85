// Package jobs decides from a job's status whether it has completed or failed, for the commands and the gateway alike.
package jobs

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// State is how far a job has come.
type State string

// The states of a job.
const (
	// StatePending means that no task runs or is about to, as when none fits on a worker.
	StatePending State = "pending"
	// StateStarting means that a worker is preparing a task, and none runs.
	StateStarting State = "starting"
	// StateRunning includes the wait for a restart.
	StateRunning  State = "running"
	StateComplete State = "complete"
	StateFailed   State = "failed"
)

// SimulatedTaskCause explains why the wait for a job of simulated tasks has a timeout, which that for containers lacks.
const SimulatedTaskCause = "a stand-in never exits unless its worker has --allow-commands"

// Tracker follows one job. Its zero value is ready.
type Tracker struct {
	// requestedCount is the replica count of the command, or else of the first status.
	requestedCount, completedCount uint32
	// failingSince is the time of the first failure since a replica last completed, or zero.
	failingSince time.Time
	// failureCount counts the different values of LastFailure, of which lastFailure is the newest.
	failureCount uint64
	lastFailure  string
	// previous is the last status, or nil.
	previous *api.ServiceInfo
	// initialInterruptions is the InterruptedReplicas of the command, or else of the first status that has them.
	initialInterruptions *uint32
	// runCommand is the argument of FollowRun, or nil.
	runCommand *api.Result
}

// SetRequestedCount records the replica count that the command has left, which may have changed before the first status.
func (t *Tracker) SetRequestedCount(count uint32) { t.requestedCount = count }

// SetAppliedRevision records the result of FindAppliedRevision, with which later statuses are compared.
func (t *Tracker) SetAppliedRevision(applied *api.ServiceInfo) {
	t.requestedCount, t.initialInterruptions = applied.DesiredTasks, applied.InterruptedReplicas
}

// UpdateState takes the job's newest status. The error is set with StateFailed, and has the task's exit code and cause.
func (t *Tracker) UpdateState(now time.Time, job *api.ServiceInfo) (State, error) {
	previous := t.previous
	t.previous = job
	t.requestedCount = cmp.Or(t.requestedCount, job.DesiredTasks)
	t.initialInterruptions = cmp.Or(t.initialInterruptions, job.InterruptedReplicas)
	if job.CompletedTasks != t.completedCount {
		t.completedCount, t.failingSince = job.CompletedTasks, time.Time{}
	}
	if isRetrying(job) && t.failingSince.IsZero() {
		t.failingSince = now
	}
	if isRetrying(job) && job.LastFailure != t.lastFailure {
		t.failureCount, t.lastFailure = t.failureCount+1, job.LastFailure
	}
	if t.runCommand != nil {
		return t.getRunState(job)
	}
	if job.JobStatus.GetLastRun().GetState() == api.JobRunState_JOB_RUN_STATE_WAITING {
		// The job has 0 desired tasks until the run starts, and its other counts are those of the previous run.
		return StateStarting, nil
	}
	name := job.Spec.GetName()
	// During a rollout, the counts include the outcomes of the previous revision.
	isRolling := hasActiveRollout(job)
	lacksWorker := job.Spec.GetGlobal() && job.DesiredTasks == 0
	switch {
	case !isRolling && job.FailedTasks > 0:
		return StateFailed, fmt.Errorf("job %s failed: %s", name, job.LastFailure)
	case !job.Spec.GetGlobal() && job.DesiredTasks < t.requestedCount:
		return StateFailed, fmt.Errorf("another command has scaled job %s from %d to %d replicas before it completed",
			name, t.requestedCount, job.DesiredTasks)
	case job.Spec.GetGlobal() && t.hasLostUnfinishedReplica(previous, job):
		return StateFailed, fmt.Errorf("a worker of job %s was drained, evicted, removed or excluded before its task completed", name)
	case !isRolling && !lacksWorker && job.CompletedTasks >= job.DesiredTasks && job.ExcessReplicas == 0:
		return StateComplete, nil
	}
	return getActiveState(job), nil
}

// getActiveState returns the state of a job that has no outcome yet.
func getActiveState(job *api.ServiceInfo) State {
	switch {
	case job.RunningTasks > 0 || job.RestartingTasks > 0:
		return StateRunning
	case job.StartingTasks > 0 || job.StoppingTasks > 0 || (hasActiveRollout(job) && job.PendingTasks == 0):
		return StateStarting
	}
	return StatePending
}

func isRetrying(job *api.ServiceInfo) bool { return job.RestartingTasks > 0 && job.LastFailure != "" }

// RetryError ends the wait for a job that has no outcome, because the cluster restarts it without a limit.
type RetryError struct {
	name, lastFailure string
	// Duration is the time since the first failure after the last completion of a replica.
	Duration time.Duration
}

func (e *RetryError) Error() string {
	return fmt.Sprintf("job %s keeps failing after %v, and may still complete, because the cluster keeps restarting it: %s",
		e.name, e.Duration.Round(time.Second), e.lastFailure)
}

// FindRetryError returns nil unless the job of the last UpdateState waits for a restart, and its restart policy never gives up. Such a job
// never fails, so the caller compares Duration with its own timeout.
func (t *Tracker) FindRetryError(now time.Time) *RetryError {
	job := t.previous
	// A window resets the count of attempts. For a scheduled job it does so only below feature level 6, which its failures show.
	maxRestartCount := uint64(spec.GetMaxAttempts(job.Spec)) * uint64(max(job.DesiredTasks, 1))
	resetsAttempts := job.Spec.GetRestart().GetWindowMs() != 0 && (job.Spec.GetSchedule() == nil || t.failureCount > maxRestartCount)
	// The cluster ends a rollout by itself. Until then, and while a run waits, the counts include earlier tasks.
	hasOwnCounts := (t.runCommand != nil || !hasActiveRollout(job)) && job.JobStatus.GetLastRun().GetState() != api.JobRunState_JOB_RUN_STATE_WAITING
	if !isRetrying(job) || !hasOwnCounts || maxRestartCount != 0 && !resetsAttempts {
		return nil
	}
	return &RetryError{name: job.Spec.GetName(), lastFailure: job.LastFailure, Duration: now.Sub(t.failingSince)}
}

func hasActiveRollout(job *api.ServiceInfo) bool {
	return job.RolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING || job.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
}

// hasLostUnfinishedReplica compares two statuses of a global job, of which previous may be nil.
func (t *Tracker) hasLostUnfinishedReplica(previous, job *api.ServiceInfo) bool {
	if job.InterruptedReplicas != nil {
		return *job.InterruptedReplicas != *t.initialInterruptions
	}
	// Below feature level 4, only a fall of the replica count shows it.
	if job.DesiredTasks >= previous.GetDesiredTasks() {
		return false
	}
	removedCompletionCount := previous.CompletedTasks - min(previous.CompletedTasks, job.CompletedTasks)
	if hasActiveRollout(previous) {
		// An update of the constraints itself removes replicas, but none that it has updated.
		return countStartedReplicas(job)+removedCompletionCount < countStartedReplicas(previous)
	}
	return previous.DesiredTasks-job.DesiredTasks > removedCompletionCount
}

func countStartedReplicas(job *api.ServiceInfo) uint32 {
	return job.StartingTasks + job.UpdatedTasks + job.CompletedTasks
}
