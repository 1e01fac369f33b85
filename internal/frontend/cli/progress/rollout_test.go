package progress

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestReadyCanariesEndAWaitAlthoughEarlierReplicasCrash(t *testing.T) {
	for updatedCount, isDone := range map[uint32]bool{1: false, 2: true} {
		service := &api.ServiceInfo{
			Spec: &api.ServiceSpec{Name: "web", Update: &api.UpdatePolicy{Canaries: 2}}, RolloutState: api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION,
			DesiredTasks: 4, RunningTasks: updatedCount, UpdatedTasks: updatedCount, RestartingTasks: 4 - updatedCount,
		}
		require.Equal(t, isDone, describeProgress(service, goalDeploy, 0, "").done)
	}
}

func TestUpdateOfAGlobalServiceWhoseWorkersAreEvictedIsBlocked(t *testing.T) {
	for _, state := range []api.RolloutState{api.RolloutState_ROLLOUT_STATE_UPDATING, api.RolloutState_ROLLOUT_STATE_COMPLETED} {
		service := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "web", Global: true}, RolloutState: state, LostTasks: 3}
		current := describeProgress(service, goalDeploy, 0, "")
		require.False(t, current.done)
		require.True(t, current.isBlocked)
	}
}

func TestCreationOfAGlobalServiceDoesNotSucceedDuringAPause(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		require.NoError(t, cluster.Client.PauseOrchestration(t.Context()).Err)
		require.NoError(t, cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "agent"}}).Err)
		err := followGoals(t.Context(), []Observer{ObserveDeploy(conn, "agent")}, newProgressDisplay(io.Discard), stabilityPeriod)
		require.ErrorContains(t, err, "0/0 running")
	})
}
