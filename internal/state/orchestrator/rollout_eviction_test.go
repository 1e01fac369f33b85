package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newLostBatchSimulation has updated all replicas to the image v2 in one batch. Their only eligible worker, worker-0, has then
// been evicted without having reported a task of v2. With isDown, worker-0 was already down at the update.
func newLostBatchSimulation(t *testing.T, isDown bool) *simulation {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	service.Task.Command, service.Update = []string{"serve"}, &api.UpdatePolicy{FailureAction: actionRollback}
	service.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-1"}}
	s.deployService(service)
	s.runUntilSettled()
	s.runSteps(12)
	if isDown {
		s.setWorkersDown(true, 0)
	}
	s.deployImage(service, "v2")
	if !isDown {
		s.setWorkersDown(true, 0)
	}
	s.passEvictionDelay()
	s.runSteps(20)
	s.requireRolloutState(stateCompleted)
	return s
}

func TestUpdateBeforeAnEvictionIsMonitoredWhenTheWorkerReturns(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDown=%t", isDown), func(t *testing.T) {
			s := newLostBatchSimulation(t, isDown)
			s.setWorkersDown(false, 0)
			s.failTaskOfImage("v2")
			s.runSteps(30)
			s.requireRolloutState(stateRolledBack)
			s.requireCounts(s.countImages(), map[string]int{"v1": 1})
		})
	}
}

func TestUpdateBeforeAnEvictionIsMonitoredIfItsTaskReturnsReady(t *testing.T) {
	s := newLostBatchSimulation(t, false)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("web")[0].GetId(), Started: true, Healthy: true})
	s.setWorkersDown(false, 0)
	s.failTaskOfImage("v2")
	s.runSteps(30)
	s.requireRolloutState(stateRolledBack)
	s.requireCounts(s.countImages(), map[string]int{"v1": 1})
}

func TestUpdateBeforeAnEvictionIsMonitoredOnANewWorker(t *testing.T) {
	s := newLostBatchSimulation(t, true)
	s.addWorkers(2, 1, nil)
	s.failTaskOfImage("v2")
	s.runSteps(30)
	s.requireRolloutState(stateRolledBack)
	s.requireCounts(s.countImages(), map[string]int{"v1": 1})
}

func TestWorkingUpdateBeforeAnEvictionCompletesWhenTheWorkerReturns(t *testing.T) {
	s := newLostBatchSimulation(t, false)
	s.setWorkersDown(false, 0)
	s.runSteps(30)
	s.requireRolloutState(stateCompleted)
	s.requireCounts(s.countImages(), map[string]int{"v2": 1})
	s.require(len(s.fleet.store.LookUpService("web").Config.Retained) == 0, "the completed rollout retains revisions")
}
