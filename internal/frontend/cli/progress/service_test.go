package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/jobs"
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

func TestWaitWarnsOfTasksOnDownWorkers(t *testing.T) {
	const expected = "web: 1 tasks are on down workers, and may run until those reconnect"
	service := &api.ServiceInfo{LostTasks: 1, Spec: &api.ServiceSpec{Name: "web"}}
	for _, goal := range []serviceGoal{goalDeploy, goalRollback, goalScale, goalRebalance} {
		current := describeProgress(service, goal, 0, "")
		require.True(t, current.done)
		require.Equal(t, expected, current.warning)
	}
	job, err := describeJob(&jobs.Tracker{}, service)
	require.NoError(t, err)
	require.Equal(t, expected, job.warning)

	service.Spec.Global = true
	require.Regexp(t, "has no task.*; "+expected, describeProgress(service, goalDeploy, 0, "").warning)
}

func TestPendingTaskIsNotBlockedWhileStoppingTasksMakeRoom(t *testing.T) {
	service := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "web"}, DesiredTasks: 1, PendingTasks: 1}
	require.True(t, describeProgress(service, goalScale, 0, "").isBlocked)
	service.AwaitsStoppingTasks = true
	require.False(t, describeProgress(service, goalScale, 0, "").isBlocked)
}

func TestAdviceForAJobWithoutReplicasNamesBothCommands(t *testing.T) {
	job, err := describeJob(&jobs.Tracker{}, &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "dump", Job: true, Replicas: new(uint32(0))}})
	require.NoError(t, err)
	require.Regexp(t, "`quorate service scale dump=1`.*`quorate job run dump`", job.warning)
}

func TestScaleDownWaitsForTheRemovalOfUnreadyReplicas(t *testing.T) {
	service := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "web"}, StartingTasks: 1, ExcessReplicas: 1}
	require.False(t, describeProgress(service, goalScale, 0, "").done)
	job, err := describeJob(&jobs.Tracker{}, service)
	require.NoError(t, err)
	require.False(t, job.done)
}

func TestNoGoalIsBlockedDuringAStatusWait(t *testing.T) {
	for _, service := range []*api.ServiceInfo{
		{Spec: &api.ServiceSpec{Name: "web"}, DesiredTasks: 1, PendingTasks: 1},
		{Spec: &api.ServiceSpec{Name: "web", Global: true}, RolloutState: api.RolloutState_ROLLOUT_STATE_UPDATING},
	} {
		require.True(t, describeProgress(service, goalDeploy, 0, "").isBlocked)
		service.AwaitsStatus = true
		job, err := describeJob(&jobs.Tracker{}, service)
		require.NoError(t, err)
		for _, current := range []observation{describeProgress(service, goalDeploy, 0, ""), job} {
			require.False(t, current.isBlocked)
			require.Equal(t, statusWaitCause, current.cause)
		}
	}
}
