package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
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
	manager.peers[1].source.requestedAt = manager.now
	return manager
}

func (m *testManager) listHeldEntries() (entries []*api.SyncEntry) {
	for _, batch := range append(slices.Clip(m.catchUp.batches), m.peers[1].source.reader.batch) {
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
	offers := slices.Repeat([]*api.SnapshotOffer{{
		Manifest: &api.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: checkpoint},
		Proof:    &api.CheckpointProof{Certificate: &api.CommitCertificate{Checkpoint: checkpoint, Signatures: []*api.Signature{{}}}},
	}}, maxOffers)
	for _, isContinued := range []bool{true, true, false, false} {
		manager.receiveSyncResponse(manager.now, 1, &api.SyncResponse{Continued: isContinued, Offers: offers})
	}
	if scheme.verifiedCount != 1 {
		t.Errorf("the event loop verified %d signatures, expected 1", scheme.verifiedCount)
	}
}

func TestManagerHoldsOnlyVerifiedEntriesThatItLacks(t *testing.T) {
	block, checkpoint := newTestManager().signFirstBlock("final")
	rival, _ := newTestManager().signFirstBlock("rival")
	commit := &api.SyncEntry{Commit: newTestManager().certify(checkpoint)}
	for name, test := range map[string]struct{ sent, expected []*api.SyncEntry }{
		"empty blocks":       {sent: []*api.SyncEntry{{Block: &api.Block{}}}},
		"empty certificates": {sent: []*api.SyncEntry{{Commit: &api.CommitCertificate{}}}},
		"only certificates":  {sent: []*api.SyncEntry{commit}},
		"another block":      {sent: []*api.SyncEntry{commit, {Block: rival}}},
		"another payload":    {sent: []*api.SyncEntry{commit, {Block: &api.Block{Header: block.Header, Payload: rival.Payload}}}},
		"another signature": {sent: []*api.SyncEntry{commit, {Block: &api.Block{
			Header: &api.SignedHeader{Header: block.Header.Header, Signature: rival.Header.Signature}, Payload: block.Payload,
		}}}},
		"repetitions with a justification": {
			[]*api.SyncEntry{commit, {Block: block}}, []*api.SyncEntry{commit, {Block: &api.Block{Header: block.Header, Payload: block.Payload}}},
		},
	} {
		manager := newRequestingManager(t)
		for range 100 {
			manager.receiveSyncResponse(manager.now, 1, &api.SyncResponse{Continued: true, Entries: slices.Repeat(test.sent, maxResponseEntries/len(test.sent))})
		}
		if held := manager.listHeldEntries(); !slices.EqualFunc(held, test.expected, (*api.SyncEntry).EqualVT) {
			t.Errorf("%s: the manager holds %d entries, expected %d trimmed ones", name, len(held), len(test.expected))
		}
	}
}

// Each block under one certificate costs a state until the last has executed.
func TestOnePeerCannotPutAllMissingBlocksUnderOneCertificate(t *testing.T) {
	manager := newRequestingManager(t)
	checkpoint := certificate.Checkpoint{ClusterID: manager.trust.ClusterID(), Epoch: 1, View: 1}
	var entries []*api.SyncEntry
	for range api.MaxProofAncestors {
		checkpoint.Height++
		block := manager.signers[1].SignProposal(certificate.Header{View: 1, Height: checkpoint.Height, ParentHash: checkpoint.BlockHash}, nil, nil)
		entries, checkpoint.BlockHash = append(entries, &api.SyncEntry{Block: block}), certificate.HashHeader(block.Header.Header)
	}
	entries = append(entries, &api.SyncEntry{Commit: manager.certify(checkpoint)})
	slices.Reverse(entries)
	manager.receiveSyncResponse(manager.now, 1, &api.SyncResponse{Entries: entries[:maxResponseEntries], Continued: true})
	firstCount := len(manager.listHeldEntries())
	manager.receiveSyncResponse(manager.now, 1, &api.SyncResponse{Entries: entries[maxResponseEntries:]})
	if lastCount := len(manager.listHeldEntries()); firstCount != maxResponseEntries || lastCount != 0 {
		t.Errorf("the manager held %d and then %d entries, expected %d and 0", firstCount, lastCount, maxResponseEntries)
	}
}
