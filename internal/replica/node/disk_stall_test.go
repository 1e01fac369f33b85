package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func TestManagerWhoseVotesWaitForAHungDiskIsNotVoting(t *testing.T) {
	for expectedReason, startWrite := range map[string]func(*testManager){
		"a write of the signing journal": func(manager *testManager) {
			block, _ := manager.signFirstBlock("pending")
			manager.Receive(manager.now, 1, &peerpb.PeerMessage{Epoch: 1, Block: block})
			for manager.Step(manager.now).Equal(manager.now) {
				continue
			}
		},
		"a write of the log": func(manager *testManager) {
			manager.log.requestSync()
			manager.Step(manager.now)
			manager.log.queuedBytes = maxQueuedLogBytes
			manager.log.requestSync()
		},
	} {
		manager, fs := newTestManager(), newTestDisk(t)
		require.NoError(t, Init(fs, &consensustest.KeyDirectory{Trust: manager.trust}, dataDirectoryPath))
		require.NoError(t, manager.openNode(fs))
		manager.passStartupCheck()
		startWrite(manager)
		require.NotEmpty(t, manager.jobs, "background jobs")

		manager.Step(manager.now.Add(diskStallTimeout - time.Millisecond))
		require.Equal(t, PhaseVoting, manager.status.Phase)
		manager.Step(manager.now.Add(time.Millisecond))
		require.Equal(t, PhaseStalled, manager.status.Phase)
		require.Contains(t, manager.status.Reason, expectedReason)
		require.False(t, manager.buildPing(1).Ping.Voting, "Ping.Voting")

		manager.runUntilIdle()
		manager.Step(manager.now)
		require.Equal(t, PhaseVoting, manager.status.Phase, "phase after the write")
	}
}
