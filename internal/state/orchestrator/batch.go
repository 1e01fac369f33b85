package orchestrator

import (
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

func (o *Orchestrator) repairSlots(s *store.Service) {
	for r := &s.Rollout; r.Stage == store.StageRepairing && o.hasBudget(); {
		key, _, found := s.UnreadySlots.Seek(r.Cursor)
		if !found {
			r.Stage, r.Cursor = store.StageScanning, 0
			return
		}
		r.Cursor = key + 1
		if number := store.GetSlotNumber(key); needsRepair(s, s.GetSlot(number), store.GetKeyReadiness(key)&^store.ReadinessCovered) {
			o.updateSlot(s, number)
		}
		o.store.Block.Cost += slotReadCost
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
func (o *Orchestrator) fillBatches(s *store.Service) {
	for r := &s.Rollout; r.Stage == store.StageScanning && o.hasBudget(); {
		number := o.findUnreadyOutdatedSlot(s)
		if number == 0 {
			number = o.advanceCursor(s)
		}
		if number == 0 {
			return
		}
		if r.BatchRemaining == 0 {
			r.Cause = store.DeferCause(r.Cause)
			if s.IsBatchUnfinished() || o.store.ClockMs < o.getRolloutWakeTime(s) {
				return
			}
			r.BatchRemaining, r.ProgressClockMs, r.FirstBatchMonitorMs = spec.GetBatchSize(s.GetRolloutPolicy()), o.store.ClockMs, 0
		}
		if o.stopsReadyTask(s, s.GetSlot(number)) && !o.canStopReadyTask(s, 0) {
			r.Cause = store.DeferCause(r.Cause)
			return
		}
		o.updateSlot(s, number)
	}
}

// findUnreadyOutdatedSlot returns the number of an unready slot of an earlier revision, or 0. It passes over a slot
// that needs a worker if the current revision has none either.
func (o *Orchestrator) findUnreadyOutdatedSlot(s *store.Service) uint32 {
	if s.UnreadySlots.Len() == 0 {
		return 0
	}
	for _, flag := range [...]store.Readiness{0, store.ReadinessCovered} {
		for class := store.ReadinessFinished; class <= store.ReadinessStarting; class++ {
			for _, earlier := range s.Config.Retained {
				number := s.FindUnreadySlot(class|flag, earlier)
				if number != 0 && (class != store.ReadinessUnassigned || o.findWorkerForUpdate(s, number) != nil) {
					return number
				}
			}
		}
	}
	return 0
}

// advanceCursor moves the cursor to the next outdated slot, and returns its number. It returns 0 if the budget is
// spent, or if there is none, in which case monitoring begins.
func (o *Orchestrator) advanceCursor(s *store.Service) uint32 {
	for r := &s.Rollout; o.hasBudget(); r.Cursor++ {
		index, sl := s.Slots.Seek(uint32(r.Cursor))
		if sl == nil || !mayHaveOutdatedSlots(s) && s.PhaseCounts[store.PhaseUnplaced] == 0 {
			r.Stage, r.BatchRemaining, r.Cause = store.StageMonitoring, 0, store.DeferCause(r.Cause)
			return 0
		}
		r.Cursor = uint64(index)
		if !r.WaitsFor(sl) && (o.needsNewTask(s, sl) || sl.Phase == store.PhaseUnplaced && o.findWorkerForUpdate(s, index+1) != nil) {
			return index + 1
		}
		o.store.Block.Cost += 2 * slotReadCost
	}
	return 0
}

// mayHaveOutdatedSlots lets a rollout end without reading the slots that it does not change.
func mayHaveOutdatedSlots(s *store.Service) bool {
	return s.Rollout.PlacementChanged || s.PhaseCounts[store.PhaseFinished] > 0 ||
		len(s.Uses) > store.CountIf(s.FindTemplateUse(s.Config.Template) >= 0)
}

func (o *Orchestrator) findWorkerForUpdate(s *store.Service, number uint32) *store.Worker {
	return o.scheduler.FindWorker(s, s.Config.ParsedRevision, number)
}

// stopsReadyTask reports whether updating sl would stop a ready task before its replacement is ready.
func (o *Orchestrator) stopsReadyTask(s *store.Service, sl *store.Slot) bool {
	return sl.TaskID != 0 && o.store.FindTask(sl.TaskID).IsServing() && !s.GetRolloutPolicy().GetStartFirst()
}

// canStopReadyTask reports whether fewer replicas are unready than the parallelism allows, whatever made them so.
// Replicas that will not run do not count: finished ones, and those outside the batch that fit on no worker. Nor do
// the failures that the policy has tolerated, or excusedCount further slots.
func (o *Orchestrator) canStopReadyTask(s *store.Service, excusedCount int) bool {
	r, missing := &s.Rollout, int(s.GetMissingCount())
	limit := int(min(spec.GetBatchSize(s.GetRolloutPolicy()), store.MaxTotalReplicas)+r.Failures) + excusedCount
	unready := s.UnreadySlots.Len() + missing - int(s.PhaseCounts[store.PhaseFinished])
	if unready >= limit && missing > 0 && o.scheduler.FindWorker(s, s.GetNewSlotRevision(), 0) == nil {
		unready -= missing
	}
	unassigned := int(s.PhaseCounts[store.PhaseVacant] + s.PhaseCounts[store.PhaseUnplaced] - r.Batch.Unassigned + r.Batch.Exempt)
	return unready < limit || unready-unassigned < limit && (s.IsGlobal() || o.findWorkerForUpdate(s, 0) == nil)
}

// isOutdated reports whether an assigned task differs from the current spec, or is on a worker that it excludes.
func (o *Orchestrator) isOutdated(s *store.Service, id uint64) bool {
	w, limit := o.store.Workers.Get(store.GetWorkerIndex(id)), s.Config.Spec.GetPlacement().GetMaxReplicasPerWorker()
	return !o.store.FindTask(id).Template.RunsLike(s.Config.Template) || !s.Config.Placement.Admits(w.Terms) ||
		limit != 0 && w.CountAssignedTasks(s.ID) > limit
}

// needsNewTask reports whether the rollout replaces the task of a slot, or starts one in a slot whose task has exited.
func (o *Orchestrator) needsNewTask(s *store.Service, sl *store.Slot) bool {
	switch {
	case sl.TaskID != 0:
		return o.isOutdated(s, sl.TaskID)
	case sl.Phase > store.PhaseDelayed || sl.Restart.ExitRollout == s.Rollout.Number:
		return false
	case sl.Phase == store.PhaseDelayed:
		return true
	}
	// A finished task runs again if the operator has changed it. A new secret version or placement retries only a task
	// that failed, and under the condition "none" only one that failed during the superseded update.
	finished := s.GetSlotRevision(sl)
	mayRetry := s.Config.Spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_NONE ||
		s.IsRevised(sl) && sl.Restart.ExitRollout != 0 && sl.Restart.ExitRollout == s.Rollout.Number-1
	return sl.Restart.Failed && mayRetry || !spec.EqualsExceptSecretVersions(finished.Spec.GetTask(), s.Config.Spec.GetTask())
}

// updateSlot gives the current revision to a slot that is unready or outdated. The slot joins the batch, unless it is
// not about to run.
func (o *Orchestrator) updateSlot(s *store.Service, number uint32) {
	r, next := &s.Rollout, *s.GetSlot(number)
	switch outdated := o.needsNewTask(s, &next); {
	case r.WaitsFor(&next):
	case !outdated && next.Phase <= store.PhaseDelayed:
		next.Revision, next.Restart = s.Config.Number, new(*next.Restart)
		next.Restart.ExitRollout = 0
		o.store.WriteSlot(s, number, &next)
	case store.ReadinessOfPhase[next.Phase] != store.ReadinessUnassigned:
		o.addToBatch(s, number, outdated)
	default:
		o.updateUnassignedSlot(s, number)
	}
}

// updateUnassignedSlot is updateSlot for a slot that needs a worker. If there is none, the rollout waits for the slot
// only if an update has caused that.
func (o *Orchestrator) updateUnassignedSlot(s *store.Service, number uint32) {
	r, next := &s.Rollout, *s.GetSlot(number)
	switch w := o.findWorkerForUpdate(s, number); {
	case o.canReinstate(&next):
		o.store.WriteSlot(s, number, o.reinstate(&next))
		o.revisitSlot(s, number, r.Cause)
	case w != nil:
		next.Revision, next.Rollout, next.Restart = s.Config.Number, r.Number, nil
		o.startTask(s, number, next, w.Index)
		o.countBatchSlot(r)
	case next.Rollout != 0 && !next.Exempt && o.isPendingBecauseOfUpdate(s, number):
		o.addToBatch(s, number, false)
	}
}

// isPendingBecauseOfUpdate reports whether a slot has no worker because of the current revision, and not because the
// service has more replicas than the workers can hold.
func (o *Orchestrator) isPendingBecauseOfUpdate(s *store.Service, number uint32) bool {
	return s.Config.IsCurrent(s.GetSlot(number).Revision) && s.GetUpdatedCount() == 0 ||
		len(s.Config.Retained) > 0 && o.scheduler.FindWorker(s, s.Config.Retained[0], number) != nil
}

// addToBatch makes the rollout wait for a slot, and replaces the slot's task if it is outdated.
func (o *Orchestrator) addToBatch(s *store.Service, number uint32, outdated bool) {
	r, next := &s.Rollout, *s.GetSlot(number)
	wasServing := o.store.FindTask(next.TaskID).IsServing() || o.store.FindTask(next.PredecessorID).IsServing()
	if outdated {
		next = o.retireTask(s, next)
	}
	next.Revision, next.Rollout = s.Config.Number, r.Number
	switch {
	case o.canReinstate(&next) && !o.isOutdated(s, next.PredecessorID):
		o.store.WriteSlot(s, number, o.reinstate(&next))
		return
	case next.Phase == store.PhaseVacant && o.pullsBeforeStop(s, next.PredecessorID):
		if !o.holdBesidePredecessor(s, number, &next) {
			o.store.WriteSlot(s, number, &next)
		}
	case o.canReinstate(&next) && !s.GetRolloutPolicy().GetStartFirst() && !o.store.IsLevel1():
		// The predecessor is left from a start-first update or a move. It is replaced like any other task.
		o.store.WriteSlot(s, number, o.reinstate(&next))
		o.revisitSlot(s, number, r.Cause)
		return
	case next.Phase == store.PhaseAwaitingExit && outdated && o.scheduler.AcceptsInSlot(o.store.Workers.Get(store.GetWorkerIndex(next.PredecessorID)), s.Config.ParsedRevision, number):
		// The worker starts a task only after the previous one of its slot has exited. Replacing the task on the same
		// worker is therefore stop-first, without the consensus round that would confirm the exit.
		o.startTask(s, number, store.Slot{Cause: r.Cause, Revision: next.Revision, Rollout: r.Number}, store.GetWorkerIndex(next.PredecessorID))
	case next.Phase == store.PhaseUnplaced && !o.store.IsLevel1():
		o.store.WriteSlot(s, number, next.Vacate(r.Cause))
	case next.Phase == store.PhaseSteady:
		o.store.WriteSlot(s, number, next.Settle())
	default:
		next.Exempt = next.TaskID == 0 && !o.store.IsLevel1() && o.isExempt(s, number, &next, wasServing)
		o.store.WriteSlot(s, number, &next)
	}
	o.countBatchSlot(r)
}

// isExempt returns slot.exempt for a slot that joins the batch without a task. Pending replicas of the same service
// may take the room that there is for it now, which is not the update's fault.
func (o *Orchestrator) isExempt(s *store.Service, number uint32, next *store.Slot, wasServing bool) bool {
	if !wasServing || next.Exempt && next.PredecessorID == 0 {
		return next.Exempt || o.findWorkerForUpdate(s, number) != nil || !o.isPendingBecauseOfUpdate(s, number)
	}
	// The slot may have lost its worker only because other tasks of the service are stopping there.
	w := o.store.Workers.Get(store.GetWorkerIndex(next.PredecessorID))
	return next.Phase == store.PhaseAwaitingExit && w.IsSchedulable() && s.Config.Placement.Admits(w.Terms) &&
		o.scheduler.FindShortage(w, s.Config.ParsedRevision, number) == scheduler.ShortageReplicaLimit &&
		w.CountAssignedTasks(s.ID) < s.Config.Spec.GetPlacement().GetMaxReplicasPerWorker()
}

func (o *Orchestrator) countBatchSlot(r *store.Rollout) {
	r.BatchRemaining -= min(r.BatchRemaining, 1)
	r.ReplacedTasks, r.ProgressClockMs = true, o.store.ClockMs
}

// retireTask stops or demotes the task of an outdated slot, as the policy says, and returns the slot without it.
func (o *Orchestrator) retireTask(s *store.Service, current store.Slot) store.Slot {
	cause := s.Rollout.Cause
	current.Restart = nil
	if current.TaskID == 0 || current.PredecessorID != 0 {
		o.stopTask(current.TaskID, cause, reasonUpdated)
		return *current.Vacate(cause)
	}
	if !o.store.Workers.Get(store.GetWorkerIndex(current.TaskID)).IsOperable() && (s.IsGlobal() || !s.GetRolloutPolicy().GetStartFirst()) {
		o.stopTask(current.TaskID, cause, reasonUpdated)
		current.Exempt = true
		return *current.Vacate(cause)
	}
	if s.GetRolloutPolicy().GetStartFirst() && o.store.FindTask(current.TaskID).IsReady() || o.store.IsLevel1() && o.store.IsWorkerDown(store.GetWorkerIndex(current.TaskID)) {
		return *current.Demote(cause)
	}
	if o.pullsBeforeStop(s, current.TaskID) {
		return *current.Demote(cause)
	}
	o.stopTask(current.TaskID, cause, reasonUpdated)
	return store.Slot{Phase: store.PhaseAwaitingExit, PredecessorID: current.TaskID, Cause: store.DeferCause(cause)}
}
