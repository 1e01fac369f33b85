package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestJobFailsIfItIsScaledDownBeforeItsFirstStatus(t *testing.T) {
	observed := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "migrate"}}
	applied, _ := FindAppliedRevision(&api.Result{ServiceRevisions: []*api.ServiceRevision{{Name: "migrate", Replicas: 1}}}, observed)
	var tracker Tracker
	tracker.SetRequestedCount(applied.DesiredTasks)
	_, err := tracker.UpdateState(time.Time{}, observed)
	require.ErrorContains(t, err, "from 1 to 0")
}

func TestChangeOfPlacementSupersedesARollout(t *testing.T) {
	applied := &api.ServiceInfo{Spec: &api.ServiceSpec{}}
	require.True(t, HasSameTasks(applied, applied))
	for _, placement := range []*api.Placement{{Constraints: []string{"node.hostname==w2"}}, {MaxReplicasPerWorker: 1}} {
		require.False(t, HasSameTasks(&api.ServiceInfo{Spec: &api.ServiceSpec{Placement: placement}}, applied))
	}
}

func TestNewRegistryCredentialsDoNotSupersedeARollout(t *testing.T) {
	buildService := func(version uint64, isCredentials bool) *api.ServiceInfo {
		reference := &api.SecretReference{Name: "login", Version: version, RegistryCredentials: isCredentials}
		return &api.ServiceInfo{Spec: &api.ServiceSpec{Task: &api.TaskSpec{Secrets: []*api.SecretReference{reference}}}}
	}
	require.True(t, HasSameTasks(buildService(2, true), buildService(1, true)))
	require.False(t, HasSameTasks(buildService(2, false), buildService(1, false)))
}

func TestGlobalJobFailsIfAnUnfinishedReplicaLosesItsWorker(t *testing.T) {
	const updating = api.RolloutState_ROLLOUT_STATE_UPDATING
	for name, test := range map[string]struct {
		before, after *api.ServiceInfo
		expected      State
	}{
		"drain": {&api.ServiceInfo{DesiredTasks: 2, RunningTasks: 2}, &api.ServiceInfo{DesiredTasks: 1, CompletedTasks: 1}, StateFailed},
		"drain during an update": {
			&api.ServiceInfo{DesiredTasks: 2, UpdatedTasks: 2, RolloutState: updating}, &api.ServiceInfo{DesiredTasks: 1, UpdatedTasks: 1}, StateFailed,
		},
		"drain of a starting task during an update": {
			&api.ServiceInfo{DesiredTasks: 2, StartingTasks: 2, RolloutState: updating}, &api.ServiceInfo{DesiredTasks: 1, StartingTasks: 1}, StateFailed,
		},
		"removal of a worker that has completed": {
			&api.ServiceInfo{DesiredTasks: 2, RunningTasks: 1, CompletedTasks: 1}, &api.ServiceInfo{DesiredTasks: 1, RunningTasks: 1}, StateRunning,
		},
		"update to narrower constraints": {
			&api.ServiceInfo{DesiredTasks: 2, RolloutState: updating}, &api.ServiceInfo{DesiredTasks: 1, RunningTasks: 1}, StateRunning,
		},
	} {
		var tracker Tracker
		test.before.Spec, test.after.Spec = &api.ServiceSpec{Global: true}, &api.ServiceSpec{Global: true}
		_, err := tracker.UpdateState(time.Time{}, test.before)
		require.NoError(t, err, name)
		state, _ := tracker.UpdateState(time.Time{}, test.after)
		require.Equal(t, test.expected, state, name)
	}
}

func TestGlobalJobFailsIfAnotherWorkerHasReplacedAnInterruptedOne(t *testing.T) {
	result := &api.Result{ServiceRevisions: []*api.ServiceRevision{{Name: "migrate", InterruptedReplicas: 3}}}
	for count, expectedState := range map[uint32]State{3: StateComplete, 4: StateFailed} {
		observed := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "migrate", Global: true}, DesiredTasks: 2, CompletedTasks: 2, InterruptedReplicas: &count}
		applied, _ := FindAppliedRevision(result, observed)
		var tracker Tracker
		tracker.SetAppliedRevision(applied)
		state, _ := tracker.UpdateState(time.Time{}, observed)
		require.Equal(t, expectedState, state)
	}
}
