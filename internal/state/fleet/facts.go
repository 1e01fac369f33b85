package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/spec"
)

// ApplyFact applies a confirmed fact. It ignores an unknown task, and forgets one that has exited.
func (f *Fleet) ApplyFact(fact *api.TaskFact) {
	t := f.findTask(fact.GetTaskId())
	switch {
	case t == nil:
	case fact.GetExited() && t.isStopping():
		f.recordStoppedTask(t)
		f.forgetTask(t.id)
	case fact.GetExited():
		f.applyExit(t, fact)
	case fact.GetStarted() && !t.started || fact.GetHealthy() && !t.healthy:
		next := *t
		next.started, next.healthy, next.updatedAtMs = true, t.healthy || fact.GetHealthy(), f.timeMs
		becameReady := next.isReady() && !t.isReady()
		if becameReady {
			next.runningClockMs = f.clockMs
		}
		f.writeTask(t, &next)
		if becameReady && !t.isStopping() {
			f.completeSlot(f.editServiceOf(t), &next)
		}
	}
}

// completeSlot stops the predecessor of a task that has become ready, and lets the next move or batch begin.
func (f *Fleet) completeSlot(s *service, t *task) {
	next := *s.getSlot(t.slot)
	if next.taskID != t.id || next.predecessorID == 0 && next.rollout == 0 {
		return
	}
	f.stopTask(next.predecessorID, deferCause(t.cause))
	if s.rollout.waitsFor(&next) {
		s.rollout.progressClockMs = f.clockMs
	}
	next.predecessorID, next.moving, next.rollout = 0, false, 0
	if next.phase == phaseStarting {
		next.phase = phaseSteady
	}
	f.writeSlot(s, t.slot, &next)
	f.enqueueService(s)
}

// applyExit handles the exit of a task that was not told to stop.
func (f *Fleet) applyExit(t *task, fact *api.TaskFact) {
	s := f.editServiceOf(t)
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TASK_EXIT, Worker: f.workers.Get(getWorkerIndex(t.id)).spec.GetName()}
	description := f.recordExit(s, t, fact)
	f.writeTask(t, nil)
	f.recordChange(t, false, cause)
	f.enqueueService(s)

	previous := s.getSlot(t.slot)
	if previous.predecessorID == t.id {
		f.dropPredecessor(s, t.slot)
		return
	}
	next := previous.vacate(cause)
	next.rollout = 0
	next.restart, next.phase = f.planRestart(s, t, previous.restart, fact.GetExitCode())
	next.moving = next.moving && next.phase == phaseDelayed
	f.writeSlot(s, t.slot, next)

	if s.rollout.waitsFor(previous) {
		s.rollout.progressClockMs = f.clockMs
	}
	// A task that is meant to run to completion has not failed by doing so.
	completed := fact.GetExitCode() == 0 && s.config.spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY
	if !completed && f.isMonitored(s, t, previous) {
		f.countRolloutFailure(s, description)
	}
}

// planRestart applies the restart policy to the exit of t, and returns the slot's next restart state and phase.
func (f *Fleet) planRestart(s *service, t *task, previous *restartState, exitCode int32) (*restartState, phase) {
	policy, next := s.config.spec.GetRestart(), restartState{windowClockMs: f.clockMs}
	if t.template.hash == s.config.template.hash {
		if previous != nil {
			next = *previous
		}
		next.exitRollout = s.rollout.number
	}
	if windowMs := int64(policy.GetWindowMs()); windowMs != 0 && f.clockMs-next.windowClockMs >= windowMs {
		next.windowClockMs, next.windowAttempts = f.clockMs, 0
	}
	if t.isReady() && f.clockMs-t.runningClockMs >= backoffResetMs {
		next.consecutiveExits = 0
	}
	if condition := policy.GetCondition(); condition == api.RestartCondition_RESTART_CONDITION_NONE ||
		condition == api.RestartCondition_RESTART_CONDITION_ON_FAILURE && exitCode == 0 ||
		policy.GetMaxAttempts() != 0 && next.windowAttempts >= policy.GetMaxAttempts() {
		return &next, phaseFinished
	}
	next.dueClockMs = f.clockMs + computeBackoffMs(spec.GetRestartDelayMs(policy), next.consecutiveExits)
	next.windowAttempts++
	next.consecutiveExits++
	return &next, phaseDelayed
}

// computeBackoffMs returns the restart delay of a slot whose tasks have exited earlierExits times in a row before.
func computeBackoffMs(delayMs int64, earlierExits uint32) int64 {
	const maxDoublings = 16
	if earlierExits == 0 {
		return delayMs
	}
	return max(delayMs, min(max(delayMs, minBackoffMs)<<min(earlierExits, maxDoublings), maxBackoffMs))
}

// releaseDueRestarts makes the slots vacant whose restart timer has expired.
func (f *Fleet) releaseDueRestarts(s *service) {
	for f.hasBudget() {
		number, first := s.findFirstSlot(phaseDelayed)
		if first == nil || first.restart.dueClockMs > f.clockMs {
			return
		}
		f.writeSlot(s, number, first.vacate(first.cause))
	}
}

// recordExit adds a task to the service's bounded history, and returns a description of its exit.
func (f *Fleet) recordExit(s *service, t *task, fact *api.TaskFact) string {
	info := f.describeTask(t)
	message := fact.GetMessage()
	info.Message = strings.ToValidUTF8(message[:min(len(message), api.MaxFactMessageBytes)], "?")
	info.State, info.Assigned, info.ExitCode, info.UpdatedAtMs = api.TaskState_TASK_STATE_COMPLETE, false, fact.GetExitCode(), f.timeMs
	description := fmt.Sprintf("task %d on worker %s exited with code %d", t.id, info.GetWorker(), info.GetExitCode())
	if !strings.HasSuffix(description, info.GetMessage()) {
		description += ": " + info.GetMessage()
	}
	if info.GetExitCode() != 0 {
		info.State = api.TaskState_TASK_STATE_FAILED
		if t.template.hash == s.config.template.hash {
			s.lastFailure = description
		}
	}
	s.exits = append(slices.Clip(s.exits[max(0, len(s.exits)+1-maxExits):]), info)
	f.logRecord(recordExit, info)
	return description
}
