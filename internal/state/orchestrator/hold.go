package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A stop-first update of containers pulls before it stops. The old task stays assigned, as the slot's predecessor, while
// the new one is held: its worker prepares it and does not start it. The old task thus stays an endpoint during the pull,
// and a pull that fails costs no replica. A move that has to stop first holds the new task in the same way. If the two
// are on different workers, the new one stays held until the exit of the old one is confirmed.

// startsFirst reports whether the rollout of s starts a task before it stops the old one.
func (c *rolloutController) startsFirst(s *store.Service) bool {
	return s.GetRolloutPolicy().GetStartFirst() && !isExclusive(c.store, s.Config.Template)
}

// pullsBeforeStop reports whether the rollout keeps the task with id until its successor is prepared.
func (c *rolloutController) pullsBeforeStop(s *store.Service, id uint64) bool {
	t, r := c.store.FindTask(id), s.Config.ParsedRevision
	if c.store.UsesData(t) && !t.IsStopping() && !c.store.GetWorkerOf(id).CanAct() {
		// Nothing can replace the task before its worker returns.
		return true
	}
	mayServe := t.IsServing() || c.isRestartingWithData(t)
	if mayServe && c.scheduler.FindAffinity(r, t.Slot).AwaitsOthers() {
		return !c.isInWaitCycle(t)
	}
	if !mayServe || !r.Template.IsContainer {
		return false
	}
	if !c.tasks.holdsSuccessor(s, id, r) {
		return c.rules.movesAsInDrain(s, t)
	}
	if c.findWorkerToHoldOn(s, id, r) != nil {
		return hasNewImage(r, t)
	}
	return c.rules.gainsNothingByStop(s, t) || c.rules.canHoldOnOtherWorker(s, t)
}

// hasNewImage reports whether the worker of t may lack the image of r.
func hasNewImage(r *store.ParsedRevision, t *store.Task) bool {
	return r.Template.Spec.GetImage() != t.Template.Spec.GetImage() || r.Template.Spec.GetUnresolvedImage()
}

// movesAsInDrain reports whether t serves until its successor is ready although the rollout is stop-first. That holds if its
// worker has lost a label.
func (c currentRolloutRules) movesAsInDrain(s *store.Service, t *store.Task) bool {
	return !c.startsFirst(s) && c.tasks.rules.isExcluded(c.store.GetWorkerOf(t.ID), t)
}

// canHoldOnOtherWorker reports whether the successor of t, which does not fit in its place, can be prepared elsewhere.
func (c currentRolloutRules) canHoldOnOtherWorker(s *store.Service, t *store.Task) bool {
	return !hasUnplacedReplicas(s) && c.findWorkerForUpdate(s, t.Slot) != nil
}

// maxWaitCycleLength bounds the number of slots that isInWaitCycle visits.
const maxWaitCycleLength = 16

// isInWaitCycle reports whether the successor of t waits, through other slots, for the exit of t itself, as when two
// services exchange their volumes. Only the stop of t ends that wait.
func (c *rolloutController) isInWaitCycle(t *store.Task) bool {
	current := t
	for range maxWaitCycleLength {
		s := c.store.FindService(current.Template.ServiceID)
		if s.Removed || s.GetSlot(current.Slot) == nil || current.IsStopping() {
			return false
		}
		affinity := c.scheduler.FindAffinity(s.Config.ParsedRevision, current.Slot)
		if current = affinity.Blocker; current == nil || !affinity.AwaitsOthers() {
			return false
		}
		if current.ID == t.ID {
			return true
		}
	}
	return false
}

// gainsNothingByStop reports whether the stop of t, whose worker does not take its successor, would leave that successor
// without a worker all the same. t then keeps running for as long as the update has to wait.
func (c currentRolloutRules) gainsNothingByStop(s *store.Service, t *store.Task) bool {
	return !c.acceptsInPlaceOf(t, s.Config.ParsedRevision)
}

// acceptsInPlaceOf reports whether the worker of t would take a task of r in the slot of t, once t has exited.
func (c *rolloutController) acceptsInPlaceOf(t *store.Task, r *store.ParsedRevision) bool {
	return c.scheduler.AcceptsInSlot(c.store.GetWorkerOf(t.ID).CopyWithoutTask(t.ID), r, t.Slot)
}

// hasUnplacedReplicas reports whether a task that is held on another worker than its predecessor's may take the room of a
// replica. A hold begins and ends by this one condition, or else it could be discarded and repeated without end.
func hasUnplacedReplicas(s *store.Service) bool {
	// s.blocked does not cover the replicas that the scheduler has not tried yet.
	return s.Blocked || s.GetMissingCount() > 0
}

// yieldsToMissingReplicas reports whether missing replicas are placed before the vacant slot, whose predecessor still
// serves. A missing replica that fits counts as unready in canStopPredecessor, so a hold that took its capacity could be
// canceled and repeated without end.
func (c currentRolloutRules) yieldsToMissingReplicas(s *store.Service, vacant store.Slot) bool {
	if !s.Rollout.WaitsFor(&vacant) || !c.tasks.canReinstate(&vacant) {
		return false
	}
	r, id := s.GetSlotRevision(&vacant), vacant.PredecessorID
	return c.store.FindTask(id).IsServing() && c.tasks.holdsSuccessor(s, id, r) && c.findWorkerToHoldOn(s, id, r) == nil
}

// findWorkerToHoldOn returns the predecessor's own worker if a task of r is held, and fits there once the predecessor has
// stopped. Otherwise it returns nil.
func (c *rolloutController) findWorkerToHoldOn(s *store.Service, predecessorID uint64, r *store.ParsedRevision) *store.Worker {
	if !c.tasks.holdsSuccessor(s, predecessorID, r) {
		return nil
	}
	w := c.store.GetWorkerOf(predecessorID)
	if !c.acceptsInPlaceOf(c.store.FindTask(predecessorID), r) || !c.hasRoomBeside(w, r.Template) {
		return nil
	}
	return w
}

// hasRoomBeside checks what a task of template needs while the one that it replaces is still on w, and acceptsInPlaceOf therefore misses.
func (c *rolloutController) hasRoomBeside(w *store.Worker, template *store.Template) bool {
	lacksAddress := w.Tasks.Len() >= store.HostNumberCount && store.NeedsAddress(template.Spec) && !c.store.IsBelowLevel6()
	return w.Tasks.Len() < store.MaxWorkerTasks && w.Free.SpecKiB >= template.Demand.SpecKiB && !lacksAddress
}

// holdBesidePredecessor starts the held task of a vacant slot on its predecessor's worker, and reports whether it could.
func (c *rolloutController) holdBesidePredecessor(s *store.Service, number uint32, vacant *store.Slot) bool {
	w := c.findWorkerToHoldOn(s, vacant.PredecessorID, s.GetSlotRevision(vacant))
	if w != nil {
		c.startSuccessor(s, number, *vacant, w.Index)
	}
	return w != nil
}

// startSuccessor is taskController.startTask for a slot that has had a task. A simulated task has nothing to prepare, so
// its hold ends at once.
func (c *rolloutController) startSuccessor(s *store.Service, number uint32, next store.Slot, workerIndex uint32) {
	if c.tasks.awaitLastTask(s, number, next, workerIndex) {
		return
	}
	c.tasks.startTask(s, number, next, workerIndex)
	if next.PredecessorID == 0 {
		return
	}
	if t := c.store.FindTask(s.GetSlot(number).TaskID); t.Held && !t.Template.IsContainer {
		c.endHold(s, t)
	}
}

// endHolds continues the slots whose held task has been prepared, once all status updates and commands of the block are
// known.
func (c *rolloutController) endHolds() {
	for _, id := range c.work.preparedTasks {
		if t := c.store.FindTask(id); t != nil && t.Held && !t.IsStopping() && !c.store.FindService(t.Template.ServiceID).Removed {
			c.endHold(c.store.EditServiceOf(t), t)
		}
	}
}

func (c *rolloutController) endHold(s *store.Service, t *store.Task) {
	current, cause := s.GetSlot(t.Slot), store.DeferCause(cmp.Or(s.Rollout.Cause, t.Cause))
	if current.AwaitedTaskID != 0 {
		return
	}
	predecessor := c.store.FindTask(current.PredecessorID)
	affinity := c.scheduler.FindAffinity(s.GetSlotRevision(current), t.Slot)
	sharesWorker := predecessor != nil && store.GetWorkerIndex(predecessor.ID) == store.GetWorkerIndex(t.ID)
	mustStopFirst := predecessor != nil && c.tasks.mustStopFirst(s, t.Template)
	isMove := (current.Moving || statesStopFirst(s)) && mustStopFirst && !s.Rollout.WaitsFor(current)
	if isMove {
		cause = store.DeferCause(t.Cause)
	}
	vacant := current.Vacate(cause)
	c.revisions.rules.recordProgress(s, *current, false)
	c.store.Queues.Enqueue(s)
	switch {
	case current.PredecessorID == t.ID:
		// The held task is itself being moved.
		c.tasks.stopTaskImmediately(t, cause, reasonOfWorker)
	case !affinity.Permits(c.store.GetWorkerOf(t.ID)):
		// An earlier task may still be running elsewhere, or has left its data there.
		c.tasks.stopTask(t.ID, cause, reasonCanceled)
		c.store.WriteSlot(s, t.Slot, vacant)
	case predecessor == nil:
		c.releaseTask(t)
	case isMove && c.tasks.canReinstate(vacant) && (sharesWorker || !current.Moving || s.Scan.Cause == nil), c.mustKeepPredecessor(s, current, isMove):
		// The reason for the move has ended during the pull, or the predecessor may no longer stop.
		c.tasks.stopTask(t.ID, cause, reasonCanceled)
		c.returnToBatch(s, current)
		next := c.tasks.reinstate(vacant)
		if !c.tasks.canReinstate(vacant) {
			next.Phase, next.Cause = store.PhaseDisplaced, cause
		}
		c.store.WriteSlot(s, t.Slot, next)
		if c.tasks.isOutdated(s, predecessor.ID) {
			c.revisions.rules.revisitSlot(s, t.Slot, cause)
		}
	case !isMove && predecessor.IsServing() && c.tasks.canReinstate(vacant) && !c.canStopPredecessor(s, current):
		// The service has changed during the pull. The rollout takes the slot again when it may.
		c.tasks.stopTask(t.ID, cause, reasonCanceled)
		c.returnToBatch(s, current)
		c.store.WriteSlot(s, t.Slot, c.tasks.reinstate(vacant))
		c.revisions.rules.revisitSlot(s, t.Slot, cause)
	case sharesWorker:
		// The worker starts a task only after the previous one of its slot has exited.
		c.tasks.stopTask(predecessor.ID, cause, reasonUpdated)
		c.releaseTask(t)
		c.tasks.dropPredecessor(s, t.Slot)
	case c.tasks.canReinstate(vacant) || mustStopFirst:
		c.rules.stopRemotePredecessor(s, t, cause)
	default:
		// The predecessor has to leave its worker, so it runs until t is ready, as in any move.
		c.releaseTask(t)
	}
}

// returnToBatch lets the batch take another slot in place of sl, if sl belongs to it.
func (c *rolloutController) returnToBatch(s *store.Service, sl *store.Slot) {
	s.Rollout.BatchRemaining += uint32(store.CountIf(s.Rollout.WaitsFor(sl) && s.Rollout.BatchRemaining < spec.GetBatchSize(s.GetRolloutPolicy())))
}

// mustKeepPredecessor reports whether the predecessor of sl, whose task is prepared, may not stop for a move. If it has to leave its
// worker during an update, the parallelism of that may still permit the stop.
func (c *rolloutController) mustKeepPredecessor(s *store.Service, sl *store.Slot, isMove bool) bool {
	predecessor := c.store.FindTask(sl.PredecessorID)
	if !predecessor.IsServing() || c.tasks.mayStopForMove(s, predecessor, store.StopForDrain) {
		return false
	}
	return isMove || !c.store.IsBelowLevel6() && !c.tasks.canReinstate(sl.Vacate(nil)) && (c.store.IsAwaitingStatus() || !c.canStopReadyTask(s, 1))
}

// stopRemotePredecessor stops the predecessor of the held task t, which is on another worker. The worker of t cannot wait for
// that exit, so t stays held until the exit is confirmed.
func (c currentRolloutRules) stopRemotePredecessor(s *store.Service, t *store.Task, cause *api.Cause) {
	next := *s.GetSlot(t.Slot)
	predecessor := c.store.FindTask(next.PredecessorID)
	c.tasks.stopTask(predecessor.ID, cause, getReplacementReason(t))
	next.PredecessorID, next.AwaitedTaskID = 0, predecessor.ID
	c.store.WriteSlot(s, t.Slot, next.Settle())
	if c.store.IsEvictedOrBypassed(c.store.GetWorkerOf(predecessor.ID)) {
		c.tasks.releaseAwaitingSlot(predecessor)
		c.endHold(s, t)
	}
}

// canStopPredecessor repeats the checks with which the rollout took a slot, without counting that slot as unready.
func (c *rolloutController) canStopPredecessor(s *store.Service, sl *store.Slot) bool {
	if c.store.IsAwaitingStatus() {
		return false
	}
	if c.volumes.endsDeadlock(s, sl.PredecessorID) {
		return true
	}
	// On another worker, the held task may have taken the room of a pending replica, which would then not count as unready.
	mayDisplace := hasUnplacedReplicas(s) && store.GetWorkerIndex(sl.TaskID) != store.GetWorkerIndex(sl.PredecessorID) &&
		!c.rules.gainsNothingByStop(s, c.store.FindTask(sl.PredecessorID))
	return !mayDisplace && s.Rollout.IsActive() && s.Rollout.WaitsFor(sl) && c.findUnreadyOutdatedSlot(s) == 0 &&
		c.fitsParallelism(s, 1, c.hidesRoom(s, c.store.FindTask(sl.TaskID)))
}

// hidesRoom reports whether the worker of the held task t would take a pending replica of s without t. Only a container shares the
// reservation of its predecessor during a hold.
func (c *rolloutController) hidesRoom(s *store.Service, t *store.Task) bool {
	return !t.Template.IsContainer && !s.IsGlobal() && s.PhaseCounts[store.PhaseVacant] > 0 && !c.store.IsBelowLevel6() &&
		c.scheduler.AcceptsInSlot(c.store.GetWorkerOf(t.ID).CopyWithoutTask(t.ID), s.Config.ParsedRevision, 0)
}

func (c *rolloutController) releaseTask(t *store.Task) {
	released := *t
	released.Held = false
	if !c.store.IsBelowLevel3() {
		// The timeout of its start begins now.
		released.UpdatedAtMs = c.store.TimeMs
	}
	c.store.WriteTask(t, &released)
	c.volumes.recordRelease(c.store.FindService(t.Template.ServiceID), &released)
	c.store.MarkAssignmentChanged(c.store.EditWorker(store.GetWorkerIndex(t.ID)))
}
