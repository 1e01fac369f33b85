package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
)

func (s *simulation) setWorkersDown(down bool, indexes ...uint32) Effects {
	return s.runBlock(func(o *Orchestrator) {
		for _, index := range indexes {
			if down {
				o.SetWorkerDown(index)
			} else {
				o.SetWorkerUp(index)
			}
		}
	})
}

// passEvictionDelay returns the effects of the block in which the eviction of the newest down workers is due.
func (s *simulation) passEvictionDelay() (effects Effects) {
	for range store.EvictionDelayMs / maxClockStepMs {
		s.timeMs += maxClockStepMs
		effects = s.runBlock(nil)
	}
	return effects
}

func listIndexes(count, step uint32) (indexes []uint32) {
	for position := range count {
		indexes = append(indexes, position*step)
	}
	return indexes
}

func TestEmptyBlocksAndTimeJumpsMoveNoTask(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	root := s.fleet.store.Trees.AssignmentsRoot()
	for _, elapsedMs := range []int64{0, 250, 3_600_000, -5000} {
		effects := s.runStep(elapsedMs)
		s.require(len(effects.TaskChanges)+len(effects.Events) == 0 && s.fleet.store.Trees.AssignmentsRoot() == root, "an idle block had effects: %+v", effects)
	}
}

func TestDrainStartsTheReplacementFirstAndSaysWhatBlocksIt(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 1))
	s.runUntilSettled()
	s.setAvailability("worker-0", drain)
	s.require(len(s.runUntilSettled()) == 0 && s.getService("web").GetRunningTasks() == 1, "the drain stopped the only replica")
	s.requireContains(s.getWorker("worker-0").GetMessage(), "replacement of web.1: no suitable worker among 1: down, drained or paused on 1")

	s.requireChanges(s.addWorkers(1, 1, nil).TaskChanges, 1, 0, continuation)
	s.requireContains(s.getWorker("worker-0").GetMessage(), "on worker worker-1 has not started")
	s.requireChanges(s.runStep(0).TaskChanges, 0, 1, continuation)
	s.require(s.getWorker("worker-0").GetTaskCount() == 0 && s.listAssignedTasks("web")[0].GetSlot() == 1, "tasks: %v", s.listTasks("web"))
}

func TestQueryOfNamedWorkersCountsTheirStoppingTasks(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 1))
	s.runUntilSettled()
	s.addWorkers(1, 2, nil)
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Workers: []string{"worker-1", "missing", "worker-0", "worker-1"}}
	requireCounts := func(assignedCount, stoppingCount uint32) {
		workers := newReader(s.fleet).Query(query, "").GetWorkers()
		s.require(len(workers) == 2 && workers[0].Spec.Name == "worker-0" && workers[1].Spec.Name == "worker-1", "workers: %v", workers)
		s.require(workers[0].TaskCount == assignedCount && workers[0].StoppingTaskCount != nil && *workers[0].StoppingTaskCount == stoppingCount,
			"worker: %v, expected %d assigned and %d stopping tasks", workers[0], assignedCount, stoppingCount)
	}
	s.setAvailability("worker-0", drain)
	requireCounts(1, 0)
	s.runStep(0)
	requireCounts(0, 1)
	s.runUntilSettled()
	requireCounts(0, 0)
	query.Workers = make([]string, store.MaxWorkers+1)
	s.require(newReader(s.fleet).Query(query, "").GetCode() == api.ResultCode_RESULT_CODE_INVALID, "a query of more than MaxWorkers names was accepted")
}

func TestDrainMovesBatchesWithinTheDisruptionBudget(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	service := makeServiceSpec("web", "v1", 12)
	service.MaxDisruptions = 2
	s.deployService(service)
	s.deployService(makeServiceSpec("default", "v1", 12))
	s.runUntilSettled()
	s.requireChanges(s.setAvailability("worker-0", drain).TaskChanges, 2+3, 0, byCommand)
	s.requireChanges(s.runStep(0).TaskChanges, 2+3, 2+3, continuation)

	// Activating the worker keeps the tasks whose move has not begun.
	s.setAvailability("worker-0", active)
	s.requireChanges(s.runUntilSettled(), 0, 2+3, continuation)
	s.require(s.getWorker("worker-0").GetTaskCount() == 2, "worker: %v", s.getWorker("worker-0"))
}

func TestReturningRegionKeepsItsTasksUntilTheirReplacementsRun(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	s.setWorkersDown(true, 0)
	s.requireChanges(s.passEvictionDelay().TaskChanges, 2, 0, api.CauseKind_CAUSE_KIND_WORKER_DOWN)
	endpoints := s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS}).GetEndpoints()
	s.require(s.getService("web").GetRunningTasks() == 6 && len(endpoints) == 6, "lost tasks count as running")

	s.requireChanges(s.setWorkersDown(false, 0).TaskChanges, 0, 0, continuation)
	s.require(s.getService("web").GetRunningTasks() == 8, "the surviving tasks do not count: %v", s.getService("web"))
	s.requireChanges(s.runUntilSettled(), 0, 2, api.CauseKind_CAUSE_KIND_WORKER_DOWN)
	s.require(newReader(s.fleet).Summarize().GetStoppingTasks() == 0 && newReader(s.fleet).Summarize().GetRunningTasks() == 8, "summary: %v", newReader(s.fleet).Summarize())
}

func TestReturningWorkerKeepsTasksThatFitNowhereElse(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 2))
	s.runUntilSettled()
	s.setWorkersDown(true, 0)
	s.passEvictionDelay()
	s.require(s.getService("web").GetPendingTasks() == 2, "service: %v", s.getService("web"))
	s.require(len(s.setWorkersDown(false, 0).TaskChanges)+len(s.runUntilSettled()) == 0, "the worker's return restarted tasks")
}

func TestEvictionsAreRateLimited(t *testing.T) {
	s := newRegionalSimulation(t, 100)
	s.deployService(makeServiceSpec("web", "v1", 100))
	s.runUntilSettled()
	s.setWorkersDown(true, listIndexes(25, 4)...)
	s.passEvictionDelay()
	s.require(s.fleet.store.EvictionQueue.Len() == 25-minEvictionRate, "%d workers wait for eviction", s.fleet.store.EvictionQueue.Len())
	s.runStep(500)
	s.require(s.fleet.store.EvictionQueue.Len() == 25-minEvictionRate*3/2, "%d workers wait for eviction", s.fleet.store.EvictionQueue.Len())
	s.runUntilSettled()
	s.require(s.getService("web").GetRunningTasks() == 100 && s.countTasksBy("web", (*api.WorkerSpec).GetRegion)["north"] == 0, "the lost region has tasks")
}

func TestRegionThatIsDetectedGraduallyMovesEachSlotOnce(t *testing.T) {
	s := newRegionalSimulation(t, 40)
	s.deployService(makeServiceSpec("web", "v1", 80))
	s.runUntilSettled()
	// The last heartbeats of the north are spread over one interval, and its reports add to that.
	north := listIndexes(10, 4)
	var changes []TaskChange
	for _, index := range north {
		s.timeMs += (streampb.HeartbeatInterval.Milliseconds() + 500) / int64(len(north))
		changes = append(changes, s.setWorkersDown(true, index).TaskChanges...)
	}
	s.requireContains(s.getWorker("worker-0").GetMessage(), "waiting 3 s for other failed workers")
	changes = append(changes, s.runUntilSettled()...)
	startCount := 0
	for _, change := range changes {
		startCount += store.CountIf(change.Start)
		s.require(!change.Start || !slices.Contains(north, store.GetWorkerIndex(change.TaskID)), "a replacement went to the failed worker %s", change.Worker)
	}
	s.require(startCount == 20, "%d replacements for 20 lost tasks", startCount)
}

func TestWorkerThatReturnsWithinTheEvictionDelayKeepsItsTasks(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	changes := slices.Concat(s.setWorkersDown(true, 0).TaskChanges, s.runStep(1000).TaskChanges,
		s.setWorkersDown(false, 0).TaskChanges, s.passEvictionDelay().TaskChanges)
	s.require(len(changes) == 0 && s.isSettled(), "task changes: %v", changes)
}

func TestEvictionsPauseWhileMostWorkersAreDown(t *testing.T) {
	s := newRegionalSimulation(t, 8)
	s.deployService(makeServiceSpec("web", "v1", 8))
	s.runUntilSettled()
	effects := s.setWorkersDown(true, listIndexes(6, 1)...)
	s.require(slices.ContainsFunc(effects.Events, func(event Event) bool { return event.Action == "evictions.paused" }), "events: %v", effects.Events)
	s.require(len(effects.TaskChanges)+len(s.passEvictionDelay().TaskChanges) == 0 && s.isSettled(), "tasks moved during the pause")
	s.requireContains(s.getWorker("worker-0").GetMessage(), "evictions are paused because 6 of 8 workers are down")

	s.requireChanges(s.setAvailability("worker-0", drain).TaskChanges, 1, 0, byCommand)
	s.requireChanges(s.setWorkersDown(false, 1, 2).TaskChanges, 0, 0, 0)
	s.requireChanges(s.advanceClock(store.RecoveryGraceMs), 3, 0, api.CauseKind_CAUSE_KIND_WORKER_DOWN)
}

func TestFlappingWorkersCannotMultiplyTasksDuringARollout(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{StartFirst: true, Parallelism: new(uint32(2))})
	s.deployImage(service, "hang")
	for round := range uint32(100) {
		s.timeMs += 500
		s.setWorkersDown(true, round%4)
		s.passEvictionDelay()
		s.runStep(500)
		s.setWorkersDown(false, round%4)
		s.runStep(0)
		perSlot := map[uint32]int{}
		for _, info := range s.listAssignedTasks("web") {
			perSlot[info.GetSlot()]++
			s.require(perSlot[info.GetSlot()] <= 2, "round %d: slot %d has more than two assigned tasks", round, info.GetSlot())
		}
		s.require(len(s.listTasks("web")) <= 12, "round %d: tasks accumulate: %v", round, s.listTasks("web"))
	}
}

func TestCrashLoopBacksOffAndKeepsStateBounded(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	s.deployService(makeServiceSpec("web", "crash", 1))
	var delaysMs []int64
	var snapshotSize int
	for exit := range 4 * maxExits {
		s.requireChanges(s.runStep(0).TaskChanges, 0, 1, api.CauseKind_CAUSE_KIND_TASK_EXIT)
		exitedMs := s.timeMs
		s.checked = false
		s.runUntil(1000, func() bool { return newReader(s.fleet).Summarize().GetStartingTasks() == 1 })
		s.require(s.listAssignedTasks("web")[0].GetSlot() == 1, "the restart changed the slot")
		if delaysMs = append(delaysMs, s.timeMs-exitedMs); exit == 2*maxExits {
			snapshotSize = len(encodeSnapshot(s.fleet))
		}
	}
	s.require(slices.Equal(delaysMs[:6], []int64{5000, 10_000, 20_000, 40_000, 60_000, 60_000}), "restart delays: %v", delaysMs)
	s.require(len(s.listTasks("web")) == 1+maxExits && len(encodeSnapshot(s.fleet)) < snapshotSize+100, "the history grows")
}

func TestRestartPolicies(t *testing.T) {
	for name, test := range map[string]struct {
		policy           *api.RestartPolicy
		exitCode         int32
		expectedRestarts int
	}{
		"any":                   {&api.RestartPolicy{}, 0, 5},
		"none":                  {&api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}, 1, 0},
		"on failure, succeeded": {&api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}, 0, 0},
		"on failure, failed":    {&api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}, 1, 5},
		"maximum attempts":      {&api.RestartPolicy{MaxAttempts: 2}, 1, 2},
		"attempts in a window":  {&api.RestartPolicy{MaxAttempts: 1, WindowMs: 1500}, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			s, service := newRegionalSimulation(t, 1), makeServiceSpec("job", "v1", 1)
			service.Restart, test.policy.DelayMs = test.policy, new(uint32(0))
			s.deployService(service)
			restarts := 0
			for ; restarts < 5; restarts++ {
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("job")[0].GetId(), Exited: true, ExitCode: test.exitCode})
				s.runStep(1000)
				if s.runStep(1000); len(s.listAssignedTasks("job")) == 0 {
					break
				}
			}
			s.require(restarts == test.expectedRestarts && newReader(s.fleet).Summarize().GetUnfinishedWork() == 0, "%d restarts, expected %d", restarts, test.expectedRestarts)
		})
	}
}

func TestRemovedWorkerLosesItsTasksAndFreesItsIndex(t *testing.T) {
	s, _ := newRolloutSimulation(t, 4, nil)
	counter := newReader(s.fleet).GetChangeCounter(1)
	effects := s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-1"})
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "is up and has 1 tasks")
		_, err = o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-1", Force: true})
		s.requireNoError(err)
	})
	s.requireChanges(effects.TaskChanges, 1, 1, byCommand)
	assignment, _, _ := newReader(s.fleet).GetAssignment(1)
	_, found := newReader(s.fleet).GetTaskProgress(effects.TaskChanges[0].TaskID)
	s.require(assignment == nil && !found && slices.Contains(effects.ChangedWorkers, 1), "the removed worker left state behind")
	s.addWorkers(1, 1, nil)
	s.require(newReader(s.fleet).GetChangeCounter(1) > counter, "the change counter of the key fell from %d to %d", counter, newReader(s.fleet).GetChangeCounter(1))
}

func TestStoppingTaskIsListedUntilItsExitIsConfirmed(t *testing.T) {
	s, _ := newRolloutSimulation(t, 1, nil)
	id := s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
	}).TaskChanges[0].TaskID
	var listed []uint64
	for stopping, removedAt := range newReader(s.fleet).ListStoppingTasks(0) {
		listed = append(listed, stopping, removedAt)
	}
	progress, _ := newReader(s.fleet).GetTaskProgress(id)
	s.require(slices.Equal(listed, []uint64{id, newReader(s.fleet).GetChangeCounter(0)}) && progress.Stopping && progress.Started, "listed %v with %+v", listed, progress)
	s.require(!newReader(s.fleet).HasService("web") && s.listTasks("web")[0].GetState() == api.TaskState_TASK_STATE_STOPPING, "the removed service hides its task")
	s.runStep(0)
	result := newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "web"}, "")
	s.require(result.GetCode() == api.ResultCode_RESULT_CODE_NOT_FOUND && s.fleet.store.Services.Len() == 0, "the service outlives its last task")
}

func TestEvictionByADrainNamesTheDrainDespiteALaterCommandInItsBlock(t *testing.T) {
	s := newRegionalSimulation(t, 8)
	s.deployService(makeServiceSpec("web", "v1", 8))
	s.runUntilSettled()
	s.setWorkersDown(true, 0)
	var drainID []byte
	effects := s.runBlock(func(o *Orchestrator) {
		id := s.submitAvailability(o, "worker-0", drain)
		drainID = id[:]
		s.submitAvailability(o, "worker-0", api.Availability_AVAILABILITY_ACTIVE)
	})
	s.requireChanges(effects.TaskChanges, 1, 0, byCommand)
	cause := effects.TaskChanges[0].Cause
	s.require(slices.Equal(cause.GetCommandId(), drainID), "the cause is %v, expected the drain %x", cause, drainID)
}
