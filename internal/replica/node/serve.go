package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// syncClient is a peer that catches up from this manager. It has at most one background job.
type syncClient struct {
	isServing bool
	// request is the newest one that has no response yet.
	request *peerpb.SyncRequest
	// remaining holds the blocks of a certificate that did not fit the last response.
	remaining []blockLocation
	// A repetition of lastRequest waits until repeatAt, because its response may still be in transit.
	lastRequest *peerpb.SyncRequest
	repeatAt    time.Time
	// offeredAt is when the peer first got offers at the committed height offeredHeight.
	offeredHeight uint64
	offeredAt     time.Time
	// The snapshot at pinnedHeight and the log above it stay for pinDuration after pinnedAt.
	pinnedHeight uint64
	pinnedAt     time.Time
}

// responseReader reads one response in the background. It also returns the blocks for the responses that follow it.
type responseReader func() (response *peerpb.SyncResponse, remaining []blockLocation, err error)

// servedPeer is a peer index, which names itself in reports of throttling.
type servedPeer int

func (p servedPeer) String() string {
	if p == LearnerPeerIndex {
		return "learner"
	}
	return fmt.Sprint("manager ", int(p))
}

// getServingLimits returns the share of each peer, to which the growth of the chain is added. A peer thus gets all
// that it can lack at full speed, and repetitions slowly. No peer's requests reduce the share of another.
func (n *Node) getServingLimits() fairshare.RateLimits {
	snapshotBytes := float64(n.snapshots.getNewestSize())
	return fairshare.RateLimits{
		KeyPerSecond: max(minServedBytesPerSecond, snapshotBytes/snapshotServeInterval.Seconds()),
		KeyBurst:     max(minServedBurstBytes, 2*(snapshotBytes+float64(n.log.retainedBytes))),
	}
}

// creditSyncClients lets each peer fetch size more bytes.
func (n *Node) creditSyncClients(size int) {
	for peer := range servedPeer(peerIndexCount) {
		n.servedBytes.Charge(peer, -float64(size), n.now)
	}
}

// hasSyncBudget reports whether peer may have a response now, and otherwise schedules a Step for that.
func (n *Node) hasSyncBudget(peer servedPeer) bool {
	n.servedBytes.SetLimits(n.getServingLimits(), n.now)
	return n.isDue(n.now.Add(n.servedBytes.GetDelay(peer, n.now)))
}

func (n *Node) serveSyncClients() {
	for peer := range servedPeer(peerIndexCount) {
		client := &n.peers[peer].client
		isWaiting := client.request != nil || len(client.remaining) > 0
		if client.isServing || !isWaiting || n.failure != nil || !n.hasSyncBudget(peer) {
			continue
		}
		read := n.prepareResponse(client)
		if read != nil {
			n.startResponseJob(peer, read)
		}
	}
}

// startResponseJob reads a response in the background, and then sends it to peer.
func (n *Node) startResponseJob(peer servedPeer, read responseReader) {
	client := &n.peers[peer].client
	client.isServing = true
	acceptsCompression := client.lastRequest.GetAcceptsCompressedChunk()
	n.runInBackground(func() func() {
		response, remaining, err := read()
		if err != nil {
			n.config.Logger.Warn("reading for a peer's catch-up failed", "peer", peer, "error", err)
			response, remaining = &peerpb.SyncResponse{}, nil
		}
		// The peer pays for the work, which compression does not reduce.
		readBytes := float64(response.SizeVT())
		if acceptsCompression && len(response.Chunk) > 0 {
			response.Chunk, response.IsChunkCompressed = s2.EncodeBetter(nil, response.Chunk), true
		}
		transferTime := time.Duration(response.SizeVT()) * time.Second / minTransferBytesPerSecond
		return func() {
			response.Height, response.Continued = n.getCommittedHeight(), len(remaining) > 0
			client.isServing, client.remaining, client.repeatAt = false, remaining, n.now.Add(transferTime)
			n.servedBytes.Charge(peer, readBytes, n.now)
			n.config.Environment.Send(int(peer), &peerpb.PeerMessage{SyncResponse: response})
		}
	})
}

// prepareResponse returns the reader of the client's next response, or nil if that has to wait.
func (n *Node) prepareResponse(client *syncClient) responseReader {
	if remaining := client.remaining; len(remaining) > 0 {
		// The client may refuse a batch this large, and then has to ask again.
		client.lastRequest = nil
		return func() (*peerpb.SyncResponse, []blockLocation, error) {
			response := &peerpb.SyncResponse{}
			remaining, err := n.log.appendBlockEntries(response, &responseSize{}, remaining)
			return response, remaining, err
		}
	}
	request := client.request
	if request.EqualVT(client.lastRequest) && !n.isDue(client.repeatAt) {
		return nil
	}
	above := n.log.listFinalAbove(request.Height)
	if request.SnapshotHeight == 0 && len(above) == 0 && request.Height < n.log.last.Height && !n.log.isIdle() {
		if !n.log.writeAt.IsZero() {
			n.log.writeAt = immediately
		}
		return nil
	}
	client.request, client.lastRequest = nil, request
	if request.SnapshotHeight != 0 {
		return n.prepareChunk(client, request)
	}
	if !request.NeedsSnapshot && len(above) > 0 && above[0].height == request.Height+1 {
		client.pinnedHeight, client.pinnedAt = request.Height, n.now
		locations, offers := n.log.selectRange(request), n.listOffers(request.Height, maxMergedBlocks)
		return func() (*peerpb.SyncResponse, []blockLocation, error) {
			response := &peerpb.SyncResponse{Offers: offers}
			remaining, err := n.log.appendFinalBlocks(response, locations)
			return response, remaining, err
		}
	}
	response := &peerpb.SyncResponse{Offers: n.listOffers(request.Height, maxOfferAncestors)}
	if len(response.Offers) > 0 {
		// On a slow link, newer snapshots would replace it before the first request for a chunk arrives.
		client.pinnedHeight, client.pinnedAt = n.snapshots.getNewestHeight(), n.now
	}
	if request.Height < n.getCommittedHeight() {
		n.scheduleSnapshotForStalledPeer(client)
	}
	return func() (*peerpb.SyncResponse, []blockLocation, error) { return response, nil, nil }
}

// listOffers returns the offers of the snapshots above height, without the proofs of more than maxAncestorCount.
func (n *Node) listOffers(height uint64, maxAncestorCount int) (offers []*peerpb.SnapshotOffer) {
	for _, info := range n.listOfferedSnapshots() {
		offer := &peerpb.SnapshotOffer{Manifest: info.offer.Manifest, Signatures: n.listManifestSignatures(info.checkpoint.Height)}
		if len(info.offer.Proof.GetAncestors()) <= maxAncestorCount {
			offer.Proof = info.offer.Proof
		}
		if info.checkpoint.Height > height {
			offers = append(offers, offer)
		}
	}
	return offers
}

// selectRange returns the blocks that request asks for, which end with a certified one.
func (l *blockLog) selectRange(request *peerpb.SyncRequest) []blockLocation {
	locations := l.listFinalAbove(max(request.Height, request.RangeStart))
	if !slices.ContainsFunc(locations[:min(len(locations), maxResponseEntries)], blockLocation.isCertified) {
		// The log lacks the range, or has it in a batch that the requester can verify only as a whole.
		return l.listFinalAbove(request.Height)
	}
	if request.RangeEnd == 0 {
		return locations
	}
	lastIndex := slices.IndexFunc(locations[:min(len(locations), 2*maxResponseEntries)], func(location blockLocation) bool {
		return location.height >= request.RangeEnd && location.isCertified()
	})
	if lastIndex < 0 {
		return locations
	}
	return locations[:lastIndex+1]
}

func (n *Node) prepareChunk(client *syncClient, request *peerpb.SyncRequest) responseReader {
	response := &peerpb.SyncResponse{SnapshotHeight: request.SnapshotHeight, ChunkIndex: request.ChunkIndex}
	var info *snapshotInfo
	for _, stored := range n.snapshots.stored {
		if stored.checkpoint.Height == request.SnapshotHeight && request.ChunkIndex < stored.countChunks() {
			info, client.pinnedHeight, client.pinnedAt = stored, request.SnapshotHeight, n.now
		}
	}
	return func() (_ *peerpb.SyncResponse, _ []blockLocation, err error) {
		if info != nil {
			response.Chunk, err = n.snapshots.readChunk(info, request.ChunkIndex)
		}
		return response, nil, err
	}
}

// appendFinalBlocks adds the first certificates of locations, each followed by its blocks from the newest down, so
// that the receiver can verify every entry when it arrives. It returns the blocks of the last one that did not fit.
func (l *blockLog) appendFinalBlocks(
	response *peerpb.SyncResponse, locations []blockLocation,
) (remaining []blockLocation, err error) {
	var size responseSize
	for len(locations) > 0 && !size.isFull() {
		count := slices.IndexFunc(locations, blockLocation.isCertified) + 1
		if size.isHalfFull() && size.entryCount+count >= maxResponseEntries {
			break
		}
		record, err := l.readRecord(locations[count-1].commit)
		if err != nil {
			return nil, err
		}
		response.Entries = append(response.Entries, &peerpb.SyncEntry{Commit: record.Commit.GetCertificate()})
		size.entryCount++
		remaining, err = l.appendBlockEntries(response, &size, locations[:count])
		if err != nil {
			return nil, err
		}
		locations = locations[count:]
	}
	return remaining, nil
}

// appendBlockEntries adds blocks from the end of locations, at least one, until response is full. It returns the rest.
func (l *blockLog) appendBlockEntries(response *peerpb.SyncResponse, size *responseSize, locations []blockLocation) ([]blockLocation, error) {
	for index, location := range slices.Backward(locations) {
		record, err := l.readRecord(location.position)
		if err != nil {
			return nil, err
		}
		entry := &peerpb.SyncEntry{Block: &peerpb.Block{Header: record.Block.GetHeader(), Payload: record.Block.GetPayload()}}
		response.Entries = append(response.Entries, entry)
		if size.addEntries(entry); size.isFull() {
			return locations[:index], nil
		}
	}
	return nil, nil
}
