package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/state/store"
)

func TestUpdateOnAFullSubnetStopsItsTaskBeforeItAssignsTheNext(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.checked = false
	deploy := func(name, image string, replicaCount uint32) {
		service := makeNetworkedSpec(name, image, replicaCount, 0)
		service.Task.CpuMillis, service.Task.MemoryMib = 0, 0
		s.deployService(service)
		for range 10 {
			for task := range s.fleet.store.Workers.Get(0).Tasks.All() {
				require.NotZero(t, task.Address, "the address of task %d", task.ID)
			}
			s.runSteps(1)
		}
	}
	deploy("filler", "v1", store.HostNumberCount-1)
	deploy("web", "v1", 1)
	deploy("web", "v2", 1)
	require.True(t, s.fleet.store.Workers.Get(0).Tasks.ContainsFunc(func(task *store.Task) bool {
		return task.Template.Spec.Image == makeNetworkedSpec("web", "v2", 1, 0).Task.Image && task.Started
	}))
}
