package scheduler

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// Explanations are computed when they are read, so they are always current and cost a block nothing.

var shortageDescriptions = [shortageKindCount]string{
	ShortageCPU:          "insufficient CPU",
	ShortageMemory:       "insufficient memory",
	ShortagePort:         "host port in use",
	ShortageReplicaLimit: "maximum replicas per worker reached",
	ShortageTaskLimit:    "task limit reached",
	ShortageAddress:      "no free address",
	ShortageProblem:      "a problem that `node ls` describes",
	ShortageStore:        "no usable volume store",
	ShortageGPU:          "insufficient GPUs",
}

// ExplainPending says why the pending tasks of a service fit on no worker. It is empty if there are none.
func (sc *Scheduler) ExplainPending(s *store.Service) string {
	if sc.store.CountReplicasAwaitingQuota(s) > 0 {
		return stable.Sprintf("the stopping tasks of the names that start with %q use up the quota", s.Quota.Prefix)
	}
	if s.GetPendingCount() == 0 {
		return ""
	}
	if number, unplaced := s.FindFirstSlot(store.PhaseUnplaced); unplaced != nil {
		return sc.explainUnplaced(s, number)
	}
	if _, vacant := s.FindFirstSlot(store.PhaseVacant); vacant != nil {
		return sc.explainUnschedulable(s.GetSlotRevision(vacant))
	}
	return sc.explainUnschedulable(s.GetNewSlotRevision(sc.store))
}

// explainUnschedulable says why a task of r fits on no worker.
func (sc *Scheduler) explainUnschedulable(r *store.ParsedRevision) string {
	if sc.store.Workers.Len() == 0 {
		return "the cluster has no workers"
	}
	var reasons []string
	addReason := func(reason string, count int) {
		if count > 0 {
			reasons = append(reasons, fmt.Sprintf("%s on %d", reason, count))
		}
	}
	var arena bitmap.Arena
	remaining := sc.store.WorkerSets.All
	for _, constraint := range r.Placement.Constraints {
		admitted := sc.store.WorkerSets.FilterByTerm(&arena, remaining, constraint.Term, constraint.Negated)
		addReason("constraint "+spec.Quote(constraint.Expression)+" not satisfied", remaining.Count()-admitted.Count())
		remaining = admitted
	}
	available := arena.Intersect(remaining, sc.store.WorkerSets.Schedulable)
	var counts [shortageKindCount]int
	candidates, demand := slices.Clone(available), r.Template.Demand
	sc.store.FilterByResources(candidates, store.Resources{CPUMillis: demand.CPUMillis})
	counts[ShortageCPU] = available.Count() - candidates.Count()
	sc.store.FilterByResources(candidates, demand)
	counts[ShortageMemory] = available.Count() - counts[ShortageCPU] - candidates.Count()
	for index := range candidates.All() {
		counts[sc.FindShortage(sc.store.Workers.Get(index), r, 0)]++
	}
	if counts[ShortageNone] > 0 {
		return "waiting for the scheduler"
	}
	addReason("down, drained or paused", remaining.Count()-available.Count())
	for kind, count := range counts {
		addReason(shortageDescriptions[kind], count)
	}
	return fmt.Sprintf("no suitable worker among %d: %s", sc.store.Workers.Len(), strings.Join(reasons, "; "))
}

// ExplainBlocked says why the vacant slots and the missing replicas of a service fit on no worker. It is empty if they do.
func (sc *Scheduler) ExplainBlocked(s *store.Service) string {
	if s.IsGlobal() || s.PhaseCounts[store.PhaseUnplaced] == 0 {
		return sc.ExplainPending(s)
	}
	if !s.Blocked {
		return ""
	}
	return sc.explainUnschedulable(s.GetNewSlotRevision(sc.store))
}

// explainUnplaced says why a slot that depends on one worker has no task.
func (sc *Scheduler) explainUnplaced(s *store.Service, number uint32) string {
	if !s.IsGlobal() {
		return sc.getVolumePlacement().explainAffinity(s, number)
	}
	w := sc.store.Workers.Get(number - 1)
	if sc.FindAffinity(sc.getVolumePlacement().getNextRevision(s, number), number).AwaitsOthers() {
		return sc.getVolumePlacement().explainAffinity(s, number)
	}
	if kind := sc.FindShortage(w, s.GetGlobalSlotRevision(sc.store, s.GetSlot(number), w), number); kind != ShortageNone {
		return fmt.Sprintf("%s on worker %s", shortageDescriptions[kind], w.Spec.GetName())
	}
	return fmt.Sprintf("worker %s is unavailable", w.Spec.GetName())
}

// ExplainSlot says what a slot waits for.
func (sc *Scheduler) ExplainSlot(s *store.Service, number uint32) string {
	sl := s.GetSlot(number)
	if t := sc.store.FindTask(sl.TaskID); t != nil && t.DrainDeadlineClockMs != 0 {
		return fmt.Sprintf("task %d is a job, which may finish within its drain timeout of %s", t.ID,
			stable.FormatDuration(spec.GetJobDrainTimeoutMs(s.Config.Spec)))
	}
	switch sl.Phase {
	case store.PhaseFinished:
		return "its task has exited, and the restart policy starts no other"
	case store.PhaseDelayed:
		return "its task has exited, and the restart is delayed"
	case store.PhaseUnplaced:
		return sc.explainUnplaced(s, number)
	case store.PhaseVacant:
		if s.Blocked {
			return sc.explainUnschedulable(s.GetSlotRevision(sl))
		}
	case store.PhaseAwaitingExit:
		return fmt.Sprintf("task %d has not stopped yet", sl.PredecessorID)
	case store.PhaseDisplaced:
		if s.MovingCount < spec.GetDisruptionBudget(s.Config.Spec, s.Replicas) &&
			sc.store.FindStopObstacle(s, sc.store.FindTask(sl.TaskID), store.StopRequest{Purpose: store.StopForDrain}) == store.ObstacleLastReadyTask {
			return fmt.Sprintf("task %d is the only ready task of a service that stops first; repair the other replicas, or scale the service to 1", sl.TaskID)
		}
		return fmt.Sprintf("the disruption budget of %d is in use", spec.GetDisruptionBudget(s.Config.Spec, s.Replicas))
	case store.PhaseStarting:
		if sl.AwaitedTaskID != 0 {
			return fmt.Sprintf("task %d has not stopped yet", sl.AwaitedTaskID)
		}
		return sc.ExplainUnreadyTask(sc.store.FindTask(sl.TaskID))
	}
	return "waiting for the scheduler"
}

// ExplainUnreadyTask says why t does not count as ready.
func (sc *Scheduler) ExplainUnreadyTask(t *store.Task) string {
	state := "has not started"
	switch {
	case t.IsReady():
		state = "is unreachable"
	case t.Failing:
		state = "has failed its health check"
	case t.Held:
		state = "has not pulled its image"
	case t.Started:
		state = "has not passed its health check"
	}
	return fmt.Sprintf("task %d on worker %s %s", t.ID, sc.store.GetWorkerOf(t.ID).Spec.GetName(), state)
}
