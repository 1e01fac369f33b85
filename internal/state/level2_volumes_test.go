package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRaiseFromLevel2LocatesVolumesByTheEventsOfTheLastScaleDown(t *testing.T) {
	const initialReplicas = store.MaxStoppedTasks + 6
	// The slots of an earlier scale-down must not take the place of those that ran last.
	for _, replicas := range []uint32{initialReplicas, initialReplicas - 3} {
		c := newClusterAtLevel(t, 2)
		scaleDatabase := func(replicaCount uint32) map[uint32]uint32 {
			c.applyOperations(buildScale("db", replicaCount))
			c.settleTasks()
			workersBySlot := map[uint32]uint32{}
			for workerIndex := range uint32(3) {
				for _, taskID := range c.listTaskIDs(workerIndex) {
					workersBySlot[c.state.getStore().FindTask(taskID).Slot] = workerIndex
				}
			}
			require.Len(t, workersBySlot, int(replicaCount))
			return workersBySlot
		}
		c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"), buildAddContainerWorker("w2"),
			buildContainerDeploy("db", initialReplicas, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data-{{.Task.Slot}}", Target: "/data"}}}))
		c.settleTasks()
		expected := scaleDatabase(replicas)
		scaleDatabase(0)
		c.state = reloadState(t, c.state)
		c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
		c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 4}}})
		require.Equal(t, expected, scaleDatabase(replicas), "%d replicas", replicas)
	}
}
