package node

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// snapshotDownload collects a snapshot that two managers attest. One is honest, so the manifest is right, and
// each chunk is verified alone: a faulty manager wastes only its own requests, and a broken stream loses one chunk.
type snapshotDownload struct {
	info         *snapshotInfo
	chunks       [][]byte
	missingCount int
}

func findOffer(offers []*snapshotInfo, info *snapshotInfo) bool {
	return slices.ContainsFunc(offers, func(other *snapshotInfo) bool { return other.offer.Manifest.EqualVT(info.offer.Manifest) })
}

// verifyOffers returns the offers of peer above the committed height, with proofs that hold nothing else. It stops at
// the first invalid proof. An offer needs none, because its honest attester knows that the checkpoint is final.
func (n *Node) verifyOffers(peer int, offers []*peerpb.SnapshotOffer) []*snapshotInfo {
	var verified []*snapshotInfo
	// Rising heights keep the comparison of one peer's manifests with each other cheap.
	previousHeight := n.getCommittedHeight()
	for _, offer := range offers[max(len(offers)-maxOffers, 0):] {
		checkpoint, err := certificate.DecodeCheckpoint(offer.GetManifest().GetCheckpoint())
		if err != nil || offer.Manifest.FormatVersion != snapshotFormatVersion || checkpoint.Height <= previousHeight {
			continue
		}
		managers, err := n.trust.GetManagers(checkpoint.Epoch)
		if err != nil {
			continue
		}
		info := &snapshotInfo{offer: &peerpb.SnapshotOffer{Manifest: offer.Manifest}, checkpoint: checkpoint}
		if proof := offer.Proof; proof != nil && len(proof.Ancestors) <= maxOfferAncestors {
			commit, certified, err := consensus.VerifyCommit(n.config.Scheme, managers, proof.Certificate)
			if err != nil {
				break
			}
			if proven, err := certificate.FollowAncestors(certified, proof.Ancestors); err != nil || proven != checkpoint {
				break
			}
			info.offer.Proof = &api.CheckpointProof{Ancestors: proof.Ancestors, Certificate: commit}
		}
		info.hasAbsentAttester = n.hasAbsentAttester(peer, offer)
		verified, previousHeight = append(verified, info), checkpoint.Height
	}
	return verified
}

// selectFasterOffers returns those offers of a peer that also serves blocks whose snapshot is faster than the blocks.
// An honest attester thus never supports a download that only a faulty one has proposed.
func (n *Node) selectFasterOffers(offers []*peerpb.SnapshotOffer) []*peerpb.SnapshotOffer {
	minSkippedWeight := minSkippedIntervals * n.config.Tuning.SnapshotWeight
	return slices.DeleteFunc(slices.Clone(offers), func(offer *peerpb.SnapshotOffer) bool {
		manifest := offer.GetManifest()
		skippedWeight := manifest.GetChainWeight() - min(manifest.GetChainWeight(), n.snapshots.chainWeight)
		// On a slow link, the chain may grow during a download by enough to justify the next one, so each jump doubles
		// the threshold. Refusing all further offers would let a faulty peer impose the replay from an old snapshot.
		return skippedWeight>>n.jumpCount <= max(manifest.GetSize(), minSkippedWeight)
	})
}

// isReplacingState reports whether the manager distrusts its own snapshots, and has no other yet.
func (n *Node) isReplacingState() bool { return n.config.ReplaceState && n.core == nil }

func (n *Node) shouldDownload(info *snapshotInfo) bool {
	attesterCount := 0
	if info.hasAbsentAttester || !n.isReplacingState() && n.journal.hasManifest(info.offer.Manifest) {
		attesterCount++
	}
	for peer := range certificate.ManagerCount {
		if findOffer(n.peers[peer].source.offers, info) {
			attesterCount++
		}
	}
	return attesterCount >= certificate.Witnesses && info.countChunks() > 0 && info.checkpoint.Height > n.getCommittedHeight()
}

// selectDownload gives source the best download that it can serve, and reports whether there is one. Each peer has its
// own, because the only peer that offers a snapshot may withhold it. The choice is made anew for each chunk, so that a
// faulty peer does not bind the others to an old snapshot by attesting it first.
func (n *Node) selectDownload(source *syncSource) bool {
	var best *snapshotDownload
	for _, info := range source.offers {
		candidate := n.findDownload(info)
		if candidate == nil && n.shouldDownload(info) {
			chunkCount := int(info.countChunks())
			candidate = &snapshotDownload{info: info, chunks: make([][]byte, chunkCount), missingCount: chunkCount}
		}
		if candidate != nil && (best == nil || candidate.estimateGain() >= best.estimateGain()) {
			best = candidate
		}
	}
	if best == nil {
		return false
	}
	if n.findDownload(best.info) == nil {
		n.config.Logger.Info("downloading a snapshot", "height", best.info.checkpoint.Height, "bytes", best.info.offer.Manifest.Size)
	}
	source.download = best
	return true
}

// findDownload returns the download of info that has begun, or nil.
func (n *Node) findDownload(info *snapshotInfo) *snapshotDownload {
	for peer := range certificate.ManagerCount {
		download := n.peers[peer].source.download
		if download != nil && download.info.offer.Manifest.EqualVT(info.offer.Manifest) {
			return download
		}
	}
	return nil
}

// lacksChunk reports whether request asks for a chunk of d that has not arrived. Both may be nil.
func (d *snapshotDownload) lacksChunk(request *peerpb.SyncRequest) bool {
	return d != nil && request.GetSnapshotHeight() == d.info.checkpoint.Height &&
		request.ChunkIndex < uint64(len(d.chunks)) && d.chunks[request.ChunkIndex] == nil
}

// estimateGain returns the weight of the blocks that the snapshot replaces, less the bytes that are still missing.
func (d *snapshotDownload) estimateGain() float64 {
	manifest := d.info.offer.Manifest
	missingBytes := float64(manifest.Size) * float64(d.missingCount) / float64(len(d.chunks))
	return float64(manifest.ChainWeight) - missingBytes
}

func (n *Node) discardObsoleteDownloads() {
	for peer := range certificate.ManagerCount {
		if source := &n.peers[peer].source; source.download != nil && source.download.info.checkpoint.Height <= n.getCommittedHeight() {
			source.download = nil
		}
	}
}

// buildChunkRequest asks for the first missing chunk of download that the fewest peers are being asked for. The last
// chunks are thus requested from every source, and none waits for a slow one.
func (n *Node) buildChunkRequest(download *snapshotDownload) *peerpb.SyncRequest {
	height, requestCounts := download.info.checkpoint.Height, map[uint64]int{}
	for peer := range certificate.ManagerCount {
		source := &n.peers[peer].source
		if source.download == download && source.request.GetSnapshotHeight() == height {
			requestCounts[source.request.ChunkIndex]++
		}
	}
	var best *peerpb.SyncRequest
	for index := range uint64(len(download.chunks)) {
		if download.chunks[index] == nil && (best == nil || requestCounts[index] < requestCounts[best.ChunkIndex]) {
			best = &peerpb.SyncRequest{SnapshotHeight: height, ChunkIndex: index, AcceptsCompressedChunk: true}
		}
	}
	return best
}

// receiveChunk reports whether the sender still serves the snapshot.
func (n *Node) receiveChunk(download *snapshotDownload, response *peerpb.SyncResponse) bool {
	index := response.ChunkIndex
	if download == nil || n.installingHeight != 0 || download.info.checkpoint.Height != response.SnapshotHeight {
		return true
	}
	manifest := download.info.offer.Manifest
	if index >= uint64(len(download.chunks)) {
		return false
	}
	if download.chunks[index] != nil {
		// Another peer was faster.
		return len(response.Chunk) > 0
	}
	chunk, isValid := decodeChunk(response, manifest.ChunkSize)
	if !isValid {
		return false
	}
	digest := sha256.Sum256(chunk)
	if !bytes.HasPrefix(manifest.ChunkDigests[index*sha256.Size:], digest[:]) {
		return false
	}
	download.chunks[index] = chunk
	download.missingCount--
	n.postponeHeavyBatches()
	n.finishDownload(download)
	return true
}

// decodeChunk returns the chunk of response, unless it is malformed or has more than maxBytes.
func decodeChunk(response *peerpb.SyncResponse, maxBytes uint64) (chunk []byte, isValid bool) {
	if !response.IsChunkCompressed {
		return response.Chunk, uint64(len(response.Chunk)) <= maxBytes
	}
	size, err := s2.DecodedLen(response.Chunk)
	if err != nil || uint64(size) > maxBytes {
		return nil, false
	}
	chunk, err = s2.Decode(nil, response.Chunk)
	return chunk, err == nil
}

// finishDownload decodes and stores a complete snapshot in the background, and then jumps to it.
func (n *Node) finishDownload(download *snapshotDownload) {
	height := download.info.checkpoint.Height
	if download.missingCount > 0 || height <= n.getCommittedHeight() {
		return
	}
	n.installingHeight = height
	for peer := range certificate.ManagerCount {
		for _, info := range n.peers[peer].source.offers {
			if download.info.offer.Proof == nil && info.offer.Manifest.EqualVT(download.info.offer.Manifest) {
				download.info = info
			}
		}
	}
	isReplacing := n.isReplacingState()
	openContent := func() io.Reader {
		readers := make([]io.Reader, len(download.chunks))
		for index, chunk := range download.chunks {
			readers[index] = bytes.NewReader(chunk)
		}
		return io.MultiReader(readers...)
	}
	n.runInBackground(func() func() {
		state, err := decodeState(n.config.Application, download.info, openContent())
		if err == nil && isReplacing {
			if err = n.setAside([]string{n.snapshots.directory}); err == nil {
				err = n.snapshots.removeUnfinishedFiles()
			}
		}
		if err == nil {
			err = n.snapshots.writeFile(height, download.info.offer.CloneVT(), func(w io.Writer) error {
				_, err := io.Copy(w, openContent())
				return err
			})
		}
		return func() {
			if n.installingHeight = 0; !n.stopOnError(err) {
				if isReplacing {
					n.snapshots.unreadableHeights = nil
				}
				n.stopOnError(n.jumpToSnapshot(download.info, state))
			}
		}
	})
}

func (n *Node) jumpToSnapshot(info *snapshotInfo, state consensus.OpaqueState) error {
	if info.checkpoint.Height > n.getCommittedHeight() {
		if err := n.installSnapshot(info, state); err != nil {
			return err
		}
		n.config.Logger.Info("installed a snapshot", "height", info.checkpoint.Height)
		n.jumpCount++
		for peer := range n.peers {
			// A peer that has offered a newer snapshot probably has the blocks from this one on.
			n.peers[peer].source.retryAt, n.peers[peer].source.offers = n.now, nil
			if source := &n.peers[peer].source; source.download != nil && source.download.info.checkpoint == info.checkpoint {
				source.signaturesIgnoredUntil = n.now.Add(absentPeerDelay)
			}
		}
		if err := n.renewNonce(); err != nil {
			return err
		}
	}
	n.addSnapshot(info, retainedSnapshots)
	return nil
}
