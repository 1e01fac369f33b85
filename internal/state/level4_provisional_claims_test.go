package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newClusterWithUnstartedDatabase assigns the first task of db to w0, and pauses w0. Only a claim places another task there.
func newClusterWithUnstartedDatabase(t *testing.T, level uint32) (c *cluster, taskID uint64) {
	c = newClusterAtLevel(t, level)
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"),
		buildContainerDeploy("db", 1, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}}))
	c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
		Name: "w0", Availability: api.Availability_AVAILABILITY_PAUSE.Enum(),
	}}})
	return c, c.listTaskIDs(0)[0]
}

func (c *cluster) requireRestartOnWorker(t *testing.T, exitedTaskID uint64, workerIndex uint32) {
	t.Helper()
	for range 8 {
		c.advanceTime(1000)
	}
	require.Len(t, c.listTaskIDs(workerIndex), 1, "tasks on worker %d", workerIndex)
	require.NotEqual(t, exitedTaskID, c.listTaskIDs(workerIndex)[0])
	require.Empty(t, c.listTaskIDs(1-workerIndex), "tasks on the other worker")
}

func TestRestoreKeepsTheClaimOfATaskThatWasStartingAtTheBackup(t *testing.T) {
	for _, level := range []uint32{2, 3, 4} {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			c, taskID := newClusterWithUnstartedDatabase(t, level)
			c.restoreWithGenesisLevel(t, 4)
			c.advanceTime(500)
			c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: -1}, 0, 1)
			c.requireRestartOnWorker(t, taskID, 0)
		})
	}
}

func TestRestoreKeepsTheWorkerOfATaskThatWasHeldAtTheBackup(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildAddContainerWorker("w0"), buildContainerDeploy("db", 1, &api.ContainerSpec{}))
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[0], Started: true, Healthy: true}, 0, 1)
	c.advanceTime(1000)
	deploy := buildContainerDeploy("db", 1, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}})
	deploy.GetDeployService().Spec.Task.Image = pinnedImage[:len(pinnedImage)-4] + "1234"
	c.applyOperations(deploy)
	require.Len(t, c.listTaskIDs(0), 2, "the running task and its held successor, which the old cluster then runs")
	c.applyOperations(buildAddContainerWorker("w1"), &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
		Name: "w0", Availability: api.Availability_AVAILABILITY_PAUSE.Enum(),
	}}})
	c.restoreWithGenesisLevel(t, 4)
	c.advanceTime(500)
	for _, taskID := range c.listTaskIDs(0) {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: -1}, 0, 1)
	}
	c.applyOperations(deploy)
	var violation error
	for range 8 {
		if c.advanceTime(1000); len(c.listTaskIDs(1)) > 0 {
			violation = fmt.Errorf("w1 has the tasks %v, although the data is on w0", c.listTaskIDs(1))
		}
	}
	knownissue.ExpectFailure(t, "LOSS-64", violation)
}

func TestManagerThatOmitsAStartWithdrawsNoVolumeClaim(t *testing.T) {
	c, taskID := newClusterWithUnstartedDatabase(t, 4)
	exit := &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true, ExitCode: -1}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: -1}, 3)
	c.reportStatusUpdate(exit, 0)
	c.reportStatusUpdate(exit, 1)
	c.requireRestartOnWorker(t, taskID, 0)
}

func TestManagerThatForgesAStartKeepsNoVolumeClaim(t *testing.T) {
	c, taskID := newClusterWithUnstartedDatabase(t, 4)
	exit := &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: -1}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true, ExitCode: -1}, 3)
	c.reportStatusUpdate(exit, 0)
	c.reportStatusUpdate(exit, 1)
	c.requireRestartOnWorker(t, taskID, 1)
}
