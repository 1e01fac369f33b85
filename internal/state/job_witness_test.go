package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestOneManagerCannotDecideTheOutcomeOfAStoppedJob(t *testing.T) {
	for name, forged := range map[string]*statepb.TaskStatusUpdate{
		"never started": {Exited: true},
		"interrupted":   {Started: true, Exited: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, deploy := newCluster(t), buildDeploy("web", 1)
			job := deploy.GetDeployService().Spec
			job.Job, job.JobDrainTimeoutMs = true, 1
			job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
			c.applyOperations(buildAddWorker("w0"), deploy)
			taskID := c.listTaskIDs(0)[0]
			drain := &api.UpdateWorker{Name: "w0", Availability: api.Availability_AVAILABILITY_DRAIN.Enum()}
			c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: drain}})
			for second := 0; len(c.listTaskIDs(0)) > 0; second++ {
				require.Less(t, second, 300, "seconds until the job is stopped")
				c.advanceTime(1000)
			}

			forged.TaskId = taskID
			completed := &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true, Completed: true}
			c.reportStatusUpdate(forged, 3)
			c.reportStatusUpdate(completed, 0)
			_, isLive := c.state.Fleet().GetTaskProgress(taskID)
			require.True(t, isLive, "the task is live after two different claims")
			c.reportStatusUpdate(completed, 1)
			require.Equal(t, api.TaskState_TASK_STATE_COMPLETE, c.findTask(taskID).State, "task state")
		})
	}
}
