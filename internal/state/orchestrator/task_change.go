package orchestrator

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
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
	task *store.Task
	// origin is the cause of reason. It differs from Cause if a failed replacement has delayed the end.
	origin *api.Cause
	// linked is the ended task that a start replaces, or the started replacement of an end, if any.
	linked store.TaskLocation
	// deployer is that of the service at the change.
	deployer string
	// exit is set if the task exited by itself.
	exit *api.TaskInfo
}

const (
	// reasonOfWorker makes recordEnd derive the reason from the status of the task's worker.
	reasonOfWorker = api.EndReason_END_REASON_UNSPECIFIED
	reasonUpdated  = api.EndReason_END_REASON_UPDATED
	reasonCanceled = api.EndReason_END_REASON_CANCELED
)

func getScaleDownReason(s *store.Service) api.EndReason {
	if s.Removed {
		return api.EndReason_END_REASON_SERVICE_REMOVED
	}
	return api.EndReason_END_REASON_SCALED_DOWN
}

// getReplacementReason returns why the predecessor of successor stops.
func getReplacementReason(successor *store.Task) api.EndReason {
	if successor.Rollout != 0 && successor.Cause.GetKind() != api.CauseKind_CAUSE_KIND_WORKER_DOWN {
		return reasonUpdated
	}
	return reasonOfWorker
}

// inferEndReason returns why t cannot stay on its worker w.
func (e *effectRecorder) inferEndReason(s *store.Service, t *store.Task, w *store.Worker, cause *api.Cause) api.EndReason {
	switch {
	case cause.GetKind() == api.CauseKind_CAUSE_KIND_RESTART:
		return api.EndReason_END_REASON_RESTARTED
	// The worker may have returned since the move began. The drain of a down worker also sets evicted.
	case cause.GetKind() == api.CauseKind_CAUSE_KIND_WORKER_DOWN && cause.GetWorker() == w.Spec.GetName(), w.Evicted && !w.IsDraining():
		return api.EndReason_END_REASON_EVICTED
	case w.IsDraining():
		return api.EndReason_END_REASON_DRAINED
	case !s.Config.Placement.Admits(w.Terms):
		return api.EndReason_END_REASON_CONSTRAINT_VIOLATED
	case !t.Template.RunsLike(s.Config.Template):
		return reasonUpdated
	}
	return api.EndReason_END_REASON_MOVED
}

func (e *effectRecorder) recordChange(t *store.Task, cause *api.Cause) *TaskChange {
	e.store.Block.Cost += taskChangeCost - store.SlotWriteCost
	changes := &e.taskChanges
	if e.changeBuffer == nil {
		e.changeBuffer = changeBufferPool.Get().(*[]TaskChange)
		*changes = *e.changeBuffer
	}
	*changes = append(*changes, TaskChange{
		TaskID: t.ID, Service: t.Template.ServiceName, Worker: e.store.GetWorkerOf(t.ID).Name, Cause: cause, origin: cause, task: t,
		deployer: getDeployer(e.store.FindService(t.Template.ServiceID)),
	})
	return &(*changes)[len(*changes)-1]
}

// recordStart records the start of t in the slot whose newest task was replaced.
func (e *effectRecorder) recordStart(t *store.Task, replaced store.TaskLocation) {
	change := e.recordChange(t, t.Cause)
	change.Start = true
	if replaced.ID == 0 {
		return
	}
	// The end of a task that is still assigned will name its replacement.
	if record := e.store.FindTask(replaced.ID); record == nil || record.IsStopping() {
		change.linked = replaced
	}
}

// recordEnd records that t leaves its assignment. The caller has not yet written the task's slot.
func (e *effectRecorder) recordEnd(t *store.Task, cause *api.Cause, reason api.EndReason) *TaskChange {
	change := e.recordChange(t, cause)
	if change.reason = reason; reason == api.EndReason_END_REASON_SCALED_DOWN || reason == api.EndReason_END_REASON_SERVICE_REMOVED {
		return change
	}
	s, w := e.store.FindService(t.Template.ServiceID), e.store.GetWorkerOf(t.ID)
	if reason == reasonOfWorker {
		change.reason = e.inferEndReason(s, t, w, cause)
	}
	switch {
	case change.reason == api.EndReason_END_REASON_DRAINED && w.DrainCause != nil:
		change.origin = w.DrainCause
	case change.reason == api.EndReason_END_REASON_EVICTED && cause.GetWorker() != change.Worker:
		change.origin = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: change.Worker}
	case change.reason == reasonUpdated && s.Rollout.Cause != nil:
		change.origin = s.Rollout.Cause
	}
	if sl := s.GetSlot(t.Slot); sl != nil && sl.PredecessorID == t.ID {
		if successor := e.store.FindTask(sl.TaskID); successor != nil && !successor.IsStopping() {
			change.linked = e.store.LocateNewestTask(sl)
		}
	}
	return change
}

// FillEvent overwrites event with the change's entry of the task history, and reuses its Task and Workers. It returns
// false for a start that has no entry: one that replaces no task, or one that the end of that task will name.
func (c *TaskChange) FillEvent(event *api.Event) bool {
	if c.Start && c.linked.ID == 0 {
		return false
	}
	t, details := c.task, event.Task
	if details == nil {
		details = &api.TaskEvent{}
	}
	*event = api.Event{Target: c.Service, Workers: append(event.Workers[:0], c.Worker), Task: details}
	if c.Start {
		event.Action, event.Workers[0] = "task.replaced", c.linked.Worker
		*details = api.TaskEvent{Id: c.linked.ID, Slot: t.GetPublicSlot(), ReplacementId: t.ID, ReplacementWorker: c.Worker}
		return true
	}
	event.CommandId, event.Signer = c.origin.GetCommandId(), c.origin.GetSigner()
	image, _, _ := strings.Cut(t.Template.Spec.GetImage(), "@")
	*details = api.TaskEvent{
		Id: t.ID, Slot: t.GetPublicSlot(), Reason: c.reason, ReplacementId: c.linked.ID, ReplacementWorker: c.linked.Worker,
		Revision: t.Revision, Image: image, Runtime: t.Template.Spec.GetRuntime(), ExitCode: c.exit.GetExitCode(),
		CauseKind: c.origin.GetKind(), CauseWorker: c.origin.GetWorker(),
	}
	if t.Started {
		details.StartedAtMs = t.UpdatedAtMs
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
