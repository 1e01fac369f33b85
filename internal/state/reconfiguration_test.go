package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueuedReconciliationWaitsForTheNextEpoch(t *testing.T) {
	const workerCount, replicas = 40, 8000
	c := newCluster(t)
	for index := range workerCount {
		c.applyOperations(buildAddWorker(fmt.Sprint("w", index)))
	}
	staged := c.stageReplacement(1, "m4")
	c.applyOperations(buildDeploy("web", replicas), c.buildComplete())
	reconfiguration := c.state
	if !reconfiguration.orchestrator.HasWork() {
		t.Fatalf("the reconfiguration block placed all %d replicas, so nothing is queued", replicas)
	}
	require.False(t, reconfiguration.HasWork(), "work in the ended epoch")

	effects := c.executeBlock(c.buildReports(nil, 0, 1, 2, 3), c.openSession("root").buildCommand(buildScale("web", 0)))
	require.Zero(t, len(effects.Results)+len(effects.TaskChanges), "results and task changes of a descendant")
	require.Equal(t, reconfiguration.Hash(), c.state.Hash(), "state hash of a descendant")
	require.Equal(t, reconfiguration.AssignmentsRoot(), c.state.AssignmentsRoot(), "assignments root of a descendant")

	c.state = c.state.EnterEpoch(staged)
	require.Equal(t, reconfiguration.AssignmentsRoot(), c.state.AssignmentsRoot(), "assignments root at the start of the epoch")
	require.True(t, c.state.HasWork(), "work in the new epoch")
	c.settleTasks()
	require.Equal(t, uint32(replicas), c.getService("web").RunningTasks, "running tasks")
}
