package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// newReconnectedManager returns a manager at height 0 that has sent one request to peer 1 on each of streamCount
// streams, and the response with block 1.
func newReconnectedManager(t *testing.T, streamCount int) (*testManager, *peerpb.SyncResponse) {
	manager := newTestManager()
	require.NoError(t, manager.openNode(newTestDisk(t)))
	manager.Receive(manager.now, 1, &peerpb.PeerMessage{Ping: &peerpb.Ping{Height: 1}})
	for range streamCount {
		manager.SetSyncConnected(1, true)
		manager.runUntilIdle()
		require.NotNil(t, manager.peers[1].source.request)
	}
	block, checkpoint := manager.signFirstBlock("final")
	return manager, &peerpb.SyncResponse{Height: 1, Entries: []*peerpb.SyncEntry{{Commit: manager.buildCommit(checkpoint)}, {Block: block}}}
}

// The peer would repeat a discarded response only after its transfer time at minTransferBytesPerSecond.
func TestResponseAfterADuplicateIsAccepted(t *testing.T) {
	manager := newTestManager()
	_, checkpoint := manager.signFirstBlock("final")
	for name, duplicate := range map[string]*peerpb.SyncResponse{
		"entries": {Height: 1, Entries: []*peerpb.SyncEntry{{Commit: manager.buildCommit(checkpoint)}}},
		"offers":  {Height: 1},
		"chunk":   {Height: 1, SnapshotHeight: 1, Chunk: []byte("chunk")},
	} {
		t.Run(name, func(t *testing.T) {
			manager, response := newReconnectedManager(t, 2)
			manager.receiveSyncResponse(manager.now, 1, duplicate)
			manager.receiveSyncResponse(manager.now, 1, response)
			manager.runUntilIdle()
			require.EqualValues(t, 1, manager.getCommittedHeight())
		})
	}
}

func TestResponseDirectlyAfterAStreamChangeIsAccepted(t *testing.T) {
	manager, response := newReconnectedManager(t, 1)
	manager.SetSyncConnected(1, true)
	manager.receiveSyncResponse(manager.now, 1, response)
	manager.runUntilIdle()
	require.EqualValues(t, 1, manager.getCommittedHeight())
}

func TestPartialResponseFromAClosedStreamDoesNotDelayTheNextRequest(t *testing.T) {
	manager, response := newReconnectedManager(t, 1)
	response.Entries = append(response.Entries, slices.Repeat(response.Entries[1:], maxResponseEntries-2)...)
	response.Continued = true
	manager.SetSyncConnected(1, true)
	manager.receiveSyncResponse(manager.now, 1, response)
	source := &manager.peers[1].source
	require.Nil(t, source.request)
	require.NotNil(t, manager.buildSyncRequest(source))
}

func TestLateResponsesAreLimited(t *testing.T) {
	for streamCount, expectedCount := range map[int]int{1: 2, 100: 1 + maxLateResponses} {
		manager, response := newReconnectedManager(t, streamCount)
		scheme, commit := &countingScheme{}, response.Entries[0].Commit
		commit.Signatures = commit.Signatures[:1]
		manager.config.Scheme = scheme
		for range 100 {
			manager.receiveSyncResponse(manager.now, 1, response)
		}
		require.Equal(t, expectedCount, scheme.verifiedCount, "verified signatures after %d streams", streamCount)
	}
}

func TestLateResponseBypassesNoMemoryLimit(t *testing.T) {
	manager, response := newReconnectedManager(t, 2)
	source := &manager.peers[1].source
	manager.SetSyncConnected(1, true)
	manager.catchUp.readySize.blockCount = maxQueuedBlocks
	require.False(t, manager.resumeRequest(source), "the queue is full")

	manager.catchUp.readySize.blockCount, source.reader.isUnlimited = 0, true
	require.True(t, manager.resumeRequest(source))
	require.False(t, source.reader.isUnlimited)

	manager.receiveSyncResponse(manager.now, 1, response)
	require.False(t, manager.resumeRequest(source), "the request has already queued blocks")
}
