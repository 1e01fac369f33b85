package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// A global service has a slot for each worker that should run it, numbered by the worker's index plus one.

// scanWorkers continues to add and remove the slots of a global service whose spec is new.
func (o *Orchestrator) scanWorkers(s *store.Service) {
	for s.Scan.Cause != nil && o.hasBudget() {
		index, w := o.store.Workers.Seek(s.Scan.Cursor)
		if w == nil {
			s.Scan = store.Scan{}
			return
		}
		s.Scan.Cursor = index + 1
		o.store.Block.Cost += slotReadCost
		if o.needsSlotChange(s, w) {
			o.toggleGlobalSlot(s, w, s.Scan.Cause)
		} else if sl := s.GetSlot(index + 1); sl != nil && sl.Phase == store.PhaseUnplaced {
			o.placeGlobalSlot(s, index+1, *sl.Vacate(s.Scan.Cause))
		}
	}
}

// needsSlotChange reports whether a global service lacks a slot on w, or has one that must go.
// A paused worker, and a down one until its eviction, keeps its slot but gets no new one. A finished slot outlasts a
// drain or an eviction, so that its task does not run again when the worker returns.
func (o *Orchestrator) needsSlotChange(s *store.Service, w *store.Worker) bool {
	admitted, sl := s.Config.Placement.Admits(w.Terms), s.GetSlot(w.Index+1)
	if sl == nil {
		return admitted && w.IsSchedulable()
	}
	isFinished := sl.Phase == store.PhaseFinished && sl.PredecessorID == 0 && !o.store.IsLevel1()
	return !admitted || !isFinished && o.scheduler.ReleasesGlobalSlots(w)
}

// finishDrains stops the global tasks of each draining worker whose last other task has just exited.
func (o *Orchestrator) finishDrains() {
	for _, index := range o.store.Block.FreedWorkers {
		if w := o.store.Workers.Get(index); w != nil && w.DrainCause != nil && o.scheduler.ReleasesGlobalSlots(w) {
			o.reconcileGlobalSlots(w, w.DrainCause)
		}
	}
}

func (o *Orchestrator) toggleGlobalSlot(s *store.Service, w *store.Worker, cause *api.Cause) {
	if s.GetSlot(w.Index+1) == nil {
		o.placeGlobalSlot(s, w.Index+1, store.Slot{Cause: cause, Revision: s.GetNewSlotRevision().Number})
	} else {
		o.removeSlot(s, w.Index+1, cause, reasonOfWorker)
	}
}

// reconcileGlobalSlots adds and removes the slots of all global services on a worker that has changed.
func (o *Orchestrator) reconcileGlobalSlots(w *store.Worker, cause *api.Cause) {
	for index := range o.store.GlobalServices.All() {
		o.store.Block.Cost += slotReadCost
		if o.needsSlotChange(o.store.Services.Get(index), o.store.Workers.Get(w.Index)) {
			s := o.store.EditService(index)
			o.toggleGlobalSlot(s, w, cause)
			o.store.Queues.Enqueue(s)
		}
	}
}

func (o *Orchestrator) fillGlobalSlots(s *store.Service) {
	for o.hasBudget() {
		number, vacant := s.FindFirstSlot(store.PhaseVacant)
		if vacant == nil {
			return
		}
		o.placeGlobalSlot(s, number, *vacant)
	}
}

func (o *Orchestrator) placeGlobalSlot(s *store.Service, number uint32, next store.Slot) {
	if o.holdBesidePredecessor(s, number, &next) {
		return
	}
	w := o.store.Workers.Get(number - 1)
	switch r := s.GetGlobalSlotRevision(&next, w); {
	case o.scheduler.AcceptsInSlot(w, r, number):
		next.Revision = r.Number
		o.startTask(s, number, next, w.Index)
	case o.scheduler.ReleasesGlobalSlots(w) && !o.store.IsLevel1():
		o.removeSlotAndSchedule(s, number, store.DeferCause(next.Cause))
	default:
		next.Phase, next.Cause = store.PhaseUnplaced, store.DeferCause(next.Cause)
		if o.store.WriteSlot(s, number, &next); next.Exempt && s.Rollout.WaitsFor(&next) {
			o.store.Queues.Enqueue(s)
		}
	}
}

// wakeGlobalSlots queues the unplaced slots that now fit on w.
func (o *Orchestrator) wakeGlobalSlots(w *store.Worker) {
	for index := range o.store.GlobalServices.All() {
		s, number := o.store.Services.Get(index), w.Index+1
		if s.PhaseCounts[store.PhaseUnplaced] == 0 {
			continue
		}
		if sl := s.GetSlot(number); sl != nil && sl.Phase == store.PhaseUnplaced && o.scheduler.AcceptsInSlot(w, s.GetGlobalSlotRevision(sl, w), number) {
			s = o.store.EditService(index)
			o.store.WriteSlot(s, number, sl.Vacate(sl.Cause))
			o.store.Queues.Enqueue(s)
		}
	}
}
