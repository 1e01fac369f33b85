package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/internal/state/spec"
)

// Explanations are computed when they are read, so they are always current and cost a block nothing.

var shortageDescriptions = [shortageKindCount]string{
	shortageCPU:          "insufficient CPU",
	shortageMemory:       "insufficient memory",
	shortagePort:         "host port in use",
	shortageReplicaLimit: "maximum replicas per worker reached",
	shortageTaskLimit:    "task limit reached",
}

// explainPending says why the pending tasks of a service fit on no worker. It is empty if there are none.
func (f *Fleet) explainPending(s *service) string {
	if s.getPendingCount() == 0 {
		return ""
	}
	if number, unplaced := s.findFirstSlot(phaseUnplaced); unplaced != nil {
		return f.explainUnplaced(s, number)
	}
	if _, vacant := s.findFirstSlot(phaseVacant); vacant != nil {
		return f.explainUnschedulable(s.getSlotRevision(vacant))
	}
	return f.explainUnschedulable(s.getNewSlotRevision())
}

// explainUnschedulable says why a task of r fits on no worker.
func (f *Fleet) explainUnschedulable(r *parsedRevision) string {
	if f.workers.Len() == 0 {
		return "the cluster has no workers"
	}
	var reasons []string
	addReason := func(reason string, count int) {
		if count > 0 {
			reasons = append(reasons, fmt.Sprintf("%s on %d", reason, count))
		}
	}
	var arena wordArena
	remaining := f.allWorkers
	for _, constraint := range r.placement.Constraints {
		admitted := f.filterByTerm(&arena, remaining, constraint.Term, constraint.Negated)
		addReason("constraint "+spec.Quote(constraint.Expression)+" not satisfied", remaining.Count()-admitted.Count())
		remaining = admitted
	}
	available := arena.intersect(remaining, f.schedulable)
	var counts [shortageKindCount]int
	candidates, demand := slices.Clone(available), r.template.demand
	f.filterByResources(candidates, resources{cpuMillis: demand.cpuMillis})
	counts[shortageCPU] = available.Count() - candidates.Count()
	f.filterByResources(candidates, demand)
	counts[shortageMemory] = available.Count() - counts[shortageCPU] - candidates.Count()
	for index := range candidates.All() {
		counts[f.findShortage(f.workers.Get(index), r, 0)]++
	}
	if counts[shortageNone] > 0 {
		return "waiting for the scheduler"
	}
	addReason("down, drained or paused", remaining.Count()-available.Count())
	for kind, count := range counts {
		addReason(shortageDescriptions[kind], count)
	}
	return fmt.Sprintf("no suitable worker among %d: %s", f.workers.Len(), strings.Join(reasons, "; "))
}

// explainUnplaced says why a slot of a global service has no task.
func (f *Fleet) explainUnplaced(s *service, number uint32) string {
	w := f.workers.Get(number - 1)
	if kind := f.findShortage(w, s.getGlobalSlotRevision(s.getSlot(number), w), number); kind != shortageNone {
		return fmt.Sprintf("%s on worker %s", shortageDescriptions[kind], w.spec.GetName())
	}
	return fmt.Sprintf("worker %s is unavailable", w.spec.GetName())
}

// explainSlot says what a slot waits for.
func (f *Fleet) explainSlot(s *service, number uint32) string {
	switch sl := s.getSlot(number); sl.phase {
	case phaseFinished:
		return "its task has exited, and the restart policy starts no other"
	case phaseDelayed:
		return "its task has exited, and the restart is delayed"
	case phaseUnplaced:
		return f.explainUnplaced(s, number)
	case phaseVacant:
		if s.blocked {
			return f.explainUnschedulable(s.getSlotRevision(sl))
		}
	case phaseAwaitingExit:
		return fmt.Sprintf("task %d has not stopped yet", sl.predecessorID)
	case phaseDisplaced:
		return fmt.Sprintf("the disruption budget of %d is in use", spec.GetDisruptionBudget(s.config.spec, s.replicas))
	case phaseStarting:
		return f.explainUnreadyTask(f.findTask(sl.taskID))
	}
	return "waiting for the scheduler"
}

func (f *Fleet) explainUnreadyTask(t *task) string {
	state := "has not started"
	switch {
	case t.isReady():
		state = "is unreachable"
	case t.held:
		state = "has not pulled its image"
	case t.started:
		state = "has not passed its health check"
	}
	return fmt.Sprintf("task %d on worker %s %s", t.id, f.workers.Get(getWorkerIndex(t.id)).spec.GetName(), state)
}

// explainStalledRollout says what the first slot of the current batch waits for, or else an unready slot outside it.
func (f *Fleet) explainStalledRollout(s *service) string {
	for key := range s.unsteadySlots.Ascend(makePhaseKey(phaseUnplaced)) {
		if number := getSlotNumber(key); s.rollout.waitsFor(s.getSlot(number)) {
			return f.explainSlot(s, number)
		}
	}
	if key, _, found := s.unreadySlots.Max(); found && !f.isLevel1() {
		number := getSlotNumber(key)
		reason := f.explainSlot(s, number)
		if id := s.getSlot(number).taskID; id != 0 {
			reason = f.explainUnreadyTask(f.findTask(id))
		}
		return "unready replicas use up the update parallelism: " + reason
	}
	return "waiting for the scheduler"
}

// explainWorker says what keeps tasks on a worker that is draining or down. It names only the services whose names
// start with servicePrefix.
func (f *Fleet) explainWorker(w *worker, servicePrefix string) string {
	switch {
	case w.assignedCount == 0 || w.keepsTasks():
		return w.explainCondition()
	case w.awaitsEviction() && f.areEvictionsPaused():
		return f.explainPausedEvictions() + "; drain the worker to replace its tasks"
	case w.awaitsEviction() && f.awaitsRecovery(w):
		return "waiting for the worker to return from a shared outage; drain it to replace its tasks"
	case w.awaitsEviction() && f.clockMs < w.evictionClockMs:
		return fmt.Sprintf("waiting %d s for other failed workers to be detected before the eviction", evictionDelayMs/1000)
	case w.awaitsEviction():
		return "waiting for the eviction rate limit"
	}
	// The tasks that are being moved hold the disruption budget, so they explain more than those that wait for it.
	var example *task
	for _, t := range w.tasks {
		if s := f.findService(t.template.serviceID); !t.isStopping() && !s.removed && strings.HasPrefix(s.getName(), servicePrefix) {
			if example = t; s.getSlot(t.slot).predecessorID == t.id {
				break
			}
		}
	}
	if example == nil {
		return fmt.Sprintf("tasks left to move: %d", w.assignedCount)
	}
	return fmt.Sprintf("tasks left to move: %d; replacement of %s.%d: %s", w.assignedCount, example.template.serviceName,
		example.getPublicSlot(), f.explainSlot(f.findService(example.template.serviceID), example.slot))
}

func (f *Fleet) explainPausedEvictions() string {
	return fmt.Sprintf("evictions are paused because %d of %d workers are down", f.totals.downWorkers, f.workers.Len())
}
