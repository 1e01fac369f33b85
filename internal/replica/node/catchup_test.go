package node

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// countingScheme refuses every signature.
type countingScheme struct {
	consensus.Ed25519
	verifiedCount int
}

func (s *countingScheme) Verify(*certificate.Managers, uint32, certificate.Domain, []byte, []byte) bool {
	s.verifiedCount++
	return false
}

// newRequestingManager returns a manager at height 0 that has a request in flight to peer 1.
func newRequestingManager(t *testing.T) *testManager {
	manager := newTestManager()
	require.NoError(t, manager.openNode(newTestDisk(t)))
	manager.peers[1].source.request = &peerpb.SyncRequest{}
	return manager
}

func (m *testManager) listHeldEntries() (entries []*peerpb.SyncEntry) {
	for _, batch := range append(slices.Concat(m.catchUp.ready, m.catchUp.ahead), m.peers[1].source.reader.batch) {
		if batch != nil {
			entries = append(entries, batch.entries...)
		}
	}
	return entries
}

func TestForgedOffersCostOneCertificateForEachRequest(t *testing.T) {
	manager, scheme := newRequestingManager(t), &countingScheme{}
	manager.config.Scheme = scheme
	checkpoint := (&certificate.Checkpoint{ClusterID: manager.trust.ClusterID(), Epoch: 1, Height: 1}).Encode()
	offers := slices.Repeat([]*peerpb.SnapshotOffer{{
		Manifest: &peerpb.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: checkpoint},
		Proof:    &api.CheckpointProof{Certificate: &api.CommitCertificate{Checkpoint: checkpoint, Signatures: []*api.Signature{{}}}},
	}}, maxOffers)
	for _, isContinued := range []bool{true, true, false, false} {
		manager.receiveSyncResponse(manager.now, 1, &peerpb.SyncResponse{Continued: isContinued, Offers: offers})
	}
	if scheme.verifiedCount != 1 {
		t.Errorf("the event loop verified %d signatures, expected 1", scheme.verifiedCount)
	}
}

func TestManagerHoldsOnlyVerifiedEntriesThatItLacks(t *testing.T) {
	block, checkpoint := newTestManager().signFirstBlock("final")
	conflicting, _ := newTestManager().signFirstBlock("conflicting")
	commit := &peerpb.SyncEntry{Commit: newTestManager().buildCommit(checkpoint)}
	for name, test := range map[string]struct{ sent, expected []*peerpb.SyncEntry }{
		"empty blocks":       {sent: []*peerpb.SyncEntry{{Block: &peerpb.Block{}}}},
		"empty certificates": {sent: []*peerpb.SyncEntry{{Commit: &api.CommitCertificate{}}}},
		"only certificates":  {sent: []*peerpb.SyncEntry{commit}},
		"another block":      {sent: []*peerpb.SyncEntry{commit, {Block: conflicting}}},
		"another payload":    {sent: []*peerpb.SyncEntry{commit, {Block: &peerpb.Block{Header: block.Header, Payload: conflicting.Payload}}}},
		"another signature": {sent: []*peerpb.SyncEntry{commit, {Block: &peerpb.Block{
			Header: &peerpb.SignedHeader{Header: block.Header.Header, Signature: conflicting.Header.Signature}, Payload: block.Payload,
		}}}},
		"repetitions with a justification": {
			[]*peerpb.SyncEntry{commit, {Block: block}}, []*peerpb.SyncEntry{commit, {Block: &peerpb.Block{Header: block.Header, Payload: block.Payload}}},
		},
	} {
		manager := newRequestingManager(t)
		for range 100 {
			manager.receiveSyncResponse(manager.now, 1, &peerpb.SyncResponse{Continued: true, Entries: slices.Repeat(test.sent, maxResponseEntries/len(test.sent))})
		}
		if held := manager.listHeldEntries(); !slices.EqualFunc(held, test.expected, (*peerpb.SyncEntry).EqualVT) {
			t.Errorf("%s: the manager holds %d entries, expected %d trimmed ones", name, len(held), len(test.expected))
		}
	}
}

// Each block under one certificate costs a state until the last has executed.
func TestOnePeerCannotPutAllMissingBlocksUnderOneCertificate(t *testing.T) {
	manager := newRequestingManager(t)
	checkpoint := certificate.Checkpoint{ClusterID: manager.trust.ClusterID(), Epoch: 1, View: 1}
	var entries []*peerpb.SyncEntry
	for range api.MaxProofAncestors {
		checkpoint.Height++
		block := manager.signers[1].SignProposal(certificate.Header{View: 1, Height: checkpoint.Height, ParentHash: checkpoint.BlockHash}, nil, nil)
		entries, checkpoint.BlockHash = append(entries, &peerpb.SyncEntry{Block: block}), certificate.HashHeader(block.Header.Header)
	}
	entries = append(entries, &peerpb.SyncEntry{Commit: manager.buildCommit(checkpoint)})
	slices.Reverse(entries)
	manager.receiveSyncResponse(manager.now, 1, &peerpb.SyncResponse{Entries: entries[:maxResponseEntries], Continued: true})
	firstCount := len(manager.listHeldEntries())
	manager.receiveSyncResponse(manager.now, 1, &peerpb.SyncResponse{Entries: entries[maxResponseEntries:]})
	if lastCount := len(manager.listHeldEntries()); firstCount != maxResponseEntries || lastCount != 0 {
		t.Errorf("the manager held %d and then %d entries, expected %d and 0", firstCount, lastCount, maxResponseEntries)
	}
}

func TestCompressedChunkIsRefusedAboveTheChunkSize(t *testing.T) {
	const chunkBytes = 1 << 10
	for size, expectsValid := range map[int]bool{chunkBytes: true, chunkBytes + 1: false, 64 << 20: false} {
		response := &peerpb.SyncResponse{Chunk: s2.Encode(nil, make([]byte, size)), IsChunkCompressed: true}
		chunk, isValid := decodeChunk(response, chunkBytes)
		require.Equal(t, expectsValid, isValid, "a chunk of %d bytes", size)
		require.LessOrEqual(t, len(chunk), chunkBytes)
	}
}

func TestEachJumpDoublesTheWeightThatASnapshotMustSkip(t *testing.T) {
	const snapshotBytes = 10 << 20
	manager := newRequestingManager(t)
	manager.snapshots.chainWeight = 100 << 20
	isSelected := func(chainWeight uint64) bool {
		offer := &peerpb.SnapshotOffer{Manifest: &peerpb.SnapshotManifest{ChainWeight: chainWeight, Size: snapshotBytes}}
		return len(manager.selectFasterOffers([]*peerpb.SnapshotOffer{offer})) == 1
	}
	for jumpCount := range 3 {
		manager.jumpCount = jumpCount
		threshold := manager.snapshots.chainWeight + snapshotBytes<<jumpCount
		require.False(t, isSelected(0), "an older snapshot after %d jumps", jumpCount)
		require.False(t, isSelected(threshold), "after %d jumps", jumpCount)
		require.True(t, isSelected(threshold+1<<20), "after %d jumps", jumpCount)
	}
}
