package worker_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/swarmapi"
)

// taskViewRecorder is a swarmapi.Consumer that keeps the last view of each task.
type taskViewRecorder struct {
	viewRecorder
	taskIDs   atomic.Value
	lastViews sync.Map
}

func (r *taskViewRecorder) MaintainSwarmSockets(context.Context, bool) []uint64 {
	taskIDs, _ := r.taskIDs.Load().([]uint64)
	return taskIDs
}

func (r *taskViewRecorder) ApplySwarmView(taskID uint64, encoded []byte, _ time.Time) error {
	view := &workerpb.SwarmView{}
	if encoded != nil {
		lo.Must0(view.UnmarshalVT(encoded))
		r.lastViews.Store(taskID, view)
	}
	return nil
}

func (r *taskViewRecorder) listServiceNames(taskID uint64) []string {
	stored, _ := r.lastViews.Load(taskID)
	view, _ := stored.(*workerpb.SwarmView)
	return lo.Map(view.GetServices(), func(service *workerpb.SwarmService, _ int) string { return service.Name })
}

// NET-123.
func TestReplicasOnOneWorkerShareTheRequestsForTheirView(t *testing.T) {
	const replicaCount, pollCount = 20, 5
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var responseCount atomic.Int64
		c := startWithViewFault(start, func(*workerpb.SwarmViewResponse) bool { responseCount.Add(1); return true }, 1)
		w, recorder := c.AddContainerWorker("edge"), &taskViewRecorder{viewRecorder: viewRecorder{added: wait.NewSignal()}}
		w.Endpoints = recorder
		w.Start()
		deployProxy := func(name, network string, replicas uint32) []uint64 {
			spec := newSimulatedSpec(name, network, replicas)
			spec.Task.Runtime, spec.Task.UnresolvedImage, spec.Task.Container = api.Runtime_RUNTIME_CONTAINER.Enum(), true, &api.ContainerSpec{SwarmApi: true}
			c.Apply(&api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{Service: name, AddPermissions: []string{"swarm-api"}}}})
			c.Apply(deploySpec(spec))
			c.WaitForService(name, replicas)
			result, _ := lo.Must2(c.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: name}))
			return lo.Map(result.Tasks, func(task *api.TaskInfo, _ int) uint64 { return task.Id })
		}
		otherIDs, replicaIDs := deployProxy("other", "private", 1), deployProxy("proxy", "public", replicaCount)
		// The later replicas join a poller whose view no longer changes.
		for _, count := range []int{1, replicaCount} {
			recorder.taskIDs.Store(lo.Union(otherIDs, replicaIDs[:count]))
			recorder.added.Notify()
			time.Sleep(2 * swarmapi.PollInterval)
			for _, taskID := range replicaIDs[:count] {
				require.Equal(t, []string{"proxy"}, recorder.listServiceNames(taskID))
			}
			require.Equal(t, []string{"other"}, recorder.listServiceNames(otherIDs[0]))
		}
		responseCount.Store(0)
		time.Sleep(pollCount * swarmapi.PollInterval)
		require.Positive(t, responseCount.Load())
		require.LessOrEqual(t, responseCount.Load(), int64(certificate.ManagerCount*pollCount), "responses of one manager for two views")
	})
}
