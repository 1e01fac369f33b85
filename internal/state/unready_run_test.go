package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newClusterWithUnreadyRun has two replicas of web on two workers. The worker with workerIndex states that its task has an unready run.
func newClusterWithUnreadyRun(t *testing.T, workerIndex uint32) (c *cluster, healthyTaskID uint64) {
	c = newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildDeploy("web", 2))
	c.settleTasks()
	c.reportUnreadyTasks(workerIndex, c.listTaskIDs(workerIndex)...)
	c.state = reloadState(t, c.state)
	require.EqualValues(t, 1, c.getService("web").RunningTasks)
	return c, c.listTaskIDs(1 - workerIndex)[0]
}

func (c *cluster) reportUnreadyTasks(workerIndex uint32, taskIDs ...uint64) {
	condition := &statepb.WorkerCondition{WorkerKey: c.state.Fleet().GetWorkerSpec(workerIndex).Key, UnreadyTaskIds: taskIDs}
	c.executeReports(&statepb.Report{WorkerConditions: []*statepb.WorkerCondition{condition}}, 0, 1, 2, 3)
}

func TestScaleDownAndUpdateDoNotRelyOnAnUnreadyRun(t *testing.T) {
	update := buildEditedDeploy("web", 2, func(spec *api.ServiceSpec) { spec.Task.Image = "next" })
	for _, operation := range []*api.Operation{buildScale("web", 1), update} {
		for workerIndex := range uint32(2) {
			c, healthyTaskID := newClusterWithUnreadyRun(t, workerIndex)
			c.applyOperations(operation)
			require.Equal(t, api.TaskState_TASK_STATE_RUNNING, c.findTask(healthyTaskID).State)
		}
	}
}

func TestUnreadyRunThatBecomesHealthyCountsAsReady(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("w0"), buildContainerDeploy("web", 1, &api.ContainerSpec{}))
	c.settleTasks()
	taskID := c.listTaskIDs(0)[0]
	c.reportUnreadyTasks(0, taskID)
	require.Equal(t, api.TaskState_TASK_STATE_STARTING, c.findTask(taskID).State)
	c.reportUnreadyTasks(0)
	require.Equal(t, api.TaskState_TASK_STATE_RUNNING, c.findTask(taskID).State)
}
