package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
)

// workerController reacts to changes of workers: it moves their tasks, evicts them, and queues the services that fit
// on them again.
type workerController struct {
	store       *store.Store
	scheduler   *scheduler.Scheduler
	effects     *effectRecorder
	work        *workQueue
	revisions   *revisionController
	tasks       *taskController
	replicas    *replicaController
	reportLagMs *int64
	rules       workerRules
}

// recordCommandCause sets the causes in next, the status of w after a command. Several commands may share one
// reconciliation, whose stops must name the command that has made them necessary.
func (c currentWorkerRules) recordCommandCause(w *store.Worker, next *store.WorkerStatus, cause *api.Cause) {
	// An eviction that waits for its reconciliation keeps its cause: a later command does not undo it.
	keepsCause := w.Evicted && w.ReconcileCause != nil
	keepsCause = keepsCause || w.Relabeled && store.IsDirect(w.ReconcileCause) && w.Tasks.ContainsFunc(func(t *store.Task) bool {
		return !t.IsStopping() && !c.store.FindService(t.Template.ServiceID).Config.Placement.Admits(w.Terms)
	})
	if keepsCause && !w.Evicted {
		next.Exclusions = updateExclusions(c.store, w, next.Spec, cause)
	}
	if next.IsDraining() && !w.IsDraining() {
		next.DrainCause = store.DeferCause(cause)
	}
	if !keepsCause {
		next.ReconcileCause, next.Exclusions = cause, nil
	}
}

// reconcileChangedWorkers reconciles the workers that this block's commands changed, and then those of earlier blocks.
func (c *workerController) reconcileChangedWorkers() {
	c.work.limit = c.store.Block.Cost + c.work.budget.workers + c.work.commandCount*c.work.budget.workersPerCommand
	for _, index := range c.work.foregroundWorkers {
		if c.work.hasBudget() && c.store.WorkerSets.Unreconciled.Has(index) {
			c.reconcileWorker(c.store.EditWorker(index), c.store.Workers.Get(index).ReconcileCause)
		}
	}
	for len(c.store.WorkerSets.Unreconciled) > 0 && c.work.hasBudget() {
		w := c.store.EditWorker(c.store.WorkerSets.Unreconciled[0].First())
		c.reconcileWorker(w, w.ReconcileCause)
	}
}

// reconcileWorker brings the slots of a worker's tasks in line with its status. It depends only on that status,
// so one reconciliation covers any number of changes.
func (c *workerController) reconcileWorker(w *store.Worker, cause *api.Cause) {
	c.store.Block.Cost += store.SlotWriteCost + w.Tasks.Len()*slotReadCost
	c.store.PrefetchWorkerTasks(w)
	c.replicas.volumes.reconcileWorker(w)
	c.replicas.reconcileGlobalSlots(w, cause)
	for _, t := range w.Tasks.Collect() {
		c.updateUnreadyRunFlag(w, t)
		t = c.rules.updateLostFlag(w, t)
		switch s := c.store.FindService(t.Template.ServiceID); {
		case t.IsStopping():
			if c.store.IsEvictedOrBypassed(w) {
				c.tasks.releaseAwaitingSlot(t)
			}
		case t.IsStandby():
		case c.tasks.mayFinishJob(t):
			c.tasks.reconcileJob(w, t, cause)
		case c.store.IsBypassed(w) && !t.Started:
			// cause may be a command, such as an activation, that only shares this reconciliation.
			c.tasks.stopTaskImmediately(t, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.Spec.GetName()}, api.EndReason_END_REASON_WORKER_UNAVAILABLE)
		case t.Template.Global:
		case w.Relabeled && !s.Config.Placement.Admits(w.Terms):
			c.reconcileExcludedTask(w, t, getExclusionCause(w, s, cause))
		default:
			c.rules.reconcileTask(w, t, cause)
		}
	}
	if w.Relabeled {
		c.store.MatchWaitGroups(w)
	}
	// Labels decide whether a slot inherits a volume on w. A task with discarded data restricts only while w can act.
	if w.Relabeled || w.Tasks.ContainsFunc(func(t *store.Task) bool { return t.DataDiscarded }) {
		c.store.Block.HasAffinityChange = true
	}
	next := w.WorkerStatus
	next.ReconcileCause, next.Exclusions, next.Relabeled = nil, nil, false
	if !w.IsDraining() {
		next.DrainCause = nil
	} else if w.DrainCause == nil && !c.store.IsLevel1() {
		next.DrainCause = store.DeferCause(cause)
	}
	c.store.SetWorkerStatus(w, next)
	c.store.MarkFreed(w)
}

// updateUnreadyRunFlag makes t unready while w states that. It precedes updateLostFlag, which completes the slot of a ready task.
func (c *workerController) updateUnreadyRunFlag(w *store.Worker, t *store.Task) {
	if slices.Contains(w.UnreadyTasks.GetIds(), t.ID) == t.HasUnreadyRun {
		return
	}
	if t = c.store.FindTask(t.ID); !t.IsStopping() && !t.IsStandby() {
		next := *t
		if next.HasUnreadyRun, next.UpdatedAtMs = !t.HasUnreadyRun, c.store.TimeMs; next.IsReady() {
			next.RunningClockMs = c.store.ClockMs
		}
		c.store.WriteTask(t, &next)
		c.store.Queues.Enqueue(c.store.EditServiceOf(t))
	}
}

// updateLostFlag makes a task lost while its worker is down, and returns its current record.
func (c currentWorkerRules) updateLostFlag(w *store.Worker, t *store.Task) *store.Task {
	t = c.store.FindTask(t.ID)
	if lost := w.Down || c.store.IsBypassed(w) && t.IsStopping(); t.Lost != lost {
		s, deadlines := c.store.EditServiceOf(t), selectDeadlineRules(c.store)
		allowanceMs := deadlines.getRolloutAllowanceMs(c.store, s)
		t = c.tasks.setLostFlag(t, lost)
		if c.revisions.wakeRollout(s); s.Rollout.IsActive() && deadlines.getRolloutAllowanceMs(c.store, s) < allowanceMs {
			// The progress deadline has become earlier.
			c.store.Queues.Enqueue(s)
		}
	}
	if sl := c.store.FindService(t.Template.ServiceID).GetSlot(t.Slot); t.IsServing() && sl.Phase != store.PhaseSteady {
		c.tasks.rules.completeSlot(c.store.EditServiceOf(t), t)
	}
	return t
}

// reconcileExcludedTask reconciles a task on a worker that the current constraints no longer admit. If those of the task's
// own revision still do, replacing it is left to the rollout. Otherwise a serving task moves as in a drain.
func (c *workerController) reconcileExcludedTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	switch s := c.store.EditServiceOf(t); {
	case s.Config.ResolveRevision(t.Revision).Placement.Admits(w.Terms):
		c.revisions.rules.revisitSlot(s, t.Slot, cause)
		c.rules.reconcileTask(w, t, cause)
	case t.IsServing() && c.tasks.rules.isExcluded(w, t):
		c.rules.reconcileTask(w, t, cause)
	default:
		c.tasks.stopTaskImmediately(t, cause, api.EndReason_END_REASON_CONSTRAINT_VIOLATED)
	}
}

// reconcileTask reconciles an assigned task of a replicated service.
func (c currentWorkerRules) reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	s := c.store.FindService(t.Template.ServiceID)
	current := s.GetSlot(t.Slot)
	next, reinstates, usesData := *current, false, c.store.UsesData(t)
	// A task that uses data outlasts an eviction, and moves only if its data can follow and its stop can be confirmed.
	isEvicted := w.Evicted && !usesData
	isMovable := !usesData || (!isPinned(c.store, t) && w.CanAct())
	mustMove := isMovable && (w.IsDraining() || c.tasks.rules.isExcluded(w, t))
	hasPredecessor := current.PredecessorID != 0 || current.AwaitedTaskID != 0
	switch isCurrent := current.TaskID == t.ID; {
	case isCurrent && (isEvicted || mustMove) && (hasPredecessor || c.rules.canMoveAtOnce(s, w, t)):
		// The task is not ready yet. Stopping it keeps a slot at two assigned tasks however often workers fail, and
		// keeps a task that never becomes ready from blocking a drain.
		c.tasks.stopTask(t.ID, cause, reasonOfWorker)
		next = *current.Vacate(cause)
		next.Exempt, reinstates = w.Evicted && !c.tasks.canReinstate(&next), !s.Rollout.WaitsFor(&next) && c.rules.shouldReinstate(s, next)
	case isCurrent && isEvicted:
		// The task stays assigned, so that it keeps running if its worker returns before the replacement is ready.
		next = *current.Demote(cause)
		next.Exempt, next.Moving = true, false
	case isCurrent && mustMove && current.Phase != store.PhaseDisplaced:
		next.Phase, next.Cause, next.Moving = store.PhaseDisplaced, cause, false
	case isCurrent && !mustMove && current.Phase == store.PhaseDisplaced:
		next = *current.Settle()
	case !isCurrent && isEvicted && current.Phase == store.PhaseFinished:
		next = *current.Vacate(cause)
	case !isCurrent && w.Evicted && (current.Moving || current.Phase == store.PhaseVacant && !current.Exempt && !c.store.IsLevel1()):
		next.Moving, next.Exempt = false, current.Phase == store.PhaseVacant
	case !isCurrent && c.rules.shouldReinstate(s, *current):
		reinstates = true
	default:
		return
	}
	s = c.store.EditServiceOf(t)
	if reinstates {
		next = *c.tasks.reinstate(&next)
	}
	c.store.WriteSlot(s, t.Slot, &next)
	if reinstates && c.tasks.isOutdated(s, next.TaskID) {
		c.revisions.rules.revisitSlot(s, t.Slot, cause)
	} else if reinstates {
		c.revisions.resumeSuspendedBatch(s, cause)
	}
	c.work.scheduleService(s, cause)
}

// canMoveAtOnce reports whether t, on the draining worker w, is unready and has another worker to go to. During a status wait,
// t may have become ready.
func (c currentWorkerRules) canMoveAtOnce(s *store.Service, w *store.Worker, t *store.Task) bool {
	return !w.Down && !t.IsReady() && !c.store.IsAwaitingStatus() && c.scheduler.FindWorker(s, s.GetSlotRevision(s.GetSlot(t.Slot)), t.Slot) != nil
}

// shouldReinstate reports whether the predecessor of a slot becomes its task again, because the reason for its move has
// ended. An outdated one does too if no replacement has been placed; a rollout then replaces it as the policy says.
func (c currentWorkerRules) shouldReinstate(s *store.Service, sl store.Slot) bool {
	isUnplacedMove := sl.Phase == store.PhaseVacant && (sl.Exempt || !s.Rollout.WaitsFor(&sl)) && !s.Removed
	return c.tasks.canReinstate(&sl) && (isUnplacedMove || !c.tasks.isOutdated(s, sl.PredecessorID))
}
