package fleet

import (
	"slices"

	"github.com/quorate/quorate/api"
)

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
		if f.needsSlotChange(s, w) {
			f.toggleGlobalSlot(s, w, s.scan.cause)
		} else if sl := s.getSlot(index + 1); sl != nil && sl.phase == phaseUnplaced {
			f.placeGlobalSlot(s, index+1, *sl.vacate(s.scan.cause))
		}
	}
}

// needsSlotChange reports whether a global service lacks a slot on w, or has one that must go.
// A paused worker, and a down one until its eviction, keeps its slot but gets no new one. A finished slot outlasts a
// drain or an eviction, so that its task does not run again when the worker returns.
func (f *Fleet) needsSlotChange(s *service, w *worker) bool {
	admitted, sl := s.config.placement.Admits(w.terms), s.getSlot(w.index+1)
	if sl == nil {
		return admitted && w.isSchedulable()
	}
	isFinished := sl.phase == phaseFinished && sl.predecessorID == 0 && !f.isLevel1()
	return !admitted || !isFinished && f.releasesGlobalSlots(w)
}

// releasesGlobalSlots reports whether the global tasks of w must stop. On a draining worker they serve the other tasks,
// as a log shipper does, until the last of those has exited.
func (f *Fleet) releasesGlobalSlots(w *worker) bool {
	return w.evicted || w.isDraining() && (f.isLevel1() || !slices.ContainsFunc(w.tasks, func(t *task) bool { return !t.template.global }))
}

// finishDrains stops the global tasks of each draining worker whose last other task has just exited.
func (f *Fleet) finishDrains() {
	for _, index := range f.block.freedWorkers {
		if w := f.workers.Get(index); w != nil && w.drainCause != nil && f.releasesGlobalSlots(w) {
			f.reviewGlobalSlots(w, w.drainCause)
		}
	}
}

func (f *Fleet) toggleGlobalSlot(s *service, w *worker, cause *api.Cause) {
	if s.getSlot(w.index+1) == nil {
		f.placeGlobalSlot(s, w.index+1, slot{cause: cause, revision: s.getNewSlotRevision().revision})
	} else {
		f.removeSlot(s, w.index+1, cause, reasonOfWorker)
	}
}

// reviewGlobalSlots adds and removes the slots of all global services on a worker that has changed.
func (f *Fleet) reviewGlobalSlots(w *worker, cause *api.Cause) {
	for index := range f.globalServices.All() {
		f.block.spent += slotReadCost
		if f.needsSlotChange(f.services.Get(index), f.workers.Get(w.index)) {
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

// getGlobalSlotRevision returns the revision that sl starts on w: the current one if only that admits w.
func (s *service) getGlobalSlotRevision(sl *slot, w *worker) *parsedRevision {
	if r := s.getSlotRevision(sl); r.placement.Admits(w.terms) {
		return r
	}
	return s.config.parsedRevision
}

func (f *Fleet) placeGlobalSlot(s *service, number uint32, next slot) {
	if f.holdBesidePredecessor(s, number, &next) {
		return
	}
	w := f.workers.Get(number - 1)
	switch r := s.getGlobalSlotRevision(&next, w); {
	case f.acceptsInSlot(w, r, number):
		next.revision = r.revision
		f.startTask(s, number, next, w.index)
	case f.releasesGlobalSlots(w) && !f.isLevel1():
		f.removeSlotAndSchedule(s, number, deferCause(next.cause))
	default:
		next.phase, next.cause = phaseUnplaced, deferCause(next.cause)
		if f.writeSlot(s, number, &next); next.exempt && s.rollout.waitsFor(&next) {
			f.enqueueService(s)
		}
	}
}

// wakeGlobalSlots queues the unplaced slots that now fit on w.
func (f *Fleet) wakeGlobalSlots(w *worker) {
	for index := range f.globalServices.All() {
		s, number := f.services.Get(index), w.index+1
		if s.phaseCounts[phaseUnplaced] == 0 {
			continue
		}
		if sl := s.getSlot(number); sl != nil && sl.phase == phaseUnplaced && f.acceptsInSlot(w, s.getGlobalSlotRevision(sl, w), number) {
			s = f.editService(index)
			f.writeSlot(s, number, sl.vacate(sl.cause))
			f.enqueueService(s)
		}
	}
}
