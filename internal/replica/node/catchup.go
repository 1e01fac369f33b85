package node

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// syncSource is a peer from which this manager may catch up.
type syncSource struct {
	isConnected bool
	// claimedHeight is unverified. It was first seen above the committed height at claimedAt.
	claimedHeight uint64
	claimedAt     time.Time
	// requestedAt is zero unless a response is due.
	requestedAt time.Time
	// retryAt follows a response that brought nothing.
	retryAt time.Time
	offers  []*snapshotInfo
	reader  batchReader
	// download may be shared with other peers.
	download *snapshotDownload
}

// catchUpState holds the verified blocks that wait for the core.
//
// Every peer that claims to be ahead gets a request, so one that withholds or trickles data delays nothing. The first
// to send a full response is then asked alone, for as long as it keeps half of that speed, so that the blocks cross the
// link once. Requests run ahead of the execution.
type catchUpState struct {
	batches []*finalBatch
	weight  int
	// isExecuting is set once the core has the first batch.
	isExecuting bool
	// Only preferredPeer is asked until preferredUntil, which each of its full responses extends by preferredTimeout.
	preferredPeer    int
	preferredUntil   time.Time
	preferredTimeout time.Duration
}

func (s *syncSource) recordHeight(now time.Time, height, committedHeight uint64) {
	if s.claimedHeight <= committedHeight || height < s.claimedHeight {
		s.claimedHeight, s.claimedAt = height, now
	}
}

// SetSyncConnected records that the Sync stream to peer has been opened, replaced or closed.
func (n *Node) SetSyncConnected(peer int, isConnected bool) {
	source := &n.peers[peer].source
	source.isConnected, source.requestedAt, source.reader.batch = isConnected, time.Time{}, nil
	n.peers[peer].client.lastRequest = nil
}

// getFetchedHeight returns the height that the queued batches are certain to reach. The blocks that end an epoch repeat
// one height, so only the core can tell whether such a batch is complete.
func (n *Node) getFetchedHeight() uint64 {
	height := n.getCommittedHeight()
	if batches := n.catchUp.batches; len(batches) > 0 {
		last := batches[len(batches)-1]
		if last.checkpoint.EndsEpoch() {
			return max(height, last.firstHeight-1)
		}
		return max(height, last.checkpoint.Height)
	}
	return height
}

func (n *Node) requestSync() {
	if n.isRetired || n.failure != nil {
		return
	}
	n.discardObsoleteDownloads()
	for peer := range certificate.ManagerCount {
		source := &n.peers[peer].source
		if !source.isConnected || !source.requestedAt.IsZero() && !n.isDue(source.requestedAt.Add(syncTimeout)) {
			continue
		}
		if request := n.buildSyncRequest(peer); request != nil {
			source.requestedAt = n.now
			n.config.Environment.Send(peer, &peerpb.PeerMessage{SyncRequest: request})
		}
	}
}

func (n *Node) buildSyncRequest(peer int) *peerpb.SyncRequest {
	source := &n.peers[peer].source
	if n.installingHeight != 0 || !n.isDue(source.retryAt) {
		return nil
	}
	if n.selectDownload(source) {
		return source.download.requestChunk()
	}
	height := n.getFetchedHeight()
	// A learner gets no pings, so it polls.
	if n.signer.Index >= 0 && source.claimedHeight <= height {
		return nil
	}
	if n.catchUp.weight >= maxBatchWeight {
		n.clearRefusals()
		return nil
	}
	// A voter is often a few blocks behind a peer, and the votes in transit close that gap.
	if n.getPhase() == PhaseVoting && !n.core.IsFarBehind() && !n.isDue(source.claimedAt.Add(lagTolerance)) {
		return nil
	}
	if peer != n.catchUp.preferredPeer && !n.isDue(n.catchUp.preferredUntil) {
		return nil
	}
	reader := &source.reader
	if reader.isUnlimited = !reader.refusedAt.IsZero(); reader.isUnlimited && !n.isHeavyBatchNeeded(reader) {
		return nil
	}
	return &peerpb.SyncRequest{Height: height, NeedsSnapshot: n.core == nil}
}

func (n *Node) receiveSyncResponse(arrivedAt time.Time, peer int, response *peerpb.SyncResponse) {
	source := &n.peers[peer].source
	isContinuation := len(response.Entries) > 0 && response.Entries[0].GetCommit() == nil
	if source.requestedAt.IsZero() || len(response.Entries) > maxResponseEntries+1 || isContinuation && source.reader.batch == nil {
		return
	}
	elapsed, isUseful := arrivedAt.Sub(source.requestedAt), false
	source.requestedAt, source.claimedHeight = time.Time{}, response.Height
	switch {
	case response.SnapshotHeight != 0:
		if isUseful = n.receiveChunk(source.download, response); !isUseful {
			source.offers = nil
		}
	case len(response.Entries) == 0:
		source.offers = n.verifyOffers(response.Offers)
	case n.core != nil:
		source.offers = nil
		progress := n.readEntries(source, response)
		if progress.isHalfFull() {
			n.clearRefusals()
		}
		if isUseful = progress.entryCount > 0; source.reader.batch != nil {
			source.requestedAt = arrivedAt
			return
		}
		n.catchUp.updatePreference(arrivedAt, peer, elapsed, progress.isHalfFull())
	}
	if source.reader.batch = nil; !isUseful && source.retryAt.Before(arrivedAt) {
		source.retryAt = arrivedAt.Add(n.config.Tuning.PingInterval)
	}
}

func (c *catchUpState) updatePreference(now time.Time, peer int, elapsed time.Duration, isFull bool) {
	switch isActive := now.Before(c.preferredUntil); {
	case isActive && peer != c.preferredPeer:
	case !isFull:
		c.preferredUntil = time.Time{}
	case isActive:
		c.preferredUntil = now.Add(c.preferredTimeout)
	case peer != c.preferredPeer || c.preferredUntil.IsZero():
		// A preferred peer that has timed out started earlier, so its response time is not comparable.
		c.preferredPeer, c.preferredTimeout = peer, min(2*elapsed, maxPreferredTimeout)
		c.preferredUntil = now.Add(c.preferredTimeout)
	}
}

// feedQueuedBatch gives the core the first batch. That leaves the queue when it has committed, or else when isCoreIdle.
func (n *Node) feedQueuedBatch(isCoreIdle bool) {
	for queue := &n.catchUp; len(queue.batches) > 0 && n.failure == nil; {
		batch := queue.batches[0]
		switch isMissing := batch.checkpoint.Height > n.getCommittedHeight(); {
		case isMissing && queue.isExecuting && !isCoreIdle:
			return
		case isMissing && !queue.isExecuting && batch.firstHeight <= n.getCommittedHeight()+1:
			queue.isExecuting = true
			n.feedBatch(batch)
			n.scheduleWake(n.now)
			return
		}
		queue.batches[0] = nil
		queue.batches, queue.weight, queue.isExecuting = queue.batches[1:], queue.weight-batch.weight, false
	}
}
