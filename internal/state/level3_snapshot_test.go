package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (c *cluster) reportRuntime(workerName string, runtime api.Runtime) {
	condition := &statepb.WorkerCondition{WorkerKey: buildWorkerSpec(workerName).Key, Runtime: runtime.Enum()}
	c.executeReports(&statepb.Report{FeatureLevel: 3, WorkerConditions: []*statepb.WorkerCondition{condition}}, 0, 1, 2, 3)
}

// newClusterWithUnpublishedTasks returns a cluster at level 2 whose worker w0 has restarted with another driver, and has not
// confirmed the end of its containers.
func newClusterWithUnpublishedTasks(t *testing.T, replicas uint32) *cluster {
	c := newClusterAtLevel(t, 2)
	deploy := buildContainerDeploy("web", replicas, nil)
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}
	c.applyOperations(buildAddContainerWorker("w0"), deploy)
	c.reportRuntime("w0", api.Runtime_RUNTIME_STAND_IN)
	return c
}

func TestSnapshotOpensAfterTheRaiseToLevel3HasSkippedTasks(t *testing.T) {
	for _, test := range []struct {
		replicas     uint32
		finalRuntime api.Runtime
	}{{1, api.Runtime_RUNTIME_STAND_IN}, {20, api.Runtime_RUNTIME_STAND_IN}, {3, api.Runtime_RUNTIME_CONTAINER}, {20, api.Runtime_RUNTIME_CONTAINER}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newClusterWithUnpublishedTasks(t, test.replicas)
			c.raiseToLevel3()
			require.NotEqual(t, c.state.AssignmentsRoot(), reloadState(t, c.state).AssignmentsRoot(), "root of level 3, which is released")
			c.reportRuntime("w0", test.finalRuntime)
			loaded := reloadState(t, c.state).MatchAssignmentsRoot(c.state.AssignmentsRoot())
			require.Equal(t, c.state.AssignmentsRoot(), loaded.AssignmentsRoot())
			require.Equal(t, encodeSnapshot(t, c.state), encodeSnapshot(t, loaded))

			block := Block{Height: c.state.Height() + 1, Commands: []*Command{c.openSession("root").buildCommand(buildScale("web", 0))}}
			expected, _ := c.state.Execute(block)
			actual, _ := loaded.Execute(block)
			require.Equal(t, expected.Hash(), actual.Hash())
			require.Equal(t, expected.AssignmentsRoot(), actual.AssignmentsRoot())

			unmatched := reloadState(t, c.state)
			require.Same(t, unmatched, unmatched.MatchAssignmentsRoot(certificate.Hash{1}))
		})
	}
}

// The migration of volumes rewrites unready tasks only, so most tasks here are ready.
func TestRaiseToLevel4PublishesWhatASnapshotLoads(t *testing.T) {
	for _, stopsAtLevel3 := range []bool{false, true} {
		c := newClusterAtLevel(t, 2)
		deploy := buildContainerDeploy("web", 3, nil)
		task := deploy.GetDeployService().Spec.Task
		task.Networks, task.Container = []*api.NetworkAttachment{{Name: "back"}}, &api.ContainerSpec{Hostname: "db"}
		c.applyOperations(buildAddContainerWorker("w0"), deploy)
		assignment, _, _ := c.state.Fleet().GetAssignment(0)
		report := &statepb.Report{FeatureLevel: 2}
		for _, assigned := range assignment.Tasks {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: assigned.Id, Started: true, Healthy: true})
		}
		require.Len(t, report.StatusUpdates, 3)
		c.executeReports(report, 0, 1, 2, 3)
		c.reportRuntime("w0", api.Runtime_RUNTIME_STAND_IN)
		if stopsAtLevel3 {
			c.raiseToLevel3()
		}
		c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
		c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 4}}})
		require.Equal(t, c.state.AssignmentsRoot(), reloadState(t, c.state).AssignmentsRoot(), "stopsAtLevel3 %t", stopsAtLevel3)
	}
}
