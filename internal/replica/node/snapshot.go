package node

import (
	"cmp"
	"io"
	"slices"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

type snapshotTask struct {
	info          *snapshotInfo
	state         consensus.OpaqueState
	retainedCount int
	// logSync precedes the snapshot, which must not outlive the blocks below it in a power loss. If this is the only
	// honest manager that has them, a peer cannot use the snapshot instead, because that needs two attesters.
	logSync syncTicket
}

// scheduleSnapshot queues a snapshot when the chain weight crosses a multiple of the interval, so that all managers
// choose the same blocks. The interval doubles with the size of the state, which keeps its multiples aligned.
// Height 1 always has one, because a learner may lack the genesis state.
func (n *Node) scheduleSnapshot(committed *consensus.OpaqueCommitted) {
	if committed.Checkpoint.EndsEpoch() {
		// Managers differ in which descendants of the reconfiguration they commit.
		return
	}
	store, interval := &n.snapshots, n.config.Tuning.SnapshotWeight
	for interval < store.getNewestSize()/snapshotAmplification {
		interval *= 2
	}
	previousWeight := store.chainWeight
	store.chainWeight += uint64(len(committed.Block.Payload)) + blockWeight + committed.Execution.ReplayWeight
	store.tip = consensus.OpaqueCommitted{Checkpoint: committed.Checkpoint, Proof: committed.Proof, Execution: consensus.OpaqueExecution{State: committed.Execution.State}}
	if store.chainWeight/interval != previousWeight/interval || committed.Checkpoint.Height == 1 {
		n.queueSnapshot(retainedSnapshots)
	}
}

// scheduleSnapshotForStalledPeer follows an offer to client. Managers may have no snapshot in common, because one can
// skip or lose any. If nothing commits while a peer keeps asking, each takes one of the block at which all have stopped.
func (n *Node) scheduleSnapshotForStalledPeer(client *syncClient) {
	store := &n.snapshots
	if height := store.tip.Checkpoint.Height; client.offeredHeight != height {
		client.offeredHeight, client.offeredAt = height, n.now
	} else if height > store.getNewestHeight() && store.queued == nil && !store.isWriting && n.now.Sub(client.offeredAt) >= stalledPeerDelay {
		client.offeredAt = n.now
		// A peer may be able to attest an older snapshot, so this one displaces none.
		n.queueSnapshot(maxOffers)
	}
}

// queueSnapshot queues a snapshot of the last committed block. The newest retainedCount are kept once it is written.
func (n *Node) queueSnapshot(retainedCount int) {
	store, committed := &n.snapshots, &n.snapshots.tip
	if n.installingHeight == committed.Checkpoint.Height {
		// The download is being written to the same file.
		return
	}
	manifest := &peerpb.SnapshotManifest{
		FormatVersion: snapshotFormatVersion, Checkpoint: committed.Checkpoint.Encode(),
		ChainWeight: store.chainWeight, ChunkSize: n.config.Tuning.ChunkBytes,
	}
	store.queued = &snapshotTask{
		info:  &snapshotInfo{offer: &peerpb.SnapshotOffer{Manifest: manifest, Proof: committed.Proof}, checkpoint: committed.Checkpoint},
		state: committed.Execution.State, logSync: n.log.requestSync(), retainedCount: retainedCount,
	}
}

func (n *Node) startSnapshotJob() {
	store, task := &n.snapshots, n.snapshots.queued
	if task == nil || store.isWriting || !n.log.hasSynced(task.logSync) {
		return
	}
	store.queued, store.isWriting = nil, true
	// The next snapshots may be unreadable too, and must not displace the last readable one and its log.
	needsCheck := len(store.unreadableHeights) > 0
	n.runInBackground(func() func() {
		var err error
		if needsCheck {
			err = n.checkReadable(task)
		}
		writeState := func(w io.Writer) error { return n.config.Application.WriteSnapshot(task.state, w) }
		if err == nil {
			err = store.writeFile(task.info.checkpoint.Height, task.info.offer, writeState)
		}
		// The manager goes on voting without the file, so it must be able to attest a peer's copy.
		hasManifest := err == nil || completeManifest(task.info.offer.Manifest, io.Discard, writeState) == nil
		return func() {
			if hasManifest {
				n.journal.storeManifest(task.info.offer.Manifest)
			}
			if store.isWriting = false; err != nil {
				// The log still holds everything, and the next snapshot tries again.
				n.config.Logger.Error("writing a snapshot failed", "height", task.info.checkpoint.Height, "error", err)
			} else {
				n.addSnapshot(task.info, task.retainedCount)
			}
		}
	})
}

// addSnapshot records a durable snapshot, and removes the older snapshots and log that no peer is reading or may need.
func (n *Node) addSnapshot(info *snapshotInfo, retainedCount int) {
	store := &n.snapshots
	index, found := slices.BinarySearchFunc(store.stored, info, func(first, second *snapshotInfo) int {
		return cmp.Compare(first.checkpoint.Height, second.checkpoint.Height)
	})
	if !found {
		store.stored = slices.Insert(store.stored, index, info)
	}
	n.setAsideUnreadable(info.checkpoint.Height)
	n.journal.storeManifest(info.offer.Manifest)
	attestedHeights := slices.DeleteFunc(n.listAttestedHeights(), n.exceedsPinLimit)
	pinnedHeights := append(slices.DeleteFunc(n.listPinnedHeights(), n.exceedsPinLimit), attestedHeights...)
	// A start falls back to the older snapshot if the newer one is damaged, and then needs the log after it.
	fallback := store.stored[max(len(store.stored)-retainedSnapshots, 0)]
	retainedHeight := slices.Min(append(attestedHeights, n.journal.getOldestManifestHeight(), fallback.checkpoint.Height))
	n.log.retainedBytes = sumSizes(n.log.listFinalAbove(retainedHeight))
	n.compactLog(slices.Min(append(pinnedHeights, retainedHeight)))
	for index := len(store.stored) - retainedCount - 1; index >= 0; index-- {
		if height := store.stored[index].checkpoint.Height; !slices.Contains(pinnedHeights, height) {
			store.stored = slices.Delete(store.stored, index, index+1)
			n.runInBackground(func() func() {
				// A file that stays is found at the next start, and removed after it.
				_ = store.fs.Remove(store.getPath(height))
				return func() {}
			})
		}
	}
}

// listPinnedHeights returns the heights from which peers are catching up.
func (n *Node) listPinnedHeights() []uint64 {
	var heights []uint64
	for peer := range n.peers {
		if client := &n.peers[peer].client; n.now.Sub(client.pinnedAt) <= pinDuration {
			heights = append(heights, client.pinnedHeight)
		}
	}
	return heights
}

// exceedsPinLimit reports whether the log above height is too large to retain for a peer.
func (n *Node) exceedsPinLimit(height uint64) bool {
	return sumSizes(n.log.listFinalAbove(height)) > max(maxPinnedBytes, n.snapshots.getNewestSize())
}

// installSnapshot makes a durable snapshot the committed state.
func (n *Node) installSnapshot(info *snapshotInfo, state consensus.OpaqueState) error {
	checkpoint, proof := info.checkpoint, info.offer.Proof
	managers, err := n.trust.GetManagers(checkpoint.Epoch)
	if err != nil {
		return err
	}
	root := consensus.Root{Checkpoint: checkpoint, State: state}
	if len(proof.GetAncestors()) == 0 {
		root.Commit = proof.GetCertificate()
	}
	n.config.Application.Install(state, root.Commit, checkpoint)
	if n.core != nil && n.core.Managers().Epoch() == checkpoint.Epoch {
		n.core.JumpTo(root)
	} else {
		n.startCore(managers, root)
	}
	n.core.Receive(n.now, consensus.FromLog, &peerpb.PeerMessage{Epoch: checkpoint.Epoch, Commit: proof.GetCertificate()})
	n.snapshots.chainWeight, n.snapshots.queued, n.snapshots.tip = info.offer.Manifest.ChainWeight, nil, consensus.OpaqueCommitted{}
	return nil
}
