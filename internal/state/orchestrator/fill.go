package orchestrator

import (
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
)

// replicaController gives a service as many slots as it has replicas, and each slot a task.
type replicaController struct {
	store     *store.Store
	scheduler *scheduler.Scheduler
	work      *workQueue
	tasks     *taskController
	rollouts  *rolloutController
	volumes   volumeRules
	rules     replicaRules
}

// fillSlots places the tasks of vacant slots and of missing replicas.
func (c *replicaController) fillSlots(s *store.Service) {
	if !c.work.hasBudget() || c.tasks.awaitsQuota(s) {
		return
	}
	if c.rules.awaitsGlobalScan(s) {
		c.work.endTurn()
		return
	}
	if c.yieldsToHigherPriority(s) {
		c.store.Queues.Enqueue(s)
		return
	}
	claimed := c.getClaimedRevision(s)
	blocked := claimed != nil && c.fillSlotsOfRevision(s, claimed)
	for r := range s.Config.ListSlotRevisions() {
		if r != claimed {
			blocked = c.fillSlotsOfRevision(s, r) || blocked
		}
	}
	wasBlocked := s.Blocked
	if c.store.SetBlocked(s, blocked); blocked {
		// Placements that have to wait for capacity are no longer direct effects of commands.
		deferResizes(s)
		c.tasks.deferSlots(s, store.PhaseVacant)
	}
	// A rollout does not wait for every pending replica.
	if blocked && !wasBlocked && s.Rollout.IsActive() && !c.store.IsLevel1() {
		c.store.Queues.Enqueue(s)
	}
}

// fillSlotsOfRevision places tasks of r, the direct effects of commands first. It reports whether one fits on no worker.
func (c *replicaController) fillSlotsOfRevision(s *store.Service, r *store.ParsedRevision) (blocked bool) {
	var targets *scheduler.Selector
	hasTarget := func() bool {
		if targets == nil {
			targets = c.scheduler.NewTargetSelector(s, r)
		}
		_, found := targets.Peek()
		return found
	}
	for c.work.hasBudget() {
		number, vacant := c.findVacantSlot(s, r)
		isMissing := s.GetMissingCount() > 0 && s.GetNewSlotRevision(c.store) == r
		if vacant == nil && !isMissing {
			return false
		}
		if isMissing && c.addFinishedSlot(s) {
			continue
		}
		if isMissing && vacant != nil && !store.IsDirect(vacant.Cause) && store.IsDirect(s.Resizes[0].Cause) {
			vacant = nil
		}
		if vacant != nil && c.yieldsToClaim(s, r, vacant) && hasTarget() {
			if otherNumber, other := c.findSlotWithoutHold(s, r); other != nil || isMissing {
				number, vacant = otherNumber, other
			}
		}
		if isMissing && vacant != nil && c.rollouts.rules.yieldsToMissingReplicas(s, *vacant) && hasTarget() {
			vacant = nil
		}
		if vacant == nil && c.addRestrictedSlot(s, r) {
			targets = nil
			continue
		}
		if vacant == nil {
			hasSearched, isAdded := c.volumes.addSlotWithFollowers(s, r)
			if hasSearched {
				targets = nil
			}
			if isAdded {
				continue
			}
		}
		if vacant != nil && (c.placeRestrictedSlot(s, number, *vacant) || c.rollouts.holdBesidePredecessor(s, number, vacant)) {
			targets = nil
			continue
		}
		if vacant != nil && vacant.Restart != nil && len(vacant.Restart.FailedWorkers) > 0 {
			// The block has one selector, which this search resets.
			targets = nil
			if workerIndex, found := c.scheduler.NewTargetSelector(s, r).Exclude(vacant.Restart.FailedWorkers).Peek(); found {
				c.rollouts.startSuccessor(s, number, *vacant, workerIndex)
				continue
			}
		}
		if targets == nil {
			targets = c.scheduler.NewTargetSelector(s, r)
		}
		workerIndex, found := targets.Peek()
		if !found {
			c.rules.placeRestrictedSlots(s, r)
			return true
		}
		if targets.Advance(); vacant != nil {
			c.rollouts.startSuccessor(s, number, *vacant, workerIndex)
		} else {
			c.tasks.startTask(s, c.volumes.selectNewSlot(s), c.makeNewSlot(s, r), workerIndex)
			finishResizeStep(s)
		}
	}
	return false
}

// findVacantSlot returns a vacant slot of a replicated service that has revision r, or a nil slot. The slot of a completed claim
// comes first, because it may be the only one that fits.
func (c *replicaController) findVacantSlot(s *store.Service, r *store.ParsedRevision) (number uint32, vacant *store.Slot) {
	if claim := c.work.claim; claim.GetPredecessorId() != 0 {
		if vacant = s.GetSlot(claim.GetSlot()); vacant != nil && vacant.Phase == store.PhaseVacant && s.GetSlotRevision(vacant) == r {
			return claim.GetSlot(), vacant
		}
	}
	if number, vacant = s.FindFirstSlot(store.PhaseVacant); vacant == nil || s.GetSlotRevision(vacant) == r {
		return number, vacant
	}
	if s.PhaseCounts[store.PhaseUnplaced] > 0 {
		// Unplaced slots have the same readiness as vacant ones.
		for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseVacant)) {
			number = store.GetSlotNumber(key)
			if vacant = s.GetSlot(number); vacant.Phase != store.PhaseVacant {
				break
			} else if s.GetSlotRevision(vacant) == r {
				return number, vacant
			}
		}
		return 0, nil
	}
	for _, class := range [...]store.Readiness{store.ReadinessUnassigned, store.ReadinessUnassigned | store.ReadinessCovered} {
		if number = s.FindUnreadySlot(class, r); number != 0 {
			return number, s.GetSlot(number)
		}
	}
	return 0, nil
}

// addRestrictedSlot adds a missing replica with revision r if its data restricts it, and reports whether it did.
func (c *replicaController) addRestrictedSlot(s *store.Service, r *store.ParsedRevision) bool {
	if !c.store.ClassifyData(r.Template).IsStateful() {
		return false
	}
	number := c.volumes.selectNewSlot(s)
	if !c.scheduler.FindAffinity(r, number).IsRestricted {
		return false
	}
	c.placeRestrictedSlot(s, number, c.makeNewSlot(s, r))
	finishResizeStep(s)
	return true
}

// makeNewSlot returns the slot of a missing replica with revision r, and counts it if it joins the rollout's batch.
func (c *replicaController) makeNewSlot(s *store.Service, r *store.ParsedRevision) store.Slot {
	next := store.Slot{Cause: s.Resizes[0].Cause, Revision: r.Number}
	if s.IsNextSlotInRollout() {
		next.Rollout = s.Rollout.Number
		c.rollouts.countBatchSlot(&s.Rollout)
	}
	return next
}

// releaseDueRestarts makes the slots vacant whose restart timer has expired.
func (c *replicaController) releaseDueRestarts(s *store.Service) {
	for c.work.hasBudget() {
		number, first := s.FindFirstSlot(store.PhaseDelayed)
		if first == nil || first.Restart.DueClockMs > c.store.ClockMs {
			return
		}
		c.store.WriteSlot(s, number, first.Vacate(first.Cause))
		if vacant := s.GetSlot(number); first.Reservation != nil && vacant.Reservation == nil {
			// The turn may end before fillSlots, and another service would then get the released resources.
			c.restartSlot(s, number, vacant)
		}
	}
}

// restartSlot gives a task to the vacant slot of a replicated service, if a worker has room.
func (c *replicaController) restartSlot(s *store.Service, number uint32, vacant *store.Slot) {
	if c.placeRestrictedSlot(s, number, *vacant) {
		c.work.chargeVolumeReads()
		return
	}
	for _, excluded := range [...][]uint32{vacant.Restart.FailedWorkers, nil} {
		if workerIndex, found := c.scheduler.NewTargetSelector(s, s.GetSlotRevision(vacant)).Exclude(excluded).Peek(); found {
			c.rollouts.startSuccessor(s, number, *vacant, workerIndex)
			return
		}
	}
}
