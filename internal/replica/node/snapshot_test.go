package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func TestManifestIsJournaledIfTheSnapshotFileCannotBeWritten(t *testing.T) {
	commitFirstBlock := func(isWritable bool) *testManager {
		manager, fs := newTestManager(), newTestDisk(t)
		require.NoError(t, Init(fs, &consensustest.KeyDirectory{Trust: manager.trust}, dataDirectoryPath))
		require.NoError(t, manager.openNode(fs))
		manager.passStartupCheck()
		if !isWritable {
			require.NoError(t, fs.RemoveAll(manager.snapshots.directory))
		}
		block, checkpoint := manager.signFirstBlock("first")
		manager.Receive(manager.now, 1, &peerpb.PeerMessage{Epoch: 1, Block: block, Commit: manager.buildCommit(checkpoint)})
		manager.runUntilIdle()
		return manager
	}
	healthy, failing := commitFirstBlock(true), commitFirstBlock(false)
	require.Len(t, healthy.snapshots.stored, 1)
	require.Empty(t, failing.snapshots.stored)
	require.True(t, failing.journal.hasManifest(healthy.snapshots.stored[0].offer.Manifest))
}
