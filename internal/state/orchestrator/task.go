package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// taskController starts and stops single tasks, and keeps their slots in step. Its callers choose the workers.
type taskController struct {
	store     *store.Store
	effects   *effectRecorder
	work      *workQueue
	revisions *revisionController
	volumes   volumeRules
	rules     taskRules
}

// canReinstate reports whether a slot has no task, and a predecessor that may stay on its worker.
func (c *taskController) canReinstate(sl *store.Slot) bool {
	if sl.TaskID != 0 || sl.PredecessorID == 0 || sl.Phase == store.PhaseAwaitingExit {
		return false
	}
	w := c.store.GetWorkerOf(sl.PredecessorID)
	return c.mayKeepTasks(w) && !c.rules.isExcluded(w, c.store.FindTask(sl.PredecessorID))
}

// reinstate returns the slot with its predecessor as its task again. The slot keeps its count of restarts unless its revision changes.
func (c *taskController) reinstate(sl *store.Slot) *store.Slot {
	next := store.Slot{TaskID: sl.PredecessorID, Revision: c.store.FindTask(sl.PredecessorID).Revision}
	if next.Revision == sl.Revision && !c.store.IsBelowLevel6() {
		next.Restart = sl.Restart
	}
	return next.Settle()
}

// removeSlot stops the tasks of a slot and deletes it.
func (c *taskController) removeSlot(s *store.Service, number uint32, cause *api.Cause, reason api.EndReason) {
	sl := s.GetSlot(number)
	c.stopTask(sl.TaskID, cause, reason)
	c.stopTask(sl.PredecessorID, cause, reason)
	c.store.WriteSlot(s, number, nil)
}

func (c *taskController) removeSlotAndSchedule(s *store.Service, number uint32, cause *api.Cause) {
	c.removeSlot(s, number, cause, reasonOfWorker)
	c.work.scheduleService(s, cause)
}

// deferSlots changes the direct causes of the slots in a phase, which have to wait, to continuations.
func (c *taskController) deferSlots(s *store.Service, p store.Phase) {
	for c.work.hasBudget() {
		number, first := s.FindFirstSlot(p)
		if first == nil || !store.IsDirect(first.Cause) {
			return
		}
		next := *first
		next.Cause = store.DeferCause(next.Cause)
		c.store.WriteSlot(s, number, &next)
	}
}

// releaseAwaitingSlot ends the wait for the exit of the stopping task t, which its worker has not confirmed.
func (c *taskController) releaseAwaitingSlot(t *store.Task) {
	c.applyJobOutcome(t, jobInterrupted)
	c.continueAwaitingSlot(t)
}

// continueAwaitingSlot continues the slot that waits for the exit of a stopping task, if there is one.
func (c *taskController) continueAwaitingSlot(t *store.Task) {
	s, w := c.store.FindService(t.Template.ServiceID), c.store.GetWorkerOf(t.ID)
	if s.PhaseCounts[store.PhaseAwaitingExit]+s.PhaseCounts[store.PhaseStarting] == 0 {
		return
	}
	sl := s.GetSlot(t.Slot)
	if sl != nil && sl.AwaitedTaskID == t.ID {
		next := *sl
		next.AwaitedTaskID = c.rules.findStoppingTask(w, s, t.Slot)
		c.store.WriteSlot(c.store.EditServiceOf(t), t.Slot, next.Settle())
		if next.AwaitedTaskID == 0 {
			c.work.preparedTasks = append(c.work.preparedTasks, sl.TaskID)
		}
		return
	}
	if sl == nil || sl.Phase != store.PhaseAwaitingExit || sl.PredecessorID != t.ID {
		return
	}
	next := store.Slot{Revision: sl.Revision, Rollout: sl.Rollout, Exempt: sl.Exempt || c.store.IsEvictedOrBypassed(w)}.Vacate(sl.Cause)
	next.Moving, next.Restart = sl.Moving, sl.Restart
	if id := c.rules.findStoppingTask(w, s, t.Slot); id != 0 {
		next.Phase, next.PredecessorID = store.PhaseAwaitingExit, id
	}
	s = c.store.EditServiceOf(t)
	c.store.WriteSlot(s, t.Slot, next)
	c.store.Queues.Enqueue(s)
}

// findStoppingTask returns the newest task on w that a slot still has to wait for, or 0. The slot's last task may never
// have started, because an earlier one is still stopping.
func (c currentTaskRules) findStoppingTask(w *store.Worker, s *store.Service, number uint32) (id uint64) {
	if c.store.IsEvictedOrBypassed(w) {
		return 0
	}
	for earlier := range w.Tasks.ListInSlot(s.ID, number) {
		if earlier.IsStopping() && !c.rules.isOverdue(earlier) {
			id = earlier.ID
		}
	}
	return id
}

// dropPredecessor records that the predecessor of a slot has left its assignment.
func (c *taskController) dropPredecessor(s *store.Service, number uint32) {
	next := *s.GetSlot(number)
	next.PredecessorID, next.Moving = 0, false
	if next.Phase == store.PhaseStarting {
		next = *next.Settle()
	}
	c.store.WriteSlot(s, number, &next)
}

// startTask assigns a task of the slot's revision to a worker, and makes it the task of next, which it stores.
func (c *taskController) startTask(s *store.Service, number uint32, next store.Slot, workerIndex uint32) {
	if s.Job.GetStartDeadlineAtMs() != 0 {
		editJob(s).StartDeadlineAtMs = 0
	}
	c.store.TaskSequence++
	r := s.GetSlotRevision(&next)
	t := &store.Task{
		ID: c.store.MakeTaskID(c.store.TaskSequence, workerIndex), Template: r.Template, Cause: next.Cause,
		Revision: r.Number, UpdatedAtMs: c.store.TimeMs, Slot: number, Rollout: next.Rollout,
		Address: c.store.AllocateAddress(workerIndex, r.Template.Spec),
		Held:    c.holdsSuccessor(s, next.PredecessorID, r),

		OfflineRestart:   getOfflineRestartPolicy(c.store, s, r.Template),
		RunsToCompletion: !c.store.IsBelowLevel5() && s.Config.Spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY,
	}
	if r.Template.GPUCount > 0 {
		t.GPUMask = c.store.AllocateGPUs(t)
	}
	c.volumes.prepareTask(t, r)
	t = c.store.WriteTask(nil, t)
	c.effects.recordStart(t, c.store.LocateNewestTask(s.GetSlot(number)))
	next.TaskID, next.Revision, next.Exempt = t.ID, r.Number, false
	c.store.WriteSlot(s, number, next.Settle())
	if !t.Held {
		c.volumes.recordRelease(s, t)
	}
	if r != s.Config.ParsedRevision {
		c.revisions.rules.revisitSlot(s, number, t.Cause)
	}
}

// stopTask takes a task out of its assignment. It ignores ID 0 and a task that is already stopping.
func (c *taskController) stopTask(id uint64, cause *api.Cause, reason api.EndReason) {
	t := c.store.FindTask(id)
	if t == nil || t.IsStopping() {
		return
	}
	c.revisions.rules.recordProof(t)
	w := c.store.EditWorker(store.GetWorkerIndex(id))
	c.store.MarkAssignmentChanged(w)
	next := *t
	next.RemovedAt, next.Cause, next.UpdatedAtMs = w.ChangeCounter, cause, c.store.TimeMs
	next.Lost = t.Lost || c.store.IsBypassed(w)
	c.store.WriteTask(t, &next)
	if c.effects.recordEnd(t, cause, reason).reason == api.EndReason_END_REASON_EVICTED || c.isReplacedAfterEviction(t) {
		c.recordRegionLoss(t)
	}
}

// deleteStoppedTask deletes a stopping task, and releases the slot that waited for its exit. outcome applies to a job.
func (c *taskController) deleteStoppedTask(id uint64, outcome jobOutcome) {
	t := c.store.FindTask(id)
	c.applyJobOutcome(t, outcome)
	c.store.WriteTask(t, nil)
	c.continueAwaitingSlot(t)
}

// deleteTaskOfRemovedWorker stops and deletes t without waiting for its exit.
func (c *taskController) deleteTaskOfRemovedWorker(t *store.Task, cause *api.Cause) {
	if !t.IsStopping() && !t.IsStandby() {
		c.stopTaskImmediately(t, cause, api.EndReason_END_REASON_WORKER_REMOVED)
	}
	c.deleteStoppedTask(t.ID, jobInterrupted)
}

// mayKeepTasks reports whether the tasks on w need no replacement so far.
func (c *taskController) mayKeepTasks(w *store.Worker) bool {
	return w.KeepsTasks() || w.AwaitsEviction() && !w.IsDraining() && c.store.AwaitsRecovery(w)
}

// isExcluded reports whether the replicated task t must move because neither the constraints of its own revision nor the
// current ones admit its worker w.
func (c currentTaskRules) isExcluded(w *store.Worker, t *store.Task) bool {
	config := c.store.FindService(t.Template.ServiceID).Config
	return !t.Template.Global && !config.Placement.Admits(w.Terms) && !config.ResolveRevision(t.Revision).Placement.Admits(w.Terms)
}

// isOutdated reports whether an assigned task differs from the current spec, or is on a worker that it excludes. A job
// that would only be repeated is not: it finishes with its earlier secret versions, and reconcileJob enforces the constraints.
func (c *taskController) isOutdated(s *store.Service, id uint64) bool {
	t := c.store.FindTask(id)
	if c.mayFinishJob(t) && c.isSameRun(t, s.Config.ParsedRevision) {
		return false
	}
	w, limit := c.store.GetWorkerOf(id), s.Config.Spec.GetPlacement().GetMaxReplicasPerWorker()
	return !t.Template.RunsLike(s.Config.Template) || c.store.HasOutdatedMounts(t, s.Config.ParsedRevision) || !s.Config.Placement.Admits(w.Terms) ||
		limit != 0 && w.CountAssignedTasks(s.ID) > limit
}

// holdsSuccessor reports whether a new task of r is held beside the task with PredecessorID, which may be 0.
func (c *taskController) holdsSuccessor(s *store.Service, predecessorID uint64, r *store.ParsedRevision) bool {
	if predecessorID == 0 {
		return false
	}
	predecessor := c.store.FindTask(predecessorID)
	switch {
	case predecessor.IsStopping():
		return false
	case c.mustStopFirst(s, r.Template):
		return true
	case !r.Template.IsContainer || s.GetRolloutPolicy().GetStartFirst():
		return false
	}
	return !predecessor.Template.RunsLike(r.Template) || c.rules.isPlacementUpdate(s, predecessor, r)
}

// isPlacementUpdate reports whether an update of only the placement rules replaces predecessor by a task of r, on a worker
// that may lack the image. A restart or a move that keeps an earlier revision is none: no rollout waits for that slot, so
// endHold would cancel the successor.
func (c currentTaskRules) isPlacementUpdate(s *store.Service, predecessor *store.Task, r *store.ParsedRevision) bool {
	return r == s.Config.ParsedRevision && c.isOutdated(s, predecessor.ID) && !c.rules.isExcluded(c.store.GetWorkerOf(predecessor.ID), predecessor)
}

// mustStopFirst reports whether a task of successor starts only after its predecessor has been stopped, even if that has
// to leave its worker. Under a stated order, an eviction ends the wait for the exit. For a writer of data it does not.
func (c *taskController) mustStopFirst(s *store.Service, successor *store.Template) bool {
	if isExclusive(c.store, successor) {
		return true
	}
	return statesStopFirst(s)
}

func statesStopFirst(s *store.Service) bool {
	return s.Config.Spec.GetUpdate().GetStopFirst() && !s.GetRolloutPolicy().GetStartFirst()
}

// awaitLastTask makes a slot without tasks wait instead of starting one on the worker with workerIndex, if the stated order
// of s requires that. It reports whether it did.
func (c *taskController) awaitLastTask(s *store.Service, number uint32, next store.Slot, workerIndex uint32) bool {
	if next.PredecessorID != 0 || !statesStopFirst(s) {
		return false
	}
	w := c.store.GetWorkerOf(c.store.LocateNewestTask(s.GetSlot(number)).ID)
	if w == nil || w.Index == workerIndex {
		return false
	}
	if next.PredecessorID = c.rules.findStoppingTask(w, s, number); next.PredecessorID == 0 {
		return false
	}
	next.Phase, next.Cause = store.PhaseAwaitingExit, store.DeferCause(next.Cause)
	c.store.WriteSlot(s, number, &next)
	return true
}

// stopTaskImmediately stops an assigned task at once, without waiting for a replacement.
func (c *taskController) stopTaskImmediately(t *store.Task, cause *api.Cause, reason api.EndReason) {
	if c.mayFinishJob(t) && (!t.Template.Global || !c.store.IsBelowLevel6()) {
		c.interruptJob(t, cause, reason)
		return
	}
	s := c.store.EditServiceOf(t)
	c.stopTask(t.ID, cause, reason)
	if current := s.GetSlot(t.Slot); current.TaskID == t.ID {
		next := current.Vacate(cause)
		next.Exempt = !c.canReinstate(next)
		c.store.WriteSlot(s, t.Slot, next)
	} else {
		c.dropPredecessor(s, t.Slot)
	}
	c.work.scheduleService(s, cause)
}

// completeSlot stops the predecessor of a task that has become ready, and lets the next move or batch begin.
func (c currentTaskRules) completeSlot(s *store.Service, t *store.Task) {
	if c.store.IsWorkerDown(store.GetWorkerIndex(t.ID)) {
		// The reconciliation that follows the worker's return calls completeSlot again.
		return
	}
	c.revisions.wakeRollout(s)
	c.finishReplacement(s, t)
}

// finishReplacement ends the move or the update in which the ready task t has started, if there is one.
func (c *taskController) finishReplacement(s *store.Service, t *store.Task) {
	next := *s.GetSlot(t.Slot)
	if next.TaskID != t.ID || (next.PredecessorID == 0 && next.Rollout == 0 && !next.Moving) {
		return
	}
	c.stopTask(next.PredecessorID, store.DeferCause(t.Cause), getReplacementReason(t))
	c.revisions.rules.recordProgress(s, next, true)
	next.PredecessorID, next.Moving, next.Rollout = 0, false, 0
	if next.Phase == store.PhaseStarting {
		next.Phase = store.PhaseSteady
	}
	c.store.WriteSlot(s, t.Slot, &next)
	c.store.Queues.Enqueue(s)
}

func (c *taskController) setLostFlag(t *store.Task, lost bool) *store.Task {
	next := *t
	next.Lost = lost
	return c.store.WriteTask(t, &next)
}
