package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A job's task is never moved, because a replacement would repeat its work. If it has to leave its worker, it may finish
// there until its drain deadline. It is then interrupted: the task stops, and its slot waits for the exit.
//
// Only an exit with 0 before any stop signal completes a job. A process that exits with 0 after the signal may have
// finished or may have given up, so that exit is an interruption like any other. The restart condition on-failure runs an
// interrupted job again. The condition none runs it at most once, and so fails it.

// jobOutcome is what the cluster knows about the task of a job that it has stopped.
type jobOutcome uint8

const (
	// jobInterrupted means that the task may have done any part of its work.
	jobInterrupted jobOutcome = iota
	jobCompleted
	// jobNotStarted means that the worker has confirmed that the task never had a process.
	jobNotStarted
)

// interruptedExitCode is the exit code that the history of a service shows for an interrupted job.
const interruptedExitCode = -1

// getJobOutcome returns the outcome of the stopping task t, given its confirmed exit.
func getJobOutcome(t *store.Task, exit *statepb.TaskStatusUpdate) jobOutcome {
	switch {
	case exit.GetCompleted():
		return jobCompleted
	case !t.Started && !mayHaveRun(exit) && exit.GetExitCode() == 0:
		return jobNotStarted
	}
	return jobInterrupted
}

// isSameRun reports whether a task of r would repeat the work of t.
func (c *taskController) isSameRun(t *store.Task, r *store.ParsedRevision) bool {
	hasSameSpec := t.Template.RunsLike(r.Template) || spec.EqualsExceptSecretVersions(t.Template.Spec, r.Template.Spec)
	return hasSameSpec && !c.store.HasOutdatedMounts(t, r)
}

// mayFinishJob reports whether t, which may be nil, is a running job that no other task replaces. Under the condition
// on-failure, a worker that cannot run t loses it like any other task.
func (c *taskController) mayFinishJob(t *store.Task) bool {
	return c.store.IsRunningJob(t) && (!c.store.CanRunAgain(t, true) || !c.hasUnavailableWorker(t))
}

// hasUnavailableWorker reports whether the worker of t is evicted, or cannot start t.
func (c *taskController) hasUnavailableWorker(t *store.Task) bool {
	w := c.store.GetWorkerOf(t.ID)
	return w.Evicted || c.store.IsBypassed(w) && !t.Started
}

// awaitsJobOutcome reports whether sl waits for the exit of a job's task that its next task would repeat.
func (c *taskController) awaitsJobOutcome(s *store.Service, sl *store.Slot) bool {
	if sl == nil || sl.Phase != store.PhaseAwaitingExit {
		return false
	}
	t := c.store.FindTask(sl.PredecessorID)
	return t != nil && c.store.IsJobTask(t) && c.isSameRun(t, s.GetSlotRevision(sl))
}

// mustLeaveWorker reports whether the running job t cannot stay on w for good. A replica that uses data stays unless the
// data can follow and its stop can be confirmed.
func (c *taskController) mustLeaveWorker(s *store.Service, w *store.Worker, t *store.Task) bool {
	if !s.IsGlobal() && c.store.UsesData(t) && (isPinned(c.store, t) || !w.CanAct()) {
		return false
	}
	return w.IsDraining() || c.hasUnavailableWorker(t) || !admitsWorker(s, w)
}

// reconcileJob sets or clears the drain deadline of t, for which mayFinishJob holds, and interrupts t once that has
// passed. The drain of a down worker is the operator's statement that t will not finish.
func (c *taskController) reconcileJob(w *store.Worker, t *store.Task, cause *api.Cause) {
	s, next := c.store.FindService(t.Template.ServiceID), *t
	switch {
	case !c.mustLeaveWorker(s, w, t):
		next.DrainDeadlineClockMs = 0
	case w.Evicted && w.IsDraining(), t.DrainDeadlineClockMs != 0 &&
		c.store.FindStopObstacle(s, t, store.StopRequest{Purpose: store.StopForDrain, JobDeadlineClockMs: t.DrainDeadlineClockMs}) == store.NoStopObstacle:
		c.interruptJob(t, cause, reasonOfWorker)
		return
	case t.DrainDeadlineClockMs == 0:
		next.DrainDeadlineClockMs = c.store.ClockMs + spec.GetJobDrainTimeoutMs(s.Config.Spec)
	}
	if next != *t {
		c.store.WriteTask(t, &next)
	}
}

// checkJobDeadlines is the periodic check of the jobs on w. It also applies changes of their specs.
func (c *workerController) checkJobDeadlines(w *store.Worker) {
	var jobs []*store.Task
	for t := range w.Tasks.All() {
		if t.DrainDeadlineClockMs != 0 && !t.IsStopping() || c.store.IsRunningJob(t) {
			jobs = append(jobs, t)
		}
	}
	if len(jobs) == 0 {
		return
	}
	c.store.Block.Cost += len(jobs) * slotReadCost
	cause, needsReconciliation := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TIMEOUT, Worker: w.Spec.GetName()}, false
	for _, t := range jobs {
		if t = c.store.FindTask(t.ID); c.tasks.mayFinishJob(t) {
			c.tasks.reconcileJob(c.store.Workers.Get(w.Index), t, cause)
		} else if t.DrainDeadlineClockMs != 0 {
			// The service has become one whose tasks move.
			next := *t
			next.DrainDeadlineClockMs, needsReconciliation = 0, true
			c.store.WriteTask(t, &next)
		}
	}
	if next := w.WorkerStatus; needsReconciliation && next.ReconcileCause == nil {
		next.ReconcileCause, next.Relabeled = cause, true
		c.store.SetWorkerStatus(c.store.EditWorker(w.Index), next)
	}
}

// interruptJob stops the running job t, and makes its slot wait for the outcome.
func (c *taskController) interruptJob(t *store.Task, cause *api.Cause, reason api.EndReason) {
	s := c.store.EditServiceOf(t)
	next := *s.GetSlot(t.Slot)
	c.stopTask(next.PredecessorID, cause, reason)
	c.stopTask(t.ID, cause, reason)
	next.Phase, next.TaskID, next.PredecessorID = store.PhaseAwaitingExit, 0, t.ID
	next.Cause, next.Moving, next.Exempt = store.DeferCause(cause), false, true
	c.store.WriteSlot(s, t.Slot, &next)
	c.work.scheduleService(s, cause)
	if c.store.IsEvictedOrBypassed(c.store.GetWorkerOf(t.ID)) {
		c.releaseAwaitingSlot(c.store.FindTask(t.ID))
	}
}

// applyJobOutcome ends the slot that waits for the stopping task t, if t is a job that does not run again. Otherwise the
// slot continues as after any other stop.
func (c *taskController) applyJobOutcome(t *store.Task, outcome jobOutcome) {
	s, w := c.store.FindService(t.Template.ServiceID), c.store.GetWorkerOf(t.ID)
	sl := s.GetSlot(t.Slot)
	if sl == nil {
		c.applyRemovedReplicaExit(s, t, outcome)
	}
	if !c.awaitsJobOutcome(s, sl) || sl.PredecessorID != t.ID {
		return
	}
	s = c.store.EditServiceOf(t)
	c.store.Queues.Enqueue(s)
	switch {
	case outcome == jobCompleted:
		c.finishJob(s, t, &statepb.TaskStatusUpdate{})
	case !c.store.CanRunAgain(t, outcome != jobNotStarted):
		c.finishJob(s, t, &statepb.TaskStatusUpdate{ExitCode: interruptedExitCode, Message: c.describeInterruption(t, w)})
	case s.IsGlobal() && (w.IsDraining() || w.Evicted || !admitsWorker(s, w)):
		s.InterruptedReplicas++
		c.store.WriteSlot(s, t.Slot, nil)
	}
}

// describeInterruption says why the job t, which was stopped on w, does not run again.
func (c *taskController) describeInterruption(t *store.Task, w *store.Worker) string {
	if c.store.IsRestoredJobTask(t) {
		return fmt.Sprintf("the job was interrupted on worker %s; it is from the backup, and the old cluster may have run it since", w.Spec.GetName())
	}
	return fmt.Sprintf("the job was interrupted on worker %s and may have done any part of its work; the restart condition none does not run it again", w.Spec.GetName())
}

// makeFinishedSlot returns a slot that has its outcome without an exit to which the restart policy applies.
func (c *taskController) makeFinishedSlot(cause *api.Cause, revision uint64, hasFailed bool) *store.Slot {
	return &store.Slot{Phase: store.PhaseFinished, Cause: cause, Revision: revision, Restart: &store.RestartState{WindowClockMs: c.store.ClockMs, Failed: hasFailed}}
}

// finishJob makes exit the result of the slot that waits for t.
func (c *taskController) finishJob(s *store.Service, t *store.Task, exit *statepb.TaskStatusUpdate) {
	previous, hasFailed := s.GetSlot(t.Slot), exit.GetExitCode() != 0
	description := c.recordExit(s, t, exit)
	next := c.makeFinishedSlot(previous.Cause, previous.Revision, hasFailed)
	c.revisions.rules.recordProgress(s, *previous, !hasFailed)
	c.emitFailureEvent(s, next, description)
	c.store.WriteSlot(s, t.Slot, next)
}

// keepsJobSlot reports whether the global slot sl stays, whatever the status of its worker, until its job has ended.
func (c *taskController) keepsJobSlot(s *store.Service, sl *store.Slot) bool {
	return c.mayFinishJob(c.store.FindTask(sl.TaskID)) || c.awaitsJobOutcome(s, sl)
}
