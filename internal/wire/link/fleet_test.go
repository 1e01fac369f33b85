package link_test

import (
	"context"
	"flag"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

var modelWorkerCount = flag.Int("model-workers", 200, "number of workers in the tests of fleetModel")

// modelFleet runs the links of workers on a fleetModel.
type modelFleet struct {
	*fleetModel
	t           *testing.T
	epoch       *linktest.Epoch
	streamCount atomic.Int64
}

// runOnModel uses one thread, because the race detector of Go 1.26 can crash when two run timers of one bubble.
func runOnModel(t *testing.T, test func(*testing.T, *modelFleet)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		epoch := linktest.NewEpoch(t)
		test(t, &modelFleet{fleetModel: newFleetModel(t.Context(), epoch, *modelWorkerCount), t: t, epoch: epoch})
	})
}

// startWorkers starts all at once. One manager is faulty, so a worker asks for forwarding until it has four streams.
func (f *modelFleet) startWorkers(hasHints, hasTasks bool) {
	key, hints := certificate.GenerateKey(), link.ConcentratorHints{}
	for index := range lo.Ternary(hasHints, certificate.ManagerCount, 0) {
		hints.Set(f.epoch.GetAddress(index), f.sites[index].addresses)
	}
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	for range *modelWorkerCount {
		var isConnected [certificate.ManagerCount]atomic.Bool
		running.Go(func() {
			link.Maintain(f.t.Context(), link.Config{
				Network: f, Channel: transport.ChannelWorker, Trust: f.epoch.Trust, GetKey: func() *certificate.PrivateKey { return key },
				Concentrators: hints, HasTasks: hasTasks,
				Serve: func(_ context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
					isConnected[index].Store(true)
					defer isConnected[index].Store(false)
					f.streamCount.Add(1)
					defer f.streamCount.Add(-1)
					_ = stream.Receive(&streampb.Welcome{})
				},
				ListForwarders: func(int) []int {
					indexes := lo.Filter(lo.Range(certificate.ManagerCount), func(index, _ int) bool { return isConnected[index].Load() })
					return lo.Ternary(len(indexes) >= 2, indexes, nil)
				},
			})
		})
	}
}

// connectionCost is what site 0 has spent until all workers had all streams, scaled to referenceWorkerCount.
type connectionCost struct {
	duration time.Duration
	// managerOverload is the time in which the manager's link, which also carries its trunks and votes, was full.
	managerOverload                           time.Duration
	managerDials, managerPackets              int
	concentratorDials, concentratorHandshakes int
}

// waitUntilConnected gives up after timeout.
func (f *modelFleet) waitUntilConnected(timeout time.Duration) (cost connectionCost) {
	site, startedAt := &f.sites[0], time.Now()
	f.mutex.Lock()
	for _, server := range f.servers {
		server.dialCount, server.handshakeCount = 0, 0
	}
	f.mutex.Unlock()
	for cost.duration == 0 || f.streamCount.Load() < int64(certificate.ManagerCount**modelWorkerCount) && cost.duration <= timeout {
		time.Sleep(time.Second)
		cost.duration += time.Second
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	scaleCount := func(count int) int { return int(float64(count) / f.scale) }
	for second, packetCount := range site.manager.link.offered {
		if second >= startedAt.Unix() {
			cost.managerPackets += scaleCount(packetCount)
			cost.managerOverload += lo.Ternary(float64(packetCount) > site.manager.link.capacity, time.Second, 0)
		}
	}
	cost.managerDials = scaleCount(site.manager.dialCount)
	for _, server := range site.concentrators {
		cost.concentratorDials += scaleCount(server.dialCount)
		cost.concentratorHandshakes += scaleCount(server.handshakeCount)
	}
	f.t.Logf("%v; manager: %d dials, %d packets, link full for %v; concentrators: %d dials, %d handshakes",
		cost.duration, cost.managerDials, cost.managerPackets, cost.managerOverload, cost.concentratorDials, cost.concentratorHandshakes)
	return cost
}

func (f *modelFleet) listServers(siteIndex int) []*modelServer {
	return append(slices.Clone(f.sites[siteIndex].concentrators), f.sites[siteIndex].manager)
}

func TestFleetConnectsWithoutKeepingTheManagersLinkFull(t *testing.T) {
	interruptServers := func(state serverState, duration time.Duration, selectServers func(*modelFleet) []*modelServer) func(*modelFleet) {
		return func(f *modelFleet) {
			f.startWorkers(true, false)
			f.waitUntilConnected(2 * time.Minute)
			f.setState(f.t.Context(), state, selectServers(f)...)
			if duration > 0 {
				time.Sleep(duration)
				f.setState(f.t.Context(), stateRunning, selectServers(f)...)
			}
		}
	}
	listSite := func(f *modelFleet) []*modelServer { return f.listServers(0) }
	for name, test := range map[string]struct {
		prepare                  func(*modelFleet)
		maxDuration, maxOverload time.Duration
	}{
		"first start":         {func(f *modelFleet) { f.startWorkers(true, false) }, 90 * time.Second, 10 * time.Second},
		"restart with tasks":  {func(f *modelFleet) { f.startWorkers(true, true) }, 90 * time.Second, 10 * time.Second},
		"start without hints": {func(f *modelFleet) { f.startWorkers(false, false) }, 4 * time.Minute, time.Minute},
		"loss of a machine": {
			interruptServers(stateUnreachable, 0, func(f *modelFleet) []*modelServer { return f.sites[0].concentrators[:2] }), 30 * time.Second, 10 * time.Second,
		},
		"end of a partition": {interruptServers(stateUnreachable, 35*time.Second, listSite), 90 * time.Second, 10 * time.Second},
		"restart of a site":  {interruptServers(stateStopped, time.Minute, listSite), 90 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnModel(t, func(t *testing.T, f *modelFleet) {
				test.prepare(f)
				cost := f.waitUntilConnected(test.maxDuration)
				require.LessOrEqual(t, cost.duration, test.maxDuration)
				require.LessOrEqual(t, cost.managerOverload, test.maxOverload)
			})
		})
	}
}

// This is the first start after an upgrade from release 0.5.0.
func TestFleetWithTasksConnectsWithoutHints(t *testing.T) {
	const timeout = 2 * time.Minute
	var cost connectionCost
	runOnModel(t, func(_ *testing.T, f *modelFleet) {
		f.startWorkers(false, true)
		cost = f.waitUntilConnected(timeout)
	})
	knownissue.ExpectFailure(t, "HALT-80", lo.Validate(cost.duration <= timeout, "the fleet has not connected within %v", timeout))
}
