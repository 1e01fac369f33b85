package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// A global service has a slot for each worker that should run it, numbered by the worker's index plus one.

// scanWorkers continues to add and remove the slots of a global service whose spec is new.
func (c *replicaController) scanWorkers(s *store.Service) {
	for s.Scan.Cause != nil && c.work.hasBudget() {
		index, w := c.store.Workers.Seek(s.Scan.Cursor)
		if w == nil {
			s.Scan = store.Scan{}
			return
		}
		s.Scan.Cursor = index + 1
		c.store.Block.Cost += slotReadCost
		if c.needsSlotChange(s, w) {
			c.toggleGlobalSlot(s, w, s.Scan.Cause)
		} else if sl := s.GetSlot(index + 1); sl != nil && sl.Phase == store.PhaseUnplaced {
			c.placeGlobalSlot(s, index+1, *sl.Vacate(s.Scan.Cause))
		}
		c.work.chargeVolumeReads()
	}
}

// admitsWorker reports whether the placement of s admits w. During a scheduled run, a deploy can only exclude workers.
func admitsWorker(s *store.Service, w *store.Worker) bool {
	return s.Config.GetRunRevision().Placement.Admits(w.Terms)
}

// needsSlotChange reports whether a global service lacks a slot on w, or has one that must go or change.
// A paused worker, and a down one until its eviction, keeps its slot but gets no new one.
func (c *replicaController) needsSlotChange(s *store.Service, w *store.Worker) bool {
	admitted, sl := admitsWorker(s, w), s.GetSlot(w.Index+1)
	if sl == nil {
		// A worker is reconciled before the turn that fails a late run.
		isLate := s.Job.GetStartDeadlineAtMs() != 0 && s.Job.GetStartDeadlineAtMs() < c.store.TimeMs
		return admitted && w.IsSchedulable() && !s.IsBetweenRuns() && !isLate
	}
	switch {
	case sl.Phase == store.PhaseFinished && sl.PredecessorID == 0:
		return c.rules.mustRemoveFinishedSlot(s, *sl, w)
	case c.rules.keepsEvictedSlot(s, *sl, w):
		return !sl.IsEvicted()
	case c.tasks.keepsJobSlot(s, sl):
		return sl.IsEvicted() && !w.Evicted
	}
	return !admitted || c.scheduler.ReleasesGlobalSlots(w) || sl.IsEvicted()
}

// mustRemoveFinishedSlot is needsSlotChange for a finished slot. That outlasts a drain or an eviction, and a completed one
// also the loss of a label, so that its task does not run again when the worker returns.
func (c currentReplicaRules) mustRemoveFinishedSlot(s *store.Service, sl store.Slot, w *store.Worker) bool {
	return !admitsWorker(s, w) && sl.Restart.Failed && c.store.CanSlotRunAgain(s, &sl, true)
}

// keepsEvictedSlot reports whether the task of sl stays assigned although w is evicted. No other worker could replace it,
// and the exit of a task that was told to stop would not show that it has completed.
func (c currentReplicaRules) keepsEvictedSlot(s *store.Service, sl store.Slot, w *store.Worker) bool {
	if !w.Evicted || w.IsDraining() || sl.TaskID == 0 || sl.PredecessorID != 0 || sl.AwaitedTaskID != 0 {
		return false
	}
	return !c.tasks.isOutdated(s, sl.TaskID) || keepsOutdatedEvictedTasks(c.store, s) && admitsWorker(s, w)
}

// finishDrains stops the global tasks of each draining worker whose last other task has just exited.
func (c *replicaController) finishDrains() {
	for _, index := range c.store.Block.FreedWorkers {
		if w := c.store.Workers.Get(index); w != nil && w.DrainCause != nil && c.scheduler.ReleasesGlobalSlots(w) {
			c.reconcileGlobalSlots(w, w.DrainCause)
		}
	}
}

// toggleGlobalSlot makes the change that needsSlotChange has found.
func (c *replicaController) toggleGlobalSlot(s *store.Service, w *store.Worker, cause *api.Cause) {
	switch sl := s.GetSlot(w.Index + 1); {
	case sl == nil && s.HasRestoredWork:
		c.tasks.failRestoredSlot(s, w.Index+1, s.GetNewSlotRevision(c.store).Number)
	case sl == nil:
		c.placeGlobalSlot(s, w.Index+1, store.Slot{Cause: cause, Revision: s.GetNewSlotRevision(c.store).Number})
	case c.rules.keepsEvictedSlot(s, *sl, w) || c.tasks.keepsJobSlot(s, sl) || admitsWorker(s, w) && !c.scheduler.ReleasesGlobalSlots(w):
		next := *sl
		next.Exempt, next.Rollout = w.Evicted, 0
		hasReturned := sl.IsEvicted() && !w.Evicted
		if hasReturned {
			next.Restart = beginReturnPeriod(sl.Restart, c.store.ClockMs)
		}
		if w.Evicted {
			c.rules.recordInterruption(s, w)
		}
		if c.store.WriteSlot(s, w.Index+1, next.Settle()); hasReturned {
			c.revisitReturnedSlot(s, w.Index+1, cause)
		}
	default:
		c.rules.recordInterruption(s, w)
		c.tasks.removeSlot(s, w.Index+1, cause, reasonOfWorker)
	}
}

// recordInterruption precedes the removal or the eviction of the slot of s on w. It counts no slot that has completed, or that an
// update of the constraints removes outside a run.
func (c currentReplicaRules) recordInterruption(s *store.Service, w *store.Worker) {
	sl := s.GetSlot(w.Index + 1)
	if !isUncompleted(sl) {
		return
	}
	// A task may finish on a worker that has lost a label, and so can fail long after the reconciliation of that loss.
	isExcludedByLabel := (w.Relabeled || hasFailedTask(s, sl)) && !s.GetSlotRevision(sl).Placement.Admits(w.Terms)
	if admitsWorker(s, w) || isExcludedByLabel || s.GetRunState() == api.JobRunState_JOB_RUN_STATE_RUNNING {
		s.InterruptedReplicas++
	}
}

// isUncompleted reports whether sl, which may be nil, counts as a replica and has not completed.
func isUncompleted(sl *store.Slot) bool {
	return sl != nil && !sl.IsEvicted() && (sl.Phase != store.PhaseFinished || sl.Restart.Failed)
}

// hasFailedTask reports whether the newest exit of sl was a failure of the current work of s, or of its scheduled run.
func hasFailedTask(s *store.Service, sl *store.Slot) bool {
	return sl.Restart != nil && sl.Restart.Failed && hasSameWork(s.GetSlotRevision(sl), s.Config.GetRunRevision())
}

// recordWorkerRemoval precedes the stops of the tasks of w, after which a slot no longer shows that it was evicted.
func (c currentReplicaRules) recordWorkerRemoval(w *store.Worker) {
	for index := range c.store.GlobalServices.All() {
		if c.store.Services.Get(index).GetSlot(w.Index+1) != nil {
			c.rules.recordInterruption(c.store.EditService(index), w)
		}
	}
}

// reconcileGlobalSlots adds and removes the slots of all global services on a worker that has changed.
func (c *replicaController) reconcileGlobalSlots(w *store.Worker, cause *api.Cause) {
	for index := range c.store.GlobalServices.All() {
		c.store.Block.Cost += slotReadCost
		if c.needsSlotChange(c.store.Services.Get(index), c.store.Workers.Get(w.Index)) {
			s := c.store.EditService(index)
			c.toggleOrDeferGlobalSlot(s, w, getExclusionCause(w, s, cause))
			c.store.Queues.Enqueue(s)
		}
	}
}

// toggleOrDeferGlobalSlot is toggleGlobalSlot outside a turn of s. A new slot stays unplaced until a scan if the block has no
// budget for the check of its volumes.
func (c *replicaController) toggleOrDeferGlobalSlot(s *store.Service, w *store.Worker, cause *api.Cause) {
	if r, number := s.GetNewSlotRevision(c.store), w.Index+1; s.GetSlot(number) == nil && !s.HasRestoredWork && !c.volumes.reserveVolumeCheck(r.Template, number) {
		c.store.WriteSlot(s, number, &store.Slot{Phase: store.PhaseUnplaced, Cause: store.DeferCause(cause), Revision: r.Number})
	} else {
		c.toggleGlobalSlot(s, w, cause)
	}
}

func (c *replicaController) fillGlobalSlots(s *store.Service) {
	for c.work.hasBudget() && !c.tasks.awaitsQuota(s) {
		number, vacant := s.FindFirstSlot(store.PhaseVacant)
		if vacant == nil {
			return
		}
		c.placeGlobalSlot(s, number, *vacant)
		c.work.chargeVolumeReads()
	}
}

func (c *replicaController) placeGlobalSlot(s *store.Service, number uint32, next store.Slot) {
	if c.tasks.awaitsQuota(s) {
		c.store.WriteSlot(s, number, next.Vacate(store.DeferCause(next.Cause)))
		return
	}
	if c.rollouts.holdBesidePredecessor(s, number, &next) {
		return
	}
	w := c.store.Workers.Get(number - 1)
	r := s.GetGlobalSlotRevision(c.store, &next, w)
	switch {
	case c.volumes.prepareSlot(s, r, number, next):
	case c.scheduler.AcceptsInSlot(w, r, number):
		next.Revision = r.Number
		c.tasks.startTask(s, number, next, w.Index)
	case c.rules.mustRemoveVacantSlot(s, w):
		// After the reconciliation of w, a slot is left only if its job could finish there, or had finished before an update.
		if w.ReconcileCause != nil || c.store.IsJob(s) && !c.store.IsBelowLevel6() && hasFailedTask(s, &next) {
			c.rules.recordInterruption(s, w)
		}
		c.tasks.removeSlotAndSchedule(s, number, store.DeferCause(next.Cause))
	default:
		next.Phase, next.Cause = store.PhaseUnplaced, store.DeferCause(next.Cause)
		next.Reservation = cmp.Or(next.Reservation, c.rules.planReservation(s, number, next))
		if c.store.WriteSlot(s, number, &next); next.Exempt && s.Rollout.WaitsFor(&next) {
			c.store.Queues.Enqueue(s)
		}
	}
}

// mustRemoveVacantSlot reports whether s loses its slot on w, which does not take the next task, instead of waiting for w.
func (c currentReplicaRules) mustRemoveVacantSlot(s *store.Service, w *store.Worker) bool {
	return c.scheduler.ReleasesGlobalSlots(w) || !admitsWorker(s, w)
}

// wakeGlobalSlots queues the unplaced slots that now fit on w.
func (c *replicaController) wakeGlobalSlots(w *store.Worker) {
	for index := range c.store.GlobalServices.All() {
		s, number := c.store.Services.Get(index), w.Index+1
		if s.PhaseCounts[store.PhaseUnplaced] == 0 {
			continue
		}
		if sl := s.GetSlot(number); sl != nil && sl.Phase == store.PhaseUnplaced && c.reserveWakeupCheck(s, number) {
			c.wakeGlobalSlot(index, c.store.Workers.Get(w.Index))
		}
	}
}

// wakeGlobalSlot makes the unplaced slot that the service with index has on w vacant, if it can get a task or a reservation.
func (c *replicaController) wakeGlobalSlot(index uint32, w *store.Worker) {
	s, number := c.store.Services.Get(index), w.Index+1
	if sl := s.GetSlot(number); c.rules.canPlaceGlobalSlot(s, *sl, w) || c.rules.planReservation(s, number, *sl) != nil ||
		c.volumes.canPrepareSlot(s, s.GetGlobalSlotRevision(c.store, sl, w), number) {
		s = c.store.EditService(index)
		next := sl.Vacate(sl.Cause)
		next.Reservation = c.rules.reserveForGlobalSlot(s, *sl, w)
		c.store.WriteSlot(s, number, next)
		c.store.Queues.Enqueue(s)
	}
}

// canPlaceGlobalSlot reports whether w takes the next task of its slot sl, beside the predecessor or in place of it.
func (c currentReplicaRules) canPlaceGlobalSlot(s *store.Service, sl store.Slot, w *store.Worker) bool {
	return c.scheduler.AcceptsInSlot(w, s.GetGlobalSlotRevision(c.store, &sl, w), w.Index+1) ||
		c.rollouts.findWorkerToHoldOn(s, sl.PredecessorID, s.GetSlotRevision(&sl)) != nil
}
