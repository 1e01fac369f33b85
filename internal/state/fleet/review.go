package fleet

import (
	"fmt"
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
		if !f.isLevel1() {
			f.emitEvent("worker.evicted", w.spec.GetName(), fmt.Sprintf("assigned tasks: %d", w.assignedCount))
		}
		f.reviewWorker(w, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.spec.GetName()})
	}
}

// reviewWorker brings the slots of a worker's tasks in line with its status. It depends only on that status,
// so one review covers any number of changes.
func (f *Fleet) reviewWorker(w *worker, cause *api.Cause) {
	f.block.spent += slotWriteCost + len(w.tasks)*slotReadCost
	f.reviewGlobalSlots(w, cause)
	for _, t := range slices.Clone(w.tasks) {
		t = f.updateLostFlag(w, t)
		switch s := f.findService(t.template.serviceID); {
		case t.isStopping():
			if w.isGivenUp() {
				f.releaseAwaitingSlot(t)
			}
		case !w.canAct() && !t.started:
			// cause may be a command, such as an activation, that only shares this review.
			f.expelTask(t, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.spec.GetName()}, api.EndReason_END_REASON_WORKER_UNAVAILABLE)
		case t.template.global:
		case w.relabeled && !s.config.placement.Admits(w.terms):
			f.reviewExcludedTask(w, t, cause)
		default:
			f.reviewTask(w, t, cause)
		}
	}
	if w.relabeled {
		f.matchWaitGroups(w)
	}
	next := w.workerStatus
	next.reviewCause, next.relabeled = nil, false
	if !w.isDraining() {
		next.drainCause = nil
	} else if w.drainCause == nil && !f.isLevel1() {
		next.drainCause = deferCause(cause)
	}
	f.setWorkerStatus(w, next)
	f.markFreed(w)
}

// updateLostFlag makes a task lost while its worker is down, and returns its current record.
func (f *Fleet) updateLostFlag(w *worker, t *task) *task {
	if f.isLevel1() {
		return t
	}
	t = f.findTask(t.id)
	if lost := w.down || !w.canAct() && t.isStopping(); t.lost != lost {
		t = f.setLostFlag(t, lost)
		f.wakeRollout(f.editServiceOf(t))
	}
	if sl := f.findService(t.template.serviceID).getSlot(t.slot); t.isServing() && sl.phase != phaseSteady {
		f.completeSlot(f.editServiceOf(t), t)
	}
	return t
}

func (f *Fleet) setLostFlag(t *task, lost bool) *task {
	next := *t
	next.lost = lost
	f.writeTask(t, &next)
	return &next
}

// reviewExcludedTask reviews a task on a worker that the current constraints no longer admit. If those of the task's
// own revision still do, replacing it is left to the rollout. Otherwise a serving task moves as in a drain.
func (f *Fleet) reviewExcludedTask(w *worker, t *task, cause *api.Cause) {
	switch s := f.editServiceOf(t); {
	case s.config.resolveRevision(t.revision).placement.Admits(w.terms):
		f.revisitSlot(s, t.slot, cause)
		f.reviewTask(w, t, cause)
	case t.isServing() && f.isExcluded(w, t):
		f.reviewTask(w, t, cause)
	default:
		f.expelTask(t, cause, api.EndReason_END_REASON_CONSTRAINT_VIOLATED)
	}
}

// isExcluded reports whether the replicated task t must move because neither the constraints of its own revision nor the
// current ones admit its worker w.
func (f *Fleet) isExcluded(w *worker, t *task) bool {
	c := f.findService(t.template.serviceID).config
	return !f.isLevel1() && !t.template.global && !c.placement.Admits(w.terms) && !c.resolveRevision(t.revision).placement.Admits(w.terms)
}

// reviewTask reviews an assigned task of a replicated service.
func (f *Fleet) reviewTask(w *worker, t *task, cause *api.Cause) {
	if f.isLevel1() && t.lost != w.evicted {
		f.setLostFlag(t, w.evicted)
	}
	s := f.findService(t.template.serviceID)
	current := s.getSlot(t.slot)
	next, reinstates, mustMove := *current, false, w.isDraining() || f.isExcluded(w, t)
	switch isCurrent := current.taskID == t.id; {
	case isCurrent && (w.evicted || mustMove) && (current.predecessorID != 0 || f.canMoveAtOnce(s, w, t)):
		// The task is not ready yet. Stopping it keeps a slot at two assigned tasks however often workers fail, and
		// keeps a task that never becomes ready from blocking a drain.
		f.stopTask(t.id, cause, reasonOfWorker)
		next = *current.vacate(cause)
		next.exempt, reinstates = w.evicted && !f.canReinstate(&next), !s.rollout.waitsFor(&next) && f.shouldReinstate(s, &next)
	case isCurrent && w.evicted:
		// The task stays assigned, so that it keeps running if its worker returns before the replacement is ready.
		next = *current.demote(cause)
		next.exempt = true
	case isCurrent && mustMove && current.phase != phaseDisplaced:
		next.phase, next.cause = phaseDisplaced, cause
	case isCurrent && !mustMove && current.phase == phaseDisplaced:
		next = *current.settle()
	case !isCurrent && w.evicted && current.phase == phaseFinished:
		next = *current.vacate(cause)
	case !isCurrent && w.evicted && (current.moving || current.phase == phaseVacant && !current.exempt && !f.isLevel1()):
		next.moving, next.exempt = false, current.phase == phaseVacant
	case !isCurrent && f.shouldReinstate(s, current):
		reinstates = true
	default:
		return
	}
	s = f.editServiceOf(t)
	if reinstates {
		next = *f.reinstate(&next)
	}
	f.writeSlot(s, t.slot, &next)
	if reinstates && !f.isLevel1() && f.isOutdated(s, next.taskID) {
		f.revisitSlot(s, t.slot, cause)
	}
	f.scheduleService(s, cause)
}

// canMoveAtOnce reports whether t, on the draining worker w, is unready and has another worker to go to.
func (f *Fleet) canMoveAtOnce(s *service, w *worker, t *task) bool {
	return !f.isLevel1() && !w.down && !t.isReady() && f.findWorker(s, s.getSlotRevision(s.getSlot(t.slot)), t.slot) != nil
}

// shouldReinstate reports whether the predecessor of a slot becomes its task again, because the reason for its move has
// ended. An outdated one does too if no replacement has been placed; a rollout then replaces it as the policy says.
func (f *Fleet) shouldReinstate(s *service, sl *slot) bool {
	isUnplacedMove := sl.phase == phaseVacant && (sl.exempt || !s.rollout.waitsFor(sl)) && !s.removed && !f.isLevel1()
	return f.canReinstate(sl) && (isUnplacedMove || !f.isOutdated(s, sl.predecessorID))
}

// expelTask stops an assigned task at once, without waiting for a replacement.
func (f *Fleet) expelTask(t *task, cause *api.Cause, reason api.EndReason) {
	s := f.editServiceOf(t)
	f.stopTask(t.id, cause, reason)
	if current := s.getSlot(t.slot); current.taskID == t.id {
		next := current.vacate(cause)
		next.exempt = !f.canReinstate(next)
		f.writeSlot(s, t.slot, next)
	} else {
		f.dropPredecessor(s, t.slot)
	}
	f.scheduleService(s, cause)
}
