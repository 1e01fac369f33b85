package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestOnlyTheCompletionOfAJobIsReported(t *testing.T) {
	for _, isJob := range []bool{false, true} {
		r := newReporter(t, 1)
		spec := &api.ServiceSpec{
			Name: "web", Replicas: new(uint32(1)), Task: &api.TaskSpec{Image: "nginx"}, Job: isJob,
			Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE},
		}
		r.chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: r.taskIDs[0], Started: true, Exited: true, Completed: true})
		require.Equal(t, isJob, r.expectReport(1, "after the exit").StatusUpdates[0].Completed, "completed in the report")
	}
}

func TestCompletionOfARestoredTaskIsReported(t *testing.T) {
	r := newReporter(t, 0)
	spec := &api.ServiceSpec{
		Name: "web", Replicas: new(uint32(1)), Task: &api.TaskSpec{Image: "nginx"},
		Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE},
	}
	r.chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
	assignment, _, _ := r.chain.State.Fleet().GetAssignment(0)
	r.chain.Restore()
	r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: assignment.Tasks[0].Id, Started: true, Exited: true, Completed: true})
	require.True(t, r.expectReport(1, "after the exit").StatusUpdates[0].Completed)
}
