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
