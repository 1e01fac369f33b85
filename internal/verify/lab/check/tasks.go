package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// outageActions can make the managers declare a worker down.
var outageActions = []string{trace.ActionKill, trace.ActionPause, trace.ActionPartition}

// crashingActions can make a task exit.
var crashingActions = []string{trace.ActionCrashTasks, trace.ActionKill}

// task joins the agreed changes of a task with what its worker did.
type task struct {
	history.Task
	// added and removed are the blocks in which it entered and left the assignment. removed may be nil.
	added, removed *block
	// Each time is clock.Never if the worker did not do that.
	startedAt, stoppedAt, exitedAt clock.Time
	// lastRun is nil until the first start.
	lastRun *run
}

// agent is what one worker did.
type agent struct {
	isRecorded, isSynthetic bool
	running                 map[uint64]bool
	// updates holds the assignment updates that raised the height that the worker had acted on.
	updates []assignmentUpdate
}

type assignmentUpdate struct {
	height uint64
	at     clock.Time
}

// findUpdate returns when the agent first acted on an assignment of height or a later one.
func (a *agent) findUpdate(height uint64) clock.Time {
	i, _ := slices.BinarySearchFunc(a.updates, height, func(o assignmentUpdate, height uint64) int { return cmp.Compare(o.height, height) })
	if i == len(a.updates) {
		return clock.Never
	}
	return a.updates[i].at
}

func (c *checker) checkTasks() {
	c.firstDrains = map[string]*command{}
	for _, sent := range slices.Backward(c.executed) {
		if sent.event.Type == trace.TypeDrain && sent.isApplied() {
			c.firstDrains[sent.event.Worker] = sent
		}
	}
	for _, agreed := range c.blocks {
		for _, change := range agreed.Changes {
			c.applyChange(agreed, change)
		}
	}
	c.agents = make([]agent, len(c.workers))
	for s, record := range c.listRecords(history.KindFleet, history.KindSynthetic) {
		if record.Worker != nil {
			c.applyWorkerEvent(s, record.Time, record.Worker)
		}
	}
	if c.final == nil || !c.final.IsConverged {
		return
	}
	c.checkRunningTasks()
	c.report.Converged = c.report.ViolationCounts[RuleRunningTasks] == 0
}

func (c *checker) applyChange(agreed *block, change history.Change) {
	c.report.Checked.TaskChanges++
	switch known := c.tasks[change.ID]; {
	case !c.isWorker(change.Worker):
		c.addViolation(RuleUncertified, "height %d assigns task %d to a worker that the lab did not enrol", agreed.Height, change.ID)
	case change.IsStart && known != nil:
		c.addViolation(RuleRepeatedStart, "heights %d and %d both assign task %d", known.added.Height, agreed.Height, change.ID)
	case change.IsStart:
		c.tasks[change.ID] = &task{Task: change.Task, added: agreed, startedAt: clock.Never, stoppedAt: clock.Never, exitedAt: clock.Never}
	case known != nil && known.removed == nil:
		known.removed = agreed
		if c.isInFinalState(agreed.Height) && !c.hasCause(agreed, change) {
			c.report.TasksMovedWithoutCause++
			rule := RuleUncausedMove
			if change.Command != 0 && c.byID[change.Command] == nil {
				rule = RuleUnknownMove
			}
			c.addViolation(rule, "height %d stops task %d of %s on %s for %s",
				agreed.Height, change.ID, change.Service, c.getWorkerName(change.Worker), c.describeCause(change))
		}
	}
}

func (c *checker) describeCause(change history.Change) string {
	switch sent := c.byID[change.Command]; {
	case sent != nil:
		return sent.String() + ", which does not concern it"
	case change.Command != 0:
		return fmt.Sprintf("the unknown command %v", change.Command)
	case change.Cause == api.CauseKind_CAUSE_KIND_WORKER_UP:
		return fmt.Sprintf("the return or the lost lease of %s that no fault explains", c.getWorkerName(change.CauseWorker))
	}
	return fmt.Sprintf("%v of %s that no fault explains", change.Cause, c.getWorkerName(change.CauseWorker))
}

// hasCause reports whether the cause that the managers give for a stop is real, and concerns the task.
func (c *checker) hasCause(agreed *block, change history.Change) bool {
	wasAffected := func(worker int, actions ...string) bool {
		return c.timeline.wasAffected(c.getWorkerEndpoint(worker), agreed.committedAt, actions...)
	}
	// A displaced task stops when its replacement runs. If that replacement is moved or fails first,
	// the stop bears the cause of the later event, which names another worker.
	drain := c.firstDrains[c.getWorkerName(change.Worker)]
	isDisplaced := drain != nil && drain.block.Height <= agreed.Height || wasAffected(change.Worker, outageActions...)
	switch change.Cause {
	case api.CauseKind_CAUSE_KIND_COMMAND, api.CauseKind_CAUSE_KIND_CONTINUATION:
		sent := c.byID[change.Command]
		return sent != nil && sent.isApplied() && sent.block.Height <= agreed.Height &&
			(sent.event.Service == change.Service || sent.event.Type == trace.TypeDrain && isDisplaced)
	case api.CauseKind_CAUSE_KIND_REGION_RETURN:
		return slices.ContainsFunc(c.workers, func(lost trace.Worker) bool {
			return c.isWorker(change.CauseWorker) && lost.Region == c.workers[change.CauseWorker].Region && wasAffected(lost.Index, outageActions...)
		})
	case api.CauseKind_CAUSE_KIND_TASK_EXIT:
		return wasAffected(change.Worker, crashingActions...) || isDisplaced && wasAffected(change.CauseWorker, crashingActions...)
	case api.CauseKind_CAUSE_KIND_WORKER_DOWN, api.CauseKind_CAUSE_KIND_WORKER_UP, api.CauseKind_CAUSE_KIND_TIMEOUT:
		return wasAffected(change.CauseWorker, outageActions...)
	}
	return false
}

// findTask returns the task that the worker has acted on, and reports it if no agreed block gave it to that worker.
func (c *checker) findTask(worker int, id uint64, action string) *task {
	known := c.tasks[id]
	if known == nil || known.Worker != worker {
		c.addViolation(RuleUncertified, "worker %s %s task %d, which was never assigned to it", c.getWorkerName(worker), action, id)
		return nil
	}
	return known
}

func (c *checker) applyWorkerEvent(s *source, at clock.Time, event *history.WorkerEvent) {
	a := &c.agents[event.Worker]
	if !a.isRecorded {
		a.isRecorded, a.isSynthetic, a.running = true, s.Kind == history.KindSynthetic, map[uint64]bool{}
		if a.isSynthetic {
			c.report.SyntheticWorkers++
		}
	}
	switch {
	case event.HasGainedLease:
		c.leaseGainTimes = append(c.leaseGainTimes, at)
	case event.Listing != nil:
		c.report.EndpointUpdates += event.EndpointUpdates
		clear(a.running)
		for _, id := range event.Listing.Tasks {
			a.running[id] = true
			c.findTask(event.Worker, id, "runs")
		}
	case event.OrderHeight != 0:
		if len(a.updates) == 0 || event.OrderHeight > a.updates[len(a.updates)-1].height {
			a.updates = append(a.updates, assignmentUpdate{height: event.OrderHeight, at: at})
		}
	case event.Started != 0:
		a.running[event.Started] = true
		if started := c.findTask(event.Worker, event.Started, "started"); started != nil {
			c.checkStart(started, at-s.maxError, event.AuthorizationAge)
			started.startedAt = min(started.startedAt, at)
			c.beginRun(started, at)
			// The driver can report an exit before Start returns.
			if started.exitedAt != clock.Never {
				delete(a.running, started.ID)
			}
		}
	case event.Stopped != 0:
		delete(a.running, event.Stopped)
		if stopped := c.findTask(event.Worker, event.Stopped, "stopped"); stopped != nil {
			stopped.stoppedAt = min(stopped.stoppedAt, at)
			stopped.endRun(at)
			if stopped.removed == nil {
				c.report.TasksMovedWithoutCause++
				c.addViolation(RuleUncertified, "worker %s stopped task %d, which never left its assignment", c.getWorkerName(event.Worker), stopped.ID)
			}
		}
	case event.Exited != 0:
		delete(a.running, event.Exited)
		if exited := c.tasks[event.Exited]; exited != nil {
			exited.exitedAt = min(exited.exitedAt, at)
			exited.endRun(at)
		}
	}
}

func (c *checker) checkStart(started *task, at, authorizationAge clock.Time) {
	endpoint := c.getWorkerEndpoint(started.Worker)
	if started.startedAt != clock.Never && c.isOfflineRestart(started, at) {
		c.report.Checked.OfflineRestarts++
		started.exitedAt = clock.Never
		return
	}
	if started.startedAt != clock.Never {
		c.addViolation(RuleRepeatedStart, "worker %s started task %d twice", endpoint.Worker, started.ID)
	}
	if started.removed == nil {
		return
	}
	// A pause can separate the driver's last check from the start by any time.
	delay := at.Sub(started.removed.committedAt)
	const limit = streampb.LeaseDuration + lateStartAllowance
	isCheckLate := authorizationAge > 0 && delay-authorizationAge.Sub(0) > limit
	if isCheckLate || delay > limit && !c.timeline.wasAffected(endpoint, at, trace.ActionPause) {
		c.addViolation(RuleLateStart, "worker %s started task %d %v after its removal, and %v after the driver's last check",
			endpoint.Worker, started.ID, delay, authorizationAge.Sub(0))
	}
}

// checkRunningTasks compares the certified tasks with the agreed changes, and with what each connected worker runs.
func (c *checker) checkRunningTasks() {
	c.report.Checked.FinalTasks = len(c.final.Tasks)
	certified := make([]map[uint64]bool, len(c.workers))
	for _, assigned := range c.final.Tasks {
		if known := c.tasks[assigned.ID]; known == nil || known.Task != assigned {
			c.addViolation(RuleFinalState, "the final state has task %+v, which no agreed block assigned", assigned)
			continue
		}
		if certified[assigned.Worker] == nil {
			certified[assigned.Worker] = map[uint64]bool{}
		}
		certified[assigned.Worker][assigned.ID] = true
	}
	// A change after the final read makes either state of its task right.
	changesLater := func(id uint64) bool {
		known := c.tasks[id]
		return known != nil && (!c.isInFinalState(known.added.Height) || known.removed != nil && !c.isInFinalState(known.removed.Height))
	}
	for index, a := range c.agents {
		endpoint := c.getWorkerEndpoint(index)
		if !c.timeline.isConnected(endpoint, c.finalAt) && c.timeline.wasAffected(endpoint, c.finalAt, outageActions...) {
			continue
		}
		if !a.isRecorded {
			c.addViolation(RuleIncomplete, "no fleet component has recorded worker %s", endpoint.Worker)
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(certified[index])) {
			if !a.running[id] && !changesLater(id) {
				c.addViolation(RuleRunningTasks, "worker %s does not run its task %d", endpoint.Worker, id)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(a.running)) {
			if !certified[index][id] && !changesLater(id) {
				c.addViolation(RuleRunningTasks, "worker %s runs task %d, which is not in the final state", endpoint.Worker, id)
			}
		}
	}
}
