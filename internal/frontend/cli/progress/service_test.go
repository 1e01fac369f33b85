package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestContainerThatIsNeverRestartedIsWatchedForItsExit(t *testing.T) {
	service := &api.ServiceInfo{DesiredTasks: 1, RunningTasks: 1, UpdatedTasks: 1, Spec: &api.ServiceSpec{
		Name: "migrate", Task: &api.TaskSpec{Runtime: new(api.Runtime_RUNTIME_CONTAINER)},
		Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE},
	}}
	var progress tracker
	isReachedAt := func(second int64, current observation) bool {
		isReached, err := progress.update(time.Unix(second, 0), current, DefaultProgressTimeout)
		require.NoError(t, err)
		return isReached
	}
	running := describeProgress(service, goalDeploy, 0, "")
	require.Equal(t, []bool{false, false, true}, []bool{isReachedAt(1, running), isReachedAt(10, running), isReachedAt(11, running)})
	require.Contains(t, running.warning, "still running")

	service.RunningTasks, service.UpdatedTasks, progress = 0, 0, tracker{}
	completed := describeProgress(service, goalDeploy, 1, "")
	require.True(t, isReachedAt(1, completed))
	require.Empty(t, completed.warning)
}

func TestTasksAreMonitoredUnlessARolloutDoesThatOrNoneStarts(t *testing.T) {
	running, starting := &api.ServiceInfo{DesiredTasks: 2, RunningTasks: 2}, &api.ServiceInfo{DesiredTasks: 2, RunningTasks: 1}
	require.True(t, goalDeploy.needsMonitoring(running))
	require.True(t, goalScale.needsMonitoring(starting))
	require.False(t, goalScale.needsMonitoring(running))
	require.False(t, goalDeploy.needsMonitoring(&api.ServiceInfo{RolloutState: api.RolloutState_ROLLOUT_STATE_UPDATING}))
}
