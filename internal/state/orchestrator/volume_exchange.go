package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// breakRolloutDeadlock stops a task of s outside its batch if that batch waits, through the batches of other services, for the
// exit of that task. Services that exchange a volume of several replicas cannot finish within their parallelism.
func (c *rolloutController) breakRolloutDeadlock(s *store.Service) {
	if c.store.IsBelowLevel4() || !c.work.hasBudget() {
		return
	}
	cycle := c.findBatchCycle(s)
	if len(cycle) == 0 {
		return
	}
	t := cycle[len(cycle)-1]
	if unpulled := slices.DeleteFunc(cycle, c.hasSuccessorImage); len(unpulled) > 0 {
		for _, blocker := range unpulled {
			c.startTrialPull(blocker)
		}
		return
	}
	previous := s.GetSlot(t.Slot)
	c.updateSlot(s, t.Slot)
	c.stopUnreplacedPredecessor(c.store.FindTask(t.ID))
	if s.GetSlot(t.Slot) != previous {
		c.store.Queues.Enqueue(s)
	}
}

// findBatchCycle returns the blocker of each batch in a cycle of waits, or nil. It begins at the batch of s, and ends with a task of s.
func (c *rolloutController) findBatchCycle(s *store.Service) (blockers []*store.Task) {
	for t := c.findBatchBlocker(s); t != nil; t = c.findBatchBlocker(c.store.FindService(t.Template.ServiceID)) {
		if blockers = append(blockers, t); t.Template.ServiceID == s.ID {
			return blockers
		}
		if len(blockers) == maxWaitCycleLength {
			break
		}
	}
	return nil
}

// endsDeadlock reports whether breakRolloutDeadlock has s replace its task with id, whatever its parallelism.
func (c *rolloutController) endsDeadlock(s *store.Service, id uint64) bool {
	if c.store.IsBelowLevel4() {
		return false
	}
	cycle := c.findBatchCycle(s)
	return len(cycle) > 0 && cycle[len(cycle)-1].ID == id && len(slices.DeleteFunc(cycle, c.hasSuccessorImage)) == 0
}

// deadlockCheckIntervalMs is the interval at which a service is reconciled while mayAwaitVolume holds. A cycle can close without
// a change of any slot, as when a worker returns.
const deadlockCheckIntervalMs = 5000

// mayAwaitVolume reports whether s has volumes, and an active rollout whose batch has a slot without a worker.
func mayAwaitVolume(s *store.Service) bool {
	return !s.Removed && s.Rollout.IsActive() && s.Rollout.Batch.Unassigned > 0 && len(s.Config.Template.Data.Mounts) > 0
}

// findBatchBlocker returns an assigned task of another slot for whose exit the batch of the active rollout of s waits, or nil.
func (c *rolloutController) findBatchBlocker(s *store.Service) *store.Task {
	if !mayAwaitVolume(s) {
		return nil
	}
	checkedCount := 0
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if key >= store.MakePhaseKey(store.PhaseUnplaced+1) || checkedCount == maxWaitCycleLength {
			break
		}
		c.store.Block.SearchCost += slotReadCost
		if number := store.GetSlotNumber(key); s.Rollout.WaitsFor(s.GetSlot(number)) {
			checkedCount++
			affinity := c.scheduler.FindAffinity(s.Config.ParsedRevision, number)
			if t := affinity.Blocker; t != nil && affinity.AwaitsOthers() && !t.IsStopping() {
				return t
			}
		}
	}
	return nil
}

// hasSuccessorImage reports whether a worker has pulled the image of the successor of t. No task of a cycle stops before that
// holds for all of them, because a failed pull would leave no replica running.
func (c *rolloutController) hasSuccessorImage(t *store.Task) bool {
	s := c.store.FindService(t.Template.ServiceID)
	return s.Rollout.HasPreparedTask || t.Template.Spec.GetImage() == s.Config.Template.Spec.GetImage()
}

// recordPreparedTask records for hasSuccessorImage that the held task t of s is prepared.
func (c *rolloutController) recordPreparedTask(s *store.Service, t *store.Task) {
	if !c.store.IsBelowLevel4() && s.Rollout.IsActive() && len(t.Template.Data.Mounts) > 0 && t.Template.RunsLike(s.Config.Template) {
		s.Rollout.HasPreparedTask = true
	}
}

// startTrialPull holds a successor of t, although its volumes are still in use. endHold cancels it once it is prepared, and
// a failed pull counts against the rollout.
func (c *rolloutController) startTrialPull(t *store.Task) {
	s := c.store.EditServiceOf(t)
	r, next := s.Config.ParsedRevision, *s.GetSlot(t.Slot)
	if next.TaskID == t.ID && next.PredecessorID == 0 {
		next = *next.Demote(store.DeferCause(s.Rollout.Cause))
		next.Rollout, next.Restart = s.Rollout.Number, nil
	}
	if next.PredecessorID != t.ID || !next.Phase.IsUnassigned() || !c.tasks.holdsSuccessor(s, t.ID, r) {
		return
	}
	if w := c.findTrialWorker(s, t); w != nil {
		next.Revision = r.Number
		c.startSuccessor(s, t.Slot, next, w.Index)
		c.store.Queues.Enqueue(s)
	}
}

// findTrialWorker returns a worker that takes the successor of t once the writers of its volumes have exited, or nil. On any
// other worker, the preparation of that task would create empty copies of its local volumes.
func (c *rolloutController) findTrialWorker(s *store.Service, t *store.Task) *store.Worker {
	w, r := c.store.GetWorkerOf(t.ID), s.Config.ParsedRevision
	switch {
	case c.findWorkerToHoldOn(s, t.ID, r) != nil:
		return w
	case !s.IsGlobal():
		return c.findWorkerForUpdate(s, t.Slot)
	case !w.CanAct() || c.scheduler.ReleasesGlobalSlots(w) || !r.Placement.Admits(w.Terms):
	case hasAssignmentCapacity(w, r) && c.scheduler.HasRoom(w.CopyWithoutTask(t.ID), r, t.Slot):
		return w
	}
	return nil
}
