package node

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// snapshotDownload collects a snapshot for which two peers vouch. One of them is honest, so the manifest is right, and
// each chunk is verified alone: a liar wastes only its own requests, and a broken stream loses one chunk.
type snapshotDownload struct {
	info         *snapshotInfo
	chunks       [][]byte
	missingCount int
	// cursor cycles through the missing chunks, so that the last ones are requested from every source.
	cursor       int
	isInstalling bool
}

func findOffer(offers []*snapshotInfo, info *snapshotInfo) bool {
	return slices.ContainsFunc(offers, func(other *snapshotInfo) bool { return other.offer.Manifest.EqualVT(info.offer.Manifest) })
}

// verifyOffers returns the offers whose checkpoints are final, with proofs that hold nothing else. It stops at the
// first invalid proof.
func (n *Node) verifyOffers(offers []*api.SnapshotOffer) []*snapshotInfo {
	var verified []*snapshotInfo
	for _, offer := range offers[max(len(offers)-maxOffers, 0):] {
		checkpoint, err := certificate.DecodeCheckpoint(offer.GetManifest().GetCheckpoint())
		if err != nil || offer.Manifest.FormatVersion != snapshotFormatVersion || checkpoint.Height <= n.getCommittedHeight() {
			continue
		}
		managers, err := n.trust.GetManagers(checkpoint.Epoch)
		if err != nil {
			continue
		}
		commit, certified, err := consensus.VerifyCommit(n.config.Scheme, managers, offer.Proof.GetCertificate())
		if err != nil || len(offer.Proof.Ancestors) > maxOfferAncestors {
			break
		}
		if proven, err := certificate.FollowAncestors(certified, offer.Proof.Ancestors); err != nil || proven != checkpoint {
			break
		}
		proof := &api.CheckpointProof{Ancestors: offer.Proof.Ancestors, Certificate: commit}
		verified = append(verified, &snapshotInfo{offer: &api.SnapshotOffer{Manifest: offer.Manifest, Proof: proof}, checkpoint: checkpoint})
	}
	return verified
}

func (n *Node) isWorthDownloading(info *snapshotInfo) bool {
	voucherCount := 0
	for peer := range certificate.ManagerCount {
		if findOffer(n.peers[peer].source.offers, info) {
			voucherCount++
		}
	}
	return voucherCount >= certificate.Witnesses && info.checkpoint.Height > n.getCommittedHeight()
}

// selectDownload starts on the newest snapshot that two peers offer, unless two still offer the current one.
func (n *Node) selectDownload() {
	if n.download != nil && (n.download.isInstalling || n.isWorthDownloading(n.download.info)) {
		return
	}
	if n.download != nil && n.download.info.checkpoint.Height <= n.getCommittedHeight() {
		n.download = nil
	}
	var newest *snapshotInfo
	for peer := range certificate.ManagerCount {
		for _, info := range n.peers[peer].source.offers {
			if (newest == nil || info.checkpoint.Height > newest.checkpoint.Height) && n.isWorthDownloading(info) {
				newest = info
			}
		}
	}
	if newest != nil {
		n.config.Logger.Info("downloading a snapshot", "height", newest.checkpoint.Height, "bytes", newest.offer.Manifest.Size)
		n.download = &snapshotDownload{info: newest, chunks: make([][]byte, newest.countChunks()), missingCount: int(newest.countChunks())}
		n.finishDownload()
	}
}

func (d *snapshotDownload) requestChunk() *api.SyncRequest {
	for d.chunks[d.cursor%len(d.chunks)] != nil {
		d.cursor++
	}
	d.cursor++
	return &api.SyncRequest{SnapshotHeight: d.info.checkpoint.Height, ChunkIndex: uint64((d.cursor - 1) % len(d.chunks))}
}

// receiveChunk reports whether the sender still serves the snapshot.
func (n *Node) receiveChunk(response *api.SyncResponse) bool {
	download, index := n.download, response.ChunkIndex
	if download == nil || download.isInstalling || download.info.checkpoint.Height != response.SnapshotHeight {
		return true
	}
	digest := sha256.Sum256(response.Chunk)
	if index >= uint64(len(download.chunks)) || !bytes.HasPrefix(download.info.offer.Manifest.ChunkDigests[index*sha256.Size:], digest[:]) {
		return false
	}
	if download.chunks[index] == nil {
		download.chunks[index] = response.Chunk
		download.missingCount--
		n.finishDownload()
	}
	return true
}

// finishDownload decodes and stores a complete snapshot in the background, and then jumps to it.
func (n *Node) finishDownload() {
	download := n.download
	if download.missingCount > 0 {
		return
	}
	height := download.info.checkpoint.Height
	if height <= n.getCommittedHeight() {
		n.download = nil
		return
	}
	download.isInstalling = true
	openContent := func() io.Reader {
		readers := make([]io.Reader, len(download.chunks))
		for index, chunk := range download.chunks {
			readers[index] = bytes.NewReader(chunk)
		}
		return io.MultiReader(readers...)
	}
	n.runInBackground(func() func() {
		state, err := decodeState(n.config.Application, download.info, openContent())
		if err == nil {
			err = n.snapshots.writeFile(height, download.info.offer.CloneVT(), func(w io.Writer) error {
				_, err := io.Copy(w, openContent())
				return err
			})
		}
		return func() {
			if n.download = nil; !n.stopOnError(err) {
				n.stopOnError(n.jumpToSnapshot(download.info, state))
			}
		}
	})
}

func (n *Node) jumpToSnapshot(info *snapshotInfo, state consensus.State) error {
	if info.checkpoint.Height > n.getCommittedHeight() {
		if err := n.installSnapshot(info, state); err != nil {
			return err
		}
		n.log.final = nil
		for peer := range n.peers {
			n.peers[peer].source.restsUntil = n.now
		}
		if err := n.renewNonce(); err != nil {
			return err
		}
	}
	return n.addSnapshot(info)
}
