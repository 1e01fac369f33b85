package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (c *cluster) restoreWithGenesisLevel(t *testing.T, level uint32) {
	snapshot, genesis := encodeSnapshot(t, c.state), buildGenesis("restored", "root")
	genesis.RestoredSnapshotDigest, genesis.FeatureLevel = new(sha256.Sum256(snapshot))[:], level
	c.state = lo.Must(Restore(buildTrust(t, genesis), bytes.NewReader(snapshot)))
	require.Equal(t, c.state.getStore().Trees.AssignmentsRoot(), reloadState(t, c.state).getStore().Trees.AssignmentsRoot())
}

func newClusterWithVolume(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"),
		buildContainerDeploy("db", 1, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}}))
	c.settleTasks()
	return c
}

func TestRestoreOfAnOlderBackupKeepsEachTaskWithItsVolume(t *testing.T) {
	for _, level := range []uint32{2, 3} {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			c := newClusterWithVolume(t, level)
			c.restoreWithGenesisLevel(t, FeatureLevel)
			require.False(t, c.state.IsBelowLevel4())
			c.advanceTime(500)
			// Without a claim, the scheduler passes over a paused worker.
			c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
				Name: "w0", Availability: api.Availability_AVAILABILITY_PAUSE.Enum(),
			}}})
			exit := &statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[0], Exited: true, ExitCode: -1}
			c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{exit}}, 0, 1)
			for range 8 {
				c.advanceTime(1000)
			}
			require.Len(t, c.listTaskIDs(0), 1)
			require.NotEqual(t, exit.TaskId, c.listTaskIDs(0)[0])
			require.Empty(t, c.listTaskIDs(1))
		})
	}
}

func TestRestoreKeepsTheLevelWithoutVolumesOrWithAnEarlierGenesis(t *testing.T) {
	c := newClusterAtLevel(t, 2)
	c.applyOperations(buildDeploy("web", 1))
	c.restoreWithGenesisLevel(t, FeatureLevel)
	require.EqualValues(t, 2, c.state.membership.FeatureLevel)

	c = newClusterWithVolume(t, 2)
	c.restoreWithGenesisLevel(t, 3)
	require.EqualValues(t, 2, c.state.membership.FeatureLevel)
}
