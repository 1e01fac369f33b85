package node

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// batchReader verifies the catch-up entries of one peer as they arrive, so the manager holds only final blocks that
// it lacks.
type batchReader struct {
	// batch is the one whose blocks are arriving, or nil. expectedHash is that of its next block.
	batch        *finalBatch
	expectedHash certificate.Hash
	// rangeHeight is the height up to which the response to a request with a range start has come, or else 0.
	rangeHeight uint64
	// refusedHeight is that of the last batch that was too heavy. A faulty peer could put all missing blocks under one
	// certificate, but an honest one may have no other, so the limit can be lifted. refusedAt is the time of that
	// refusal, or of the manager's last good progress since.
	refusedHeight uint64
	refusedAt     time.Time
	isUnlimited   bool
}

// responseSize measures a response, or the part of it that was new.
type responseSize struct{ entryCount, payloadBytes int }

func (s *responseSize) addEntries(entries ...*peerpb.SyncEntry) {
	for _, entry := range entries {
		s.entryCount, s.payloadBytes = s.entryCount+1, s.payloadBytes+len(entry.GetBlock().GetPayload())
	}
}

func (s *responseSize) isFull() bool {
	return s.entryCount >= maxResponseEntries || s.payloadBytes >= maxResponseBytes
}

func (s *responseSize) isHalfFull() bool {
	return s.entryCount >= maxResponseEntries/2 || s.payloadBytes >= maxResponseBytes/2
}

// readEntries queues the batches of response that the manager lacks, up to the first invalid entry, and returns their
// size. It leaves a batch in the reader only if the next response is to continue it.
func (n *Node) readEntries(source *syncSource, response *peerpb.SyncResponse) (queued responseSize) {
	reader := &source.reader
	isContinuation := reader.batch != nil
	var received responseSize
	for _, entry := range response.Entries {
		isValid := true
		switch received.addEntries(entry); {
		case entry.GetCommit() != nil:
			isValid = !isContinuation && n.queueBatch(reader, &queued) && n.startBatch(reader, entry.Commit)
		case reader.batch != nil:
			isValid = n.readBlock(reader, entry.GetBlock())
		}
		if reader.batch != nil && reader.batch.getWeight() > maxBatchWeight && !reader.isUnlimited {
			isValid, reader.refusedHeight, reader.refusedAt = false, reader.batch.checkpoint.Height, n.now
		}
		if !isValid {
			reader.batch = nil
			return queued
		}
	}
	if !response.Continued || !received.isFull() {
		n.queueBatch(reader, &queued)
	}
	return queued
}

// startBatch reports whether commit may be valid. It starts no batch if the manager has the blocks.
func (n *Node) startBatch(reader *batchReader, commit *api.CommitCertificate) bool {
	checkpoint, err := certificate.DecodeCheckpoint(commit.Checkpoint)
	if err != nil || checkpoint.Height <= n.getFetchedHeight() {
		return err == nil
	}
	managers, err := n.trust.GetManagers(checkpoint.Epoch)
	if err == nil {
		commit, _, err = consensus.VerifyCommit(n.config.Scheme, managers, commit)
	}
	reader.batch, reader.expectedHash = &finalBatch{checkpoint: checkpoint, entries: []*peerpb.SyncEntry{{Commit: commit}}}, checkpoint.BlockHash
	return err == nil
}

// readBlock reports whether block is the next one of the reader's batch, or is one that the manager has.
func (n *Node) readBlock(reader *batchReader, block *peerpb.Block) bool {
	signed, batch := block.GetHeader(), reader.batch
	header, err := certificate.DecodeHeader(signed.GetHeader())
	if err != nil || header.Height <= n.getFetchedHeight() {
		return err == nil
	}
	managers, err := n.trust.GetManagers(header.Epoch)
	if err != nil || certificate.HashHeader(signed.Header) != reader.expectedHash ||
		uint64(len(block.Payload)) != header.PayloadSize || certificate.HashPayload(block.Payload) != header.PayloadHash ||
		!n.config.Scheme.Verify(managers, uint32(peerpb.GetLeader(header.View)), certificate.DomainProposal, signed.Header, signed.Signature) {
		return false
	}
	// The copy drops the fields that no hash covers.
	verified := &peerpb.Block{Header: &peerpb.SignedHeader{Header: signed.Header, Signature: signed.Signature}, Payload: block.Payload}
	batch.entries, batch.firstHeight = append(batch.entries, &peerpb.SyncEntry{Block: verified}), header.Height
	batch.payloadBytes, reader.expectedHash = batch.payloadBytes+len(block.Payload), header.ParentHash
	return true
}

// queueBatch ends the reader's batch, if there is one, and reports whether another may follow it.
func (n *Node) queueBatch(reader *batchReader, queued *responseSize) bool {
	batch, fetchedHeight := reader.batch, n.getFetchedHeight()
	reader.batch = nil
	switch {
	case batch == nil || batch.checkpoint.Height <= fetchedHeight:
		return true
	case batch.countBlocks() == 0:
		return false
	case batch.checkpoint.EndsEpoch():
		// The batch may be incomplete, so it counts as no progress, and cannot wait behind a gap.
		if batch.firstHeight <= fetchedHeight+1 {
			n.catchUp.addBatch(batch, n.getCommittedHeight())
		}
		return false
	case batch.firstHeight <= fetchedHeight+1:
	case batch.firstHeight <= reader.rangeHeight+1 && batch.checkpoint.Height > reader.rangeHeight:
		reader.rangeHeight = batch.checkpoint.Height
	default:
		return false
	}
	n.catchUp.addBatch(batch, n.getCommittedHeight())
	queued.addEntries(batch.entries...)
	return true
}

// postponeHeavyBatches follows good progress, which shows that the manager does not depend on a heavy batch.
func (n *Node) postponeHeavyBatches() {
	for peer := range n.peers {
		n.peers[peer].source.reader.refusedAt = n.now
	}
}

// isHeavyBatchNeeded reports whether to ask again, without a limit, for the batch that reader has refused: because a
// second peer has sent one too, or because the others have had heavyBatchDelay.
func (n *Node) isHeavyBatchNeeded(reader *batchReader) bool {
	for peer := range n.peers {
		other := &n.peers[peer].source.reader
		if other != reader && other.refusedHeight > n.getFetchedHeight() {
			return true
		}
	}
	return n.isDue(reader.refusedAt.Add(heavyBatchDelay))
}
