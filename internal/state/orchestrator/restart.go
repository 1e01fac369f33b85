package orchestrator

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// planRestart applies the restart policy to the exit of t, and returns the slot's next restart state and phase.
func (o currentOrchestratorRules) planRestart(s *store.Service, t *store.Task, previous *store.RestartState, exitCode int32) (*store.RestartState, store.Phase) {
	policy, next := s.Config.Spec.GetRestart(), store.RestartState{WindowClockMs: o.store.ClockMs}
	isCurrent := t.Template.RunsLike(s.Config.Template)
	if previous != nil {
		next = *previous
	}
	next.ExitRollout = s.Rollout.Number * uint32(store.CountIf(isCurrent))
	// The attempts of a scheduled run count until its end, or it could fail forever and make the schedule skip all later runs.
	if windowMs := int64(policy.GetWindowMs()); windowMs != 0 && (!s.IsScheduled() || o.store.IsBelowLevel6()) && o.store.ClockMs-next.WindowClockMs >= windowMs {
		next.WindowClockMs, next.WindowAttempts = o.store.ClockMs, 0
	}
	if t.HasBeenReady() && o.store.ClockMs-t.RunningClockMs >= backoffResetMs {
		next.ConsecutiveExits = 0
	}
	recordOutcome(&next, store.GetWorkerIndex(t.ID), exitCode)
	maxAttempts := spec.GetMaxAttempts(s.Config.Spec)
	if condition := policy.GetCondition(); condition == api.RestartCondition_RESTART_CONDITION_NONE ||
		condition == api.RestartCondition_RESTART_CONDITION_ON_FAILURE && exitCode == 0 ||
		maxAttempts != 0 && next.WindowAttempts >= maxAttempts || !o.store.CanRunAgain(t, false) {
		return &next, store.PhaseFinished
	}
	next.DueClockMs = o.store.ClockMs + taskspec.ComputeBackoffMs(spec.GetRestartDelayMs(policy), next.ConsecutiveExits)
	next.WindowAttempts++
	next.ConsecutiveExits++
	return &next, store.PhaseDelayed
}

func recordOutcome(r *store.RestartState, workerIndex uint32, exitCode int32) {
	if r.Failed = exitCode != 0; !r.Failed || r.ConsecutiveExits == 0 {
		r.FailedWorkers = nil
	} else {
		addFailedWorker(r, workerIndex)
	}
}

// addFailedWorker makes the slot's next task avoid a worker.
func addFailedWorker(r *store.RestartState, workerIndex uint32) {
	if slices.Contains(r.FailedWorkers, workerIndex) {
		// No other worker was left, so all but this one get another attempt.
		r.FailedWorkers = []uint32{workerIndex}
	} else {
		r.FailedWorkers = append(slices.Clip(r.FailedWorkers[max(0, len(r.FailedWorkers)+1-maxFailedWorkers):]), workerIndex)
	}
}

// emitFailureEvent reports the first of a slot's consecutive failures, the start of its crash loop, and its last failure.
func (c *taskController) emitFailureEvent(s *store.Service, exited *store.Slot, description string) {
	emit := func(severity store.FailureSeverity, action, message string) {
		if severity > s.FailureEvent.Severity || c.store.ClockMs >= s.FailureEvent.ExpiryClockMs {
			s.FailureEvent = store.FailureEvent{ExpiryClockMs: c.store.ClockMs + failureEventIntervalMs, Severity: severity}
			c.effects.emitEvent(action, s.GetName(), message)
		}
	}
	switch restart := exited.Restart; {
	case exited.Phase == store.PhaseFinished:
		if restart.Failed {
			emit(store.SeverityGaveUp, "task.gave-up", "the restart policy starts no other task: "+description)
		}
	case restart.ConsecutiveExits == crashLoopExits:
		emit(store.SeverityCrashLoop, "task.crash-loop", fmt.Sprintf("%d consecutive exits: %s", crashLoopExits, description))
	case restart.ConsecutiveExits == 1 && restart.Failed:
		emit(store.SeverityFailed, "task.failed", description)
	}
}
