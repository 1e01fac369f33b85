package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A worker can send heartbeats and no status updates. Every wait for one of its tasks therefore has a timeout: the
// service's progress deadline, plus the time that its spec allows a task to stop and to become healthy. The exception
// is a task that may be using data, which no timeout makes safe to replace.
//
// A timer for each task would cost every scale command. Instead, the worker with index n is checked whenever the clock
// passes n modulo timeoutPeriodMs.

// timeoutPeriodMs is the time between two checks of a worker.
const timeoutPeriodMs = 1 << 16

func (c currentWorkerRules) checkTimeouts() {
	for offset := uint32(0); offset < c.store.CountWorkerIndexes(); offset += timeoutPeriodMs {
		c.checkTimeoutsFrom(offset)
	}
}

// checkTimeoutsFrom checks the workers that are due among the timeoutPeriodMs indexes from offset.
func (c *workerController) checkTimeoutsFrom(offset uint32) {
	for clockMs := c.work.previousClockMs; clockMs < c.store.ClockMs; {
		first := offset + uint32(clockMs%timeoutPeriodMs)
		index, w := c.store.Workers.Seek(first)
		if last := offset + timeoutPeriodMs - 1; w == nil || index > last {
			index, w = last, nil
		}
		clockMs += int64(index-first) + 1
		if w != nil && clockMs <= c.store.ClockMs {
			c.checkTimeoutsOf(w)
			c.checkJobDeadlines(c.store.Workers.Get(index))
		}
	}
}

func (c *workerController) checkTimeoutsOf(w *store.Worker) {
	if w.Down {
		// An eviction replaces its tasks.
		return
	}
	var waitingIDs []uint64
	for t := range w.Tasks.All() {
		if t.IsStopping() || !t.IsReady() && !t.IsStandby() {
			waitingIDs = append(waitingIDs, t.ID)
		}
	}
	for _, id := range waitingIDs {
		switch t := c.store.FindTask(id); {
		case !c.tasks.rules.isOverdue(t):
		case t.IsStopping():
			c.tasks.releaseAwaitingSlot(t)
		default:
			c.replaceOverdueTask(t)
		}
	}
}

// isOverdue reports whether t, which is stopping or unready, has had no status update for longer than its timeout.
func (c currentTaskRules) isOverdue(t *store.Task) bool {
	// An outage of the managers does not count, because a worker without a lease neither starts nor stops a task.
	return c.store.ClockMs-t.UpdatedClockMs > c.getTimeoutMs(t)
}

// getTimeoutMs returns the longest wait for the next status update of t.
func (c *taskController) getTimeoutMs(t *store.Task) int64 {
	s := c.store.FindService(t.Template.ServiceID)
	timeoutMs := spec.GetProgressDeadlineMs(s.Config.Spec.GetUpdate())
	if sl := s.GetSlot(t.Slot); sl != nil && sl.Restart != nil && !t.IsStopping() {
		// An image whose pull outlasts the timeout on every worker must start in the end.
		timeoutMs <<= min(len(sl.Restart.FailedWorkers), maxTimeoutDoublings)
	}
	return timeoutMs + c.store.GetMaxStopMs(t.Template.Spec) + selectDeadlineRules(c.store).getStartAllowanceMs(t.Template.Spec)
}

// replaceOverdueTask gives the slot of the unready task t to another worker, if one has room.
func (c *workerController) replaceOverdueTask(t *store.Task) {
	s := c.store.FindService(t.Template.ServiceID)
	sl, workerIndex := s.GetSlot(t.Slot), store.GetWorkerIndex(t.ID)
	// An active rollout has its own deadline. A started task that nothing waits for is left to its health check.
	isWaitedFor := !t.Started || sl.Moving || sl.PredecessorID != 0
	isPrepared := sl.AwaitedTaskID != 0 || slices.Contains(c.work.preparedTasks, t.ID)
	hasOtherTimeout := isPrepared || (s.Rollout.IsActive() && s.Rollout.WaitsFor(sl))
	if c.store.IsRunningJob(t) {
		isWaitedFor = !t.Started
	}
	if sl.TaskID != t.ID || !isWaitedFor || hasOtherTimeout || s.IsGlobal() || s.Removed || c.store.UsesData(t) {
		return
	}
	r := s.GetSlotRevision(sl)
	_, hasOtherWorker := c.scheduler.NewTargetSelector(s, r).Exclude([]uint32{workerIndex}).Peek()
	if !hasOtherWorker || c.scheduler.FindVolumeAffinity(r, t.Slot).IsRestricted {
		return
	}
	name := c.store.GetWorkerOf(t.ID).Spec.GetName()
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TIMEOUT, Worker: name}
	if c.store.IsBelowLevel4() {
		cause.Kind = api.CauseKind_CAUSE_KIND_WORKER_UP
	}
	s = c.store.EditServiceOf(t)
	next := *sl
	next.Restart = &store.RestartState{}
	if sl.Restart != nil {
		*next.Restart = *sl.Restart
	}
	addFailedWorker(next.Restart, workerIndex)
	if c.store.IsRunningJob(t) {
		// The task may have started without a status update.
		c.store.WriteSlot(s, t.Slot, &next)
		c.tasks.interruptJob(t, cause, api.EndReason_END_REASON_WORKER_UNAVAILABLE)
		return
	}
	c.tasks.stopTask(t.ID, cause, api.EndReason_END_REASON_WORKER_UNAVAILABLE)
	c.store.WriteSlot(s, t.Slot, next.Vacate(cause))
	c.store.Queues.Enqueue(s)
}
