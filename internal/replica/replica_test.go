package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

func TestBlocksAndVotesPassGossipThatIsSlowToHandle(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0, 1, 2, 3)
	cluster.waitUntilReady(0, 1, 2, 3)
	for sender, receiver := range cluster.managers {
		sender = (sender + 1) % len(cluster.managers)
		cluster.waitUntil("the gossip arrives", func() bool {
			cluster.managers[sender].replica.Gossip([]byte(blockingGossip))
			return receiver.application.gossip.Load() != nil
		})
	}
	cluster.commitCommands(20, 0, 1, 2, 3)
}

func TestFourReplicasCommitGossipAndCount(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0, 1, 2, 3)
	cluster.waitUntilReady(0, 1, 2, 3)
	cluster.commitCommands(20, 0, 1, 2, 3)
	first := cluster.managers[0]
	require.NoError(t, first.replica.WaitForReadBarrier(t.Context()))
	cluster.waitUntil("gossip arrives", func() bool {
		first.replica.Gossip([]byte("report"))
		received := cluster.managers[2].application.gossip.Load()
		return received != nil && *received == "0: report"
	})
	cluster.waitUntil("the metrics count the commits", func() bool {
		families, err := first.registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "quorate_consensus_committed_blocks_total" {
				return family.Metric[0].Counter.GetValue() >= 20
			}
		}
		return false
	})
}

func TestReplicaWithoutPeersRefusesReads(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0)
	if replica := cluster.managers[0].replica; replica.WaitForReadBarrier(t.Context()) == nil || replica.GetStatus().Ready {
		t.Fatal("a replica without peers is ready or serves reads")
	}
}

func TestInitRefusesKeysThatHaveSigned(t *testing.T) {
	manager := newTestCluster(t).managers[0]
	if err := Init(manager.keys, t.TempDir()); !errors.Is(err, os.ErrExist) {
		t.Fatalf("a second Init returned %v, expected os.ErrExist", err)
	}
}

func TestStoppedReplicaCatchesUpAndAllRestart(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(5, 0, 1, 2, 3)
	cluster.managers[3].stop()
	cluster.commitCommands(100, 0, 1, 2)
	cluster.startManagers(3)
	cluster.waitUntilApplied(3)
	for _, manager := range cluster.managers {
		manager.stop()
	}
	cluster.startManagers(1, 2, 3)
	cluster.waitUntilApplied(1, 2, 3)
	cluster.commitCommands(5, 1, 2, 3)
}

func TestWipedReplicaCatchesUpFromSnapshotAndIsNeeded(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.tuning.SnapshotWeight, cluster.tuning.ChunkBytes, cluster.tuning.SegmentBytes = 4<<10, 1<<10, 16<<10
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(60, 0, 1, 2, 3)
	cluster.managers[1].stop()
	require.NoError(t, os.RemoveAll(cluster.managers[1].dataDirectory))
	cluster.startManagers(1)
	cluster.waitUntilReady(1)
	cluster.managers[2].stop()
	cluster.commitCommands(10, 0, 1, 3)
}

func TestReplicaRepairsADivergenceByReplay(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(3, 0, 1, 2, 3)
	cluster.managers[2].application.CorruptExecution()
	cluster.commitCommands(3, 0, 1, 2, 3)
	cluster.waitUntilReady(2)
	cluster.managers[0].stop()
	cluster.commitCommands(3, 1, 2, 3)
}

func TestReplicaThatDivergesAgainCopiesItsPeersState(t *testing.T) {
	cluster := newTestCluster(t)
	diverging := cluster.managers[2]
	var isStateCorrupt atomic.Bool
	hasSetDataAside := func() bool {
		_, err := os.Stat(diverging.dataDirectory + "/replica.discarded.1/snapshots")
		return err == nil
	}
	diverging.onCommit = func(*ledger.State) {
		if isStateCorrupt.Load() && !hasSetDataAside() {
			diverging.application.CorruptExecution()
		}
	}
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(3, 0, 1, 2, 3)
	isStateCorrupt.Store(true)
	cluster.commitCommands(3, 0, 1, 2, 3)
	if cluster.waitUntilReady(2); !hasSetDataAside() {
		t.Fatal("the manager's own snapshots were not kept")
	}
	cluster.managers[0].stop()
	cluster.commitCommands(3, 1, 2, 3)
}

func TestFullDiskStopsVotingUntilItHasRoom(t *testing.T) {
	var isFull atomic.Bool
	cluster := newTestCluster(t)
	failing := cluster.managers[0]
	failing.fs = faultfs.InjectErrors(vfs.Default, func(op faultfs.Operation) error {
		if isFull.Load() && op == faultfs.SyncData {
			return unix.ENOSPC
		}
		return nil
	})
	cluster.startManagers(0, 1, 2, 3)
	cluster.waitUntilReady(0, 1, 2, 3)
	isFull.Store(true)
	cluster.waitUntil("the manager reports its failure", func() bool {
		cluster.commitCommands(1, 1, 2, 3)
		status := failing.replica.Describe()
		return status.Phase == string(node.PhaseFailed) && status.Error != ""
	})
	if failing.replica.WaitForReadBarrier(t.Context()) == nil {
		t.Fatal("a manager with a full disk serves reads")
	}
	isFull.Store(false)
	cluster.waitUntilReady(0)
	cluster.managers[3].stop()
	cluster.commitCommands(3, 0, 1, 2)
}

func TestReconfigurationToLearnerErasesOldKeys(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startManagers(0, 1, 2, 3)
	cluster.commitCommands(5, 0, 1, 2, 3)
	learner := cluster.addManager()
	require.NoError(t, learner.keys.SaveTrust(cluster.trust))
	cluster.learnerKey.Store(new(learner.keys.GetOldestKeys().Signing.Public()))
	cluster.startManagers(4)
	cluster.waitUntilApplied(4)

	next := &api.ManagerSet{Epoch: 2}
	for _, survivor := range cluster.managers[:3] {
		keys, err := survivor.keys.GetNextKeys(1)
		require.NoError(t, err)
		next.Managers = append(next.Managers, keys.Identity)
	}
	next.Managers = append(next.Managers, learner.identity)
	cluster.submitCommand(ledger.Command{NextManagers: next}, 0, 1, 2, 3)
	cluster.waitUntilApplied(0, 1, 2, 4)
	cluster.commitCommands(5, 0, 1, 2, 4)
	cluster.waitUntil("the old manager has retired", func() bool {
		return cluster.managers[3].replica.Describe().Phase == string(node.PhaseRetired)
	})
	for index, survivor := range cluster.managers[:3] {
		if !bytes.Equal(survivor.keys.GetOldestKeys().Identity.SigningKey, next.Managers[index].SigningKey) {
			t.Errorf("%s still has its key of epoch 1", survivor.name)
		}
	}
	for _, index := range []int{0, 1, 4} {
		cluster.managers[index].stop()
	}
	cluster.startManagers(1, 4)
	cluster.commitCommands(5, 1, 2, 4)
}

// P5 gives a manager 10 s from the moment at which its disk works again, and it needs most of them to catch up.
func TestReopenDelayAfterADiskFailureLeavesTimeToCatchUp(t *testing.T) {
	for failure, expected := range map[error]time.Duration{unix.ENOSPC: 2 * time.Second, consensus.ErrDiverged: time.Minute, consensus.ErrUnsupported: time.Minute} {
		var delay time.Duration
		for range 20 {
			delay = computeReopenDelay(delay, fmt.Errorf("wrapped: %w", failure))
		}
		if delay != expected {
			t.Errorf("after repeated failures with %q the delay is %v, expected %v", failure, delay, expected)
		}
	}
}
