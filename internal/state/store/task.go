package store

import (
	"github.com/quorate/quorate/api"
)

// Task is an immutable record of a task whose exit is not confirmed. A change stores a new record.
type Task struct {
	// ID is a sequence number followed by the worker's index, so finding a task needs no table of tasks.
	ID       uint64
	Template *Template
	// Volumes is nil unless the task mounts a volume at feature level 5.
	Volumes *TaskVolumes
	// OfflineRestart is that of workerpb.AssignedTask. It is immutable, and may be nil.
	OfflineRestart *api.RestartPolicy
	// Cause is why the task was started or, once it is stopping, why it was stopped.
	Cause    *api.Cause
	Revision uint64
	// RemovedAt is the change counter of the first assignment that omits the task, or 0.
	RemovedAt      uint64
	UpdatedAtMs    int64
	RunningClockMs int64
	// UpdatedClockMs is UpdatedAtMs on the orchestration clock, if the task was unready or stopping then. WriteTask sets it from
	// feature level 4.
	UpdatedClockMs int64
	// DrainDeadlineClockMs is set while the task of a job has to leave its worker. It may finish there until that time.
	DrainDeadlineClockMs int64
	// GPUMask is that of workerpb.AssignedTask.
	GPUMask uint64
	// RequiredVolumeMask and AdoptedVolumeMask are those of workerpb.AssignedTask.
	RequiredVolumeMask, AdoptedVolumeMask uint64
	Slot                                  uint32
	// Rollout is the number of the rollout that started the task, or 0.
	Rollout uint32
	// Address is that of workerpb.AssignedTask.
	Address uint32
	// serviceIndex is derived from Template by WriteTask. A scan of a worker's tasks for one service reads no template.
	serviceIndex     uint32
	Started, Healthy bool
	// Failing is set once the task has failed its health check. It stays assigned until its worker reports the exit.
	Failing bool
	// HasUnreadyRun is set while the task's worker states that an offline restart has not become healthy, from the reconciliation
	// that follows each change.
	HasUnreadyRun bool
	// Lost is set while the task's worker is down, from the reconciliation that follows each change. A stopping task is also
	// Lost while its worker lacks a lease, without which it stops nothing.
	Lost bool
	// Held is set while the worker may only prepare the task.
	Held bool
	// RunsToCompletion is that of workerpb.AssignedTask.
	RunsToCompletion bool
	// DataDiscarded is set on a stopping task whose slot an operator has moved away from its local volumes.
	DataDiscarded bool
	// ChecksImageVolumes is that of workerpb.AssignedTask.
	ChecksImageVolumes bool
	// Standby is StandbyNone unless the task is a standby task, which is Held too.
	Standby StandbyState
}

// BelongsTo reports whether the stored task t is one of the existing service with serviceID.
func (t *Task) BelongsTo(serviceID uint64) bool { return t.serviceIndex == GetServiceIndex(serviceID) }

// IsStopping reports whether t has left its worker's assignment.
func (t *Task) IsStopping() bool { return t.RemovedAt != 0 }

// IsReady reports whether the task has become ready, has not failed its health check since, and has no unready run.
func (t *Task) IsReady() bool { return t.isListedAsReady() && !t.HasUnreadyRun }

// isListedAsReady is IsReady for the directory. A task with an unready run stays in that, because it could not return during an outage.
// The probes of the other workers keep connections away from it.
func (t *Task) isListedAsReady() bool { return t.HasBeenReady() && !t.Failing }

// HasBeenReady reports whether the task has started and, if it has a health check, passed it. Only the worker knows
// whether a container's image has one.
func (t *Task) HasBeenReady() bool {
	return t.Healthy || (t.Started && t.Template.isReadyOnceStarted)
}

// GetPublicSlot returns the slot number that workers and operators see.
func (t *Task) GetPublicSlot() uint32 {
	if t.Template.Global {
		return 0
	}
	return t.Slot
}

// FindTask returns the task with id, or nil.
func (st *Store) FindTask(id uint64) *Task {
	if w := st.Workers.Get(GetWorkerIndex(id)); w != nil {
		if index := w.Tasks.findIndex(id); index >= 0 {
			return w.Tasks.Get(index)
		}
	}
	return nil
}

// EditServiceOf is EditService for the service of t.
func (st *Store) EditServiceOf(t *Task) *Service {
	return st.EditService(GetServiceIndex(t.Template.ServiceID))
}

// WriteTask replaces previous by a copy of record, either of which may be nil, and updates everything derived from tasks.
// It returns the copy.
func (st *Store) WriteTask(previous, record *Task) (next *Task) {
	subject := previous
	if record != nil {
		subject, record.serviceIndex = record, GetServiceIndex(record.Template.ServiceID)
		if record.UpdatedAtMs == st.TimeMs && (record.IsStopping() || !record.IsReady()) && !st.IsBelowLevel4() && !st.isLoading() {
			record.UpdatedClockMs = st.ClockMs
		}
	}
	w, s := st.EditWorker(GetWorkerIndex(subject.ID)), st.EditServiceOf(subject)
	holder := s.GetSlot(subject.Slot)
	if holder != nil && holder.TaskID != subject.ID && holder.PredecessorID != subject.ID {
		holder = nil
	}
	unreadyKey, sharedDemand := st.getUnreadyKey(subject.Slot, holder), w.getSharedDemand(subject)
	hasStoppingTask := subject.IsStopping() || s.Tasks.Stopping > 0 && w.Tasks.Len() > int(w.AssignedCount)
	stoppingDemand := st.measureStoppingDemand(w, subject, hasStoppingTask)
	switch {
	case previous == nil:
		next = w.Tasks.put(w.Tasks.Len(), record)
		w.updateGPUMask(next)
	case record == nil:
		w.deleteTask(subject.ID)
	default:
		next = w.Tasks.put(w.Tasks.findIndex(subject.ID), record)
	}

	s.UnreadySlots.Replace(unreadyKey, st.getUnreadyKey(subject.Slot, holder))
	before, after := tallyTask(previous), tallyTask(next)
	s.Tasks.replace(before, after)
	st.Totals.Tasks.replace(before, after)
	if before.assigned+after.assigned > 0 {
		st.countTemplateUse(s, subject.Template, after.assigned-before.assigned, after.Running-before.Running)
	}
	s.stoppingReservation.addTemplate(subject.Template, int64(after.Stopping-after.LostStopping-before.Stopping+before.LostStopping))
	indexKey(&s.StoppingTasks, subject.ID, int(after.Stopping-before.Stopping))
	added := countAssigned(next) - countAssigned(previous)
	if added != 0 {
		if subject.IsStandby() {
			st.retainTemplate(subject.Template, added)
		}
		w.AssignedCount += uint32(added)
		w.Reserved.subtract(sharedDemand, -1)
		w.Reserved.subtract(w.getSharedDemand(subject), 1)
		w.ReserveResources(subject.Template.Demand, added)
		st.WorkerSets.PublishLoad(w)
		st.MarkAssignmentChanged(w)
	}
	st.replaceStoppingDemand(w, stoppingDemand, st.measureStoppingDemand(w, subject, hasStoppingTask))
	// A host port stays reserved until the exit is confirmed.
	if previous == nil || next == nil {
		st.indexHostPorts(w, subject, next != nil)
	}
	// A new or released task can keep the stopping tasks of its slot from counting toward a replica limit.
	isNewOrReleased := next != nil && (previous == nil || (previous.Held && !next.Held))
	mayLowerReplicaCount := isNewOrReleased && w.Tasks.Len() > int(w.AssignedCount) && !st.IsBelowLevel3()
	if next == nil || added < 0 || mayLowerReplicaCount {
		st.MarkFreed(w)
	}
	st.getVolumeModel().noteTaskWrite(s, w, previous, next)
	if !subject.Template.Global {
		st.markSlotAffinityChanged(s, subject.Slot)
	}
	st.publishEndpoint(s, subject, next)
	st.Log.logTask(subject.ID, next)
	return next
}

// DescribeTask overwrites info with t as queries and the exit history of a service show it, and returns info.
func (st *Store) DescribeTask(t *Task, info *api.TaskInfo) *api.TaskInfo {
	w := st.Workers.Get(GetWorkerIndex(t.ID))
	*info = api.TaskInfo{
		Id: t.ID, Service: t.Template.ServiceName, Slot: t.GetPublicSlot(), Worker: w.Name,
		Image: t.Template.Spec.GetImage(), Revision: t.Revision, Assigned: !t.IsStopping(), Cause: t.Cause, UpdatedAtMs: t.UpdatedAtMs,
		Runtime: t.Template.Spec.GetRuntime(), GpuIndexes: api.ListGPUIndexes(t.GPUMask),
	}
	info.State = t.DeriveState(w.Down)
	if w.Down {
		info.UpdatedAtMs = max(t.UpdatedAtMs, w.DownAtMs)
	} else if t.Failing && !t.IsStopping() {
		info.Message = "unhealthy"
	}
	return info
}

// DeriveState returns the state of t. isLost states whether its worker counts as down.
func (t *Task) DeriveState(isLost bool) api.TaskState {
	switch {
	case isLost:
		return api.TaskState_TASK_STATE_LOST
	case t.IsStopping() || t.Failing:
		return api.TaskState_TASK_STATE_STOPPING
	case t.IsReady():
		return api.TaskState_TASK_STATE_RUNNING
	case t.Started:
		return api.TaskState_TASK_STATE_STARTING
	}
	return api.TaskState_TASK_STATE_ASSIGNED
}

// TaskLocation identifies a task whose record, and whose worker, may no longer exist.
type TaskLocation struct {
	ID     uint64
	Worker string
}

// GetWorkerOf returns the worker of the task with taskID, or nil.
func (st *Store) GetWorkerOf(taskID uint64) *Worker { return st.Workers.Get(GetWorkerIndex(taskID)) }

// LocateNewestTask returns the task of sl, which may be nil, or else its last task, or else ID 0.
func (st *Store) LocateNewestTask(sl *Slot) TaskLocation {
	switch {
	case sl != nil && sl.TaskID != 0:
		return TaskLocation{sl.TaskID, st.GetWorkerOf(sl.TaskID).Name}
	case sl != nil && sl.lastTask != nil:
		return *sl.lastTask
	}
	return TaskLocation{}
}
