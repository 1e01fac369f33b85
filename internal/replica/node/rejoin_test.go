package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The start-up check waits for the highest commit in its replies, which a faulty peer need not send again.
func TestCommitThatOnlyAStartupReplyContainsEndsTheStartupCheck(t *testing.T) {
	const leaderIndex = 1
	manager, fs := newTestManager(), newTestDisk(t)
	require.NoError(t, Init(fs, &consensustest.KeyDirectory{Trust: manager.trust}, dataDirectoryPath))
	require.NoError(t, manager.openNode(fs))
	block, checkpoint := manager.signFirstBlock("final")
	manager.Receive(manager.now, leaderIndex, &peerpb.PeerMessage{Epoch: 1, Block: block})
	manager.runUntilIdle()
	require.Zero(t, manager.getCommittedHeight())

	manager.Receive(manager.now, leaderIndex, &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{Commit: manager.buildCommit(checkpoint)}})
	manager.passStartupCheck()
	require.Equal(t, checkpoint.Height, manager.getCommittedHeight())
	require.True(t, manager.recovery.isChecked)
}
