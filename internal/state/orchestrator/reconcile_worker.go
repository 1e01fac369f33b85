package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// reconcileChangedWorkers reconciles the workers that this block's commands changed, and then those of earlier blocks.
func (o *Orchestrator) reconcileChangedWorkers() {
	o.block.limit = o.store.Block.Cost + o.block.budget.workers + o.block.commandCount*o.block.budget.workersPerCommand
	for _, index := range o.block.foregroundWorkers {
		if o.hasBudget() && o.store.WorkerSets.Unreconciled.Has(index) {
			o.reconcileWorker(o.store.EditWorker(index), o.store.Workers.Get(index).ReconcileCause)
		}
	}
	for len(o.store.WorkerSets.Unreconciled) > 0 && o.hasBudget() {
		w := o.store.EditWorker(o.store.WorkerSets.Unreconciled[0].First())
		o.reconcileWorker(w, w.ReconcileCause)
	}
}

// reconcileWorker brings the slots of a worker's tasks in line with its status. It depends only on that status,
// so one reconciliation covers any number of changes.
func (o *Orchestrator) reconcileWorker(w *store.Worker, cause *api.Cause) {
	o.store.Block.Cost += store.SlotWriteCost + len(w.Tasks)*slotReadCost
	o.reconcileGlobalSlots(w, cause)
	for _, t := range slices.Clone(w.Tasks) {
		t = o.updateLostFlag(w, t)
		switch s := o.store.FindService(t.Template.ServiceID); {
		case t.IsStopping():
			if w.IsEvictedOrInoperable() {
				o.releaseAwaitingSlot(t)
			}
		case !w.IsOperable() && !t.Started:
			// cause may be a command, such as an activation, that only shares this reconciliation.
			o.stopTaskImmediately(t, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.Spec.GetName()}, api.EndReason_END_REASON_WORKER_UNAVAILABLE)
		case t.Template.Global:
		case w.Relabeled && !s.Config.Placement.Admits(w.Terms):
			o.reconcileExcludedTask(w, t, cause)
		default:
			o.reconcileTask(w, t, cause)
		}
	}
	if w.Relabeled {
		o.store.MatchWaitGroups(w)
	}
	next := w.WorkerStatus
	next.ReconcileCause, next.Relabeled = nil, false
	if !w.IsDraining() {
		next.DrainCause = nil
	} else if w.DrainCause == nil && !o.store.IsLevel1() {
		next.DrainCause = store.DeferCause(cause)
	}
	o.store.SetWorkerStatus(w, next)
	o.store.MarkFreed(w)
}

// updateLostFlag makes a task lost while its worker is down, and returns its current record.
func (o *Orchestrator) updateLostFlag(w *store.Worker, t *store.Task) *store.Task {
	if o.store.IsLevel1() {
		return t
	}
	t = o.store.FindTask(t.ID)
	if lost := w.Down || !w.IsOperable() && t.IsStopping(); t.Lost != lost {
		t = o.setLostFlag(t, lost)
		o.wakeRollout(o.store.EditServiceOf(t))
	}
	if sl := o.store.FindService(t.Template.ServiceID).GetSlot(t.Slot); t.IsServing() && sl.Phase != store.PhaseSteady {
		o.completeSlot(o.store.EditServiceOf(t), t)
	}
	return t
}

func (o *Orchestrator) setLostFlag(t *store.Task, lost bool) *store.Task {
	next := *t
	next.Lost = lost
	o.store.WriteTask(t, &next)
	return &next
}

// reconcileExcludedTask reconciles a task on a worker that the current constraints no longer admit. If those of the task's
// own revision still do, replacing it is left to the rollout. Otherwise a serving task moves as in a drain.
func (o *Orchestrator) reconcileExcludedTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	switch s := o.store.EditServiceOf(t); {
	case s.Config.ResolveRevision(t.Revision).Placement.Admits(w.Terms):
		o.revisitSlot(s, t.Slot, cause)
		o.reconcileTask(w, t, cause)
	case t.IsServing() && o.isExcluded(w, t):
		o.reconcileTask(w, t, cause)
	default:
		o.stopTaskImmediately(t, cause, api.EndReason_END_REASON_CONSTRAINT_VIOLATED)
	}
}

// isExcluded reports whether the replicated task t must move because neither the constraints of its own revision nor the
// current ones admit its worker w.
func (o *Orchestrator) isExcluded(w *store.Worker, t *store.Task) bool {
	c := o.store.FindService(t.Template.ServiceID).Config
	return !o.store.IsLevel1() && !t.Template.Global && !c.Placement.Admits(w.Terms) && !c.ResolveRevision(t.Revision).Placement.Admits(w.Terms)
}

// reconcileTask reconciles an assigned task of a replicated service.
func (o *Orchestrator) reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	if o.store.IsLevel1() && t.Lost != w.Evicted {
		o.setLostFlag(t, w.Evicted)
	}
	s := o.store.FindService(t.Template.ServiceID)
	current := s.GetSlot(t.Slot)
	next, reinstates, mustMove := *current, false, w.IsDraining() || o.isExcluded(w, t)
	switch isCurrent := current.TaskID == t.ID; {
	case isCurrent && (w.Evicted || mustMove) && (current.PredecessorID != 0 || o.canMoveAtOnce(s, w, t)):
		// The task is not ready yet. Stopping it keeps a slot at two assigned tasks however often workers fail, and
		// keeps a task that never becomes ready from blocking a drain.
		o.stopTask(t.ID, cause, reasonOfWorker)
		next = *current.Vacate(cause)
		next.Exempt, reinstates = w.Evicted && !o.canReinstate(&next), !s.Rollout.WaitsFor(&next) && o.shouldReinstate(s, &next)
	case isCurrent && w.Evicted:
		// The task stays assigned, so that it keeps running if its worker returns before the replacement is ready.
		next = *current.Demote(cause)
		next.Exempt = true
	case isCurrent && mustMove && current.Phase != store.PhaseDisplaced:
		next.Phase, next.Cause = store.PhaseDisplaced, cause
	case isCurrent && !mustMove && current.Phase == store.PhaseDisplaced:
		next = *current.Settle()
	case !isCurrent && w.Evicted && current.Phase == store.PhaseFinished:
		next = *current.Vacate(cause)
	case !isCurrent && w.Evicted && (current.Moving || current.Phase == store.PhaseVacant && !current.Exempt && !o.store.IsLevel1()):
		next.Moving, next.Exempt = false, current.Phase == store.PhaseVacant
	case !isCurrent && o.shouldReinstate(s, current):
		reinstates = true
	default:
		return
	}
	s = o.store.EditServiceOf(t)
	if reinstates {
		next = *o.reinstate(&next)
	}
	o.store.WriteSlot(s, t.Slot, &next)
	if reinstates && !o.store.IsLevel1() && o.isOutdated(s, next.TaskID) {
		o.revisitSlot(s, t.Slot, cause)
	}
	o.scheduleService(s, cause)
}

// canMoveAtOnce reports whether t, on the draining worker w, is unready and has another worker to go to.
func (o *Orchestrator) canMoveAtOnce(s *store.Service, w *store.Worker, t *store.Task) bool {
	return !o.store.IsLevel1() && !w.Down && !t.IsReady() && o.scheduler.FindWorker(s, s.GetSlotRevision(s.GetSlot(t.Slot)), t.Slot) != nil
}

// shouldReinstate reports whether the predecessor of a slot becomes its task again, because the reason for its move has
// ended. An outdated one does too if no replacement has been placed; a rollout then replaces it as the policy says.
func (o *Orchestrator) shouldReinstate(s *store.Service, sl *store.Slot) bool {
	isUnplacedMove := sl.Phase == store.PhaseVacant && (sl.Exempt || !s.Rollout.WaitsFor(sl)) && !s.Removed && !o.store.IsLevel1()
	return o.canReinstate(sl) && (isUnplacedMove || !o.isOutdated(s, sl.PredecessorID))
}

// stopTaskImmediately stops an assigned task at once, without waiting for a replacement.
func (o *Orchestrator) stopTaskImmediately(t *store.Task, cause *api.Cause, reason api.EndReason) {
	s := o.store.EditServiceOf(t)
	o.stopTask(t.ID, cause, reason)
	if current := s.GetSlot(t.Slot); current.TaskID == t.ID {
		next := current.Vacate(cause)
		next.Exempt = !o.canReinstate(next)
		o.store.WriteSlot(s, t.Slot, next)
	} else {
		o.dropPredecessor(s, t.Slot)
	}
	o.scheduleService(s, cause)
}
