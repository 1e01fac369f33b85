package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
)

// newEdgeSimulation runs the global service web on the first three of eight workers.
func newEdgeSimulation(t reporter, policy *api.UpdatePolicy) (*simulation, *api.ServiceSpec) {
	s := newSimulation(t)
	s.addWorkers(0, 8, func(number int, worker *api.WorkerSpec) {
		if number < 3 {
			worker.Labels = []*api.Label{{Key: "edge", Value: "true"}}
		}
	})
	service := &api.ServiceSpec{
		Name: "web", Global: true, Update: policy, Task: &api.TaskSpec{Image: "v1", HealthCheck: &api.HealthCheck{HttpPort: 80}},
		Placement: &api.Placement{Constraints: []string{"node.labels.edge==true"}},
	}
	s.deployService(service)
	s.runUntilSettled()
	return s, service
}

func TestGlobalUpdateResumesInBatchesWhenItsEvictedWorkersReturn(t *testing.T) {
	for _, isEvictedFirst := range []bool{true, false} {
		for image, state := range map[string]api.RolloutState{"crash": api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, "v2": stateCompleted} {
			s, service := newEdgeSimulation(t, &api.UpdatePolicy{FailureAction: actionRollback})
			if s.setWorkersDown(true, 0, 1, 2); isEvictedFirst {
				s.passEvictionDelay()
			}
			s.deployImage(service, image)
			s.passEvictionDelay()
			s.runUntilSettled()
			var err error
			s.fleet, err = reloadFleet(s.fleet)
			s.requireNoError(err)

			s.setWorkersDown(false, 0, 1, 2)
			s.runUntilRolloutState(state, 2)
			s.requireSettledImages(state, map[string]int{map[string]string{"crash": "v1", "v2": "v2"}[image]: 3})
		}
	}
}

func TestGlobalUpdateThatLostItsOnlyBatchKeepsItsFailureAction(t *testing.T) {
	s, service := newEdgeSimulation(t, &api.UpdatePolicy{FailureAction: actionRollback, Parallelism: new(uint32(0))})
	s.setWorkersDown(true, 0, 1, 2)
	s.deployImage(service, "crash")
	s.passEvictionDelay()
	s.runUntilSettled()
	s.setWorkersDown(false, 0, 1, 2)
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 3})
}

func TestGlobalUpdateAwaitsNoPromotionBeforeACanaryHasRun(t *testing.T) {
	s, service := newEdgeSimulation(t, &api.UpdatePolicy{Canaries: 1})
	s.setWorkersDown(true, 0, 1, 2)
	s.passEvictionDelay()
	s.requireChanges(append(s.deployImage(service, "v2"), s.advanceClock(20_000)...), 0, 0, 0)
	s.requireRejection(s.submitPromotion(s.fleet, "web"), api.ResultCode_RESULT_CODE_CONFLICT, "not ready yet")
	s.setWorkersDown(false, 0, 1, 2)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v2": 1})

	// An eviction during the canary stage stops no task either.
	changes := slices.Concat(s.setWorkersDown(true, 0, 1, 2).TaskChanges, s.passEvictionDelay().TaskChanges)
	s.requireChanges(append(changes, s.setWorkersDown(false, 0, 1, 2).TaskChanges...), 0, 0, 0)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v2": 1})
	s.promoteWeb()
	s.requireSettledImages(stateCompleted, map[string]int{"v2": 3})
}
