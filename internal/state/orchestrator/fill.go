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
}

// fillSlots places the tasks of vacant slots and of missing replicas.
func (c *replicaController) fillSlots(s *store.Service) {
	if !c.work.hasBudget() {
		return
	}
	blocked := false
	for r := range s.Config.ListSlotRevisions() {
		blocked = c.fillSlotsOfRevision(s, r) || blocked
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
	for c.work.hasBudget() {
		number, vacant := findVacantSlot(s, r)
		isMissing := s.GetMissingCount() > 0 && s.GetNewSlotRevision() == r
		if vacant == nil && !isMissing {
			return false
		}
		if isMissing && vacant != nil && !store.IsDirect(vacant.Cause) && store.IsDirect(s.Resizes[0].Cause) {
			vacant = nil
		}
		if vacant != nil && c.rollouts.holdBesidePredecessor(s, number, vacant) {
			targets = nil
			continue
		}
		if vacant != nil && vacant.Restart != nil && len(vacant.Restart.FailedWorkers) > 0 {
			// The block has one selector, which this search resets.
			targets = nil
			if workerIndex, found := c.scheduler.NewTargetSelector(s, r).Exclude(vacant.Restart.FailedWorkers).Peek(); found {
				c.tasks.startTask(s, number, *vacant, workerIndex)
				continue
			}
		}
		if targets == nil {
			targets = c.scheduler.NewTargetSelector(s, r)
		}
		workerIndex, found := targets.Peek()
		if !found {
			return true
		}
		if targets.Advance(); vacant != nil {
			c.tasks.startTask(s, number, *vacant, workerIndex)
		} else {
			c.addSlot(s, r, workerIndex)
		}
	}
	return false
}

// findVacantSlot returns a vacant slot of a replicated service that has revision r, or a nil slot.
func findVacantSlot(s *store.Service, r *store.ParsedRevision) (number uint32, vacant *store.Slot) {
	if number, vacant = s.FindFirstSlot(store.PhaseVacant); vacant == nil || s.GetSlotRevision(vacant) == r {
		return number, vacant
	}
	for _, class := range [...]store.Readiness{store.ReadinessUnassigned, store.ReadinessUnassigned | store.ReadinessCovered} {
		if number = s.FindUnreadySlot(class, r); number != 0 {
			return number, s.GetSlot(number)
		}
	}
	return 0, nil
}

// addSlot starts a missing replica with revision r.
func (c *replicaController) addSlot(s *store.Service, r *store.ParsedRevision, workerIndex uint32) {
	next := store.Slot{Cause: s.Resizes[0].Cause, Revision: r.Number}
	if s.IsNextSlotInRollout() {
		next.Rollout = s.Rollout.Number
		c.rollouts.countBatchSlot(&s.Rollout)
	}
	c.tasks.startTask(s, s.Slots.FindFreeIndex()+1, next, workerIndex)
	finishResizeStep(s)
}

// releaseDueRestarts makes the slots vacant whose restart timer has expired.
func (c *replicaController) releaseDueRestarts(s *store.Service) {
	for c.work.hasBudget() {
		number, first := s.FindFirstSlot(store.PhaseDelayed)
		if first == nil || first.Restart.DueClockMs > c.store.ClockMs {
			return
		}
		c.store.WriteSlot(s, number, first.Vacate(first.Cause))
	}
}
