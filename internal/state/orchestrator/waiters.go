package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// wakeWaiters queues the blocked services that fit on a worker that was freed since the last call.
func (c *workerController) wakeWaiters() {
	c.replicas.finishDrains()
	c.replicas.rules.scanWaiters()
	slices.Sort(c.store.Block.FreedWorkers)
	freedWorkers := slices.Compact(c.store.Block.FreedWorkers)
	waiters := c.store.NewWakeList(freedWorkers)
	for _, index := range freedWorkers {
		w := c.store.Workers.Get(index)
		if w == nil || w.ReconcileCause == nil {
			c.replicas.wakeRestrictedSlots(index)
		}
		// A reconciliation frees its worker again.
		if w == nil || w.ReconcileCause != nil {
			continue
		}
		// A woken global slot reserves resources, which may replace the record of the worker.
		c.replicas.wakeGlobalSlots(w)
		if w = c.store.Workers.Get(index); w.IsSchedulable() {
			waiters.WakeGroups(w, func(r *store.ParsedRevision) bool { return c.scheduler.HasRoom(w, r, 0) })
			c.rules.wakeHolds(w)
		}
	}
	c.store.Block.FreedWorkers = c.store.Block.FreedWorkers[:0]
}

// wakeHolds queues the blocked services whose next task fits on w in place of its predecessor, which WakeGroups ignores.
func (c currentWorkerRules) wakeHolds(w *store.Worker) {
	if c.store.WaitGroups.Len() == 0 || c.store.VacantPredecessors.Get(w.Index) == 0 {
		return
	}
	for t := range w.Tasks.All() {
		s := c.store.FindService(t.Template.ServiceID)
		if !s.Blocked || t.IsStopping() || t.IsStandby() {
			continue
		}
		if sl := s.GetSlot(t.Slot); sl.Phase == store.PhaseVacant && c.replicas.rollouts.findWorkerToHoldOn(s, t.ID, s.GetSlotRevision(sl)) != nil {
			c.store.Queues.Enqueue(c.store.EditServiceOf(t))
		}
	}
}
