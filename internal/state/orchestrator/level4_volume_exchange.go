package orchestrator

import (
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
	writeCount := c.store.Log.Len()
	c.updateSlot(s, t.Slot)
	c.rules.stopUnreplacedPredecessor(c.store.FindTask(t.ID))
	if c.store.Log.HasSlotWrite(writeCount, s.ID, t.Slot) {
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
	return len(cycle) > 0 && cycle[len(cycle)-1].ID == id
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
			if t := affinity.Blocker; t != nil && affinity.AwaitsOthers() && !t.IsStopping() && c.keepsImage(t) {
				return t
			}
		}
	}
	return nil
}

// keepsImage reports whether the successor of t has its image. With another one, a failed pull or start would leave no replica running.
func (c *rolloutController) keepsImage(t *store.Task) bool {
	return t.Template.Spec.GetImage() == c.store.FindService(t.Template.ServiceID).Config.Template.Spec.GetImage()
}
