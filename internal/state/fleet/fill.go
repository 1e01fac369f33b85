package fleet

// fillSlots places the tasks of vacant slots and of missing replicas.
func (f *Fleet) fillSlots(s *service) {
	if !f.hasBudget() {
		return
	}
	blocked := false
	for r := range s.config.listSlotRevisions() {
		blocked = f.fillSlotsOfRevision(s, r) || blocked
	}
	wasBlocked := s.blocked
	if f.setBlocked(s, blocked); blocked {
		// Placements that have to wait for capacity are no longer direct effects of commands.
		s.deferResizes()
		f.deferSlots(s, phaseVacant)
	}
	// A rollout does not wait for every pending replica.
	if blocked && !wasBlocked && s.rollout.isActive() && !f.isLevel1() {
		f.enqueueService(s)
	}
}

// fillSlotsOfRevision places tasks of r, the direct effects of commands first. It reports whether one fits on no worker.
func (f *Fleet) fillSlotsOfRevision(s *service, r *parsedRevision) (blocked bool) {
	var targets *selector
	for f.hasBudget() {
		number, vacant := s.findVacantSlot(r)
		isMissing := s.getMissingCount() > 0 && s.getNewSlotRevision() == r
		if vacant == nil && !isMissing {
			return false
		}
		if isMissing && vacant != nil && !isDirect(vacant.cause) && isDirect(s.resizes[0].cause) {
			vacant = nil
		}
		if vacant != nil && f.holdBesidePredecessor(s, number, vacant) {
			targets = nil
			continue
		}
		if vacant != nil && vacant.restart != nil && len(vacant.restart.failedWorkers) > 0 {
			// The block has one selector, which this search resets.
			targets = nil
			if workerIndex, found := f.newTargetSelector(s, r).exclude(vacant.restart.failedWorkers).peek(); found {
				f.startTask(s, number, *vacant, workerIndex)
				continue
			}
		}
		if targets == nil {
			targets = f.newTargetSelector(s, r)
		}
		workerIndex, found := targets.peek()
		if !found {
			return true
		}
		if targets.advance(); vacant != nil {
			f.startTask(s, number, *vacant, workerIndex)
		} else {
			f.addSlot(s, r, workerIndex)
		}
	}
	return false
}

// findVacantSlot returns a vacant slot of a replicated service that has revision r, or a nil slot.
func (s *service) findVacantSlot(r *parsedRevision) (number uint32, vacant *slot) {
	if number, vacant = s.findFirstSlot(phaseVacant); vacant == nil || s.getSlotRevision(vacant) == r {
		return number, vacant
	}
	for _, class := range [...]readiness{readinessUnassigned, readinessUnassigned | readinessCovered} {
		if number = s.findUnreadySlot(class, r); number != 0 {
			return number, s.getSlot(number)
		}
	}
	return 0, nil
}

// addSlot starts a missing replica with revision r.
func (f *Fleet) addSlot(s *service, r *parsedRevision, workerIndex uint32) {
	next := slot{cause: s.resizes[0].cause, revision: r.revision}
	if s.isNextSlotInRollout() {
		next.rollout = s.rollout.number
		f.countBatchSlot(&s.rollout)
	}
	f.startTask(s, s.slots.FindFreeIndex()+1, next, workerIndex)
	s.finishResizeStep()
}
