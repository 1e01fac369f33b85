package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	stateCompleted  = api.RolloutState_ROLLOUT_STATE_COMPLETED
	statePaused     = api.RolloutState_ROLLOUT_STATE_PAUSED
	stateRolledBack = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	actionRollback  = api.FailureAction_FAILURE_ACTION_ROLLBACK
)

func (s *simulation) requireRolloutState(expected api.RolloutState) {
	s.t.Helper()
	info := s.getService("web")
	s.require(info.GetRolloutState() == expected, "the service is %v, expected the state %s", info, expected)
}

func TestDeployKeepsASecretVersionThatWasRolledBack(t *testing.T) {
	for stated, expected := range map[uint64]uint64{0: 3, 1: 2, 2: 2, 3: 3} {
		s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
		s.secretVersions["key"], service.Task.Secrets = 2, []*api.SecretReference{{Name: "key"}}
		s.deployService(service)
		s.runUntilSettled()
		s.failTask(s.updateSecret().TaskChanges[1].TaskID)
		s.requireNoError(s.rollBackWeb(0))
		s.runUntilRolloutState(stateRolledBack, 0)

		service.Labels, service.Task.Secrets[0].Version = []*api.Label{{Key: "team", Value: "shop"}}, stated
		changes := s.deployService(service).TaskChanges
		secret := s.getService("web").GetSpec().GetTask().GetSecrets()[0]
		s.require(secret.Version == expected && secret.Digest[0] == byte(expected) && (len(changes) == 0) == (expected == 2),
			"a deploy that states version %d leads to %v and %d task changes, expected version %d", stated, secret, len(changes), expected)
	}
}

func TestReplicasThatAnUpdateAddsGetItsRevision(t *testing.T) {
	s, job := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.deployService(job).TaskChanges[0].TaskID, Exited: true})
	job.Replicas = new(uint32(3))
	s.deployImage(job, "v2")
	s.requireCounts(s.countImages(), map[string]int{"v2": 3})
}

func TestUpdateFromZeroReplicasIsRolledBack(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, &api.UpdatePolicy{FailureAction: actionRollback})
	s.scaleService("web", 0)
	s.runUntilSettled()
	s.deployImage(service, "crash")
	s.runSteps(20)
	s.requireRolloutState(stateRolledBack)
	s.require(s.getService("web").GetDesiredTasks() == 0, "the rollback did not undo the replica count")
}

func TestUpdateFromZeroReplicasThatFitNowhereCompletes(t *testing.T) {
	s, service := newRolloutSimulation(t, 0, nil)
	service.Replicas, service.Task.CpuMillis = new(uint32(2)), 64_000
	s.deployService(service)
	s.runSteps(2)
	s.requireRolloutState(stateCompleted)
}

// newCrowdedSimulation runs web, with parallelism 2, on one worker on which the service db leaves 4,000 CPU millis.
func newCrowdedSimulation(t *testing.T, isGlobal bool) (*simulation, *api.ServiceSpec) {
	s, other, service := newContainerSimulation(t, 1), makeDatabaseSpec("other", 1), makeDatabaseSpec("v1", 2)
	other.Task.CpuMillis = makeWorkerSpec(0).CpuMillis - 4000
	service.Name, service.Update = "web", &api.UpdatePolicy{Parallelism: new(uint32(2)), ProgressDeadlineMs: 10_000}
	if service.Global = isGlobal; isGlobal {
		service.Replicas = nil
	}
	s.deployService(other)
	s.deployService(service)
	s.runUntilSettled()
	return s, service
}

func TestUpdateStopsNoContainerWhoseSuccessorFitsNowhere(t *testing.T) {
	for _, test := range []struct {
		isGlobal  bool
		cpuMillis uint32
	}{{false, 5000}, {false, 3950}, {true, 5000}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s, service := newCrowdedSimulation(t, test.isGlobal)
			count := s.getService("web").GetRunningTasks()
			service.Task.CpuMillis = test.cpuMillis
			s.requireChanges(s.deployService(service).TaskChanges, 0, 0, 0)
			s.runUntilRolloutState(statePaused, count)
			s.requireContains(s.getService("web").GetRolloutMessage(), "insufficient CPU")
			s.requireNoError(s.rollBackWeb(0))
			s.requireChanges(s.runUntilRolloutState(stateRolledBack, count), 0, 0, 0)
			s.require(s.getService("web").GetPendingTasks() == 0, "the service is %v", s.getService("web"))
		})
	}
}

func TestWaitingUpdateContinuesOnceTheSuccessorFitsInPlace(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, service := newCrowdedSimulation(t, isGlobal)
		// The successors fill the worker, so none fits beside all old tasks and the earlier successors.
		service.Task.CpuMillis = makeWorkerSpec(0).CpuMillis / s.getService("web").GetDesiredTasks()
		s.requireChanges(s.deployImage(service, "v2"), 0, 0, 0)
		s.scaleService("db", 0)
		s.runSteps(9)
		s.requireRolloutState(stateCompleted)
		s.requireCounts(s.countImages(), map[string]int{"v2": int(s.getService("web").GetDesiredTasks())})
	}
}
