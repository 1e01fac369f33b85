package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/state/spec"
)

// A stop-first update of containers pulls before it stops. The old task stays assigned, as the slot's predecessor, while
// the new one is held: its worker prepares it and does not start it. The old task thus stays an endpoint during the pull,
// and a pull that fails costs no replica.

// holdsSuccessor reports whether a new task of r is held beside the task with predecessorID, which may be 0.
func (f *Fleet) holdsSuccessor(s *service, predecessorID uint64, r *parsedRevision) bool {
	if predecessorID == 0 || !r.template.spec.IsContainer() || s.getRolloutPolicy().GetStartFirst() {
		return false
	}
	predecessor := f.findTask(predecessorID)
	return !predecessor.isStopping() && !predecessor.template.runsLike(r.template)
}

// pullsBeforeStop reports whether the rollout keeps the task with id until its successor is prepared.
func (f *Fleet) pullsBeforeStop(s *service, id uint64) bool {
	t, r := f.findTask(id), s.config.parsedRevision
	if !t.isServing() || !f.holdsSuccessor(s, id, r) {
		return false
	}
	needsPull := r.template.spec.GetImage() != t.template.spec.GetImage() || r.template.spec.GetUnresolvedImage()
	return needsPull && (f.findWorkerToHoldOn(s, id, r) != nil || !s.hasUnplacedReplicas() && f.findWorkerForUpdate(s, t.slot) != nil)
}

// hasUnplacedReplicas reports whether a task that is held on another worker than its predecessor's may take the room of a
// replica. A hold begins and ends by this one condition, or else it could be discarded and repeated without end.
func (s *service) hasUnplacedReplicas() bool {
	// s.blocked does not cover the replicas that the scheduler has not tried yet.
	return s.blocked || s.getMissingCount() > 0
}

// findWorkerToHoldOn returns the predecessor's own worker if a task of r is held, and fits there once the predecessor has
// stopped. Otherwise it returns nil.
func (f *Fleet) findWorkerToHoldOn(s *service, predecessorID uint64, r *parsedRevision) *worker {
	if !f.holdsSuccessor(s, predecessorID, r) {
		return nil
	}
	w := f.workers.Get(getWorkerIndex(predecessorID))
	if !f.acceptsInSlot(w.copyWithoutTask(predecessorID), r, f.findTask(predecessorID).slot) ||
		len(w.tasks) >= MaxWorkerTasks || w.free.specKiB < r.template.demand.specKiB {
		return nil
	}
	return w
}

// findInSlot returns the assigned container on w in the slot of t that is held, or the one that is not. It may be nil.
func (w *worker) findInSlot(t *task, held bool) *task {
	for _, other := range w.tasks {
		if other.slot == t.slot && other.template.serviceID == t.template.serviceID && other.held == held && !other.isStopping() &&
			other.template.spec.IsContainer() {
			return other
		}
	}
	return nil
}

// getSharedDemand returns what a held task and its predecessor in the slot of t would reserve twice on w. They never run
// together, so a hold takes no room from other tasks.
func (w *worker) getSharedDemand(t *task) resources {
	if !t.template.spec.IsContainer() {
		return resources{}
	}
	held, predecessor := w.findInSlot(t, true), w.findInSlot(t, false)
	if held == nil || predecessor == nil {
		return resources{}
	}
	first, second := held.template.demand, predecessor.template.demand
	return resources{cpuMillis: min(first.cpuMillis, second.cpuMillis), memoryMiB: min(first.memoryMiB, second.memoryMiB)}
}

// copyWithoutTask returns a worker for checks of its capacity.
func (w *worker) copyWithoutTask(id uint64) *worker {
	remaining := *w
	remaining.tasks = slices.Clone(w.tasks)
	remaining.deleteTask(id)
	remaining.reserveResources(w.tasks[w.findTaskPosition(id)].template.demand, -1)
	return &remaining
}

// holdBesidePredecessor starts the held task of a vacant slot on its predecessor's worker, and reports whether it could.
func (f *Fleet) holdBesidePredecessor(s *service, number uint32, vacant *slot) bool {
	w := f.findWorkerToHoldOn(s, vacant.predecessorID, s.getSlotRevision(vacant))
	if w != nil {
		f.startTask(s, number, *vacant, w.index)
	}
	return w != nil
}

// endHolds continues the slots whose held task has been prepared, once all status updates and commands of the block are known.
func (f *Fleet) endHolds() {
	for _, id := range f.block.preparedTasks {
		if t := f.findTask(id); t != nil && t.held && !t.isStopping() && !f.findService(t.template.serviceID).removed {
			f.endHold(f.editServiceOf(t), t)
		}
	}
}

func (f *Fleet) endHold(s *service, t *task) {
	current, cause := s.getSlot(t.slot), deferCause(cmp.Or(s.rollout.cause, t.cause))
	predecessor, vacant := f.findTask(current.predecessorID), current.vacate(cause)
	f.recordProgress(s, current, false)
	f.enqueueService(s)
	switch {
	case predecessor == nil:
		f.releaseTask(t)
	case predecessor.id == t.id:
		// The held task is itself being moved.
		f.expelTask(t, cause, reasonOfWorker)
	case predecessor.isServing() && f.canReinstate(vacant) && !f.canStopPredecessor(s, current):
		// The service has changed during the pull. The rollout takes the slot again when it may.
		f.stopTask(t.id, cause, reasonCanceled)
		s.rollout.batchRemaining += uint32(countIf(s.rollout.waitsFor(current) && s.rollout.batchRemaining < spec.GetBatchSize(s.getRolloutPolicy())))
		f.writeSlot(s, t.slot, f.reinstate(vacant))
		f.revisitSlot(s, t.slot, cause)
	case getWorkerIndex(predecessor.id) == getWorkerIndex(t.id):
		// The worker starts a task only after the previous one of its slot has exited.
		f.stopTask(predecessor.id, cause, reasonUpdated)
		f.releaseTask(t)
		f.dropPredecessor(s, t.slot)
	case f.canReinstate(vacant):
		// Another worker cannot wait for that exit. The slot's next task finds the image where t was.
		f.stopTask(predecessor.id, cause, reasonUpdated)
		f.stopTask(t.id, cause, reasonCanceled)
		f.writeSlot(s, t.slot, &slot{
			phase: phaseAwaitingExit, predecessorID: predecessor.id, cause: cause, revision: current.revision, rollout: current.rollout,
		})
	default:
		// The predecessor has to leave its worker, so it runs until t is ready, as in any move.
		f.releaseTask(t)
	}
}

// canStopPredecessor repeats the checks with which the rollout took a slot, without counting that slot as unready.
func (f *Fleet) canStopPredecessor(s *service, sl *slot) bool {
	// On another worker, the held task may have taken the room of a pending replica, which would then not count as unready.
	mayDisplace := s.hasUnplacedReplicas() && getWorkerIndex(sl.taskID) != getWorkerIndex(sl.predecessorID)
	return !mayDisplace && s.rollout.isActive() && s.rollout.waitsFor(sl) && f.findUnreadyOutdatedSlot(s) == 0 && f.canStopReadyTask(s, 1)
}

func (f *Fleet) releaseTask(t *task) {
	released := *t
	released.held = false
	f.writeTask(t, &released)
	f.markAssignmentChanged(f.editWorker(getWorkerIndex(t.id)))
}
