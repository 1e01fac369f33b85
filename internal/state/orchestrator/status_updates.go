package orchestrator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// ApplyStatusUpdate applies a confirmed status update. It ignores an unknown task, and deletes one that has exited.
func (o *Orchestrator) ApplyStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	t := o.store.FindTask(statusUpdate.GetTaskId())
	if t != nil && !t.Started && mayHaveRun(statusUpdate) {
		o.volumes.recordRun(t)
	}
	switch {
	case t == nil:
	case t.IsStandby():
		objectRules{o}.applyStandbyUpdate(t, statusUpdate)
	case statusUpdate.GetExited() && t.IsStopping():
		o.rules.recordStoppedTask(t)
		o.rollouts.recordStopProgress(t)
		o.tasks.deleteStoppedTask(t.ID, getJobOutcome(t, statusUpdate))
	case statusUpdate.GetExited():
		o.applyExit(t, o.failUnprovenCompletion(t, statusUpdate))
	case t.Held:
		if statusUpdate.GetPrepared() {
			o.work.preparedTasks = append(o.work.preparedTasks, t.ID)
		}
	case statusUpdate.GetFailing() && !t.Failing:
		// The worker stops the task by itself, and the restart policy applies at the exit.
		next := *t
		next.Started, next.Failing, next.UpdatedAtMs = true, true, o.store.TimeMs
		next.Healthy = t.Healthy || statusUpdate.GetHealthy()
		if !t.HasBeenReady() {
			next.RunningClockMs = o.store.ClockMs
		}
		o.rollouts.rules.stopUnreplacedPredecessor(o.store.WriteTask(t, &next))
		o.store.Queues.Enqueue(o.store.EditServiceOf(t))
	case statusUpdate.GetStarted() && !t.Started || statusUpdate.GetHealthy() && !t.Healthy:
		next := *t
		next.Started, next.Healthy, next.UpdatedAtMs = true, t.Healthy || statusUpdate.GetHealthy(), o.store.TimeMs
		becameReady := next.IsReady() && !t.IsReady()
		if becameReady {
			next.RunningClockMs = o.store.ClockMs
		}
		stored := o.store.WriteTask(t, &next)
		if becameReady && !t.IsStopping() {
			o.tasks.rules.completeSlot(o.store.EditServiceOf(t), stored)
		}
	}
}

// mayHaveRun reports whether statusUpdate shows that its task has had a process. A task that fails before that has no exit
// status, and a stopped one is confirmed without its exit code.
func mayHaveRun(statusUpdate *statepb.TaskStatusUpdate) bool {
	return statusUpdate.GetStarted() || statusUpdate.GetHealthy() || statusUpdate.GetFailing() || statusUpdate.GetExitCode() > 0
}

// applyExit handles the exit of a task that was not told to stop.
func (o *Orchestrator) applyExit(t *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
	s := o.store.EditServiceOf(t)
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TASK_EXIT, Worker: o.store.GetWorkerOf(t.ID).Spec.GetName()}
	description := o.tasks.recordExit(s, t, statusUpdate)
	if statusUpdate.GetExitCode() == 0 {
		o.volumes.recordRun(t)
	}
	o.volumes.recordExit(t)
	o.store.WriteTask(t, nil)
	o.effects.recordEnd(t, cause, api.EndReason_END_REASON_EXITED).exit = s.Exits[len(s.Exits)-1]
	o.store.Queues.Enqueue(s)
	if o.tasks.isReplacedAfterEviction(t) {
		o.tasks.recordRegionLoss(t)
	}

	// A task that is meant to run to completion has not failed by doing so.
	completed := statusUpdate.GetExitCode() == 0 && s.Config.Spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY
	previous := *s.GetSlot(t.Slot)
	isPredecessor := previous.PredecessorID == t.ID
	if isPredecessor {
		if !completed || !o.rules.hasDoneSuccessorsWork(s, t) {
			o.tasks.dropPredecessor(s, t.Slot)
			return
		}
		// The task has done its work during a move, so its replacement is the one that must stop.
		previous.PredecessorID = previous.TaskID
	}
	previous.AwaitedTaskID = 0
	next := previous.Vacate(cause)
	next.Rollout, next.Exempt = 0, false
	next.Restart, next.Phase = o.rules.planRestart(s, t, previous.Restart, statusUpdate.GetExitCode())
	if statusUpdate.GetExitCode() != 0 && next.Phase == store.PhaseFinished && o.rules.hasEndedInEviction(s, previous) {
		next.Restart, next.Phase = &store.RestartState{WindowClockMs: o.store.ClockMs, DueClockMs: o.store.ClockMs}, store.PhaseDelayed
	}
	// A job that never had a process, as after a failed pull, can be retried without repeating any work.
	isLastRun := !o.store.CanRunAgain(t, t.Started || mayHaveRun(statusUpdate))
	if isLastRun {
		next.Restart.ExitRollout = 0
	}
	next.Moving = next.Moving && next.Phase == store.PhaseDelayed
	*next = o.rules.finishExit(t, *next, completed || isLastRun, description)
	if o.store.ReservesForRestartOf(t) {
		next.Reservation = store.NewReservation(store.GetWorkerIndex(t.ID), t.Template)
	}
	o.store.WriteSlot(s, t.Slot, next)
	if isPredecessor && !s.Config.IsCurrent(next.Revision) && !o.store.IsBelowLevel6() {
		// The rollout has passed over the slot if no worker had room for it, and only the start of a task would bring it back.
		o.revisions.rules.revisitSlot(s, t.Slot, cause)
	}

	o.revisions.rules.recordProgress(s, previous, completed)
	if !completed && o.rollouts.rules.isMonitored(s, t, previous) {
		o.rollouts.countRolloutFailure(s, description)
	}
	if next.PredecessorID != 0 && s.Rollout.IsPaused() {
		o.rules.revertSlot(s, t.Slot, cause)
	}
}

// hasDoneSuccessorsWork reports whether the completed predecessor t had the task spec of its slot's revision, as in a move.
func (currentOrchestratorRules) hasDoneSuccessorsWork(s *store.Service, t *store.Task) bool {
	return spec.EqualsExceptSecretVersions(t.Template.Spec, s.GetSlotRevision(s.GetSlot(t.Slot)).Template.Spec)
}

// finishExit applies the consequences of the exit of t to its slot next, and returns that. It stops a predecessor that a finished
// slot no longer needs, records whether t has proved its revision, and reports a failure. isFinal is set if no task may repeat t.
func (o currentOrchestratorRules) finishExit(t *store.Task, next store.Slot, isFinal bool, description string) store.Slot {
	if next.Phase == store.PhaseFinished && next.PredecessorID != 0 && (isFinal || o.store.GetWorkerOf(next.PredecessorID).Evicted) {
		o.tasks.stopTask(next.PredecessorID, next.Cause, reasonOfWorker)
		next.PredecessorID = 0
	}
	s := o.store.EditServiceOf(t)
	s.Proven = s.Proven || !s.Rollout.IsActive() && !s.Rollout.IsPaused() && o.revisions.provesRevision(s, t)
	o.tasks.emitFailureEvent(s, &next, description)
	return next
}

// revertSlot returns a slot whose start-first update has failed to the revision of its predecessor.
func (o currentOrchestratorRules) revertSlot(s *store.Service, number uint32, cause *api.Cause) {
	sl := s.GetSlot(number)
	switch revision := o.store.FindTask(sl.PredecessorID).Revision; {
	case s.Config.ResolveRevision(revision) == s.GetSlotRevision(sl):
	case o.tasks.canReinstate(sl):
		o.store.WriteSlot(s, number, o.tasks.reinstate(sl))
	default:
		o.store.WriteSlot(s, number, store.Slot{PredecessorID: sl.PredecessorID, Revision: revision}.Vacate(cause))
	}
}

// recordExit adds a task to the service's bounded history, and returns a description of its exit.
func (c *taskController) recordExit(s *store.Service, t *store.Task, statusUpdate *statepb.TaskStatusUpdate) string {
	info := c.store.DescribeTask(t, new(api.TaskInfo))
	message := statusUpdate.GetMessage()
	info.Message = strings.ToValidUTF8(message[:min(len(message), statepb.MaxStatusUpdateMessageBytes)], "?")
	info.State, info.Assigned, info.ExitCode, info.UpdatedAtMs = api.TaskState_TASK_STATE_COMPLETE, false, statusUpdate.GetExitCode(), c.store.TimeMs
	description := describeExit(info)
	if info.GetExitCode() != 0 {
		info.State = api.TaskState_TASK_STATE_FAILED
		if t.Template.RunsLike(s.Config.Template) {
			s.LastFailure = description
		}
	}
	s.Exits = append(slices.Clip(s.Exits[max(0, len(s.Exits)+1-maxExits):]), info)
	c.store.Log.LogExit(info)
	return description
}

func describeExit(exit *api.TaskInfo) string {
	description := fmt.Sprintf("task %d on worker %s exited with code %d", exit.GetId(), exit.GetWorker(), exit.GetExitCode())
	if !strings.HasSuffix(description, exit.GetMessage()) {
		description += ": " + exit.GetMessage()
	}
	return description
}

func (o currentOrchestratorRules) recordStoppedTask(t *store.Task) {
	o.store.EditServiceOf(t).RecordStoppedTask(store.StoppedTask{ID: t.ID, Slot: t.GetPublicSlot()})
}
