package fleet

import "github.com/quorate/quorate/api"

// removeExcessSlots scales a service down. It removes, in order, the slots that serve nothing, those of a revision
// that has failed, those that are being replaced, and those on the most crowded workers.
func (f *Fleet) removeExcessSlots(s *service) {
	var crowded *selector
	for s.slots.Len() > int(s.replicas) && f.hasBudget() {
		number, canary := f.findUnavailableSlot(s)
		if canary != nil && number == 0 && s.slots.Len() == int(s.replicas)+1 {
			// The batch must not take ready slots in place of the unready ones that were removed.
			s.rollout.batchRemaining = 0
			s.deferResizes()
			return
		}
		if number == 0 {
			number = s.findExpendableSlot(canary)
		}
		if number == 0 {
			if crowded == nil {
				if canary != nil && canary.taskID != 0 {
					s.taskCounts.Add(getWorkerIndex(canary.taskID), -1)
					defer s.taskCounts.Add(getWorkerIndex(canary.taskID), 1)
				}
				crowded = f.newRemovalSelector(s)
			}
			workerIndex, _ := crowded.peek()
			crowded.advance()
			number = f.selectSlotOnWorker(s, f.workers.Get(workerIndex), canary)
		}
		f.removeSlot(s, number, s.resizes[0].cause, s.getScaleDownReason())
		s.finishResizeStep()
	}
}

// findUnavailableSlot returns the number of a slot that has no serving task, or 0.
//
// It passes over the canary: the last slot of a batch whose revision has not had a ready task yet. Without that slot
// the rollout would stop a ready task to try the same revision again. The canary stays, in addition to the replica
// count, until its task is ready or has failed.
func (f *Fleet) findUnavailableSlot(s *service) (number uint32, canary *slot) {
	if f.isLevel1() {
		return 0, nil
	}
	r := &s.rollout
	needsCanary := r.isActive() && !r.hasReadyTask && r.stage != stageMonitoring && r.batch.total == 1 && s.replicas > 0
	for number := range s.listUnavailableSlots() {
		sl := s.getSlot(number)
		if !needsCanary || !r.waitsFor(sl) || sl.exempt {
			return number, canary
		}
		canary = sl
	}
	return 0, canary
}

// findExpendableSlot returns the number of a slot that a scale-down removes regardless of its worker, or 0. It passes
// over excluded, which may be nil.
func (s *service) findExpendableSlot(excluded *slot) uint32 {
	if s.rollout.state == api.RolloutState_ROLLOUT_STATE_PAUSED {
		if key, _, found := s.revisedSlots.Seek(makeIndexKey(readinessReady, s.config.getLowestNumber(s.config.parsedRevision), 0)); found {
			return getSlotNumber(key)
		}
	}
	if key, _, found := s.revisedSlots.Min(); found && (s.rollout.isPaused() || s.rollout.isRollingBack() && !s.config.isCurrent(getKeyRevision(key))) {
		return getSlotNumber(key)
	}
	for key := range s.unsteadySlots.All() {
		if s.getSlot(getSlotNumber(key)) != excluded {
			return getSlotNumber(key)
		}
	}
	if s.replicas == 0 {
		index, _ := s.slots.Seek(0)
		return index + 1
	}
	return 0
}

// selectSlotOnWorker returns the slot to remove among a service's tasks on one worker: one that is not ready, or else
// an outdated one, and among equals the highest. It passes over excluded, which may be nil.
func (f *Fleet) selectSlotOnWorker(s *service, w *worker, excluded *slot) uint32 {
	const tasksPerCostUnit = 16
	f.block.searchCost += len(w.tasks) / tasksPerCostUnit
	var best uint64
	for _, t := range w.tasks {
		if t.template.serviceID == s.id && !t.isStopping() && (excluded == nil || s.getSlot(t.slot) != excluded) {
			preference := 2*countIf(!t.isReady()) + countIf(!t.template.runsLike(s.config.template))
			best = max(best, uint64(preference)<<slotNumberBits|uint64(t.slot))
		}
	}
	return getSlotNumber(best)
}
