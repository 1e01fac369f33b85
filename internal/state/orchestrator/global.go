package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// A global service has a slot for each worker that should run it, numbered by the worker's index plus one.

// scanWorkers continues to add and remove the slots of a global service whose spec is new.
func (c *replicaController) scanWorkers(s *store.Service) {
	for s.Scan.Cause != nil && c.work.hasBudget() {
		index, w := c.store.Workers.Seek(s.Scan.Cursor)
		if w == nil {
			s.Scan = store.Scan{}
			return
		}
		s.Scan.Cursor = index + 1
		c.store.Block.Cost += slotReadCost
		if c.needsSlotChange(s, w) {
			c.toggleGlobalSlot(s, w, s.Scan.Cause)
		} else if sl := s.GetSlot(index + 1); sl != nil && sl.Phase == store.PhaseUnplaced {
			c.placeGlobalSlot(s, index+1, *sl.Vacate(s.Scan.Cause))
		}
	}
}

// needsSlotChange reports whether a global service lacks a slot on w, or has one that must go.
// A paused worker, and a down one until its eviction, keeps its slot but gets no new one.
func (c *replicaController) needsSlotChange(s *store.Service, w *store.Worker) bool {
	admitted, sl := s.Config.Placement.Admits(w.Terms), s.GetSlot(w.Index+1)
	if sl == nil {
		return admitted && w.IsSchedulable()
	}
	return !admitted || (c.scheduler.ReleasesGlobalSlots(w) && !c.rules.outlastsDrain(sl))
}

// outlastsDrain reports whether the global slot sl stays on a drained or evicted worker. A finished one does, so that
// its task does not run again when the worker returns.
func (c *replicaController) outlastsDrain(sl *store.Slot) bool {
	return sl.Phase == store.PhaseFinished && sl.PredecessorID == 0
}

// finishDrains stops the global tasks of each draining worker whose last other task has just exited.
func (c *replicaController) finishDrains() {
	for _, index := range c.store.Block.FreedWorkers {
		if w := c.store.Workers.Get(index); w != nil && w.DrainCause != nil && c.scheduler.ReleasesGlobalSlots(w) {
			c.reconcileGlobalSlots(w, w.DrainCause)
		}
	}
}

func (c *replicaController) toggleGlobalSlot(s *store.Service, w *store.Worker, cause *api.Cause) {
	if s.GetSlot(w.Index+1) == nil {
		c.placeGlobalSlot(s, w.Index+1, store.Slot{Cause: cause, Revision: s.GetNewSlotRevision().Number})
	} else {
		c.tasks.removeSlot(s, w.Index+1, cause, reasonOfWorker)
	}
}

// reconcileGlobalSlots adds and removes the slots of all global services on a worker that has changed.
func (c *replicaController) reconcileGlobalSlots(w *store.Worker, cause *api.Cause) {
	for index := range c.store.GlobalServices.All() {
		c.store.Block.Cost += slotReadCost
		if c.needsSlotChange(c.store.Services.Get(index), c.store.Workers.Get(w.Index)) {
			s := c.store.EditService(index)
			c.toggleGlobalSlot(s, w, cause)
			c.store.Queues.Enqueue(s)
		}
	}
}

func (c *replicaController) fillGlobalSlots(s *store.Service) {
	for c.work.hasBudget() {
		number, vacant := s.FindFirstSlot(store.PhaseVacant)
		if vacant == nil {
			return
		}
		c.placeGlobalSlot(s, number, *vacant)
	}
}

func (c *replicaController) placeGlobalSlot(s *store.Service, number uint32, next store.Slot) {
	if c.rollouts.holdBesidePredecessor(s, number, &next) {
		return
	}
	w := c.store.Workers.Get(number - 1)
	if r := s.GetGlobalSlotRevision(&next, w); c.scheduler.AcceptsInSlot(w, r, number) {
		next.Revision = r.Number
		c.tasks.startTask(s, number, next, w.Index)
	} else {
		c.rules.handleRejectedSlot(s, number, next)
	}
}

// handleRejectedSlot removes a global slot whose worker does not accept its task, or makes it wait for that worker.
func (c *replicaController) handleRejectedSlot(s *store.Service, number uint32, next store.Slot) {
	if c.scheduler.ReleasesGlobalSlots(c.store.Workers.Get(number - 1)) {
		c.tasks.removeSlotAndSchedule(s, number, store.DeferCause(next.Cause))
	} else {
		c.markUnplaced(s, number, next)
	}
}

func (c *replicaController) markUnplaced(s *store.Service, number uint32, next store.Slot) {
	next.Phase, next.Cause = store.PhaseUnplaced, store.DeferCause(next.Cause)
	c.store.WriteSlot(s, number, &next)
	if next.Exempt && s.Rollout.WaitsFor(&next) {
		c.store.Queues.Enqueue(s)
	}
}

// wakeGlobalSlots queues the unplaced slots that now fit on w.
func (c *replicaController) wakeGlobalSlots(w *store.Worker) {
	for index := range c.store.GlobalServices.All() {
		s, number := c.store.Services.Get(index), w.Index+1
		if s.PhaseCounts[store.PhaseUnplaced] == 0 {
			continue
		}
		if sl := s.GetSlot(number); sl != nil && sl.Phase == store.PhaseUnplaced && c.scheduler.AcceptsInSlot(w, s.GetGlobalSlotRevision(sl, w), number) {
			s = c.store.EditService(index)
			c.store.WriteSlot(s, number, sl.Vacate(sl.Cause))
			c.store.Queues.Enqueue(s)
		}
	}
}
