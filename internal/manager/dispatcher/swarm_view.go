package dispatcher

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	// swarmViewRequestTimeout bounds the wait for a height and for the worker's share. The worker has given up by then.
	swarmViewRequestTimeout = 5 * time.Second
	// A view is kept for swarmViewLifetime after its last request, because its transfer can outlast the state of its height.
	swarmViewLifetime = 5 * time.Second
	// maxSwarmViews and maxSwarmViewBuilders bound that cache. Views of the same networks share their unchanged parts.
	maxSwarmViews        = 512
	maxSwarmViewBuilders = 256
)

// However many tasks read views, they get a tenth of a processor and 4 MiB/s of each manager. Beyond that, views become older.
var (
	swarmViewTimeLimits = fairshare.RateLimits{TotalPerSecond: float64(100 * time.Millisecond), KeyBurst: float64(20 * time.Millisecond)}
	swarmViewByteLimits = fairshare.RateLimits{TotalPerSecond: 4 << 20, KeyPerSecond: 1 << 20, KeyBurst: workerpb.SwarmViewBatchBytes}
)

// swarmViews builds and caches the views of the tasks that have ContainerSpec.SwarmApi.
type swarmViews struct {
	// The key of buildTime is that of a worker, or the networks of a view.
	buildTime *fairshare.Rate[any]
	sentBytes *fairshare.Rate[certificate.PublicKey]

	// mutex also limits the builds to one processor.
	mutex sync.Mutex
	// The key of a builder is its networks, separated by spaces.
	builders expiringCache[string, *query.SwarmViewBuilder]
	views    expiringCache[swarmViewKey, *query.SwarmView]
}

type swarmViewKey struct {
	networks string
	height   uint64
}

func newSwarmViews(monitor *fairshare.Monitor) *swarmViews {
	return &swarmViews{
		buildTime: fairshare.NewRate[any](monitor.NewResource("swarm_view_time"), swarmViewTimeLimits),
		sentBytes: fairshare.NewRate[certificate.PublicKey](monitor.NewResource("swarm_view_bytes"), swarmViewByteLimits),
		builders:  newExpiringCache[string, *query.SwarmViewBuilder](maxSwarmViewBuilders, time.Minute),
		views:     newExpiringCache[swarmViewKey, *query.SwarmView](maxSwarmViews, swarmViewLifetime),
	}
}

func (v *swarmViews) findView(networks []string, height uint64) *query.SwarmView {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.views.getValue(swarmViewKey{strings.Join(networks, " "), height})
}

// runBuild calls build once the worker is within its share, and charges the time that it returns. The first build for networks
// serves all of their readers, and one worker's share can need half a minute to pay for it. So the view has a share of its own,
// for which nobody waits. If that is still paying for an earlier first build, as after an eviction from the cache, the worker pays.
func (v *swarmViews) runBuild(ctx context.Context, workerKey certificate.PublicKey, networks []string, build func() (_ time.Duration, isFirst bool)) error {
	return v.buildTime.Run(ctx, workerKey, func() float64 {
		duration, isFirst := build()
		if viewKey := strings.Join(networks, " "); isFirst && v.buildTime.GetDelay(viewKey, time.Now()) == 0 {
			v.buildTime.Charge(viewKey, float64(duration), time.Now())
			return 0
		}
		return float64(duration)
	})
}

// buildView returns the view in source, the state at height, and the time that it took without the wait for other builds.
// isFirst is set if no earlier build for networks was left to continue from.
func (v *swarmViews) buildView(networks []string, height uint64, source *state.State) (view *query.SwarmView, _ time.Duration, isFirst bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	key, startedAt := swarmViewKey{strings.Join(networks, " "), height}, time.Now()
	if view = v.views.getValue(key); view == nil {
		builder := v.builders.getValue(key.networks)
		if isFirst = builder == nil; isFirst {
			builder = query.NewSwarmViewBuilder(networks)
		}
		view = builder.BuildView(source.Fleet())
		v.builders.setValue(key.networks, builder)
		v.views.setValue(key, view)
	}
	return view, time.Since(startedAt), isFirst
}

// startSwarmViewRequest does not block. A request above the stream's limit gets no response.
func (d *Dispatcher) startSwarmViewRequest(worker *workerStream, received *workerpb.SwarmViewRequest, requests requestgroup.Group) error {
	if count := len(received.PartIndexes); count > workerpb.MaxSwarmViewPartIndexes {
		return fmt.Errorf("the Swarm view request has %d part indexes, limit %d", count, workerpb.MaxSwarmViewPartIndexes)
	}
	// The copy drops unknown fields, which would stay in memory during the wait.
	request := &workerpb.SwarmViewRequest{
		Id: received.Id, TaskId: received.TaskId, Height: received.Height, IsPinned: received.IsPinned,
		IncludesManifest: received.IncludesManifest, PartIndexes: received.PartIndexes,
	}
	requests.TryStart(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, swarmViewRequestTimeout)
		defer cancel()
		if err := d.serveSwarmViewRequest(ctx, worker, request); err != nil {
			worker.stream.Send(&workerpb.WorkerResponse{SwarmView: &workerpb.SwarmViewResponse{Id: request.Id, Error: err.Error()}})
		}
	})
	return nil
}

// serveSwarmViewRequest sends a response unless it returns an error.
func (d *Dispatcher) serveSwarmViewRequest(ctx context.Context, worker *workerStream, request *workerpb.SwarmViewRequest) error {
	view, height, err := d.getSwarmView(ctx, worker, request)
	if err != nil {
		return err
	}
	response, partBytes := &workerpb.SwarmViewResponse{Id: request.Id, Height: height, Digest: view.Digest[:]}, 0
	if request.IncludesManifest {
		response.Manifest = view.Manifest
	}
	for _, index := range request.PartIndexes {
		if int64(index) >= int64(len(view.Parts)) {
			return fmt.Errorf("part index %d is outside the view's %d parts", index, len(view.Parts))
		}
		if partBytes < workerpb.SwarmViewBatchBytes {
			response.Parts, partBytes = append(response.Parts, view.Parts[index]), partBytes+len(view.Parts[index])
		}
	}
	if len(response.Manifest)+partBytes == 0 {
		worker.stream.Send(&workerpb.WorkerResponse{SwarmView: response})
		return nil
	}
	return d.swarmViews.sentBytes.Run(ctx, worker.stream.PeerKey(), func() float64 {
		// The content counts as a directory update, and so yields to consensus on a congested link.
		d.waitForDirectoryCapacity(ctx)
		size := response.SizeVT()
		worker.stream.Send(&workerpb.WorkerResponse{SwarmView: response, Probe: d.recordDirectoryUpdate(worker.index, size)})
		return float64(size)
	})
}

// getSwarmView takes the task's networks from the latest state, so a worker reads nothing once the task has exited.
func (d *Dispatcher) getSwarmView(
	ctx context.Context, worker *workerStream, request *workerpb.SwarmViewRequest,
) (view *query.SwarmView, height uint64, _ error) {
	// The state itself has expired if the request continues a transfer, or states only a lower bound.
	source, sourceErr := d.config.States.WaitForHeight(ctx, request.Height)
	latest := d.config.States.GetLatest()
	if !worker.canReceiveAssignment(latest) || latest.Checkpoint.Height < request.Height {
		return nil, 0, errors.New("the manager has no state of the requested height and of the worker's epoch")
	}
	networks, isAllowed := latest.State.Fleet().ListSwarmNetworks(worker.index, request.TaskId)
	if !isAllowed {
		return nil, 0, fmt.Errorf("the worker has no task %d with access to the Swarm API", request.TaskId)
	}
	if height = request.Height; request.IsPinned {
		if view = d.swarmViews.findView(networks, height); view != nil {
			return view, height, nil
		}
		if sourceErr != nil {
			return nil, 0, sourceErr
		}
	}
	err := d.swarmViews.runBuild(ctx, worker.stream.PeerKey(), networks, func() (duration time.Duration, isFirst bool) {
		if !request.IsPinned {
			// The other managers retain only recent states, so the height is chosen after the wait.
			latest = d.config.States.GetLatest()
			source, height = latest.State, latest.Checkpoint.Height
		}
		view, duration, isFirst = d.swarmViews.buildView(networks, height, source)
		return duration, isFirst
	})
	return view, height, err
}
