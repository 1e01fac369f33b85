package node

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func TestOfferOfTheOnlySourceNeedsTheSignatureOfAThirdManager(t *testing.T) {
	const sourceIndex, thirdIndex = 1, 2
	for name, test := range map[string]struct {
		signer                                                  uint32
		epoch                                                   uint64
		isAltered, isEarly, hasSecondSource, isDownloadExpected bool
		isLate                                                  bool
	}{
		"third manager":    {signer: thirdIndex, epoch: 1, isDownloadExpected: true},
		"the source":       {signer: sourceIndex, epoch: 1},
		"the receiver":     {signer: 0, epoch: 1},
		"another epoch":    {signer: thirdIndex, epoch: 2},
		"another manifest": {signer: thirdIndex, epoch: 1, isAltered: true},
		"before the delay": {signer: thirdIndex, epoch: 1, isEarly: true},
		"second source":    {signer: thirdIndex, epoch: 1, hasSecondSource: true},

		"second source after the longer delay": {signer: thirdIndex, epoch: 1, hasSecondSource: true, isLate: true, isDownloadExpected: true},
		"signature of the second source":       {signer: 3, epoch: 1, hasSecondSource: true, isLate: true},
		"the source after the longer delay":    {signer: sourceIndex, epoch: 1, hasSecondSource: true, isLate: true},
		"another epoch after the longer delay": {signer: thirdIndex, epoch: 2, hasSecondSource: true, isLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			manager := newRequestingManager(t)
			manager.peers[sourceIndex].source.isConnected, manager.peers[sourceIndex].source.claimedHeight = true, 1
			manager.peers[3].source.isConnected, manager.peers[3].source.claimedHeight = test.hasSecondSource, 1
			if manager.Step(manager.now); !test.isEarly {
				manager.Step(manager.now.Add(soleSourceDelay))
			}
			if test.isLate {
				manager.Step(manager.now.Add(absentPeerDelay - soleSourceDelay))
			}
			offer := manager.buildSignedOffer(test.signer, test.epoch, 1)
			if test.isAltered {
				offer.Manifest.ChunkDigests[0]++
			}
			manager.receiveSyncResponse(manager.now, sourceIndex, &peerpb.SyncResponse{Height: 1, Offers: []*peerpb.SnapshotOffer{offer}})
			require.Equal(t, test.isDownloadExpected, manager.selectDownload(&manager.peers[sourceIndex].source))
		})
	}
}

func (m *testManager) buildSignedOffer(signer uint32, epoch, height uint64) *peerpb.SnapshotOffer {
	checkpoint := certificate.Checkpoint{ClusterID: m.trust.ClusterID(), Epoch: 1, Height: height}
	manifest := &peerpb.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: checkpoint.Encode(), ChunkDigests: make([]byte, sha256.Size)}
	scope := certificate.Scope{Domain: certificate.DomainManifest, ClusterID: m.trust.ClusterID(), Epoch: epoch}
	signature := &peerpb.ManifestSignature{Epoch: epoch, Signer: signer, Height: height, Signature: m.signers[signer].Key.Sign(scope, hashManifest(manifest))}
	return &peerpb.SnapshotOffer{Manifest: manifest, Signatures: []*peerpb.ManifestSignature{signature}}
}

func TestOneSourceCannotImposeSignedSnapshotsInARow(t *testing.T) {
	const sourceIndex, absentIndex, claimedHeight = 1, 2, 9
	manager := newRequestingManager(t)
	source := &manager.peers[sourceIndex].source
	source.isConnected, source.claimedHeight = true, claimedHeight
	manager.Step(manager.now)
	manager.Step(manager.now.Add(soleSourceDelay))
	isOfferSelected := func(height uint64) bool {
		source.request, source.download = &peerpb.SyncRequest{}, nil
		offers := []*peerpb.SnapshotOffer{manager.buildSignedOffer(absentIndex, 1, height)}
		manager.receiveSyncResponse(manager.now, sourceIndex, &peerpb.SyncResponse{Height: claimedHeight, Offers: offers})
		return manager.selectDownload(source)
	}
	require.True(t, isOfferSelected(1))
	require.NoError(t, manager.jumpToSnapshot(source.download.info, new(ledger.State)))
	require.False(t, isOfferSelected(2), "the next snapshot of the same source, at once")
	manager.now = manager.now.Add(absentPeerDelay)
	require.True(t, isOfferSelected(2), "the next snapshot of the same source, after absentPeerDelay")
}
