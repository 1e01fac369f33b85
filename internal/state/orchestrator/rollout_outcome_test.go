package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newSuspendedSimulation has updated four replicas to the image v2 while their only eligible worker, worker-0, is evicted.
func newSuspendedSimulation(t *testing.T, action api.FailureAction) *simulation {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 4)
	service.Task.Command, service.Update = []string{"serve"}, &api.UpdatePolicy{FailureAction: action}
	service.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-1"}}
	s.deployService(service)
	s.runUntilSettled()
	s.setWorkersDown(true, 0)
	s.passEvictionDelay()
	s.deployImage(service, "v2")
	s.runUntilRolloutState(stateCompleted, 0)
	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	s.fleet = restored
	return s
}

// failTaskOfImage runs the cluster for 2 s, and fails the first assigned task of web that has image.
func (s *simulation) failTaskOfImage(image string) {
	s.t.Helper()
	s.runSteps(2)
	for _, info := range s.listAssignedTasks("web") {
		if info.GetImage() == image {
			s.failTask(info.GetId())
			return
		}
	}
	s.t.Fatalf("no task has the image %s", image)
}

func TestUpdateDuringAnEvictionIsMonitoredWhenTheWorkerReturns(t *testing.T) {
	s := newSuspendedSimulation(t, actionRollback)
	s.setWorkersDown(false, 0)
	s.failTaskOfImage("v2")
	s.runUntilRolloutState(stateRolledBack, 3)
	s.requireCounts(s.countImages(), map[string]int{"v1": 4})

	s = newSuspendedSimulation(t, api.FailureAction_FAILURE_ACTION_PAUSE)
	s.setWorkersDown(false, 0)
	s.failTaskOfImage("v2")
	s.failTaskOfImage("v1")
	s.runSteps(10)
	s.requireRolloutState(statePaused)
	s.requireCounts(s.countImages(), map[string]int{"v1": 3, "v2": 1})
}

func TestUpdateDuringAnEvictionIsMonitoredOnANewWorker(t *testing.T) {
	s := newSuspendedSimulation(t, actionRollback)
	s.addWorkers(2, 1, nil)
	s.failTaskOfImage("v2")
	s.runSteps(20)
	s.requireRolloutState(stateRolledBack)

	s = newSuspendedSimulation(t, actionRollback)
	s.addWorkers(2, 1, nil)
	s.runSteps(20)
	s.requireRolloutState(stateCompleted)
	s.requireCounts(s.countImages(), map[string]int{"v2": 4})
}

func TestEarlyCrashOfARollbackAffectsOneBatch(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 4)
	service.Task.Command = []string{"serve"}
	s.deployService(service)
	s.runUntilSettled()
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.requireNoError(s.rollBackWeb(0))
	s.failTaskOfImage("v1")
	s.runSteps(10)
	s.requireRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED)
	s.requireCounts(s.countImages(), map[string]int{"v1": 1, "v2": 3})
}

func TestRevisionStaysProvenWithoutAReadyTask(t *testing.T) {
	for name, disrupt := range map[string]func(*simulation){
		"removal": func(s *simulation) { s.removeWorker("worker-0") },
		"failed health check": func(s *simulation) {
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("web")[0].GetId(), Started: true, Failing: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, service := newRolloutSimulation(t, 1, &api.UpdatePolicy{FailureAction: actionRollback})
			s.runSteps(12)
			disrupt(s)
			s.deployImage(service, "crash")
			s.runSteps(20)
			s.requireRolloutState(stateRolledBack)
		})
	}
}

func newCredentialsSimulation(t reporter, replicas uint32) (*simulation, *api.ServiceSpec) {
	s, service := newContainerSimulation(t, 2), makePublishingSpec("web", replicas)
	s.secretVersions["key"], service.Update = 1, nil
	service.Task.Secrets = []*api.SecretReference{{Name: "key", RegistryCredentials: true}}
	s.deployService(service)
	s.runUntilSettled()
	return s, service
}

func TestNewRegistryCredentialsResumeNoPausedUpdate(t *testing.T) {
	s, service := newCredentialsSimulation(t, 4)
	s.deployImage(service, "v2")
	s.failTaskOfImage("v2")
	s.updateSecret()
	s.runSteps(30)
	s.requireRolloutState(statePaused)
	s.requireCounts(s.countImages(), map[string]int{"v1": 3, "v2": 1})
}

func TestOnlyTasksThatMayPullKeepTheirRegistryCredentials(t *testing.T) {
	s, _ := newCredentialsSimulation(t, 1)
	s.scaleService("web", 2)
	s.updateSecret()
	s.require(s.fleet.store.IsSecretVersionUsed("key", 1), "a task that has not started has lost its credentials")
	s.runUntilSettled()
	s.require(!s.fleet.store.IsSecretVersionUsed("key", 1), "running tasks keep their credentials in use")
	s.require(s.fleet.store.IsSecretVersionUsed("key", 2), "the credentials of the current spec are not in use")
}

func TestLowerReplicaLimitMovesOnlyTheTasksAboveIt(t *testing.T) {
	for _, isStartFirst := range []bool{true, false} {
		s, service := newContainerSimulation(t, 1), makePublishingSpec("web", 2)
		service.Update = &api.UpdatePolicy{StartFirst: isStartFirst, Parallelism: new(uint32(2))}
		s.deployService(service)
		s.runUntilSettled()
		s.addWorkers(1, 1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
		service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
		s.deployService(service)
		s.runSteps(20)
		s.requireRolloutState(stateCompleted)
		s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 1, "worker-1": 1})
	}
}

// In the history, the predecessor of a slot that waits for a worker fails its health check in the block in which a hold ends.
func TestRolloutStopsAFailingPredecessorBeforeAReadyTask(t *testing.T) {
	s, service := newCrowdedSimulation(t, false)
	service.Task.CpuMillis = 5000
	s.deployService(service)
	id := s.listAssignedTasks("web")[0].GetId()
	s.requireChanges(s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: id, Started: true, Failing: true}).TaskChanges, 0, 1, continuation)

	h := newHistory(unhealthyReporter{t}, 8694)
	h.run()
	h.require(len(h.checker.violations) == 0, "the history violates %v", h.checker.violations)
}

func TestRaiseFromLevel1KeepsCompletedReplicasComplete(t *testing.T) {
	if err := checkCompletionsAfterRaise(t, 4); err != nil {
		t.Fatal(err)
	}
}

func TestRaiseFromLevel1ToLevel3KeepsCompletedReplicasComplete(t *testing.T) {
	knownissue.ExpectFailure(t, "TOOL-8", checkCompletionsAfterRaise(t, 3))
}

// checkCompletionsAfterRaise fails if a replica that has completed at feature level 1 runs again after the raise to level.
func checkCompletionsAfterRaise(t *testing.T, level uint32) error {
	s, job := newRegionalSimulation(level1Reporter{t}, 1), makeServiceSpec("web", "v1", 2*maxExits)
	s.secretVersions["key"], job.Task.Secrets = 1, []*api.SecretReference{{Name: "key"}}
	job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	s.failTask(s.deployService(job).TaskChanges[0].TaskID)
	s.runUntilSettled()
	for _, info := range s.listAssignedTasks("web") {
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: info.GetId(), Exited: true})
	}
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(level) })
	if changeCount := len(s.updateSecret().TaskChanges) + len(s.runFor(10)); changeCount > 0 {
		return fmt.Errorf("a secret update has changed %d tasks of a completed job", changeCount)
	}
	return nil
}

func TestRaiseFromLevel1KeepsTheFailuresBeforeAChangeOfPolicy(t *testing.T) {
	s, job := newRegionalSimulation(level1Reporter{t}, 1), makeServiceSpec("web", "v1", 2*maxExits)
	job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE, MaxAttempts: 1}
	s.deployService(job)
	for range 2 {
		s.runUntilSettled()
		for _, info := range s.listAssignedTasks("web") {
			s.failTask(info.GetId())
		}
	}
	job.Restart.MaxAttempts = 5
	s.deployService(job)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
	var violation error
	if count := s.getService("web").GetCompletedTasks(); count > 0 {
		violation = fmt.Errorf("%d failed replicas count as completed", count)
	}
	knownissue.ExpectFailure(t, "TOOL-8", violation)
}
