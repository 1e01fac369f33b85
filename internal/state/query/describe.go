package query

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// The descriptions share specs, causes and revisions with the state, so readers must not modify them.

func (q *Reader) describeService(s *store.Service) *api.ServiceInfo {
	info := &api.ServiceInfo{
		Id: s.ID, Spec: s.Config.Spec.CloneVT(), Version: s.Version, Revision: s.Config.Number,
		CreatedAtMs: s.CreatedAtMs, UpdatedAtMs: s.UpdatedAtMs,
		DesiredTasks: s.GetDesiredCount(), PendingTasks: s.GetPendingCount(), PendingReason: q.scheduler.ExplainPending(s),
		AwaitsPreemption: q.store.AwaitsPreemption(s),
		RunningTasks:     uint32(s.Tasks.Running), UpdatedTasks: s.GetUpdatedCount(), StartingTasks: uint32(s.Tasks.Starting),
		StoppingTasks: q.getStoppingCount(s.Tasks), LostTasks: uint32(s.Tasks.Lost), RestartingTasks: s.PhaseCounts[store.PhaseDelayed],
		CompletedTasks: s.GetCompletedCount(), FailedTasks: s.FailedCount, LastFailure: q.getUnresolvedFailure(s),
		Rebalancing: !s.IsGlobal() && s.Scan.Cause != nil, AwaitsStoppingTasks: q.scheduler.AwaitsStoppingTasks(s),
	}
	if !q.store.IsBelowLevel6() {
		info.ExcessReplicas, info.AwaitsStatus = s.CountExcessSlots(), q.store.IsAwaitingStatus()
	}
	if count := q.store.CountReplicasAwaitingQuota(s); count > 0 {
		info.PendingTasks, info.AwaitsStoppingTasks = count, true
	}
	info.JobStatus = s.Job.GetStatus()
	info.RolloutState, info.RolloutMessage = s.DescribeRollout()
	if !s.IsGlobal() {
		info.Spec.Replicas = new(s.Replicas)
	} else if !q.store.IsBelowLevel4() {
		info.InterruptedReplicas = new(s.InterruptedReplicas)
	}
	return info
}

// getUnresolvedFailure returns the last failure of a service, unless each slot that failed has had a ready task since.
func (q *Reader) getUnresolvedFailure(s *store.Service) string {
	if s.LastFailure == "" || s.FailedCount > 0 || s.Rollout.IsPaused() || q.store.IsLevel1() {
		return s.LastFailure
	}
	remaining := maxFailureSearchSlots
	for key := range s.UnreadySlots.Ascend(0) {
		sl := s.GetSlot(store.GetSlotNumber(key))
		cause := sl.Cause
		if sl.TaskID != 0 {
			t := q.store.FindTask(sl.TaskID)
			if cause = t.Cause; t.IsReady() {
				// The task has run, and its worker is down.
				cause = nil
			}
		}
		if cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT && sl.Restart != nil && sl.Restart.Failed {
			return s.LastFailure
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return ""
}

// describePendingTask describes the task that a slot waits for, or with slot 0 a replica that has no slot.
func (q *Reader) describePendingTask(s *store.Service, slotNumber uint32, cause *api.Cause, reason string) *api.TaskInfo {
	r := s.GetNewSlotRevision(q.store)
	if slotNumber != 0 {
		r = s.GetSlotRevision(s.GetSlot(slotNumber))
	}
	if s.IsGlobal() {
		slotNumber = 0
	}
	return &api.TaskInfo{
		Service: s.GetName(), Slot: slotNumber, Image: r.Template.Spec.GetImage(), Revision: r.Number,
		State: api.TaskState_TASK_STATE_PENDING, Message: reason, Cause: cause, UpdatedAtMs: s.UpdatedAtMs,
		Runtime: r.Template.Spec.GetRuntime(),
	}
}

func (q *Reader) describeWorker(w *store.Worker, scope spec.Scope) *api.WorkerInfo {
	return &api.WorkerInfo{
		Spec: w.Spec, Index: w.Index, Availability: w.Availability, Down: w.Down,
		ReservedCpuMillis: w.Reserved.CPUMillis, ReservedMemoryMib: w.Reserved.MemoryMiB, LacksLease: w.LacksLease, HasDuplicateAgent: w.HasDuplicateAgent,
		TaskCount: w.AssignedCount, Message: q.explainWorker(w, scope), ChangeCounter: w.ChangeCounter, LacksEngine: w.LacksEngine,
		Tunnel: w.Tunnel, Problem: w.Problem, ReservedGpus: uint32(int(w.Spec.GetGpus()) - w.CountFreeGPUs(0, 0)),
		PinnedTaskCount: q.countPinnedTasks(w), VolumeStore: w.StoreStatus,
	}
}

// describeEndpoint returns nil unless the task is assigned and ready, on a worker that is up.
func (q *Reader) describeEndpoint(t *store.Task) *api.Endpoint {
	if t == nil || t.IsStopping() || !t.IsReady() || q.store.IsWorkerDown(store.GetWorkerIndex(t.ID)) {
		return nil
	}
	w := q.store.GetWorkerOf(t.ID)
	return &api.Endpoint{
		Service: t.Template.ServiceName, TaskId: t.ID, Worker: w.Spec.GetName(), Region: w.Spec.GetRegion(),
		Address: w.Spec.GetAddress(), Ports: t.Template.Spec.GetPorts(), TaskAddress: formatTaskAddress(t),
		HasOwnNetwork: t.Template.Spec.IsContainer() && !t.Template.Spec.GetContainer().GetHostNetwork(),
	}
}

// formatTaskAddress returns the address of a container on the service networks, or "" if it has none.
func formatTaskAddress(t *store.Task) string {
	if t.Address == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%d.%d.%d", byte(t.Address>>24), byte(t.Address>>16), byte(t.Address>>8), byte(t.Address))
}

// explainWorker says what keeps tasks on a worker that is draining or down. It names only the services in scope.
func (q *Reader) explainWorker(w *store.Worker, scope spec.Scope) string {
	switch pinned := q.explainPinnedTasks(w, scope); {
	case w.AssignedCount == 0 || w.KeepsTasks() || w.AssignedCount == q.countEvictedGlobalTasks(w):
		return explainCondition(w)
	case pinned != "":
		return pinned
	case w.AwaitsEviction() && q.store.AreEvictionsPaused():
		return q.store.ExplainPausedEvictions() + "; drain the worker to replace its tasks"
	case w.AwaitsEviction() && q.store.AwaitsRecovery(w):
		return "waiting for the worker to return from a shared outage; drain it to replace its tasks"
	case w.AwaitsEviction() && q.store.ClockMs < w.EvictionClockMs:
		return fmt.Sprintf("waiting %d s for other failed workers to be detected before the eviction", store.EvictionDelayMs/1000)
	case w.AwaitsEviction():
		return "waiting for the eviction rate limit"
	}
	// The tasks that are being moved hold the disruption budget, so they explain more than those that wait for it.
	var example *store.Task
	for t := range w.Tasks.All() {
		if q.scheduler.IsPinnedTask(t) || t.IsStandby() {
			continue
		}
		if s := q.store.FindService(t.Template.ServiceID); !t.IsStopping() && !s.Removed && scope.Covers(s.GetName()) {
			if example = t; s.GetSlot(t.Slot).PredecessorID == t.ID {
				break
			}
		}
	}
	if example == nil {
		return fmt.Sprintf("tasks left to move: %d", w.AssignedCount)
	}
	return fmt.Sprintf("tasks left to move: %d; replacement of %s.%d: %s", w.AssignedCount, example.Template.ServiceName,
		example.GetPublicSlot(), q.scheduler.ExplainSlot(q.store.FindService(example.Template.ServiceID), example.Slot))
}

// countEvictedGlobalTasks returns the number of global tasks that stay assigned to w although it is evicted.
func (q *Reader) countEvictedGlobalTasks(w *store.Worker) uint32 {
	if !w.Evicted || w.IsDraining() || q.store.IsBelowLevel4() {
		return 0
	}
	return w.CountTasks(func(t *store.Task) bool {
		sl := q.store.FindService(t.Template.ServiceID).GetSlot(t.Slot)
		return t.Template.Global && !t.IsStopping() && sl != nil && sl.TaskID == t.ID && sl.IsEvicted()
	})
}

// explainCondition returns what an operator must repair on the worker, or "".
func explainCondition(w *store.Worker) string {
	switch {
	case w.HasDuplicateAgent:
		return store.DuplicateAgentMessage
	case w.LacksLease:
		return store.MissingLeaseMessage
	case w.LacksEngine:
		return store.MissingEngineMessage
	case w.Problem != nil:
		return w.Problem.Message
	case w.StoreStatus.GetProblem() != "":
		return "the agent cannot use its volume store: " + w.StoreStatus.Problem
	case !w.GetCapacity().Covers(w.Reserved):
		return "the tasks reserve more CPU or memory than the worker now has"
	}
	return ""
}
