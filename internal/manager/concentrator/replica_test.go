package concentrator_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// replicaFault sends whatever a faulty manager sends in place of update.
type replicaFault func(update *workerpb.ReplicaUpdate, send func(api.Message))

// directoryInterceptor counts the directory updates that a manager builds itself, and applies fault unless that is nil.
type directoryInterceptor struct {
	*trunk.Stream
	updateCount *atomic.Int64
	fault       replicaFault
}

func (directoryInterceptor) EditMessage(encoded []byte) []byte { return encoded }

func (i directoryInterceptor) Send(message api.Message) {
	if response, _ := message.(*workerpb.WorkerResponse); response.GetDirectory() != nil {
		i.updateCount.Add(1)
	}
	if update, isUpdate := message.(*workerpb.ReplicaUpdate); isUpdate && i.fault != nil {
		i.fault(update, i.Stream.Send)
	} else {
		i.Stream.Send(message)
	}
}

// viewRecorder is a discovery.Consumer with fixed selections.
type viewRecorder struct {
	selections []directory.Selection
	view       atomic.Pointer[discovery.View]
}

func (r *viewRecorder) ListSelections() []directory.Selection { return r.selections }
func (*viewRecorder) GetSelectionSignal() <-chan struct{}     { return nil }

func (r *viewRecorder) ApplyView(_ certificate.PublicKey, view discovery.View) { r.view.Store(&view) }

func (r *viewRecorder) countEndpoints(network, name string) (count int) {
	for service := range (*r.view.Load())[directory.Selection{Scope: network}].FindNested(name).ListLeaves() {
		count += service.Nested.Len()
	}
	return count
}

// replicaCluster has one worker, and a concentrator for each manager.
type replicaCluster struct {
	*testcluster.Cluster
	*viewRecorder
	// directUpdateCount counts the directory updates that the honest managers have built themselves.
	directUpdateCount atomic.Int64
	isFaultActive     atomic.Bool
}

// startReplicaCluster gives manager 1 fault, unless that is nil. The worker runs the service "web" on the network "front".
func startReplicaCluster(start testcluster.StartFunc, fault replicaFault, selections ...directory.Selection) *replicaCluster {
	c := &replicaCluster{viewRecorder: &viewRecorder{selections: selections}}
	c.Cluster = start(testcluster.Options{Workers: 1, Concentrators: 1, ConfigureManager: func(index int, config *manager.Config) {
		config.InterceptStream = func(stream *trunk.Stream) trunk.Interceptor {
			if index != 1 || fault == nil {
				return directoryInterceptor{stream, &c.directUpdateCount, nil}
			}
			return directoryInterceptor{stream, new(atomic.Int64), func(update *workerpb.ReplicaUpdate, send func(api.Message)) {
				if c.isFaultActive.Load() {
					fault(update, send)
				} else {
					send(update)
				}
			}}
		}
	}})
	c.Workers[0].Endpoints = c.viewRecorder
	c.Workers[0].Start()
	c.deployOnNetworks("web", 1, nil, "front")
	c.waitForReplicas()
	return c
}

func (c *replicaCluster) waitForReplicas() {
	for _, owner := range c.Managers {
		waitForWorkers(c.Cluster, owner, 1)
	}
	time.Sleep(2 * time.Second)
	c.directUpdateCount.Store(0)
}

func (c *replicaCluster) deployOnNetworks(service string, replicas uint32, aliases []string, networks ...string) {
	spec := &api.ServiceSpec{Name: service, Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx"}}
	for _, network := range networks {
		spec.Task.Networks = append(spec.Task.Networks, &api.NetworkAttachment{Name: network, Aliases: aliases})
	}
	c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
}

// maxEndpointDelay is two intervals of 500 ms with 10% of jitter, a round, and the time to confirm the start of a task.
const maxEndpointDelay = 1100*time.Millisecond + 50*time.Millisecond + 100*time.Millisecond

func (c *replicaCluster) checkChangesArrive(t *testing.T) {
	t.Helper()
	for _, replicas := range []uint32{3, 2, 4, 1} {
		c.deployOnNetworks("web", replicas, nil, "front")
		time.Sleep(maxEndpointDelay)
		require.EqualValues(t, replicas, c.countEndpoints("front", "web"))
	}
	require.Zero(t, c.directUpdateCount.Load(), "a manager has responded to a poll, which its rate could have delayed")
}

func TestConcentratorsDeliverEndpointsInTimeBesideAFaultyManager(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]replicaFault{
		"withholds": func(*workerpb.ReplicaUpdate, func(api.Message)) {},
		"delays": func(update *workerpb.ReplicaUpdate, send func(api.Message)) {
			time.AfterFunc(3*time.Second, func() { send(update) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				c := startReplicaCluster(start, fault, directory.Selection{Scope: "front"})
				c.isFaultActive.Store(true)
				c.checkChangesArrive(t)
			})
		})
	}
}

func TestReplicaReturnsAfterADamagedDiffAndAfterARestart(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var responseCount atomic.Int64
		c := startReplicaCluster(start, func(update *workerpb.ReplicaUpdate, send func(api.Message)) {
			if responseCount.Add(1) == 1 {
				update.Diff = nil
			}
			send(update)
		}, directory.Selection{Scope: "front"})
		c.isFaultActive.Store(true)
		c.Managers[0].Start()
		c.waitForReplicas()
		before := responseCount.Load()
		c.checkChangesArrive(t)
		require.Greater(t, responseCount.Load(), before)
	})
}

func TestReplicaServesOnlyTheNetworksOfTheWorkersTasks(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		networks := lo.Times(8, func(index int) string { return fmt.Sprint("back-", index) })
		c := startReplicaCluster(start, nil, lo.Map(networks, func(name string, _ int) directory.Selection { return directory.Selection{Scope: name} })...)
		// With the aliases, the update is a large one.
		aliases := lo.Times(30, func(index int) string { return fmt.Sprint(strings.Repeat("a", 60), index) })
		deployServices := func(replicas uint32) {
			for _, service := range []string{"db", "cache", "queue", "mail"} {
				c.deployOnNetworks(service, replicas, aliases, networks...)
			}
			time.Sleep(maxEndpointDelay)
		}
		deployServices(0)
		require.Empty(t, *c.view.Load())
		deployServices(1)
		require.Equal(t, 1, c.countEndpoints("back-7", "mail"))
		deployServices(0)
		c.deployOnNetworks("later", 0, nil, networks...)
		time.Sleep(maxEndpointDelay)
		require.Nil(t, (*c.view.Load())[directory.Selection{Scope: "back-7"}].FindNested("later"))
		require.Zero(t, c.directUpdateCount.Load())
	})
}

func TestManagerRespondsToAPollThatNamesATask(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startReplicaCluster(start, nil, directory.Selection{Scope: "front"}, directory.Selection{Scope: "front", Name: "task-999"})
		c.deployOnNetworks("web", 2, nil, "front")
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(c.countEndpoints("front", "web") == 2, "the view lacks the second endpoint")
		})
		require.NotZero(t, c.directUpdateCount.Load())
	})
}
