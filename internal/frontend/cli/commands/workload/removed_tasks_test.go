package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestTaskOfARemovedServiceShowsAsStoppingAfterItsNameIsReused(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		deploy := newDeployOperation(&api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web"}}, api.WriteMode_WRITE_MODE_CREATE, 0)
		cluster.Apply(deploy)
		cluster.WaitForService("web", 1)
		cluster.Workers[0].Stop()
		cluster.Apply(api.MakeServiceRemoval("web"), deploy)
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web"}
		tasks, err := listTasksWithHistory(t.Context(), newConnection(cluster), query, defaultPastTaskCount, func(err error) { t.Error(err) })
		require.NoError(t, err)
		require.Len(t, tasks, 2)
		require.Equal(t, api.TaskState_TASK_STATE_STOPPING, tasks[1].State)
	})
}

func TestTaskThatStoppedBeforeTheRemovalOfItsServiceShowsAsStopping(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web"}}
		cluster.Apply(newDeployOperation(spec.CloneVT(), api.WriteMode_WRITE_MODE_CREATE, 0))
		cluster.WaitForService("web", 1)
		cluster.Workers[0].Stop()
		spec.Replicas = new(uint32(0))
		cluster.Apply(newDeployOperation(spec, api.WriteMode_WRITE_MODE_UPDATE, 0))
		cluster.Apply(api.MakeServiceRemoval("web"), newDeployOperation(spec, api.WriteMode_WRITE_MODE_CREATE, 0))
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web"}
		tasks, err := listTasksWithHistory(t.Context(), newConnection(cluster), query, defaultPastTaskCount, func(err error) { t.Error(err) })
		require.NoError(t, err)
		require.Len(t, tasks, 1)
		require.Equal(t, api.TaskState_TASK_STATE_STOPPING, tasks[0].State)
	})
}
