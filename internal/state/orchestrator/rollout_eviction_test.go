package orchestrator

import (
	"fmt"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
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
			knownissue.ExpectFailure(t, "TASK-247", lo.Validate(s.countImages()["v1"] == 1, "the failed update is not rolled back"))
		})
	}
}
