package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// newLaggingManager returns a manager at height 0, whose peers 1 and 2 claim peerHeight.
func newLaggingManager(t *testing.T, peerHeight uint64) *testManager {
	manager := newTestManager()
	require.NoError(t, manager.openNode(newTestDisk(t)))
	for _, peer := range []int{1, 2} {
		manager.Receive(manager.now, peer, &peerpb.PeerMessage{Ping: &peerpb.Ping{Height: peerHeight}})
		manager.SetSyncConnected(peer, true)
	}
	manager.runUntilIdle()
	return manager
}

// collectSyncRequests returns the open requests of such a manager.
func collectSyncRequests(t *testing.T, peerHeight uint64) (requests []*peerpb.SyncRequest) {
	manager := newLaggingManager(t, peerHeight)
	for _, peer := range []int{1, 2} {
		if request := manager.peers[peer].source.request; request != nil {
			requests = append(requests, request)
		}
	}
	return requests
}

// countServedBlocks returns the number of blocks with which a peer at height 1 responds to request.
func countServedBlocks(t *testing.T, request *peerpb.SyncRequest) (blockCount int) {
	peer, firstBlockResponse := newReconnectedManager(t, 1)
	peer.receiveSyncResponse(peer.now, 1, firstBlockResponse)
	peer.runUntilIdle()
	peer.log.writeAt = immediately
	peer.runUntilIdle()
	readResponse := peer.prepareResponse(&syncClient{request: request})
	require.NotNil(t, readResponse)
	response, _, err := readResponse()
	require.NoError(t, err)
	for _, entry := range response.Entries {
		if entry.Block != nil {
			blockCount++
		}
	}
	return blockCount
}

func TestGapOfTwoRangesIsSplitBetweenPeers(t *testing.T) {
	requests := collectSyncRequests(t, 2*maxRangeBlocks)
	require.Len(t, requests, 2)
	require.EqualValues(t, maxRangeBlocks, requests[0].RangeEnd)
	require.EqualValues(t, maxRangeBlocks, requests[1].RangeStart)
}

func TestShortGapIsFetchedOnce(t *testing.T) {
	blockCount := 0
	for _, request := range collectSyncRequests(t, 1) {
		t.Logf("request with RangeStart %d and RangeEnd %d", request.RangeStart, request.RangeEnd)
		blockCount += countServedBlocks(t, request)
	}
	require.Equal(t, 1, blockCount)
}

func TestSecondPeerIsAskedForAShortGapOnceTheFirstHasStalled(t *testing.T) {
	manager := newLaggingManager(t, 1)
	require.Nil(t, manager.peers[2].source.request)
	manager.now = manager.now.Add(firstDuplicateDelay)
	manager.runUntilIdle()
	require.NotNil(t, manager.peers[2].source.request)
}
