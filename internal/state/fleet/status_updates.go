package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// ApplyStatusUpdate applies a confirmed status update. It ignores an unknown task, and forgets one that has exited.
func (f *Fleet) ApplyStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	t := f.findTask(statusUpdate.GetTaskId())
	switch {
	case t == nil:
	case statusUpdate.GetExited() && t.isStopping():
		f.recordStoppedTask(t)
		f.forgetTask(t.id)
	case statusUpdate.GetExited():
		f.applyExit(t, statusUpdate)
	case t.held:
		if statusUpdate.GetPrepared() {
			f.block.preparedTasks = append(f.block.preparedTasks, t.id)
		}
	case statusUpdate.GetStarted() && !t.started || statusUpdate.GetHealthy() && !t.healthy:
		next := *t
		next.started, next.healthy, next.updatedAtMs = true, t.healthy || statusUpdate.GetHealthy(), f.timeMs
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
	if !f.isLevel1() {
		if f.IsWorkerDown(getWorkerIndex(t.id)) {
			// The review that follows the worker's return calls completeSlot again.
			return
		}
		f.wakeRollout(s)
	}
	next := *s.getSlot(t.slot)
	if next.taskID != t.id || next.predecessorID == 0 && next.rollout == 0 {
		return
	}
	f.stopTask(next.predecessorID, deferCause(t.cause), getReplacementReason(t))
	f.recordProgress(s, &next, true)
	next.predecessorID, next.moving, next.rollout = 0, false, 0
	if next.phase == phaseStarting {
		next.phase = phaseSteady
	}
	f.writeSlot(s, t.slot, &next)
	f.enqueueService(s)
}

// applyExit handles the exit of a task that was not told to stop.
func (f *Fleet) applyExit(t *task, statusUpdate *statepb.TaskStatusUpdate) {
	s := f.editServiceOf(t)
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TASK_EXIT, Worker: f.workers.Get(getWorkerIndex(t.id)).spec.GetName()}
	description := f.recordExit(s, t, statusUpdate)
	f.writeTask(t, nil)
	f.recordEnd(t, cause, api.EndReason_END_REASON_EXITED).exit = s.exits[len(s.exits)-1]
	f.enqueueService(s)

	// A task that is meant to run to completion has not failed by doing so.
	completed := statusUpdate.GetExitCode() == 0 && s.config.spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY
	previous := *s.getSlot(t.slot)
	if previous.predecessorID == t.id {
		if !completed || !spec.EqualsExceptSecretVersions(t.template.spec, s.getSlotRevision(&previous).template.spec) || f.isLevel1() {
			f.dropPredecessor(s, t.slot)
			return
		}
		// The task has done its work during a move, so its replacement is the one that must stop.
		previous.predecessorID = previous.taskID
	}
	next := previous.vacate(cause)
	next.rollout, next.exempt = 0, false
	next.restart, next.phase = f.planRestart(s, t, previous.restart, statusUpdate.GetExitCode())
	next.moving = next.moving && next.phase == phaseDelayed
	if !f.isLevel1() {
		if next.phase == phaseFinished && next.predecessorID != 0 && (completed || f.workers.Get(getWorkerIndex(next.predecessorID)).evicted) {
			f.stopTask(next.predecessorID, cause, reasonOfWorker)
			next.predecessorID = 0
		}
		s.proven = s.proven || !s.rollout.isActive() && !s.rollout.isPaused() && f.provesRevision(s, t)
		f.emitFailureEvent(s, next, description)
	}
	f.writeSlot(s, t.slot, next)

	f.recordProgress(s, &previous, completed)
	if !completed && f.isMonitored(s, t, &previous) {
		f.countRolloutFailure(s, description)
	}
	if next.predecessorID != 0 && s.rollout.isPaused() && !f.isLevel1() {
		f.revertSlot(s, t.slot, cause)
	}
}

// revertSlot returns a slot whose start-first update has failed to the revision of its predecessor.
func (f *Fleet) revertSlot(s *service, number uint32, cause *api.Cause) {
	sl := s.getSlot(number)
	switch revision := f.findTask(sl.predecessorID).revision; {
	case s.config.resolveRevision(revision) == s.getSlotRevision(sl):
	case f.canReinstate(sl):
		f.writeSlot(s, number, f.reinstate(sl))
	default:
		f.writeSlot(s, number, slot{predecessorID: sl.predecessorID, revision: revision}.vacate(cause))
	}
}

// recordExit adds a task to the service's bounded history, and returns a description of its exit.
func (f *Fleet) recordExit(s *service, t *task, statusUpdate *statepb.TaskStatusUpdate) string {
	info := f.describeTask(t)
	message := statusUpdate.GetMessage()
	info.Message = strings.ToValidUTF8(message[:min(len(message), statepb.MaxStatusUpdateMessageBytes)], "?")
	info.State, info.Assigned, info.ExitCode, info.UpdatedAtMs = api.TaskState_TASK_STATE_COMPLETE, false, statusUpdate.GetExitCode(), f.timeMs
	description := fmt.Sprintf("task %d on worker %s exited with code %d", t.id, info.GetWorker(), info.GetExitCode())
	if !strings.HasSuffix(description, info.GetMessage()) {
		description += ": " + info.GetMessage()
	}
	if info.GetExitCode() != 0 {
		info.State = api.TaskState_TASK_STATE_FAILED
		if t.template.runsLike(s.config.template) {
			s.lastFailure = description
		}
	}
	s.exits = append(slices.Clip(s.exits[max(0, len(s.exits)+1-maxExits):]), info)
	f.logRecord(recordExit, info)
	return description
}
