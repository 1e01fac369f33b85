package state

import (
	"fmt"
	"testing"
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
		t.Fatalf("the handover block placed all %d replicas, so nothing is queued", replicas)
	}
	expectEqual(t, "work in the ended epoch", reconfiguration.HasWork(), false)

	effects := c.executeBlock(c.buildReports(nil, 0, 1, 2, 3), c.openSession("root").buildCommand(buildScale("web", 0)))
	expectEqual(t, "results and task changes of a descendant", len(effects.Results)+len(effects.TaskChanges), 0)
	expectEqual(t, "state hash of a descendant", c.state.Hash(), reconfiguration.Hash())
	expectEqual(t, "assignments root of a descendant", c.state.AssignmentsRoot(), reconfiguration.AssignmentsRoot())

	c.state = c.state.EnterEpoch(staged)
	expectEqual(t, "assignments root at the start of the epoch", c.state.AssignmentsRoot(), reconfiguration.AssignmentsRoot())
	expectEqual(t, "work in the new epoch", c.state.HasWork(), true)
	c.settleTasks()
	expectEqual(t, "running tasks", c.getService("web").RunningTasks, replicas)
}
