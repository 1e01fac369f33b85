package node

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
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
			checkpoint := certificate.Checkpoint{ClusterID: manager.trust.ClusterID(), Epoch: 1, Height: 1}
			manifest := &peerpb.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: checkpoint.Encode(), ChunkDigests: make([]byte, sha256.Size)}
			scope := certificate.Scope{Domain: certificate.DomainManifest, ClusterID: manager.trust.ClusterID(), Epoch: test.epoch}
			signature := &peerpb.ManifestSignature{
				Epoch: test.epoch, Signer: test.signer, Height: 1, Signature: manager.signers[test.signer].Key.Sign(scope, hashManifest(manifest)),
			}
			if test.isAltered {
				manifest.ChunkDigests[0]++
			}
			offer := &peerpb.SnapshotOffer{Manifest: manifest, Signatures: []*peerpb.ManifestSignature{signature}}
			manager.receiveSyncResponse(manager.now, sourceIndex, &peerpb.SyncResponse{Height: 1, Offers: []*peerpb.SnapshotOffer{offer}})
			require.Equal(t, test.isDownloadExpected, manager.selectDownload(&manager.peers[sourceIndex].source))
		})
	}
}
