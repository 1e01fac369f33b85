package replica

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
)

// newSnapshottingCluster returns a running cluster that writes a snapshot every few commands.
func newSnapshottingCluster(t *testing.T) *testCluster {
	cluster := newTestCluster(t)
	cluster.tuning.SnapshotWeight, cluster.tuning.ChunkBytes, cluster.tuning.SegmentBytes = 4<<10, 1<<10, 4<<10
	cluster.startManagers(0, 1, 2, 3)
	return cluster
}

func (m *testManager) listFiles(pattern string) []string {
	return lo.Must(filepath.Glob(filepath.Join(m.dataDirectory, pattern)))
}

func (c *testCluster) stopManagers() {
	for _, manager := range c.managers {
		manager.stop()
	}
}

func (c *testCluster) waitForUnreadableSnapshots(index int, areExpected bool) {
	c.t.Helper()
	c.waitUntil("the gauge of unreadable snapshots is current", func() bool {
		return (c.managers[index].replica.description.Load().unreadableSnapshotCount > 0) == areExpected
	})
}

// commitUntilNewSnapshot commits commands until each manager has a snapshot above the newest that it has now.
func (c *testCluster) commitUntilNewSnapshot() {
	findNewest := func(manager *testManager) string {
		return lo.LastOrEmpty(manager.listFiles("replica/snapshots/*.snapshot"))
	}
	for _, manager := range c.managers {
		previous := findNewest(manager)
		c.waitUntil("a new snapshot exists", func() bool {
			c.commitCommands(1, 0, 1, 2, 3)
			return findNewest(manager) != previous
		})
	}
}

func TestAllManagersRestartBesideAnUnreadableSnapshot(t *testing.T) {
	// Each manager fails to read its first snapshot after the restart, and then every state that has newer commands.
	var isRepaired atomic.Bool
	cluster := newSnapshottingCluster(t)
	cluster.commitUntilNewSnapshot()
	cluster.commitUntilNewSnapshot()
	cluster.stopManagers()
	for _, manager := range cluster.managers {
		var newestApplied atomic.Uint64
		manager.checkSnapshot = func(state *ledger.State) error {
			newestApplied.CompareAndSwap(0, state.Applied)
			if state.Applied >= newestApplied.Load() && !isRepaired.Load() {
				return errors.New("the reader refuses the state")
			}
			return nil
		}
	}
	// The second restart needs the readable snapshot, which later ones must not displace.
	for range 2 {
		cluster.startManagers(0, 1, 2, 3)
		cluster.commitCommands(60, 0, 1, 2, 3)
		cluster.waitForUnreadableSnapshots(0, true)
		cluster.stopManagers()
		require.Empty(t, cluster.managers[0].listFiles("replica.discarded.*"))
	}
	cluster.startManagers(0, 1, 2, 3)
	cluster.waitUntilReady(0, 1, 2, 3)
	isRepaired.Store(true)
	cluster.commitUntilNewSnapshot()
	cluster.waitForUnreadableSnapshots(0, false)
}

func TestManagerWithOnlyUnreadableSnapshotsCopiesAPeers(t *testing.T) {
	cluster := newSnapshottingCluster(t)
	cluster.commitCommands(60, 0, 1, 2, 3)
	affected := cluster.managers[1]
	affected.stop()
	ownFiles, lastApplied := affected.listFiles("replica/*/*"), cluster.submitted
	affected.checkSnapshot = func(state *ledger.State) error {
		return lo.Ternary(state.Applied <= lastApplied, errors.New("the reader refuses the state"), nil)
	}
	// The peers' snapshots are unreadable too, so nothing may be set aside yet.
	cluster.startManagers(1)
	cluster.waitForUnreadableSnapshots(1, true)
	require.Subset(t, affected.listFiles("replica/*/*"), ownFiles)

	cluster.waitUntil("the manager has a peer's snapshot", func() bool {
		cluster.commitCommands(1, 0, 2, 3)
		return affected.replica.GetStatus().Ready
	})
	cluster.waitForUnreadableSnapshots(1, false)
	require.NotEmpty(t, affected.listFiles("replica.discarded.1/snapshots/*.snapshot"))
	cluster.managers[2].stop()
	cluster.commitCommands(10, 0, 1, 3)
}
