package fleet

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// creditPerEviction is the price of one eviction in Fleet.evictionCredit.
const creditPerEviction = 1000

// reviewChangedWorkers reviews the workers that this block's commands changed, and then those of earlier blocks.
func (f *Fleet) reviewChangedWorkers() {
	f.block.limit = f.block.spent + f.block.budget.review + f.block.commandCount*f.block.budget.reviewPerCommand
	for _, index := range f.block.foregroundWorkers {
		if f.hasBudget() && f.unreviewed.Has(index) {
			f.reviewWorker(f.editWorker(index), f.workers.Get(index).reviewCause)
		}
	}
	for len(f.unreviewed) > 0 && f.hasBudget() {
		w := f.editWorker(f.unreviewed[0].First())
		f.reviewWorker(w, w.reviewCause)
	}
}

func (f *Fleet) refillEvictionCredit(elapsedMs int64) {
	perSecond := int64(max(minEvictionRate, f.workers.Len()/evictionRateDivisor))
	f.evictionCredit = min(f.evictionCredit+elapsedMs*perSecond, perSecond*creditPerEviction)
}

// areEvictionsPaused reports whether so many workers are down that the fault is more likely in the network or the
// managers. Workers that are down and drained do not count.
func (f *Fleet) areEvictionsPaused() bool {
	down := f.totals.downWorkers - f.totals.drainedDownWorkers
	total := f.workers.Len() - f.totals.drainedDownWorkers
	return down >= minPauseWorkers && 2*down > total || down > 1 && down == total && !f.isLevel1()
}

// findEvictableWorker returns the worker that has been down longest, or nil if none may be evicted now.
func (f *Fleet) findEvictableWorker() *worker {
	_, index, found := f.evictionQueue.Seek(uint64(f.getFirstUnaffectedClockMs()) << workerIndexBits)
	if !found || f.evictionCredit < creditPerEviction || f.areEvictionsPaused() {
		return nil
	}
	if w := f.workers.Get(index); w.evictionClockMs <= f.clockMs {
		return w
	}
	return nil
}

func (f *Fleet) evictWorkers() {
	f.block.limit = f.block.spent + f.block.budget.eviction
	for w := f.findEvictableWorker(); w != nil && f.hasBudget(); w = f.findEvictableWorker() {
		f.evictionCredit -= creditPerEviction
		f.evictionQueue.Delete(w.getEvictionKey())
		w = f.editWorker(w.index)
		w.evicted = true
		f.reviewWorker(w, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.spec.GetName()})
	}
}

// reviewWorker brings the slots of a worker's tasks in line with its status. It depends only on that status,
// so one review covers any number of changes.
func (f *Fleet) reviewWorker(w *worker, cause *api.Cause) {
	f.block.spent += slotWriteCost + len(w.tasks)*slotReadCost
	f.reviewGlobalSlots(w, cause)
	for _, t := range slices.Clone(w.tasks) {
		switch s := f.findService(t.template.serviceID); {
		case t.isStopping():
			if w.evicted {
				f.releaseAwaitingSlot(t)
			}
		case t.template.global:
		case w.relabeled && !s.config.placement.Admits(w.terms):
			f.expelTask(t, cause)
		default:
			f.reviewTask(w, t, cause)
		}
	}
	if w.relabeled {
		f.matchWaitGroups(w)
	}
	next := w.workerStatus
	next.reviewCause, next.relabeled = nil, false
	f.setWorkerStatus(w, next)
	f.markFreed(w)
}

// reviewTask reviews an assigned task of a replicated service.
func (f *Fleet) reviewTask(w *worker, t *task, cause *api.Cause) {
	if t.lost != w.evicted {
		next := *t
		next.lost = w.evicted
		f.writeTask(t, &next)
	}
	s := f.findService(t.template.serviceID)
	current := s.getSlot(t.slot)
	var next *slot
	switch isCurrent := current.taskID == t.id; {
	case isCurrent && current.predecessorID != 0 && (w.evicted || w.isDraining()):
		// The task is not ready yet. Stopping it keeps a slot at two assigned tasks however often workers fail.
		f.stopTask(t.id, cause)
		if next = current.vacate(cause); !s.rollout.waitsFor(next) && f.canReinstate(s, next) {
			next = next.reinstate()
		}
	case isCurrent && w.evicted:
		// The task stays assigned, so that it keeps running if its worker returns before the replacement is ready.
		next = current.demote(cause)
	case isCurrent && w.isDraining() && current.phase != phaseDisplaced:
		displaced := *current
		displaced.phase, displaced.cause = phaseDisplaced, cause
		next = &displaced
	case isCurrent && !w.isDraining() && current.phase == phaseDisplaced:
		next = current.settle()
	case !isCurrent && w.evicted && current.phase == phaseFinished:
		next = current.vacate(cause)
	case !isCurrent && w.evicted && current.moving:
		released := *current
		released.moving = false
		next = &released
	case !isCurrent && f.canReinstate(s, current):
		next = current.reinstate()
	default:
		return
	}
	s = f.editServiceOf(t)
	f.writeSlot(s, t.slot, next)
	f.scheduleService(s, cause)
}

// expelTask stops an assigned task at once, without waiting for a replacement.
func (f *Fleet) expelTask(t *task, cause *api.Cause) {
	s := f.editServiceOf(t)
	f.stopTask(t.id, cause)
	if current := s.getSlot(t.slot); current.taskID == t.id {
		f.writeSlot(s, t.slot, current.vacate(cause))
	} else {
		f.dropPredecessor(s, t.slot)
	}
	f.scheduleService(s, cause)
}
