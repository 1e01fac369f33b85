package node

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A signature of a manifest lets a manager attest a snapshot after its host is lost. Each manager sends each peer
// one for their newest common snapshot. The peer journals it without verifying it, and attaches it to its offer.

// hashManifest returns the message of certificate.DomainManifest.
func hashManifest(manifest *peerpb.SnapshotManifest) []byte {
	hash := certificate.HashTagged(string(certificate.DomainManifest), api.Encode(manifest))
	return hash[:]
}

// signPinnedManifest returns the signature for the pings to peer, or nil.
func (n *Node) signPinnedManifest(peer int) *peerpb.ManifestSignature {
	state, signer, height := &n.peers[peer], &n.signer, n.journal.pinnedHeights[peer]
	if state.sentSignature.GetHeight() == height || n.getPhase() != PhaseVoting {
		return state.sentSignature
	}
	// After a divergence, the later of two manifests for one height is that of the peers.
	if index := lo.LastIndexOf(n.journal.manifestHeights, height); index >= 0 {
		message := hashManifest(n.journal.manifests[index])
		state.sentSignature = &peerpb.ManifestSignature{
			Epoch: signer.Managers.Epoch(), Signer: uint32(signer.Index), Height: height,
			Signature: signer.Scheme.Sign(signer.Managers, uint32(signer.Index), signer.Key, certificate.DomainManifest, message),
		}
	}
	return state.sentSignature
}

// receiveManifestSignature adds at most one signature for each peer, snapshot and epoch to the journal's next write.
func (n *Node) receiveManifestSignature(peer int, received *peerpb.ManifestSignature) {
	if received.GetEpoch() != n.trust.Current().Epoch() || len(received.Signature) > ed25519.SignatureSize ||
		received.Height <= n.getSignedHeight(peer) || !slices.Contains(n.snapshots.listHeights(), received.Height) {
		return
	}
	// The copy drops unknown fields.
	signature := &peerpb.ManifestSignature{Epoch: received.Epoch, Signer: uint32(peer), Height: received.Height, Signature: slices.Clone(received.Signature)}
	n.journal.peerSignatures[peer] = signature
	n.journal.appendPending(&peerpb.JournalRecord{ManifestSignatures: []*peerpb.ManifestSignature{signature}})
}

// getSignedHeight returns the height of the stored snapshot that peer claims to have signed in this epoch, or 0.
func (n *Node) getSignedHeight(peer int) uint64 {
	signature := n.journal.peerSignatures[peer]
	if signature.GetEpoch() != n.trust.Current().Epoch() || !slices.Contains(n.snapshots.listHeights(), signature.Height) {
		return 0
	}
	return signature.Height
}

// listManifestSignatures returns the peers' signatures for the stored snapshot at height.
func (n *Node) listManifestSignatures(height uint64) []*peerpb.ManifestSignature {
	return lo.Filter(n.journal.peerSignatures[:], func(_ *peerpb.ManifestSignature, peer int) bool { return n.getSignedHeight(peer) == height })
}

func (n *Node) updateAbsenceTimes() {
	hasSource := n.countCatchUpSources() > 0
	for peer := range certificate.ManagerCount {
		if source := &n.peers[peer].source; !hasSource || source.isAheadOf(n.getCommittedHeight()) {
			source.absentSince = time.Time{}
		} else if source.absentSince.IsZero() {
			source.absentSince = n.now
		}
	}
}

// isAbsent reports whether peer has had the time to offer its snapshots itself, and is still no source. The claimed
// height of another peer can extend that time only to absentPeerDelay.
func (n *Node) isAbsent(peer int) bool {
	delay := absentPeerDelay
	if n.countCatchUpSources() == 1 {
		delay = soleSourceDelay
	}
	absentSince := n.peers[peer].source.absentSince
	return !absentSince.IsZero() && n.now.Sub(absentSince) >= delay
}

// hasAbsentAttester reports whether a third manager has signed the offer of peer in this epoch. That counts only while
// the signer is absent, because a faulty peer could otherwise impose the download of an old snapshot.
func (n *Node) hasAbsentAttester(peer int, offer *peerpb.SnapshotOffer) bool {
	if n.isReplacingState() || len(offer.Signatures) >= certificate.ManagerCount || n.now.Before(n.peers[peer].source.signaturesIgnoredUntil) {
		return false
	}
	return slices.ContainsFunc(offer.Signatures, func(signature *peerpb.ManifestSignature) bool {
		signer := signature.GetSigner()
		return signer < certificate.ManagerCount && int(signer) != peer && int(signer) != n.signer.Index && n.isAbsent(int(signer)) &&
			n.config.Scheme.Verify(n.trust.Current(), signer, certificate.DomainManifest, hashManifest(offer.Manifest), signature.GetSignature())
	})
}
