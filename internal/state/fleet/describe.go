package fleet

import "github.com/quorate/quorate/api"

// The descriptions share specs, causes and revisions with the state, so readers must not modify them.

func (f *Fleet) describeService(s *service) *api.ServiceInfo {
	info := &api.ServiceInfo{
		Spec: s.config.spec.CloneVT(), Version: s.version, Revision: s.config.revision,
		CreatedAtMs: s.createdAtMs, UpdatedAtMs: s.updatedAtMs,
		DesiredTasks: s.getDesiredCount(), PendingTasks: s.getPendingCount(), PendingReason: f.explainPending(s),
		RolloutState: s.rollout.state, RolloutMessage: s.rollout.message,
		RunningTasks: uint32(s.tasks.running), UpdatedTasks: s.getUpdatedCount(), StartingTasks: uint32(s.tasks.starting),
		StoppingTasks: f.getStoppingCount(s.tasks), LostTasks: uint32(s.tasks.lost), RestartingTasks: s.phaseCounts[phaseDelayed],
		CompletedTasks: s.getCompletedCount(), FailedTasks: s.failedCount, LastFailure: f.getUnresolvedFailure(s),
		Rebalancing: !s.isGlobal() && s.scan.cause != nil,
	}
	if !s.isGlobal() {
		info.Spec.Replicas = new(s.replicas)
	}
	return info
}

// getUnresolvedFailure returns the last failure of a service, unless each slot that failed has had a ready task since.
func (f *Fleet) getUnresolvedFailure(s *service) string {
	if s.lastFailure == "" || s.failedCount > 0 || s.rollout.isPaused() || f.isLevel1() {
		return s.lastFailure
	}
	remaining := maxFailureSearchSlots
	for key := range s.unreadySlots.All() {
		sl := s.getSlot(getSlotNumber(key))
		cause := sl.cause
		if sl.taskID != 0 {
			t := f.findTask(sl.taskID)
			if cause = t.cause; t.isReady() {
				// The task has run, and its worker is down.
				cause = nil
			}
		}
		if cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT && sl.restart != nil && sl.restart.failed {
			return s.lastFailure
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return ""
}

func (f *Fleet) describeTask(t *task) *api.TaskInfo {
	w := f.workers.Get(getWorkerIndex(t.id))
	info := &api.TaskInfo{
		Id: t.id, Service: t.template.serviceName, Slot: t.getPublicSlot(), Worker: w.spec.GetName(),
		Image: t.template.spec.GetImage(), Revision: t.revision, Assigned: !t.isStopping(), Cause: t.cause, UpdatedAtMs: t.updatedAtMs,
		Runtime: t.template.spec.GetRuntime(),
	}
	switch {
	case w.down:
		info.State = api.TaskState_TASK_STATE_LOST
	case t.isStopping():
		info.State = api.TaskState_TASK_STATE_STOPPING
	case t.isReady():
		info.State = api.TaskState_TASK_STATE_RUNNING
	case t.started:
		info.State = api.TaskState_TASK_STATE_STARTING
	default:
		info.State = api.TaskState_TASK_STATE_ASSIGNED
	}
	return info
}

// describePendingTask describes the task that a slot waits for, or with slot 0 a replica that has no slot.
func describePendingTask(s *service, slotNumber uint32, cause *api.Cause, reason string) *api.TaskInfo {
	r := s.getNewSlotRevision()
	if slotNumber != 0 {
		r = s.getSlotRevision(s.getSlot(slotNumber))
	}
	if s.isGlobal() {
		slotNumber = 0
	}
	return &api.TaskInfo{
		Service: s.getName(), Slot: slotNumber, Image: r.template.spec.GetImage(), Revision: r.revision,
		State: api.TaskState_TASK_STATE_PENDING, Message: reason, Cause: cause, UpdatedAtMs: s.updatedAtMs,
		Runtime: r.template.spec.GetRuntime(),
	}
}

func (f *Fleet) describeWorker(w *worker, servicePrefix string) *api.WorkerInfo {
	return &api.WorkerInfo{
		Spec: w.spec, Index: w.index, Availability: w.availability, Down: w.down,
		ReservedCpuMillis: w.reserved.cpuMillis, ReservedMemoryMib: w.reserved.memoryMiB, LacksLease: w.lacksLease, HasDuplicateAgent: w.hasDuplicateAgent,
		TaskCount: w.assignedCount, Message: f.explainWorker(w, servicePrefix), ChangeCounter: w.changeCounter, LacksEngine: w.lacksEngine,
	}
}

// describeEndpoint returns nil unless the task is assigned and ready, on a worker that is up.
func (f *Fleet) describeEndpoint(t *task) *api.Endpoint {
	if t == nil || t.isStopping() || !t.isReady() || f.IsWorkerDown(getWorkerIndex(t.id)) {
		return nil
	}
	w := f.workers.Get(getWorkerIndex(t.id))
	return &api.Endpoint{
		Service: t.template.serviceName, TaskId: t.id, Worker: w.spec.GetName(), Region: w.spec.GetRegion(),
		Address: w.spec.GetAddress(), Ports: t.template.spec.GetPorts(),
	}
}
