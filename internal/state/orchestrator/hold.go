package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A stop-first update of containers pulls before it stops. The old task stays assigned, as the slot's predecessor, while
// the new one is held: its worker prepares it and does not start it. The old task thus stays an endpoint during the pull,
// and a pull that fails costs no replica.

// pullsBeforeStop reports whether the rollout keeps the task with id until its successor is prepared.
func (c *rolloutController) pullsBeforeStop(s *store.Service, id uint64) bool {
	t, r := c.store.FindTask(id), s.Config.ParsedRevision
	if !t.IsServing() || !c.tasks.holdsSuccessor(s, id, r) {
		return false
	}
	needsPull := r.Template.Spec.GetImage() != t.Template.Spec.GetImage() || r.Template.Spec.GetUnresolvedImage()
	return needsPull && (c.findWorkerToHoldOn(s, id, r) != nil || !hasUnplacedReplicas(s) && c.findWorkerForUpdate(s, t.Slot) != nil)
}

// hasUnplacedReplicas reports whether a task that is held on another worker than its predecessor's may take the room of a
// replica. A hold begins and ends by this one condition, or else it could be discarded and repeated without end.
func hasUnplacedReplicas(s *store.Service) bool {
	// s.blocked does not cover the replicas that the scheduler has not tried yet.
	return s.Blocked || s.GetMissingCount() > 0
}

// findWorkerToHoldOn returns the predecessor's own worker if a task of r is held, and fits there once the predecessor has
// stopped. Otherwise it returns nil.
func (c *rolloutController) findWorkerToHoldOn(s *store.Service, predecessorID uint64, r *store.ParsedRevision) *store.Worker {
	if !c.tasks.holdsSuccessor(s, predecessorID, r) {
		return nil
	}
	w := c.store.GetWorkerOf(predecessorID)
	if !c.scheduler.AcceptsInSlot(w.CopyWithoutTask(predecessorID), r, c.store.FindTask(predecessorID).Slot) ||
		len(w.Tasks) >= store.MaxWorkerTasks || w.Free.SpecKiB < r.Template.Demand.SpecKiB {
		return nil
	}
	return w
}

// holdBesidePredecessor starts the held task of a vacant slot on its predecessor's worker, and reports whether it could.
func (c *rolloutController) holdBesidePredecessor(s *store.Service, number uint32, vacant *store.Slot) bool {
	w := c.findWorkerToHoldOn(s, vacant.PredecessorID, s.GetSlotRevision(vacant))
	if w != nil {
		c.tasks.startTask(s, number, *vacant, w.Index)
	}
	return w != nil
}

// endHolds continues the slots whose held task has been prepared, once all status updates and commands of the block are
// known.
func (c *rolloutController) endHolds() {
	for _, id := range c.preparedTasks {
		if t := c.store.FindTask(id); t != nil && t.Held && !t.IsStopping() && !c.store.FindService(t.Template.ServiceID).Removed {
			c.endHold(c.store.EditServiceOf(t), t)
		}
	}
}

func (c *rolloutController) endHold(s *store.Service, t *store.Task) {
	current, cause := s.GetSlot(t.Slot), store.DeferCause(cmp.Or(s.Rollout.Cause, t.Cause))
	predecessor, vacant := c.store.FindTask(current.PredecessorID), current.Vacate(cause)
	c.revisions.recordProgress(s, current, false)
	c.store.Queues.Enqueue(s)
	switch {
	case predecessor == nil:
		c.releaseTask(t)
	case predecessor.ID == t.ID:
		// The held task is itself being moved.
		c.tasks.stopTaskImmediately(t, cause, reasonOfWorker)
	case predecessor.IsServing() && c.tasks.canReinstate(vacant) && !c.canStopPredecessor(s, current):
		// The service has changed during the pull. The rollout takes the slot again when it may.
		c.tasks.stopTask(t.ID, cause, reasonCanceled)
		s.Rollout.BatchRemaining += uint32(store.CountIf(s.Rollout.WaitsFor(current) && s.Rollout.BatchRemaining < spec.GetBatchSize(s.GetRolloutPolicy())))
		c.store.WriteSlot(s, t.Slot, c.tasks.reinstate(vacant))
		c.revisions.revisitSlot(s, t.Slot, cause)
	case store.GetWorkerIndex(predecessor.ID) == store.GetWorkerIndex(t.ID):
		// The worker starts a task only after the previous one of its slot has exited.
		c.tasks.stopTask(predecessor.ID, cause, reasonUpdated)
		c.releaseTask(t)
		c.tasks.dropPredecessor(s, t.Slot)
	case c.tasks.canReinstate(vacant):
		// Another worker cannot wait for that exit. The slot's next task finds the image where t was.
		c.tasks.stopTask(predecessor.ID, cause, reasonUpdated)
		c.tasks.stopTask(t.ID, cause, reasonCanceled)
		c.store.WriteSlot(s, t.Slot, &store.Slot{
			Phase: store.PhaseAwaitingExit, PredecessorID: predecessor.ID, Cause: cause, Revision: current.Revision, Rollout: current.Rollout,
		})
	default:
		// The predecessor has to leave its worker, so it runs until t is ready, as in any move.
		c.releaseTask(t)
	}
}

// canStopPredecessor repeats the checks with which the rollout took a slot, without counting that slot as unready.
func (c *rolloutController) canStopPredecessor(s *store.Service, sl *store.Slot) bool {
	// On another worker, the held task may have taken the room of a pending replica, which would then not count as unready.
	mayDisplace := hasUnplacedReplicas(s) && store.GetWorkerIndex(sl.TaskID) != store.GetWorkerIndex(sl.PredecessorID)
	return !mayDisplace && s.Rollout.IsActive() && s.Rollout.WaitsFor(sl) && c.findUnreadyOutdatedSlot(s) == 0 && c.canStopReadyTask(s, 1)
}

func (c *rolloutController) releaseTask(t *store.Task) {
	released := *t
	released.Held = false
	c.store.WriteTask(t, &released)
	c.store.MarkAssignmentChanged(c.store.EditWorker(store.GetWorkerIndex(t.ID)))
}
