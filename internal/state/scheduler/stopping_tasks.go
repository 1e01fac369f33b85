package scheduler

import (
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/store"
)

// AwaitsStoppingTasks reports whether the pending task of s that ExplainPending describes lacks CPU or memory, and fits once
// the stopping tasks of a worker have exited, or waits for a stopping writer of its volumes.
func (sc *Scheduler) AwaitsStoppingTasks(s *store.Service) bool {
	return !sc.store.IsBelowLevel5() && (sc.awaitsStoppingWriter(s) || sc.awaitsReleasedResources(s))
}

func (sc *Scheduler) awaitsStoppingWriter(s *store.Service) bool {
	number, unplaced := s.FindFirstSlot(store.PhaseUnplaced)
	if unplaced == nil || s.IsGlobal() && sc.store.Workers.Get(number-1) == nil {
		return false
	}
	writer := sc.FindAffinity(sc.getVolumePlacement().getNextRevision(s, number), number).Blocker
	return writer != nil && writer.IsStopping() && sc.store.GetWorkerOf(writer.ID).CanAct()
}

func (sc *Scheduler) awaitsReleasedResources(s *store.Service) bool {
	sets := &sc.store.WorkerSets
	if !sets.HasReleasingWorkers() || s.GetPendingCount() == 0 {
		return false
	}
	if number, unplaced := s.FindFirstSlot(store.PhaseUnplaced); unplaced != nil {
		if s.IsGlobal() {
			w := sc.store.Workers.Get(number - 1)
			return w != nil && sc.fitsAfterExits(w, s.GetGlobalSlotRevision(sc.store, unplaced, w), number)
		}
		r := s.GetSlotRevision(unplaced)
		affinity := sc.FindAffinity(r, number)
		return affinity.Worker != nil && affinity.Permits(affinity.Worker) && sc.fitsAfterExits(affinity.Worker, r, number)
	}
	r := s.GetNewSlotRevision(sc.store)
	if _, vacant := s.FindFirstSlot(store.PhaseVacant); vacant != nil {
		r = s.GetSlotRevision(vacant)
	}
	var arena bitmap.Arena
	for index := range sets.FilterByConstraints(&arena, arena.Intersect(arena.Build(sets.AppendReleasingWorkers), sets.Schedulable), r).All() {
		if sc.fitsAfterExits(sc.store.Workers.Get(index), r, 0) {
			return true
		}
	}
	return false
}

// fitsAfterExits reports whether only the resources of stopping tasks keep a task of r off w.
func (sc *Scheduler) fitsAfterExits(w *store.Worker, r *store.ParsedRevision, slotNumber uint32) bool {
	return w.IsSchedulable() && sc.FindShortage(w, r, slotNumber) != ShortageNone &&
		sc.FindShortage(w.CopyWithoutStoppingDemand(), r, slotNumber) == ShortageNone
}
