package orchestrator

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestScaleDownDuringAStalledUpdateKeepsReadyTasksAndOneCanary(t *testing.T) {
	s, service := newRolloutSimulation(t, 10, &api.UpdatePolicy{Parallelism: new(uint32(2)), ProgressDeadlineMs: 20_000})
	s.deployImage(service, "hang")
	for _, replicas := range []int{8, 2} {
		s.scaleService("web", uint32(replicas))
		s.runSteps(3)
		s.requireCounts(s.countImages(), map[string]int{"v1": replicas, "hang": 1})
	}
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
	s.requireCounts(s.countImages(), map[string]int{"v1": 2})
}

func TestScaleDownRemovesTasksOnDownWorkersAndOfAFailedRevision(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, nil)
	s.failTask(s.deployImage(service, "v2")[1].TaskID)
	s.runUntilSettled()
	s.setWorkersDown(true, 3)
	s.scaleService("web", 2)
	s.requireCounts(s.countImages(), map[string]int{"v1": 2})
	info := s.getService("web")
	s.require(info.GetRunningTasks() == 2 && info.GetStoppingTasks() == 1 && info.GetLostTasks() == 1, "service: %v", info)
}

func TestDeadWorkerDoesNotBlockAnUpdateWithOneReplicaPerWorker(t *testing.T) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", 4)
	service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployService(service)
	s.runUntilSettled()
	s.setWorkersDown(true, 1)
	s.deployImage(service, "v2")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 2)
	s.setWorkersDown(false, 1)
	s.runUntilSettled()
	s.requireCounts(s.countImages(), map[string]int{"v2": 4})
}

func TestStoppingTaskCountsAgainstTheMaximumPerWorker(t *testing.T) {
	s, service := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 1)
	service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployService(service)
	s.scaleService("web", 0)
	s.requireChanges(s.scaleService("web", 1).TaskChanges, 0, 0, 0)
	s.requireChanges(s.runStep(0).TaskChanges, 1, 0, continuation)
}

func TestDrainStopsGlobalTasksAfterTheOthersHaveExited(t *testing.T) {
	s, _ := newRolloutSimulation(t, 1, nil)
	s.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
	s.runUntilSettled()
	s.requireChanges(s.setAvailability("worker-0", drain).TaskChanges, 1, 0, byCommand)
	for _, expected := range []string{"web", "agent"} {
		changes := s.runStep(0).TaskChanges
		s.requireChanges(changes, 0, 1, continuation)
		s.require(changes[0].Service == expected, "stopped a task of %s, expected %s", changes[0].Service, expected)
	}
}

func TestTaskThatNeverBecomesReadyDoesNotBlockADrain(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "hang", 4)
	service.Task.HealthCheck = &api.HealthCheck{TcpPort: 80}
	s.deployService(service)
	s.runSteps(1)
	s.requireChanges(s.setAvailability("worker-0", drain).TaskChanges, 2, 2, byCommand)
}

func TestFinishedTaskRunsAgainOnlyWhenItsSpecChanges(t *testing.T) {
	for _, test := range []struct {
		isGlobal bool
		exitCode int32
	}{{false, 0}, {false, 1}, {true, 0}} {
		s := newRegionalSimulation(t, 1)
		s.secretVersions["key"] = 1
		job := &api.ServiceSpec{
			Name: "job", Global: test.isGlobal, Task: &api.TaskSpec{Image: "v1", Secrets: []*api.SecretReference{{Name: "key"}}},
			Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE},
		}
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.deployService(job).TaskChanges[0].TaskID, Exited: true, ExitCode: test.exitCode})
		job.Placement = &api.Placement{Constraints: []string{"node.region==north"}}
		s.requireChanges(slices.Concat(s.updateSecret().TaskChanges, s.updateSecret().TaskChanges, s.deployService(job).TaskChanges,
			s.setAvailability("worker-0", drain).TaskChanges, s.setAvailability("worker-0", active).TaskChanges,
			s.setWorkersDown(true, 0).TaskChanges, s.passEvictionDelay().TaskChanges, s.setWorkersDown(false, 0).TaskChanges, s.runUntilSettled()), 0, 0, 0)
		info := s.getService("job")
		s.require(info.GetFailedTasks() == uint32(test.exitCode) && info.GetCompletedTasks() == uint32(1-test.exitCode), "service: %v", info)
		s.requireChanges(s.deployImage(job, "v2"), 1, 0, byCommand)
	}
}

func TestRestartLeavesAWorkerOnWhichTasksKeepFailing(t *testing.T) {
	s := newRegionalSimulation(t, 3)
	s.deployService(makeServiceSpec("web", "v1", 1))
	for attempt := 0; s.listAssignedTasks("web")[0].GetWorker() != "worker-2"; attempt++ {
		s.require(attempt < 3, "the restarts stay on the failing workers: %v", s.listTasks("web"))
		s.failTask(s.listAssignedTasks("web")[0].GetId())
		s.runUntil(maxClockStepMs, func() bool { return len(s.listAssignedTasks("web")) == 1 })
	}
}

func TestCrashLoopShowsInCountsAndInFewEvents(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	s.deployService(makeServiceSpec("web", "crash", 3))
	s.runSteps(100)
	summary := newReader(s.fleet).Summarize()
	s.require(summary.GetDesiredTasks() == 3 && summary.GetRestartingTasks() == 3 && summary.GetDegradedServices() == 1, "summary: %v", summary)
	var actions []string
	for _, event := range s.events {
		actions = append(actions, event.Action)
	}
	s.require(strings.Join(actions, " ") == "task.failed task.crash-loop", "events: %v", s.events)
}

func TestWorkerWithoutALeaseBlocksNoScaleOrUpdate(t *testing.T) {
	checkConditionBlocksNoScaleOrUpdate(t, &statepb.WorkerCondition{LacksLease: true})
}

func TestWorkerWithoutAnEngineBlocksNoScaleOrUpdate(t *testing.T) {
	checkConditionBlocksNoScaleOrUpdate(t, &statepb.WorkerCondition{LacksEngine: true})
}

func checkConditionBlocksNoScaleOrUpdate(t *testing.T, fault *statepb.WorkerCondition) {
	for _, isGlobal := range []bool{false, true} {
		for _, hasStarted := range []bool{false, true} {
			s, service := newRegionalSimulation(t, 3), makeServiceSpec("web", "v1", 3)
			if service.Global = isGlobal; isGlobal {
				service.Replicas = nil
			}
			if s.deployService(service); hasStarted {
				s.runUntilSettled()
			}
			if s.setCondition(fault); fault.LacksLease {
				// The managers report a worker as unresponsive if its lease stays missing.
				s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
			}
			for _, image := range []string{"v1", "v2"} {
				s.deployImage(service, image)
				for range 10 {
					s.timeMs += maxClockStepMs
					s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(), func(statusUpdate *statepb.TaskStatusUpdate) bool {
						return store.GetWorkerIndex(statusUpdate.GetTaskId()) == 0
					})...)
				}
				// A global service has no replica on an evicted worker.
				info, expectedCount := s.getService("web"), uint32(3-store.CountIf(isGlobal && fault.LacksLease))
				s.require(info.GetRolloutState() != api.RolloutState_ROLLOUT_STATE_UPDATING && info.GetStoppingTasks() == 0 &&
					info.GetUpdatedTasks()+info.GetPendingTasks() == expectedCount && info.GetPendingTasks() <= uint32(store.CountIf(isGlobal)), "service: %v", info)
			}
			s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
			s.setCondition(&statepb.WorkerCondition{})
			s.runUntilSettled()
			s.requireCounts(s.countImages(), map[string]int{"v2": 3})
		}
	}
}

func TestRemovedLabelStopsAReadyTaskOnlyAfterItsReplacementIsReady(t *testing.T) {
	s, labels := newRegionalSimulation(t, 2), []*api.Label{{Key: "disk", Value: "ssd"}}
	addLabel, removeLabel := &api.UpdateWorker{Name: "worker-0", AddLabels: labels}, &api.UpdateWorker{Name: "worker-0", RemoveLabels: []string{"disk"}}
	s.updateWorker(addLabel)
	service := makeServiceSpec("web", "v1", 4)
	service.Placement = &api.Placement{Constraints: []string{"node.labels.disk==ssd"}}
	s.deployService(service)
	s.runUntilSettled()

	s.requireChanges(append(s.updateWorker(removeLabel).TaskChanges, s.runUntilSettled()...), 0, 0, 0)
	s.requireContains(s.getService("web").GetPendingReason(), "not satisfied on 2")
	s.requireChanges(append(s.updateWorker(addLabel).TaskChanges, s.runUntilSettled()...), 0, 0, 0)

	s.updateWorker(&api.UpdateWorker{Name: "worker-1", AddLabels: labels})
	s.requireChanges(s.updateWorker(removeLabel).TaskChanges, 1, 0, byCommand)
	s.runUntil(maxClockStepMs, func() bool {
		s.require(s.getService("web").GetRunningTasks() == 4, "service: %v", s.getService("web"))
		return s.isSettled()
	})
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-1": 4})
}

func TestTaskWhoseWorkerLosesALabelDuringItsBatchMoves(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	s.deployService(service)
	service.Placement = &api.Placement{Constraints: []string{labelConstraint}}
	s.deployService(service)
	s.excludeWorkerByLabel("worker-0")
	s.runUntilSettled()
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-1": 1})
}
