package node

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// syncSource is a peer from which this manager may catch up. Every peer that claims to be ahead has one request in
// flight, so a liar that withholds or trickles data delays nothing.
type syncSource struct {
	isConnected bool
	// claimedHeight is unverified. It was first seen above the committed height at claimedAt.
	claimedHeight uint64
	claimedAt     time.Time
	// requestedAt is zero unless a response is due.
	requestedAt time.Time
	// restsUntil follows a response that brought nothing.
	restsUntil  time.Time
	entries     []*api.SyncEntry
	queuedBytes int
	offers      []*snapshotInfo
}

func (s *syncSource) recordHeight(now time.Time, height, committedHeight uint64) {
	if s.claimedHeight <= committedHeight || height < s.claimedHeight {
		s.claimedHeight, s.claimedAt = height, now
	}
}

// SetSyncConnected records that the Sync stream to peer has been opened, replaced or closed.
func (n *Node) SetSyncConnected(peer int, isConnected bool) {
	source := &n.peers[peer].source
	source.isConnected, source.requestedAt = isConnected, time.Time{}
}

func (n *Node) requestSync() {
	if n.isRetired || n.failure != nil {
		return
	}
	n.selectDownload()
	for peer := range certificate.ManagerCount {
		source := &n.peers[peer].source
		if !source.isConnected || !source.requestedAt.IsZero() && !n.isDue(source.requestedAt.Add(syncTimeout)) {
			continue
		}
		if request := n.buildSyncRequest(source); request != nil {
			source.requestedAt = n.now
			n.config.Environment.Send(peer, &api.PeerMessage{SyncRequest: request})
		}
	}
}

func (n *Node) buildSyncRequest(source *syncSource) *api.SyncRequest {
	if n.download != nil && n.download.isInstalling || len(source.entries) > 0 || !n.isDue(source.restsUntil) {
		return nil
	}
	if n.download != nil && findOffer(source.offers, n.download.info) {
		return n.download.requestChunk()
	}
	height := n.getCommittedHeight()
	// An observer gets no pings, so it polls.
	if n.signer.Index >= 0 && source.claimedHeight <= height {
		return nil
	}
	// A voter is often one block behind a peer, and the votes in transit cure that.
	if n.getPhase() == PhaseVoting && !n.core.IsFarBehind() && !n.isDue(source.claimedAt.Add(lagTolerance)) {
		return nil
	}
	return &api.SyncRequest{Height: height, NeedsSnapshot: n.core == nil}
}

// trimEntries drops the parts that no honest peer sends, which can take far more memory than their encoding.
func trimEntries(entries []*api.SyncEntry) []*api.SyncEntry {
	trimmed := make([]*api.SyncEntry, len(entries))
	for index, entry := range entries {
		trimmed[index] = &api.SyncEntry{}
		if commit := entry.GetCommit(); len(commit.GetSignatures()) <= certificate.ManagerCount {
			trimmed[index].Commit = commit
		}
		if block := entry.GetBlock(); block != nil {
			trimmed[index].Block = &api.Block{Header: block.Header, Payload: block.Payload}
		}
	}
	return trimmed
}

func (n *Node) receiveSyncResponse(peer int, response *api.SyncResponse) {
	source := &n.peers[peer].source
	if source.requestedAt.IsZero() || len(response.Entries) > maxResponseEntries+1 {
		return
	}
	if !response.Continued {
		source.requestedAt = time.Time{}
	}
	source.claimedHeight = response.Height
	if response.SnapshotHeight != 0 {
		if !n.receiveChunk(response) {
			source.offers, source.restsUntil = nil, n.now.Add(n.config.Tuning.PingInterval)
		}
		return
	}
	// Offers are verified on the event loop, so only the one response that ends a request and starts a rest may hold any.
	if source.offers = nil; len(response.Entries) == 0 && !response.Continued {
		source.offers = n.verifyOffers(response.Offers)
	}
	if len(response.Entries) == 0 || n.core == nil {
		source.restsUntil = n.now.Add(n.config.Tuning.PingInterval)
	} else if size := response.SizeVT(); source.queuedBytes+size <= maxQueuedEntryBytes {
		source.entries, source.queuedBytes = append(source.entries, trimEntries(response.Entries)...), source.queuedBytes+size
	}
}

// feedSyncEntries gives the idle core one certificate with its blocks from each peer.
func (n *Node) feedSyncEntries() {
	for peer := range certificate.ManagerCount {
		source := &n.peers[peer].source
		for index := 0; len(source.entries) > 0 && (index == 0 || source.entries[0].GetCommit() == nil); index++ {
			n.core.ReceiveFinal(n.now, peer, source.entries[0])
			source.entries = source.entries[1:]
			n.scheduleWake(n.now)
		}
		if len(source.entries) == 0 {
			source.entries, source.queuedBytes = nil, 0
		}
	}
}
