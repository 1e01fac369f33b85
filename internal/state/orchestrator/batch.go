package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A rollout takes slots in this order:
//
//  1. At once, the unready slots that have no revision worth keeping.
//  2. In batches, the other unready slots of earlier revisions.
//  3. In batches, the ready slots, and a stop-first one only while the unready ones leave room in the parallelism.

func (c *rolloutController) repairSlots(s *store.Service) {
	for r := &s.Rollout; r.Stage == store.StageRepairing && c.work.hasBudget(); {
		key, found := s.UnreadySlots.Seek(r.Cursor)
		if !found {
			r.Stage, r.Cursor = store.StageScanning, 0
			return
		}
		r.Cursor = key + 1
		if number := store.GetSlotNumber(key); needsRepair(s, s.GetSlot(number), store.GetKeyReadiness(key)&^store.ReadinessCovered) &&
			c.mayTakeSlot(s, s.GetSlot(number)) && !c.isStoppedByMove(s, number) {
			c.takeSlot(s, number)
		}
		c.store.Block.Cost += slotReadCost
		c.work.chargeVolumeReads()
	}
}

// reinstateCompliantPredecessors ends the replacements that fit nowhere and have become unnecessary: a task that exceeded the
// maximum replicas of its worker complies once enough others have left.
func (c currentRolloutRules) reinstateCompliantPredecessors(s *store.Service) {
	if s.Rollout.Batch.Unassigned == 0 || s.Config.Spec.GetPlacement().GetMaxReplicasPerWorker() == 0 {
		return
	}
	end := store.MakePhaseKey(store.PhaseVacant + 1)
	for key, found := s.UnsteadySlots.Seek(store.MakePhaseKey(store.PhaseUnplaced)); found && key < end; key, found = s.UnsteadySlots.Seek(key + 1) {
		c.store.Block.SearchCost += slotReadCost
		number := store.GetSlotNumber(key)
		if sl := s.GetSlot(number); s.Rollout.WaitsFor(sl) && c.tasks.canReinstate(sl) && !c.tasks.isOutdated(s, sl.PredecessorID) {
			c.store.WriteSlot(s, number, c.tasks.reinstate(sl))
		}
	}
}

// needsRepair reports whether a rollout updates an unready slot without waiting for a batch. A slot of the stable
// revision may recover by itself, so it waits unless no task of the service runs.
func needsRepair(s *store.Service, sl *store.Slot, class store.Readiness) bool {
	if s.GetSlotRevision(sl) == s.Config.GetStableRevision() {
		return class <= store.ReadinessDelayed && s.Tasks.Running+s.Tasks.Lost == 0
	}
	return class != store.ReadinessUnknown
}

// fillBatches takes slots until the rollout has to wait, or none is outdated.
func (c *rolloutController) fillBatches(s *store.Service) {
	for r := &s.Rollout; r.Stage == store.StageScanning && c.work.hasBudget() && !c.closeGate(s); {
		number := cmp.Or(c.findUnreadyOutdatedSlot(s), c.findSupersededCanary(s))
		if number == 0 {
			number = c.advanceCursor(s)
		}
		if number == 0 {
			return
		}
		if r.BatchRemaining == 0 {
			r.Cause = store.DeferCause(r.Cause)
			if s.IsBatchUnfinished() || c.store.ClockMs < c.rules.getRolloutWakeTime(s) {
				return
			}
			r.BatchRemaining, r.ProgressClockMs, r.FirstBatchMonitorMs = spec.GetBatchSize(s.GetRolloutPolicy()), c.store.ClockMs, 0
		}
		if c.stopsReadyTask(s, s.GetSlot(number)) && !c.canStopReadyTask(s, 0) || c.isStoppedByMove(s, number) ||
			c.awaitsSecondTasks(s, s.GetSlot(number)) {
			r.Cause = store.DeferCause(r.Cause)
			return
		}
		c.takeSlot(s, number)
		c.work.chargeVolumeReads()
	}
}

// findUnreadyOutdatedSlot returns the number of an unready slot of an earlier revision, or 0. It passes over a slot
// that needs a worker if the current revision has none either.
func (c *rolloutController) findUnreadyOutdatedSlot(s *store.Service) uint32 {
	retained := s.Config.Retained
	if s.UnreadySlots.Len() == 0 || len(retained) == 0 {
		return 0
	}
	for _, flag := range [...]store.Readiness{0, store.ReadinessCovered} {
		for class := store.ReadinessFinished; class <= store.ReadinessStarting; class++ {
			if key, found := s.UnreadySlots.Seek(store.MakeIndexKey(class|flag, 0, 0)); !found {
				return 0
			} else if store.GetKeyReadiness(key) != class|flag || store.GetKeyRevision(key) > retained[len(retained)-1].Number {
				continue
			}
			for _, earlier := range retained {
				number := s.FindUnreadySlot(class|flag, earlier)
				if number != 0 && c.mayTakeSlot(s, s.GetSlot(number)) && (class != store.ReadinessUnassigned || c.findWorkerForUpdate(s, number) != nil) {
					return number
				}
			}
		}
	}
	return 0
}

// advanceCursor moves the cursor to the next outdated slot, and returns its number. It returns 0 if the budget is
// spent, or if there is none, in which case monitoring begins.
func (c *rolloutController) advanceCursor(s *store.Service) uint32 {
	for r := &s.Rollout; c.work.hasBudget(); r.Cursor++ {
		index, sl := s.Slots.Seek(uint32(r.Cursor))
		if sl == nil || !mayHaveOutdatedSlots(s) && s.PhaseCounts[store.PhaseUnplaced] == 0 && !c.mayHaveStoppedSlots(s) {
			r.Stage, r.BatchRemaining, r.Cause = store.StageMonitoring, 0, store.DeferCause(r.Cause)
			return 0
		}
		r.Cursor = uint64(index)
		isKept := sl.IsEvicted() && keepsOutdatedEvictedTasks(c.store, s)
		if !r.WaitsFor(sl) && !isKept && (c.needsNewTask(s, sl) || c.rules.hasOutdatedPredecessor(s, *sl) ||
			sl.Phase == store.PhaseUnplaced && c.findWorkerForUpdate(s, index+1) != nil || !s.Config.IsCurrent(sl.Revision) && c.isStoppedByMove(s, index+1)) {
			return index + 1
		}
		c.store.PrefetchRollout(s)
		c.store.Block.Cost += 2 * slotReadCost
		c.work.chargeVolumeReads()
	}
	return 0
}

// hasOutdatedPredecessor reports whether a vacant slot still runs an outdated task, which is left from a move whose reason
// has ended. Its replacement may fit only where that task is.
func (c currentRolloutRules) hasOutdatedPredecessor(s *store.Service, sl store.Slot) bool {
	return sl.Phase == store.PhaseVacant && c.tasks.canReinstate(&sl) && c.tasks.isOutdated(s, sl.PredecessorID)
}

// mayHaveOutdatedSlots lets a rollout end without reading the slots that it does not change.
func mayHaveOutdatedSlots(s *store.Service) bool {
	return s.Rollout.PlacementChanged || s.PhaseCounts[store.PhaseFinished] > 0 ||
		len(s.Uses) > store.CountIf(s.FindTemplateUse(s.Config.Template) >= 0)
}

func (c *rolloutController) findWorkerForUpdate(s *store.Service, number uint32) *store.Worker {
	return c.scheduler.FindWorker(s, s.Config.ParsedRevision, number)
}

// stopsReadyTask reports whether updating sl would stop a ready task before its replacement is ready.
func (c *rolloutController) stopsReadyTask(s *store.Service, sl *store.Slot) bool {
	return sl.TaskID != 0 && c.store.FindTask(sl.TaskID).IsServing() && !c.startsFirst(s)
}

// canStopReadyTask reports whether fewer replicas are unready than the parallelism allows, whatever made them so.
// Replicas that will not run do not count: finished ones, and those outside the batch that fit on no worker. Nor do
// the failures that the policy has tolerated, or excusedCount further slots.
func (c *rolloutController) canStopReadyTask(s *store.Service, excusedCount int) bool {
	return c.fitsParallelism(s, excusedCount, false)
}

// fitsParallelism is canStopReadyTask. With hasRoom, a pending replica counts although the scheduler finds no worker for it now.
func (c *rolloutController) fitsParallelism(s *store.Service, excusedCount int, hasRoom bool) bool {
	r, missing := &s.Rollout, int(s.GetMissingCount())
	limit := int(min(spec.GetBatchSize(s.GetRolloutPolicy()), uint32(c.store.GetFleetQuota().Replicas))+r.Failures) + excusedCount
	unready := s.UnreadySlots.Len() + missing - int(s.PhaseCounts[store.PhaseFinished]+s.EvictedSlotCount)
	if unready >= limit && missing > 0 && c.scheduler.FindWorker(s, s.GetNewSlotRevision(c.store), 0) == nil {
		unready -= missing
	}
	unassigned := int(s.PhaseCounts[store.PhaseVacant] + s.PhaseCounts[store.PhaseUnplaced] - r.Batch.Unassigned + r.Batch.Exempt)
	return unready < limit || unready-unassigned < limit && (s.IsGlobal() || !hasRoom && c.findWorkerForUpdate(s, 0) == nil)
}

// needsNewTask reports whether the rollout replaces the task of a slot, or starts one in a slot whose task has exited.
func (c *rolloutController) needsNewTask(s *store.Service, sl *store.Slot) bool {
	switch {
	case sl.TaskID != 0:
		return c.tasks.isOutdated(s, sl.TaskID)
	case sl.Phase > store.PhaseDelayed || sl.Restart.ExitRollout == s.Rollout.Number:
		return false
	case sl.Phase == store.PhaseDelayed:
		return true
	}
	// A finished task runs again if the operator has changed it. A new secret version or placement retries only a task
	// that failed, and under the condition "none" only one that failed during the superseded update.
	mayRetry := s.Config.Spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_NONE ||
		s.IsRevised(sl) && sl.Restart.ExitRollout != 0 && sl.Restart.ExitRollout == s.Rollout.Number-1
	// The exit of a job that may have run under that condition has cleared ExitRollout.
	return sl.Restart.Failed && mayRetry && c.store.CanSlotRunAgain(s, sl, false) || !hasSameWork(s.GetSlotRevision(sl), s.Config.ParsedRevision)
}

// updateSlot gives the current revision to a slot that is unready or outdated. The slot joins the batch, unless it is
// not about to run.
func (c *rolloutController) updateSlot(s *store.Service, number uint32) {
	r, next := &s.Rollout, *s.GetSlot(number)
	switch outdated := c.needsNewTask(s, &next); {
	case r.WaitsFor(&next):
	case next.IsEvicted() && outdated:
		c.tasks.removeSlot(s, number, r.Cause, reasonUpdated)
	case next.IsEvicted():
		next.Revision = s.Config.Number
		c.store.WriteSlot(s, number, &next)
	case !outdated && next.Phase <= store.PhaseDelayed:
		next.Revision, next.Restart = s.Config.Number, new(*next.Restart)
		next.Restart.ExitRollout = 0
		c.store.WriteSlot(s, number, &next)
	case !next.Phase.IsUnassigned():
		c.addToBatch(s, number, outdated)
	default:
		c.updateUnassignedSlot(s, number)
	}
}

// updateUnassignedSlot is updateSlot for a slot that needs a worker. If there is none, the rollout waits for the slot
// only if an update has caused that.
func (c *rolloutController) updateUnassignedSlot(s *store.Service, number uint32) {
	r, next := &s.Rollout, *s.GetSlot(number)
	switch w := c.findWorkerForUpdate(s, number); {
	case c.tasks.canReinstate(&next):
		c.store.WriteSlot(s, number, c.tasks.reinstate(&next))
		c.revisions.rules.revisitSlot(s, number, r.Cause)
	case w != nil:
		next.Revision, next.Rollout, next.Restart = s.Config.Number, r.Number, nil
		if affinity := c.scheduler.FindAffinity(s.Config.ParsedRevision, number); affinity.Permits(w) {
			c.startSuccessor(s, number, next, w.Index)
		} else {
			c.store.WriteSlot(s, number, next.Vacate(next.Cause))
		}
		c.countBatchSlot(r)
	case next.Rollout != 0 && !next.Exempt && c.isPendingBecauseOfUpdate(s, number):
		c.addToBatch(s, number, false)
	}
}

// isPendingBecauseOfUpdate reports whether a slot has no worker because of the current revision, and not because the
// service has more replicas than the workers can hold.
func (c *rolloutController) isPendingBecauseOfUpdate(s *store.Service, number uint32) bool {
	return s.Config.IsCurrent(s.GetSlot(number).Revision) && s.GetUpdatedCount() == 0 ||
		len(s.Config.Retained) > 0 && c.scheduler.FindWorker(s, s.Config.Retained[0], number) != nil
}

// addToBatch makes the rollout wait for a slot, and replaces the slot's task if it is outdated.
func (c *rolloutController) addToBatch(s *store.Service, number uint32, outdated bool) {
	r, next := &s.Rollout, *s.GetSlot(number)
	wasServing := c.store.FindTask(next.TaskID).IsServing() || c.store.FindTask(next.PredecessorID).IsServing()
	if outdated || c.hasUnnecessaryHold(s, &next) {
		next = c.retireTask(s, next)
	}
	next.Revision, next.Rollout = s.Config.Number, r.Number
	switch {
	case c.tasks.canReinstate(&next) && !c.tasks.isOutdated(s, next.PredecessorID):
		c.store.WriteSlot(s, number, c.tasks.reinstate(&next))
		return
	case next.Phase == store.PhaseVacant && c.pullsBeforeStop(s, next.PredecessorID):
		// fillSlots places a stateful task, after it has checked the slot's affinity.
		if c.store.UsesData(c.store.FindTask(next.PredecessorID)) || !c.holdBesidePredecessor(s, number, &next) {
			c.store.WriteSlot(s, number, &next)
		}
	case c.tasks.canReinstate(&next) && !c.startsFirst(s):
		// The predecessor is left from a start-first update or a move. It is replaced like any other task.
		c.store.WriteSlot(s, number, c.tasks.reinstate(&next))
		c.revisions.rules.revisitSlot(s, number, r.Cause)
		return
	case next.Phase == store.PhaseAwaitingExit && outdated && c.canReplaceOnWorker(s, number, c.store.GetWorkerOf(next.PredecessorID)):
		// The worker starts a task only after the previous one of its slot has exited. Replacing the task on the same
		// worker is therefore stop-first, without the consensus round that would confirm the exit.
		c.tasks.startTask(s, number, store.Slot{Cause: r.Cause, Revision: next.Revision, Rollout: r.Number}, store.GetWorkerIndex(next.PredecessorID))
	case next.Phase == store.PhaseUnplaced:
		c.store.WriteSlot(s, number, next.Vacate(r.Cause))
	case next.Phase == store.PhaseSteady:
		c.store.WriteSlot(s, number, next.Settle())
	default:
		next.Exempt = next.TaskID == 0 && c.isExempt(s, number, &next, wasServing)
		c.store.WriteSlot(s, number, &next)
	}
	c.countBatchSlot(r)
}

// hasUnnecessaryHold reports whether sl holds a task for a superseded update, although its predecessor has the current spec and may stay.
func (c *rolloutController) hasUnnecessaryHold(s *store.Service, sl *store.Slot) bool {
	t := c.store.FindTask(sl.TaskID)
	return t != nil && t.Held && !sl.Moving && c.tasks.canReinstate(sl.Vacate(nil)) && !c.tasks.isOutdated(s, sl.PredecessorID) && !c.store.IsBelowLevel6()
}

// stopUnreplacedPredecessor stops t if the batch has kept it only to serve until its successor has a worker. A task that has
// failed its health check needs that: the rollout may stop a ready task next, and takes unready ones first.
func (c currentRolloutRules) stopUnreplacedPredecessor(t *store.Task) {
	s := c.store.EditServiceOf(t)
	sl := s.GetSlot(t.Slot)
	if sl == nil || sl.PredecessorID != t.ID || !sl.Phase.IsUnassigned() || !s.Rollout.WaitsFor(sl) {
		return
	}
	next := *sl
	next.Phase, next.Cause = store.PhaseAwaitingExit, store.DeferCause(s.Rollout.Cause)
	c.tasks.stopTask(t.ID, next.Cause, reasonUpdated)
	c.store.WriteSlot(s, t.Slot, &next)
	if c.store.IsEvictedOrBypassed(c.store.GetWorkerOf(t.ID)) {
		c.tasks.releaseAwaitingSlot(t)
	}
}

// canReplaceOnWorker reports whether w, which has the stopping task of a slot, may get its next one.
func (c *rolloutController) canReplaceOnWorker(s *store.Service, number uint32, w *store.Worker) bool {
	affinity := c.scheduler.FindAffinity(s.Config.ParsedRevision, number)
	return affinity.Permits(w) && c.scheduler.AcceptsInSlot(w, s.Config.ParsedRevision, number)
}

// isExempt returns slot.exempt for a slot that joins the batch without a task. Pending replicas of the same service
// may take the room that there is for it now, which is not the update's fault.
func (c *rolloutController) isExempt(s *store.Service, number uint32, next *store.Slot, wasServing bool) bool {
	if !wasServing && !c.isStoppedByRollout(s.GetSlot(number), next) || next.Exempt && next.PredecessorID == 0 {
		return next.Exempt || c.findWorkerForUpdate(s, number) != nil || !c.isPendingBecauseOfUpdate(s, number)
	}
	// The slot may have lost its worker only because other tasks of the service are stopping there.
	w := c.store.GetWorkerOf(next.PredecessorID)
	return next.Phase == store.PhaseAwaitingExit && w.IsSchedulable() && s.Config.Placement.Admits(w.Terms) &&
		c.scheduler.FindShortage(w, s.Config.ParsedRevision, number) == scheduler.ShortageReplicaLimit &&
		w.CountAssignedTasks(s.ID) < s.Config.Spec.GetPlacement().GetMaxReplicasPerWorker()
}

// isStoppedByRollout reports whether next, which replaces previous, awaits the exit of a task that this rollout or a superseded one
// has taken from a worker that could keep it. That task still has the room that isPendingBecauseOfUpdate would look for.
func (c *rolloutController) isStoppedByRollout(previous, next *store.Slot) bool {
	return next.Phase == store.PhaseAwaitingExit && (previous.TaskID != 0 || previous.Rollout != 0 && !previous.Exempt) &&
		c.store.GetWorkerOf(next.PredecessorID).IsSchedulable() && !c.store.IsBelowLevel6()
}

func (c *rolloutController) countBatchSlot(r *store.Rollout) {
	r.BatchRemaining -= min(r.BatchRemaining, 1)
	r.ReplacedTasks, r.ProgressClockMs = true, c.store.ClockMs
}

// retireTask stops or demotes the task of an outdated slot, as the policy says, and returns the slot without it.
func (c *rolloutController) retireTask(s *store.Service, current store.Slot) store.Slot {
	cause := s.Rollout.Cause
	current.Restart = nil
	if current.TaskID == 0 || current.PredecessorID != 0 || current.AwaitedTaskID != 0 {
		c.tasks.stopTask(current.TaskID, cause, reasonUpdated)
		return *current.Vacate(cause)
	}
	usesData := c.store.UsesData(c.store.FindTask(current.TaskID))
	w := c.store.GetWorkerOf(current.TaskID)
	// An eviction leaves a job assigned that runs at most once.
	isAbandoned := c.store.IsBypassed(w) || w.Evicted && c.tasks.mayFinishJob(c.store.FindTask(current.TaskID))
	if isAbandoned && !usesData && (s.IsGlobal() || !c.startsFirst(s)) {
		c.tasks.stopTask(current.TaskID, cause, reasonUpdated)
		current.Exempt = true
		return *current.Vacate(cause)
	}
	if c.startsFirst(s) && c.store.FindTask(current.TaskID).IsReady() || c.pullsBeforeStop(s, current.TaskID) {
		return *current.Demote(cause)
	}
	c.tasks.stopTask(current.TaskID, cause, reasonUpdated)
	return store.Slot{Phase: store.PhaseAwaitingExit, PredecessorID: current.TaskID, Cause: store.DeferCause(cause)}
}
