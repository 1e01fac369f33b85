package worker_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"net"
	"slices"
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
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/swarmapi"
)

// viewRecorder is a swarmapi.Consumer with at most one task.
type viewRecorder struct {
	taskID atomic.Uint64
	added  wait.Signal
	// keepsOnlyLastView bounds the memory of a benchmark.
	keepsOnlyLastView bool

	mutex  sync.Mutex
	views  [][]byte
	readAt time.Time
}

func (*viewRecorder) ListSelections() []directory.Selection           { return nil }
func (*viewRecorder) GetSelectionSignal() <-chan struct{}             { return nil }
func (*viewRecorder) ApplyView(certificate.PublicKey, discovery.View) {}
func (r *viewRecorder) GetSwarmTaskSignal() <-chan struct{}           { return r.added }

func (r *viewRecorder) MaintainSwarmSockets(context.Context, bool) []uint64 {
	return lo.Compact([]uint64{r.taskID.Load()})
}

func (r *viewRecorder) ApplySwarmView(_ uint64, view []byte, readAt time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readAt = readAt; view != nil && r.keepsOnlyLastView {
		r.views = [][]byte{view}
	} else if view != nil {
		r.views = append(r.views, view)
	}
	return nil
}

func (r *viewRecorder) GetSwarmViewAge() (time.Duration, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.readAt), len(r.views) > 0
}

func (r *viewRecorder) setTask(taskID uint64) {
	r.taskID.Store(taskID)
	r.added.Notify()
}

// listViews returns the views in the order of their arrival.
func (r *viewRecorder) listViews() []*workerpb.SwarmView {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return lo.Map(r.views, func(encoded []byte, _ int) *workerpb.SwarmView {
		view := &workerpb.SwarmView{}
		lo.Must0(view.UnmarshalVT(encoded))
		return view
	})
}

func deploySpec(spec *api.ServiceSpec) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func newSimulatedSpec(name, network string, replicas uint32) *api.ServiceSpec {
	return &api.ServiceSpec{
		Name: name, Replicas: &replicas, Labels: []*api.Label{{Key: "traefik.http.routers." + name + ".rule", Value: "Host(`" + name + ".example.com`)"}},
		Task: &api.TaskSpec{Image: "nginx", Runtime: api.Runtime_RUNTIME_STAND_IN.Enum(), Networks: []*api.NetworkAttachment{{Name: network}}},
	}
}

func findTaskID(c *testcluster.Cluster, service string) uint64 {
	c.WaitForService(service, 1)
	result, _ := lo.Must2(c.Client.Read(context.Background(), &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: service}))
	return result.Tasks[0].Id
}

// addProxy adds a container worker with a task that has the Swarm API on network. The worker does not poll yet.
func addProxy(c *testcluster.Cluster, name, network string) (_ *viewRecorder, taskID uint64) {
	w, recorder := c.AddContainerWorker(name), &viewRecorder{added: wait.NewSignal()}
	w.Endpoints = recorder
	w.Start()
	spec := newSimulatedSpec(name, network, 1)
	spec.Task.Runtime, spec.Task.UnresolvedImage, spec.Task.Container = api.Runtime_RUNTIME_CONTAINER.Enum(), true, &api.ContainerSpec{SwarmApi: true}
	spec.Placement = &api.Placement{Constraints: []string{"node.hostname==" + name}}
	c.Apply(&api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{Service: name, AddPermissions: []string{"swarm-api"}}}})
	c.Apply(deploySpec(spec))
	return recorder, findTaskID(c, name)
}

// viewFault edits a response of a manager, and reports whether it is sent.
type viewFault func(*workerpb.SwarmViewResponse) bool

type faultyViewNetwork struct {
	transport.Network
	fault viewFault
}

func (n faultyViewNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, faultyViewStream{stream, n.fault})
	})
}

type faultyViewStream struct {
	transport.Stream
	fault viewFault
}

func (s faultyViewStream) Send(message api.Message) {
	if response, _ := message.(*workerpb.WorkerResponse); response.GetSwarmView() != nil {
		if response = response.CloneVT(); s.fault(response.SwarmView) {
			s.Stream.Send(response)
		}
		return
	}
	s.Stream.Send(message)
}

const forgedHost = "bank.example.com"

func createViewFaults() map[string]viewFault {
	forgedPart := api.Encode(&workerpb.SwarmView{Services: []*workerpb.SwarmService{{
		Id: 1, Name: "forged", Labels: []*api.Label{{Key: "traefik.http.routers.forged.rule", Value: "Host(`" + forgedHost + "`)"}},
	}}})
	forgedManifest := sha256.Sum256(forgedPart)
	forgedDigest := sha256.Sum256(forgedManifest[:])
	var first atomic.Pointer[workerpb.SwarmViewResponse]
	return map[string]viewFault{
		"withholds": func(*workerpb.SwarmViewResponse) bool { return false },
		"forges a consistent view": func(response *workerpb.SwarmViewResponse) bool {
			response.Error, response.Digest, response.Manifest, response.Parts = "", forgedDigest[:], forgedManifest[:], [][]byte{forgedPart}
			return true
		},
		"forges the manifest": func(response *workerpb.SwarmViewResponse) bool {
			response.Manifest, response.Parts = forgedManifest[:], [][]byte{forgedPart}
			return true
		},
		"forges parts": func(response *workerpb.SwarmViewResponse) bool {
			response.Parts = slices.Repeat([][]byte{forgedPart}, len(response.Parts))
			return true
		},
		"omits parts": func(response *workerpb.SwarmViewResponse) bool {
			response.Parts = nil
			return true
		},
		"repeats its first digest": func(response *workerpb.SwarmViewResponse) bool {
			first.CompareAndSwap(nil, response)
			response.Digest = first.Load().Digest
			return true
		},
		"repeats its first digest and height": func(response *workerpb.SwarmViewResponse) bool {
			first.CompareAndSwap(nil, response)
			response.Digest, response.Height = first.Load().Digest, first.Load().Height
			return true
		},
		"states a future height": func(response *workerpb.SwarmViewResponse) bool {
			response.Height = math.MaxUint64
			return true
		},
		"truncates the digest": func(response *workerpb.SwarmViewResponse) bool {
			response.Digest = nil
			return true
		},
	}
}

func startWithViewFault(start testcluster.StartFunc, fault viewFault, managerCount int) *testcluster.Cluster {
	return start(testcluster.Options{Workers: 1, WrapNetwork: func(index int, network transport.Network) transport.Network {
		if index >= managerCount {
			return network
		}
		return faultyViewNetwork{network, fault}
	}})
}

func TestFaultyManagerCannotForgeHideOrUndoARoute(t *testing.T) {
	// One interval with its jitter, and the timeouts of a proposal and of a transfer.
	const maxDelay = 2200*time.Millisecond + 5*time.Second + 100*time.Millisecond
	for name, fault := range createViewFaults() {
		t.Run(name, func(t *testing.T) {
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				var faultCount atomic.Int64
				c := startWithViewFault(start, func(response *workerpb.SwarmViewResponse) bool { faultCount.Add(1); return fault(response) }, 1)
				recorder, taskID := addProxy(c, "proxy", "public")
				recorder.setTask(taskID)
				for replicas := uint32(1); replicas <= certificate.ManagerCount; replicas++ {
					c.Apply(deploySpec(newSimulatedSpec("web", "public", replicas)))
					ctx, cancel := context.WithTimeout(t.Context(), maxDelay)
					require.NoError(t, wait.Until(ctx, 100*time.Millisecond, func() bool {
						return len(lo.LastOrEmpty(recorder.listViews()).GetTasks()) == 1+int(replicas)
					}))
					cancel()
				}
				views := recorder.listViews()
				require.IsNonDecreasing(t, lo.Map(views, func(view *workerpb.SwarmView, _ int) int { return len(view.Tasks) }))
				require.False(t, slices.ContainsFunc(views, func(view *workerpb.SwarmView) bool { return bytes.Contains(api.Encode(view), []byte(forgedHost)) }))
				require.NotZero(t, faultCount.Load(), "the faulty manager has had nothing to send")
			})
		})
	}
}

func TestUnchangedViewTransfersOnlyDigestsAndAgesWithoutAQuorum(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var sentBytes atomic.Int64
		c := startWithViewFault(start, func(response *workerpb.SwarmViewResponse) bool { sentBytes.Add(int64(response.SizeVT())); return true }, certificate.ManagerCount)
		recorder, taskID := addProxy(c, "proxy", "public")
		// The labels make the view larger than one batch.
		var operations []*api.Operation
		for index := range 100 {
			spec := newSimulatedSpec(fmt.Sprint("web", index), "public", 2)
			spec.Labels = append(spec.Labels, &api.Label{Key: "z", Value: string(bytes.Repeat([]byte("z"), 4000))})
			operations = append(operations, deploySpec(spec))
		}
		c.Apply(operations...)
		c.WaitForService("web99", 2)
		recorder.setTask(taskID)
		time.Sleep(swarmapi.PollInterval)
		require.Len(t, lo.LastOrEmpty(recorder.listViews()).GetServices(), 101)
		require.Greater(t, sentBytes.Swap(0), int64(3*workerpb.SwarmViewBatchBytes))

		viewCount := len(recorder.listViews())
		c.Apply(deploySpec(newSimulatedSpec("other", "private", 10)))
		time.Sleep(3 * swarmapi.PollInterval)
		require.Len(t, recorder.listViews(), viewCount)
		require.Less(t, sentBytes.Swap(0), int64(4*certificate.ManagerCount*64))
		require.Less(t, lo.T2(recorder.GetSwarmViewAge()).A, 2*swarmapi.PollInterval)

		c.Apply(deploySpec(newSimulatedSpec("web0", "public", 3)))
		time.Sleep(2 * swarmapi.PollInterval)
		require.Len(t, lo.LastOrEmpty(recorder.listViews()).GetTasks(), 202)
		require.Less(t, sentBytes.Swap(0), int64(16<<10))

		c.Managers[0].Stop()
		c.Managers[1].Stop()
		time.Sleep(10 * time.Second)
		require.Greater(t, lo.T2(recorder.GetSwarmViewAge()).A, 10*time.Second-2*swarmapi.PollInterval)
		c.Managers[0].Start()
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(lo.T2(recorder.GetSwarmViewAge()).A < swarmapi.PollInterval, "the view is old")
		})
	})
}

func TestWorkerReadsNoViewWithoutItsOwnGrantedTask(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 1})
		proxyRecorder, proxyTaskID := addProxy(c, "proxy", "public")
		// A simulated task needs no grant for its container settings.
		simulated, container := newSimulatedSpec("stand-in", "public", 1), newSimulatedSpec("container", "public", 1)
		simulated.Task.Container = &api.ContainerSpec{SwarmApi: true}
		container.Task.Runtime, container.Task.UnresolvedImage = api.Runtime_RUNTIME_CONTAINER.Enum(), true
		c.Apply(deploySpec(simulated), deploySpec(container))
		otherRecorder := &viewRecorder{added: wait.NewSignal()}
		c.Workers[0].Endpoints = otherRecorder
		c.Workers[0].Start()
		proxyRecorder.setTask(findTaskID(c, "container"))
		for _, taskID := range []uint64{proxyTaskID, findTaskID(c, "stand-in"), math.MaxUint64} {
			otherRecorder.setTask(taskID)
			time.Sleep(swarmapi.PollInterval)
		}
		require.Empty(t, otherRecorder.listViews())
		require.Empty(t, proxyRecorder.listViews())
		proxyRecorder.setTask(proxyTaskID)
		time.Sleep(swarmapi.PollInterval)
		require.NotEmpty(t, proxyRecorder.listViews())
	})
}
