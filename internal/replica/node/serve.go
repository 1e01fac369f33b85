package node

import (
	"slices"
	"time"

	"github.com/quorate/quorate/api"
)

// syncClient is a peer that catches up from this manager. It has at most one background job.
type syncClient struct {
	isServing bool
	queued    *api.SyncRequest
	// The snapshot at pinnedHeight and the log above it stay for pinDuration after pinnedAt.
	pinnedHeight uint64
	pinnedAt     time.Time
}

func (n *Node) serveSyncRequest(peer int, request *api.SyncRequest) {
	client := &n.peers[peer].client
	if client.isServing {
		client.queued = request
		return
	}
	height := n.getCommittedHeight()
	read := n.prepareResponses(client, request)
	client.isServing = true
	n.runInBackground(func() func() {
		responses, err := read()
		return func() {
			if err != nil {
				n.config.Logger.Warn("reading for a peer's catch-up failed", "peer", peer, "error", err)
			}
			for _, response := range responses {
				response.Height = height
				n.config.Environment.Send(peer, &api.PeerMessage{SyncResponse: response})
			}
			if client.isServing = false; client.queued != nil {
				next := client.queued
				client.queued = nil
				n.serveSyncRequest(peer, next)
			}
		}
	})
}

// prepareResponses returns a function that reads the answer to request. It gives at least one response.
func (n *Node) prepareResponses(client *syncClient, request *api.SyncRequest) func() ([]*api.SyncResponse, error) {
	response := &api.SyncResponse{SnapshotHeight: request.SnapshotHeight, ChunkIndex: request.ChunkIndex}
	responses := []*api.SyncResponse{response}
	above := n.log.listFinalAbove(request.Height)
	snapshotIndex := slices.IndexFunc(n.snapshots.stored, func(info *snapshotInfo) bool {
		return info.checkpoint.Height == request.SnapshotHeight && request.ChunkIndex < info.countChunks()
	})
	switch {
	case snapshotIndex >= 0:
		info := n.snapshots.stored[snapshotIndex]
		client.pinnedHeight, client.pinnedAt = request.SnapshotHeight, n.now
		return func() (_ []*api.SyncResponse, err error) {
			response.Chunk, err = n.snapshots.readChunk(info, request.ChunkIndex)
			return responses, err
		}
	case request.SnapshotHeight != 0:
	case !request.NeedsSnapshot && len(above) > 0 && above[0].height == request.Height+1:
		client.pinnedHeight, client.pinnedAt = request.Height, n.now
		return func() ([]*api.SyncResponse, error) { return n.log.readFinalBlocks(above) }
	default:
		for _, info := range n.snapshots.stored {
			if info.checkpoint.Height > request.Height {
				response.Offers = append(response.Offers, info.offer)
			}
		}
	}
	return func() ([]*api.SyncResponse, error) { return responses, nil }
}

// readFinalBlocks reads the first certificates of locations, each followed by its blocks from the newest down, so
// that the receiver can verify every entry when it arrives. The blocks of one certificate may span several responses.
func (l *blockLog) readFinalBlocks(locations []blockLocation) ([]*api.SyncResponse, error) {
	response := &api.SyncResponse{}
	responses, payloadBytes := []*api.SyncResponse{response}, 0
	isFull := func() bool { return len(response.Entries) >= maxResponseEntries || payloadBytes >= maxResponseBytes }
	for len(locations) > 0 && len(responses) == 1 && !isFull() {
		count := slices.IndexFunc(locations, func(location blockLocation) bool { return location.isCertified() }) + 1
		record, err := l.readRecord(locations[count-1].commit)
		if err != nil {
			return []*api.SyncResponse{{}}, err
		}
		response.Entries = append(response.Entries, &api.SyncEntry{Commit: record.Commit.GetCertificate()})
		for index, location := range slices.Backward(locations[:count]) {
			if index < count-1 && isFull() {
				response.Continued = true
				response, payloadBytes = &api.SyncResponse{}, 0
				responses = append(responses, response)
			}
			if record, err = l.readRecord(location.position); err != nil {
				return []*api.SyncResponse{{}}, err
			}
			block := &api.Block{Header: record.Block.GetHeader(), Payload: record.Block.GetPayload()}
			response.Entries, payloadBytes = append(response.Entries, &api.SyncEntry{Block: block}), payloadBytes+len(block.Payload)
		}
		locations = locations[count:]
	}
	return responses, nil
}
