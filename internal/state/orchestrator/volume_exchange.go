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
	t := c.findBatchBlocker(s)
	for length := 1; t != nil && t.Template.ServiceID != s.ID && length < maxWaitCycleLength; length++ {
		t = c.findBatchBlocker(c.store.FindService(t.Template.ServiceID))
	}
	if t == nil || t.Template.ServiceID != s.ID {
		return
	}
	previous := s.GetSlot(t.Slot)
	c.updateSlot(s, t.Slot)
	c.stopUnreplacedPredecessor(c.store.FindTask(t.ID))
	if s.GetSlot(t.Slot) != previous {
		c.store.Queues.Enqueue(s)
	}
}

// findBatchBlocker returns an assigned task of another slot for whose exit the batch of the active rollout of s waits, or nil.
func (c *rolloutController) findBatchBlocker(s *store.Service) *store.Task {
	if s.Removed || !s.Rollout.IsActive() || s.Rollout.Batch.Unassigned == 0 || len(s.Config.Template.Data.Mounts) == 0 {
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

// keepsImage reports whether the successor of t has its image. With another one, a failed pull would leave no replica running.
func (c *rolloutController) keepsImage(t *store.Task) bool {
	return t.Template.Spec.GetImage() == c.store.FindService(t.Template.ServiceID).Config.Template.Spec.GetImage()
}
