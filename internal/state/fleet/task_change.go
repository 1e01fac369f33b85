package fleet

import (
	"strings"

	"github.com/quorate/quorate/api"
)

// TaskChange says that a task entered or left an assignment.
type TaskChange struct {
	TaskID          uint64
	Service, Worker string
	// Cause is shared with the state and must not be modified.
	Cause *api.Cause
	Start bool

	reason api.EndReason
	// task is the record at the start, or the last one before the end.
	task *task
	// origin is the cause of reason. It differs from Cause if a failed replacement has delayed the end.
	origin *api.Cause
	// linked is the ended task that a start replaces, or the started replacement of an end, if any.
	linked taskLocation
	// exit is set if the task exited by itself.
	exit *api.TaskInfo
}

// taskLocation identifies a task whose record, and whose worker, may no longer exist.
type taskLocation struct {
	id     uint64
	worker string
}

const (
	// reasonOfWorker makes recordEnd derive the reason from the status of the task's worker.
	reasonOfWorker = api.EndReason_END_REASON_UNSPECIFIED
	reasonUpdated  = api.EndReason_END_REASON_UPDATED
	reasonCanceled = api.EndReason_END_REASON_CANCELED
)

func (s *service) getScaleDownReason() api.EndReason {
	if s.removed {
		return api.EndReason_END_REASON_SERVICE_REMOVED
	}
	return api.EndReason_END_REASON_SCALED_DOWN
}

// getReplacementReason returns why the predecessor of successor stops.
func getReplacementReason(successor *task) api.EndReason {
	if successor.rollout != 0 && successor.cause.GetKind() != api.CauseKind_CAUSE_KIND_WORKER_DOWN {
		return reasonUpdated
	}
	return reasonOfWorker
}

// inferEndReason returns why t cannot stay on its worker w.
func (f *Fleet) inferEndReason(s *service, t *task, w *worker, cause *api.Cause) api.EndReason {
	switch {
	// The worker may have returned since the move began. The drain of a down worker also sets evicted.
	case cause.GetKind() == api.CauseKind_CAUSE_KIND_WORKER_DOWN && cause.GetWorker() == w.spec.GetName(), w.evicted && !w.isDraining():
		return api.EndReason_END_REASON_EVICTED
	case w.isDraining():
		return api.EndReason_END_REASON_DRAINED
	case !s.config.placement.Admits(w.terms):
		return api.EndReason_END_REASON_CONSTRAINT_VIOLATED
	case !t.template.runsLike(s.config.template):
		return reasonUpdated
	}
	return api.EndReason_END_REASON_MOVED
}

func (f *Fleet) getWorkerOf(taskID uint64) *worker { return f.workers.Get(getWorkerIndex(taskID)) }

// locateNewestTask returns the task of sl, which may be nil, or else its last task, or else ID 0.
func (f *Fleet) locateNewestTask(sl *slot) taskLocation {
	switch {
	case sl != nil && sl.taskID != 0:
		return taskLocation{sl.taskID, f.getWorkerOf(sl.taskID).spec.GetName()}
	case sl != nil && sl.lastTask != nil:
		return *sl.lastTask
	}
	return taskLocation{}
}

func (f *Fleet) recordChange(t *task, cause *api.Cause) *TaskChange {
	f.block.spent += taskChangeCost - slotWriteCost
	changes := &f.block.effects.TaskChanges
	if *changes == nil {
		*changes = f.getScratch().taskChanges[:0]
	}
	*changes = append(*changes, TaskChange{
		TaskID: t.id, Service: t.template.serviceName, Worker: f.getWorkerOf(t.id).spec.GetName(), Cause: cause, origin: cause, task: t,
	})
	return &(*changes)[len(*changes)-1]
}

// recordStart records the start of t in the slot whose newest task was replaced.
func (f *Fleet) recordStart(t *task, replaced taskLocation) {
	change := f.recordChange(t, t.cause)
	change.Start = true
	if replaced.id == 0 {
		return
	}
	// The end of a task that is still assigned will name its replacement.
	if record := f.findTask(replaced.id); record == nil || record.isStopping() {
		change.linked = replaced
	}
}

// recordEnd records that t leaves its assignment. The caller has not yet written the task's slot.
func (f *Fleet) recordEnd(t *task, cause *api.Cause, reason api.EndReason) *TaskChange {
	change := f.recordChange(t, cause)
	if change.reason = reason; reason == api.EndReason_END_REASON_SCALED_DOWN || reason == api.EndReason_END_REASON_SERVICE_REMOVED {
		return change
	}
	s, w := f.findService(t.template.serviceID), f.getWorkerOf(t.id)
	if reason == reasonOfWorker {
		change.reason = f.inferEndReason(s, t, w, cause)
	}
	switch {
	case change.reason == api.EndReason_END_REASON_DRAINED && w.drainCause != nil:
		change.origin = w.drainCause
	case change.reason == api.EndReason_END_REASON_EVICTED && cause.GetWorker() != change.Worker:
		change.origin = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: change.Worker}
	case change.reason == reasonUpdated && s.rollout.cause != nil:
		change.origin = s.rollout.cause
	}
	if sl := s.getSlot(t.slot); sl != nil && sl.predecessorID == t.id {
		if successor := f.findTask(sl.taskID); successor != nil && !successor.isStopping() {
			change.linked = f.locateNewestTask(sl)
		}
	}
	return change
}

// FillEvent overwrites event with the change's entry of the task history, and reuses its Task and Workers. It returns
// false for a start that has no entry: one that replaces no task, or one that the end of that task will name.
func (c *TaskChange) FillEvent(event *api.Event) bool {
	if c.Start && c.linked.id == 0 {
		return false
	}
	t, details := c.task, event.Task
	if details == nil {
		details = &api.TaskEvent{}
	}
	*event = api.Event{Target: c.Service, Workers: append(event.Workers[:0], c.Worker), Task: details}
	if c.Start {
		event.Action, event.Workers[0] = "task.replaced", c.linked.worker
		*details = api.TaskEvent{Id: c.linked.id, Slot: t.getPublicSlot(), ReplacementId: t.id, ReplacementWorker: c.Worker}
		return true
	}
	event.CommandId, event.Signer = c.origin.GetCommandId(), c.origin.GetSigner()
	image, _, _ := strings.Cut(t.template.spec.GetImage(), "@")
	*details = api.TaskEvent{
		Id: t.id, Slot: t.getPublicSlot(), Reason: c.reason, ReplacementId: c.linked.id, ReplacementWorker: c.linked.worker,
		Revision: t.revision, Image: image, Runtime: t.template.spec.GetRuntime(), ExitCode: c.exit.GetExitCode(),
		CauseKind: c.origin.GetKind(), CauseWorker: c.origin.GetWorker(),
	}
	if t.started {
		details.StartedAtMs = t.updatedAtMs
	}
	switch c.reason {
	case api.EndReason_END_REASON_EXITED:
		event.Action, event.Message = "task.exited", c.exit.GetMessage()
	case api.EndReason_END_REASON_EVICTED:
		event.Action = "task.evicted"
	default:
		event.Action = "task.stopped"
	}
	return true
}
