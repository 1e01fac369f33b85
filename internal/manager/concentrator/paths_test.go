package concentrator_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// dropPackets makes the connections to the addresses that isAffected accepts lose all data, and new ones time out, while isCut is set.
func dropPackets(dial transport.DialFunc, isCut *atomic.Bool, isAffected func(address string) bool) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if !isAffected(address) {
			return dial(ctx, address)
		}
		if isCut.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return cutConnection{connection, isCut}, nil
	}
}

func listConcentratorAddresses(managers ...*testcluster.Manager) (addresses []string) {
	for _, member := range managers {
		for _, owned := range member.Concentrators {
			addresses = append(addresses, owned.Address)
		}
	}
	return addresses
}

// cutWorkerFrom connects the cluster's worker, and then drops its packets to addresses.
func cutWorkerFrom(t *testing.T, c *testcluster.Cluster, isCut *atomic.Bool, addresses []string) {
	c.Workers[0].WrapDial = func(dial transport.DialFunc) transport.DialFunc {
		return dropPackets(dial, isCut, func(address string) bool { return slices.Contains(addresses, address) })
	}
	c.Workers[0].Start()
	time.Sleep(5 * time.Second)
	require.NoError(t, c.Workers[0].CheckReady())
	isCut.Store(true)
	t.Cleanup(func() { isCut.Store(false) })
}

// watchWorker requires that the cluster's worker is not marked down for duration, and returns how long it has lacked its lease.
func watchWorker(t *testing.T, c *testcluster.Cluster, duration time.Duration) (outage time.Duration) {
	const pollInterval = 500 * time.Millisecond
	for range duration / pollInterval {
		if time.Sleep(pollInterval); c.Workers[0].CheckReady() != nil {
			outage += pollInterval
		}
		workers, err := c.Client.ListWorkers(t.Context())
		require.NoError(t, err)
		require.False(t, workers[0].Down, "the worker is down")
	}
	require.NoError(t, c.Workers[0].CheckReady())
	return outage
}

func TestWorkerThatReachesNoConcentratorIsNotMarkedDown(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 1, Concentrators: 4})
		cutWorkerFrom(t, c, new(atomic.Bool), listConcentratorAddresses(c.Managers...))
		require.LessOrEqual(t, watchWorker(t, c, 15*time.Second), 2*time.Second)
	})
}

func TestWorkerBehindConcentratorsAsksAForwarderInTime(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 1, Concentrators: 4})
		cutWorkerFrom(t, c, new(atomic.Bool), append(listConcentratorAddresses(c.Managers[2:]...), c.Managers[2].Identity.Address, c.Managers[3].Identity.Address))
		require.LessOrEqual(t, watchWorker(t, c, 20*time.Second), 4*time.Second)
	})
}

// The worker's own manager is not ready then, so only one manager confirms its heartbeats.
func TestWorkerOfASiteThatIsCutFromTwoOthersAsksTheRemainingOneToForward(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var isCut atomic.Bool
		var addresses atomic.Pointer[[]string]
		c := start(testcluster.Options{Workers: 1, WrapDial: func(index int, dial transport.DialFunc) transport.DialFunc {
			return dropPackets(dial, &isCut, func(address string) bool {
				target := slices.Index(lo.FromPtr(addresses.Load()), address)
				return index == 1 && target >= 2 || index >= 2 && target == 1
			})
		}})
		addresses.Store(new(lo.Map(c.Managers, func(member *testcluster.Manager, _ int) string { return member.Identity.Address })))
		// The connections of a restarted manager are opened again in both directions.
		c.Managers[1].Start()
		c.Managers[1].WaitUntilReady()
		cutWorkerFrom(t, c, &isCut, (*addresses.Load())[2:])
		watchWorker(t, c, 30*time.Second)
		require.Error(t, c.Managers[1].CheckReady())
	})
}

func TestWorkerIsNotMarkedDownWhileThreeConcentratorsHoldItWithoutTrunks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ restartsManagers, retiresConcentrators bool }{
		"cut": {}, "cut and restart": {true, false}, "cut and retire": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				var isCut atomic.Bool
				c := start(testcluster.Options{Workers: 1, Concentrators: 1, WrapTrunks: func(managerIndex int, connection net.Conn) net.Conn {
					return lo.Ternary[net.Conn](managerIndex > 0, cutConnection{connection, &isCut}, connection)
				}, ConfigureManager: func(_ int, config *manager.Config) {
					if test.retiresConcentrators && isCut.Load() {
						config.Concentrators = nil
					}
				}})
				time.Sleep(5 * time.Second)
				isCut.Store(true)
				defer isCut.Store(false)
				for _, member := range c.Managers[1:] {
					if test.restartsManagers {
						member.Start()
						member.WaitUntilReady()
					}
				}
				watchWorker(t, c, 30*time.Second)
			})
		})
	}
}

func TestRetiredConcentratorsReleaseTheirWorkersAtOnce(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var areRetired atomic.Bool
		c := start(testcluster.Options{Workers: 1, Concentrators: 1, ConfigureManager: func(_ int, config *manager.Config) {
			if areRetired.Load() {
				config.Concentrators = nil
			}
		}})
		time.Sleep(5 * time.Second)
		areRetired.Store(true)
		for _, member := range c.Managers {
			member.Start()
			member.WaitUntilReady()
		}
		require.Zero(t, watchWorker(t, c, 15*time.Second))
	})
}
