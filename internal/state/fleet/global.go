package fleet

import "github.com/quorate/quorate/api"

// A global service has a slot for each worker that should run it, numbered by the worker's index plus one.

// scanWorkers continues to add and remove the slots of a global service whose spec is new.
func (f *Fleet) scanWorkers(s *service) {
	for s.scan.cause != nil && f.hasBudget() {
		index, w := f.workers.Seek(s.scan.cursor)
		if w == nil {
			s.scan = scan{}
			return
		}
		s.scan.cursor = index + 1
		f.block.spent += slotReadCost
		if s.needsSlotChange(w) {
			f.toggleGlobalSlot(s, w, s.scan.cause)
		} else if sl := s.getSlot(index + 1); sl != nil && sl.phase == phaseUnplaced {
			f.placeGlobalSlot(s, index+1, *sl.vacate(s.scan.cause))
		}
	}
}

// needsSlotChange reports whether a global service lacks a slot on w, or has one that must go.
// A paused worker, and a down one until its eviction, keeps its slot but gets no new one.
func (s *service) needsSlotChange(w *worker) bool {
	admitted := s.config.placement.Admits(w.terms)
	if s.getSlot(w.index+1) == nil {
		return admitted && w.isSchedulable()
	}
	return !admitted || w.evicted || w.isDraining()
}

func (f *Fleet) toggleGlobalSlot(s *service, w *worker, cause *api.Cause) {
	if s.getSlot(w.index+1) == nil {
		f.placeGlobalSlot(s, w.index+1, slot{cause: cause})
	} else {
		f.removeSlot(s, w.index+1, cause)
	}
}

// reviewGlobalSlots adds and removes the slots of all global services on a worker that has changed.
func (f *Fleet) reviewGlobalSlots(w *worker, cause *api.Cause) {
	for index := range f.globalServices.All() {
		f.block.spent += slotReadCost
		if f.services.Get(index).needsSlotChange(w) {
			s := f.editService(index)
			f.toggleGlobalSlot(s, w, cause)
			f.enqueueService(s)
		}
	}
}

func (f *Fleet) fillGlobalSlots(s *service) {
	for f.hasBudget() {
		number, vacant := s.findFirstSlot(phaseVacant)
		if vacant == nil {
			return
		}
		f.placeGlobalSlot(s, number, *vacant)
	}
}

func (f *Fleet) placeGlobalSlot(s *service, number uint32, next slot) {
	if f.workers.Get(number-1).acceptsInSlot(s.config, number) {
		f.startTask(s, number, next, number-1)
		return
	}
	next.phase, next.cause = phaseUnplaced, deferCause(next.cause)
	f.writeSlot(s, number, &next)
}

// wakeGlobalSlots queues the unplaced slots that now fit on w.
func (f *Fleet) wakeGlobalSlots(w *worker) {
	for index := range f.globalServices.All() {
		s, number := f.services.Get(index), w.index+1
		if s.phaseCounts[phaseUnplaced] == 0 {
			continue
		}
		if sl := s.getSlot(number); sl != nil && sl.phase == phaseUnplaced && w.acceptsInSlot(s.config, number) {
			s = f.editService(index)
			f.writeSlot(s, number, sl.vacate(sl.cause))
			f.enqueueService(s)
		}
	}
}
