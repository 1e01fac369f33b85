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
	// absentSince is since when another peer has been ahead while this one has not, or zero.
	absentSince time.Time
	// signaturesIgnoredUntil follows the installation of download, so that a faulty peer cannot impose many old snapshots in a row.
	signaturesIgnoredUntil time.Time
	// request is nil unless a response is due. It was last sent, or its response continued, at requestedAt.
	request     *peerpb.SyncRequest
	requestedAt time.Time
	// resumableRequest is the last request sent, until a response queues blocks. lateResponseBudget is the number of
	// responses that may still resume it.
	resumableRequest   *peerpb.SyncRequest
	lateResponseBudget int
	// waitingSince is requestedAt without the repetitions. timeout is 0 until a response has been slow.
	waitingSince time.Time
	timeout      time.Duration
	// responseTime is the longest time that a response has taken since the peer was last not ahead. idleSince is since
	// when the peer could only have been asked for the same blocks as another, or zero.
	responseTime time.Duration
	idleSince    time.Time
	// rangeStarts are those of the peer's requests that the fetched height has not reached.
	rangeStarts []uint64
	// retryAt follows a response that brought nothing.
	retryAt time.Time
	offers  []*snapshotInfo
	reader  batchReader
	// download may be shared with other peers.
	download *snapshotDownload
}

func (s *syncSource) recordHeight(now time.Time, height, committedHeight uint64) {
	if s.claimedHeight <= committedHeight {
		s.responseTime, s.idleSince = 0, time.Time{}
	}
	if s.claimedHeight <= committedHeight || height < s.claimedHeight {
		s.claimedHeight, s.claimedAt = height, now
	}
}

func (s *syncSource) isAheadOf(height uint64) bool { return s.isConnected && s.claimedHeight > height }

// getTimeout returns after how long request is repeated. A stream loses nothing, so a late response is probably still in
// transit on a slow link, and each repetition would delay the later ones further.
func (s *syncSource) getTimeout() time.Duration {
	return min(max(s.timeout, syncTimeout), maxSyncTimeout)
}

// allowLateResponse follows a stream change or a timeout, after which the peer may respond twice.
func (s *syncSource) allowLateResponse() {
	s.lateResponseBudget = min(s.lateResponseBudget+1, maxLateResponses)
}

// countCatchUpSources returns the number of connected peers that claim a height above the committed one.
func (n *Node) countCatchUpSources() (count int) {
	for peer := range certificate.ManagerCount {
		if n.peers[peer].source.isAheadOf(n.getCommittedHeight()) {
			count++
		}
	}
	return count
}

// SetSyncConnected records that the Sync stream to peer has been opened, replaced or closed.
func (n *Node) SetSyncConnected(peer int, isConnected bool) {
	source := &n.peers[peer].source
	source.isConnected, source.request, source.reader.batch, source.timeout = isConnected, nil, nil, 0
	source.allowLateResponse()
	n.peers[peer].client.lastRequest = nil
}

func (n *Node) getFetchedHeight() uint64 { return n.catchUp.getFetchedHeight(n.getCommittedHeight()) }

// requestSync keeps one request in flight to every peer that claims to be ahead. No peer waits for another, and each
// request is for data that the manager lacks, so catch-up is about as fast as from the fastest honest peer alone.
func (n *Node) requestSync() {
	if n.isRetired || n.failure != nil {
		return
	}
	n.discardObsoleteDownloads()
	n.updateAbsenceTimes()
	if n.status.Reason == "" {
		n.jumpCount = 0
	}
	for peer := range certificate.ManagerCount {
		source := &n.peers[peer].source
		if !source.isConnected || (source.request != nil && !n.isDue(source.requestedAt.Add(source.getTimeout()))) {
			continue
		}
		// An overdue response may still arrive, so a request for a range or a chunk that is still missing is repeated
		// as it is.
		request := source.request
		if request.GetRangeStart() <= n.getFetchedHeight() && !source.download.lacksChunk(request) {
			request = n.buildSyncRequest(source)
		}
		if request == nil {
			continue
		}
		if source.request == nil {
			source.waitingSince = n.now
		} else {
			source.timeout = 2 * source.getTimeout()
			source.allowLateResponse()
		}
		source.resumableRequest = request
		source.request, source.requestedAt, source.idleSince = request, n.now, time.Time{}
		n.config.Environment.Send(peer, &peerpb.PeerMessage{SyncRequest: request})
	}
}

// buildSyncRequest returns the next request for source, or nil if there is none now.
func (n *Node) buildSyncRequest(source *syncSource) *peerpb.SyncRequest {
	if n.installingHeight != 0 || !n.isDue(source.retryAt) {
		return nil
	}
	if n.selectDownload(source) {
		return n.buildChunkRequest(source.download)
	}
	height := n.getFetchedHeight()
	// A learner gets no pings, so it polls.
	if n.signer.Index >= 0 && source.claimedHeight <= height {
		return nil
	}
	if n.catchUp.isFull() {
		n.postponeHeavyBatches()
		return nil
	}
	// A voter is often a few blocks behind a peer, and the votes in transit close that gap.
	if n.getPhase() == PhaseVoting && !n.core.IsFarBehind() && !n.isDue(source.claimedAt.Add(lagTolerance)) {
		return nil
	}
	reader := &source.reader
	reader.isUnlimited = reader.refusedHeight > height
	if reader.isUnlimited && !n.isHeavyBatchNeeded(reader) {
		return nil
	}
	request := &peerpb.SyncRequest{Height: height, NeedsSnapshot: n.core == nil}
	if !request.NeedsSnapshot && !reader.isUnlimited {
		var isDue bool
		if request.RangeStart, request.RangeEnd, isDue = n.assignRange(source); !isDue {
			return nil
		}
	}
	reader.rangeHeight = request.RangeStart
	return request
}

// resumeRequest restores the last request of source for a response that arrives after its end, and reports whether it did.
// Responses do not identify their request, so a duplicate of an earlier one can end it, as a stream change does. The
// peer would repeat a discarded response only after its transfer time at minTransferBytesPerSecond.
func (n *Node) resumeRequest(source *syncSource) bool {
	if source.resumableRequest == nil || source.lateResponseBudget == 0 || n.catchUp.isFull() {
		return false
	}
	source.lateResponseBudget--
	source.request = source.resumableRequest
	source.reader.rangeHeight, source.reader.isUnlimited = source.request.RangeStart, false
	return true
}

func (n *Node) receiveSyncResponse(arrivedAt time.Time, peer int, response *peerpb.SyncResponse) {
	source := &n.peers[peer].source
	isContinuation := len(response.Entries) > 0 && response.Entries[0].GetCommit() == nil
	// A resumed request ends with this message, because the next one may have been lost with its stream. The peer repeats
	// a continued response without delay.
	isResumed := source.request == nil && !isContinuation && !response.Continued && n.resumeRequest(source)
	isExpected := source.request != nil && (!isContinuation || source.reader.batch != nil)
	if !isExpected || len(response.Entries) > maxResponseEntries+1 {
		return
	}
	isUseful := false
	source.claimedHeight = response.Height
	source.responseTime = max(source.responseTime, arrivedAt.Sub(source.waitingSince))
	source.timeout, source.waitingSince = 2*arrivedAt.Sub(source.waitingSince), arrivedAt
	switch {
	case response.SnapshotHeight != 0:
		isUseful = n.receiveChunk(source.download, response)
		if !isUseful {
			source.offers = nil
		} else if !isResumed && response.ChunkIndex != source.request.ChunkIndex && source.download.lacksChunk(source.request) {
			// This responds to a repetition, so the requested chunk is still in transit.
			return
		}
	case len(response.Entries) == 0:
		source.offers = n.verifyOffers(peer, response.Offers)
	case n.core != nil:
		if !isContinuation {
			source.offers = n.verifyOffers(peer, n.selectFasterOffers(response.Offers))
		}
		progress := n.readEntries(source, response)
		if progress.entryCount > 0 {
			source.resumableRequest = nil
		}
		if progress.isHalfFull() {
			n.postponeHeavyBatches()
		}
		if source.reader.batch != nil {
			source.requestedAt = arrivedAt
			return
		}
		// A response that another peer's has overtaken is no reason to pause.
		isUseful = progress.entryCount > 0 || n.getFetchedHeight() > source.request.Height
	}
	source.request, source.reader.batch, source.reader.rangeHeight = nil, nil, 0
	if !isUseful && source.retryAt.Before(arrivedAt) {
		source.retryAt = arrivedAt.Add(n.config.Tuning.PingInterval)
	}
}

// feedQueuedBatch gives the core the first batch. That leaves the queue when it has committed, or else when isCoreIdle.
func (n *Node) feedQueuedBatch(isCoreIdle bool) {
	queue, committedHeight := &n.catchUp, n.getCommittedHeight()
	for queue.promoteBatches(committedHeight); len(queue.ready) > 0 && n.failure == nil; queue.removeFirstBatch() {
		batch := queue.ready[0]
		switch isMissing := batch.checkpoint.Height > committedHeight; {
		case isMissing && queue.isExecuting && !isCoreIdle:
			return
		case isMissing && !queue.isExecuting && batch.firstHeight <= committedHeight+1:
			queue.isExecuting = true
			n.feedBatch(batch)
			n.scheduleWake(n.now)
			return
		}
	}
}
