package fleet

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// A rollout takes slots in this order:
//
//  1. At once, the unready slots that have no revision worth keeping.
//  2. In batches, the other unready slots of earlier revisions.
//  3. In batches, the ready slots, and a stop-first one only while the unready ones leave room in the parallelism.

func (f *Fleet) repairSlots(s *service) {
	for r := &s.rollout; r.stage == stageRepairing && f.hasBudget(); {
		key, _, found := s.unreadySlots.Seek(r.cursor)
		if !found {
			r.stage, r.cursor = stageScanning, 0
			return
		}
		r.cursor = key + 1
		if number := getSlotNumber(key); s.needsRepair(s.getSlot(number), getKeyReadiness(key)&^readinessCovered) {
			f.updateSlot(s, number)
		}
		f.block.spent += slotReadCost
	}
}

// needsRepair reports whether a rollout updates an unready slot without waiting for a batch. A slot of the stable
// revision may recover by itself, so it waits unless no task of the service runs.
func (s *service) needsRepair(sl *slot, class readiness) bool {
	if s.getSlotRevision(sl) == s.config.getStableRevision() {
		return class <= readinessDelayed && s.tasks.running+s.tasks.lost == 0
	}
	return class != readinessUnknown
}

// fillBatches takes slots until the rollout has to wait, or none is outdated.
func (f *Fleet) fillBatches(s *service) {
	for r := &s.rollout; r.stage == stageScanning && f.hasBudget(); {
		number := f.findUnreadyOutdatedSlot(s)
		if number == 0 {
			number = f.advanceCursor(s)
		}
		if number == 0 {
			return
		}
		if r.batchRemaining == 0 {
			r.cause = deferCause(r.cause)
			if s.isBatchUnfinished() || f.clockMs < f.getRolloutWakeTime(s) {
				return
			}
			r.batchRemaining, r.progressClockMs, r.firstBatchMonitorMs = spec.GetBatchSize(s.getRolloutPolicy()), f.clockMs, 0
		}
		if f.stopsReadyTask(s, s.getSlot(number)) && !f.canStopReadyTask(s, 0) {
			r.cause = deferCause(r.cause)
			return
		}
		f.updateSlot(s, number)
	}
}

// findUnreadyOutdatedSlot returns the number of an unready slot of an earlier revision, or 0. It passes over a slot
// that needs a worker if the current revision has none either.
func (f *Fleet) findUnreadyOutdatedSlot(s *service) uint32 {
	if s.unreadySlots.Len() == 0 {
		return 0
	}
	for _, flag := range [...]readiness{0, readinessCovered} {
		for class := readinessFinished; class <= readinessStarting; class++ {
			for _, earlier := range s.config.retained {
				number := s.findUnreadySlot(class|flag, earlier)
				if number != 0 && (class != readinessUnassigned || f.findWorkerForUpdate(s, number) != nil) {
					return number
				}
			}
		}
	}
	return 0
}

// advanceCursor moves the cursor to the next outdated slot, and returns its number. It returns 0 if the budget is
// spent, or if there is none, in which case monitoring begins.
func (f *Fleet) advanceCursor(s *service) uint32 {
	for r := &s.rollout; f.hasBudget(); r.cursor++ {
		index, sl := s.slots.Seek(uint32(r.cursor))
		if sl == nil || !s.mayHaveOutdatedSlots() && s.phaseCounts[phaseUnplaced] == 0 {
			r.stage, r.batchRemaining, r.cause = stageMonitoring, 0, deferCause(r.cause)
			return 0
		}
		r.cursor = uint64(index)
		if !r.waitsFor(sl) && (f.needsNewTask(s, sl) || sl.phase == phaseUnplaced && f.findWorkerForUpdate(s, index+1) != nil) {
			return index + 1
		}
		f.block.spent += 2 * slotReadCost
	}
	return 0
}

// mayHaveOutdatedSlots lets a rollout end without reading the slots that it does not change.
func (s *service) mayHaveOutdatedSlots() bool {
	return s.rollout.placementChanged || s.phaseCounts[phaseFinished] > 0 ||
		len(s.uses) > countIf(s.findTemplateUse(s.config.template) >= 0)
}

// findWorker returns the worker on which the slot with number would start a task of r, or nil.
func (f *Fleet) findWorker(s *service, r *parsedRevision, number uint32) *worker {
	if !s.isGlobal() {
		if index, found := f.newTargetSelector(s, r).peek(); found {
			return f.workers.Get(index)
		}
	} else if w := f.workers.Get(number - 1); f.acceptsInSlot(w, r, number) {
		return w
	}
	return nil
}

func (f *Fleet) findWorkerForUpdate(s *service, number uint32) *worker {
	return f.findWorker(s, s.config.parsedRevision, number)
}

// stopsReadyTask reports whether updating sl would stop a ready task before its replacement is ready.
func (f *Fleet) stopsReadyTask(s *service, sl *slot) bool {
	return sl.taskID != 0 && f.findTask(sl.taskID).isServing() && !s.getRolloutPolicy().GetStartFirst()
}

// canStopReadyTask reports whether fewer replicas are unready than the parallelism allows, whatever made them so.
// Replicas that will not run do not count: finished ones, and those outside the batch that fit on no worker. Nor do
// the failures that the policy has tolerated, or excusedCount further slots.
func (f *Fleet) canStopReadyTask(s *service, excusedCount int) bool {
	r, missing := &s.rollout, int(s.getMissingCount())
	limit := int(min(spec.GetBatchSize(s.getRolloutPolicy()), MaxTotalReplicas)+r.failures) + excusedCount
	unready := s.unreadySlots.Len() + missing - int(s.phaseCounts[phaseFinished])
	if unready >= limit && missing > 0 && f.findWorker(s, s.getNewSlotRevision(), 0) == nil {
		unready -= missing
	}
	unassigned := int(s.phaseCounts[phaseVacant] + s.phaseCounts[phaseUnplaced] - r.batch.unassigned + r.batch.exempt)
	return unready < limit || unready-unassigned < limit && (s.isGlobal() || f.findWorkerForUpdate(s, 0) == nil)
}

// isOutdated reports whether an assigned task differs from the current spec, or is on a worker that it excludes.
func (f *Fleet) isOutdated(s *service, id uint64) bool {
	w, limit := f.workers.Get(getWorkerIndex(id)), s.config.spec.GetPlacement().GetMaxReplicasPerWorker()
	return !f.findTask(id).template.runsLike(s.config.template) || !s.config.placement.Admits(w.terms) ||
		limit != 0 && w.countAssignedTasks(s.id) > limit
}

// needsNewTask reports whether the rollout replaces the task of a slot, or starts one in a slot whose task has exited.
func (f *Fleet) needsNewTask(s *service, sl *slot) bool {
	switch {
	case sl.taskID != 0:
		return f.isOutdated(s, sl.taskID)
	case sl.phase > phaseDelayed || sl.restart.exitRollout == s.rollout.number:
		return false
	case sl.phase == phaseDelayed:
		return true
	}
	// A finished task runs again if the operator has changed it. A new secret version or placement retries only a task
	// that failed, and under the condition "none" only one that failed during the superseded update.
	finished := s.getSlotRevision(sl)
	mayRetry := s.config.spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_NONE ||
		s.isRevised(sl) && sl.restart.exitRollout != 0 && sl.restart.exitRollout == s.rollout.number-1
	return sl.restart.failed && mayRetry || !spec.EqualsExceptSecretVersions(finished.spec.GetTask(), s.config.spec.GetTask())
}

// updateSlot gives the current revision to a slot that is unready or outdated. The slot joins the batch, unless it is
// not about to run.
func (f *Fleet) updateSlot(s *service, number uint32) {
	r, next := &s.rollout, *s.getSlot(number)
	switch outdated := f.needsNewTask(s, &next); {
	case r.waitsFor(&next):
	case !outdated && next.phase <= phaseDelayed:
		next.revision, next.restart = s.config.revision, new(*next.restart)
		next.restart.exitRollout = 0
		f.writeSlot(s, number, &next)
	case readinessOfPhase[next.phase] != readinessUnassigned:
		f.addToBatch(s, number, outdated)
	default:
		f.updateUnassignedSlot(s, number)
	}
}

// updateUnassignedSlot is updateSlot for a slot that needs a worker. If there is none, the rollout waits for the slot
// only if an update is to blame for that.
func (f *Fleet) updateUnassignedSlot(s *service, number uint32) {
	r, next := &s.rollout, *s.getSlot(number)
	switch w := f.findWorkerForUpdate(s, number); {
	case f.canReinstate(&next):
		f.writeSlot(s, number, f.reinstate(&next))
		f.revisitSlot(s, number, r.cause)
	case w != nil:
		next.revision, next.rollout, next.restart = s.config.revision, r.number, nil
		f.startTask(s, number, next, w.index)
		f.countBatchSlot(r)
	case next.rollout != 0 && !next.exempt && f.isPendingBecauseOfUpdate(s, number):
		f.addToBatch(s, number, false)
	}
}

// isPendingBecauseOfUpdate reports whether a slot has no worker because of the current revision, and not because the
// service has more replicas than the workers can hold.
func (f *Fleet) isPendingBecauseOfUpdate(s *service, number uint32) bool {
	return s.config.isCurrent(s.getSlot(number).revision) && s.getUpdatedCount() == 0 ||
		len(s.config.retained) > 0 && f.findWorker(s, s.config.retained[0], number) != nil
}

// addToBatch makes the rollout wait for a slot, and replaces the slot's task if it is outdated.
func (f *Fleet) addToBatch(s *service, number uint32, outdated bool) {
	r, next := &s.rollout, *s.getSlot(number)
	wasServing := f.findTask(next.taskID).isServing() || f.findTask(next.predecessorID).isServing()
	if outdated {
		next = f.retireTask(s, next)
	}
	next.revision, next.rollout = s.config.revision, r.number
	switch {
	case f.canReinstate(&next) && !f.isOutdated(s, next.predecessorID):
		f.writeSlot(s, number, f.reinstate(&next))
		return
	case next.phase == phaseVacant && f.pullsBeforeStop(s, next.predecessorID):
		if !f.holdBesidePredecessor(s, number, &next) {
			f.writeSlot(s, number, &next)
		}
	case f.canReinstate(&next) && !s.getRolloutPolicy().GetStartFirst() && !f.isLevel1():
		// The predecessor is left from a start-first update or a move. It is replaced like any other task.
		f.writeSlot(s, number, f.reinstate(&next))
		f.revisitSlot(s, number, r.cause)
		return
	case next.phase == phaseAwaitingExit && outdated && f.acceptsInSlot(f.workers.Get(getWorkerIndex(next.predecessorID)), s.config.parsedRevision, number):
		// The worker starts a task only after the previous one of its slot has exited. Replacing the task on the same
		// worker is therefore stop-first, without the consensus round that would confirm the exit.
		f.startTask(s, number, slot{cause: r.cause, revision: next.revision, rollout: r.number}, getWorkerIndex(next.predecessorID))
	case next.phase == phaseUnplaced && !f.isLevel1():
		f.writeSlot(s, number, next.vacate(r.cause))
	case next.phase == phaseSteady:
		f.writeSlot(s, number, next.settle())
	default:
		next.exempt = next.taskID == 0 && !f.isLevel1() && f.isExempt(s, number, &next, wasServing)
		f.writeSlot(s, number, &next)
	}
	f.countBatchSlot(r)
}

// isExempt returns slot.exempt for a slot that joins the batch without a task. Pending replicas of the same service
// may take the room that there is for it now, which is not the update's fault.
func (f *Fleet) isExempt(s *service, number uint32, next *slot, wasServing bool) bool {
	if !wasServing || next.exempt && next.predecessorID == 0 {
		return next.exempt || f.findWorkerForUpdate(s, number) != nil || !f.isPendingBecauseOfUpdate(s, number)
	}
	// The slot may have lost its worker only because other tasks of the service are stopping there.
	w := f.workers.Get(getWorkerIndex(next.predecessorID))
	return next.phase == phaseAwaitingExit && w.isSchedulable() && s.config.placement.Admits(w.terms) &&
		f.findShortage(w, s.config.parsedRevision, number) == shortageReplicaLimit &&
		w.countAssignedTasks(s.id) < s.config.spec.GetPlacement().GetMaxReplicasPerWorker()
}

func (f *Fleet) countBatchSlot(r *rollout) {
	r.batchRemaining -= min(r.batchRemaining, 1)
	r.replacedTasks, r.progressClockMs = true, f.clockMs
}

// retireTask stops or demotes the task of an outdated slot, as the policy says, and returns the slot without it.
func (f *Fleet) retireTask(s *service, current slot) slot {
	cause := s.rollout.cause
	current.restart = nil
	if current.taskID == 0 || current.predecessorID != 0 {
		f.stopTask(current.taskID, cause, reasonUpdated)
		return *current.vacate(cause)
	}
	if !f.workers.Get(getWorkerIndex(current.taskID)).canAct() && (s.isGlobal() || !s.getRolloutPolicy().GetStartFirst()) {
		f.stopTask(current.taskID, cause, reasonUpdated)
		current.exempt = true
		return *current.vacate(cause)
	}
	if s.getRolloutPolicy().GetStartFirst() && f.findTask(current.taskID).isReady() || f.isLevel1() && f.IsWorkerDown(getWorkerIndex(current.taskID)) {
		return *current.demote(cause)
	}
	if f.pullsBeforeStop(s, current.taskID) {
		return *current.demote(cause)
	}
	f.stopTask(current.taskID, cause, reasonUpdated)
	return slot{phase: phaseAwaitingExit, predecessorID: current.taskID, cause: deferCause(cause)}
}
