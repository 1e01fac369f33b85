package node

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
)

type snapshotTask struct {
	info  *snapshotInfo
	state consensus.State
}

// scheduleSnapshot queues a snapshot when the chain weight crosses a multiple of the interval, so that all managers
// choose the same blocks. The interval doubles with the size of the state, which keeps its multiples aligned.
// Height 1 always has one, because a newcomer may lack the genesis state.
func (n *Node) scheduleSnapshot(committed *consensus.Committed) {
	if committed.Checkpoint.EndsEpoch() {
		// Managers differ in which descendants of the handover they commit.
		return
	}
	store, interval := &n.snapshots, n.config.Tuning.SnapshotWeight
	for interval < store.getNewestSize()/snapshotAmplification {
		interval *= 2
	}
	previousWeight := store.chainWeight
	store.chainWeight += uint64(committed.PayloadBytes) + blockWeight
	if store.chainWeight/interval == previousWeight/interval && committed.Checkpoint.Height != 1 {
		return
	}
	if n.download != nil && n.download.isInstalling && n.download.info.checkpoint.Height == committed.Checkpoint.Height {
		// The download is being written to the same file.
		return
	}
	manifest := &api.SnapshotManifest{
		FormatVersion: snapshotFormatVersion, Checkpoint: committed.Checkpoint.Encode(),
		ChainWeight: store.chainWeight, ChunkSize: n.config.Tuning.ChunkBytes,
	}
	store.queued = &snapshotTask{
		info:  &snapshotInfo{offer: &api.SnapshotOffer{Manifest: manifest, Proof: committed.Proof}, checkpoint: committed.Checkpoint},
		state: committed.Execution.State,
	}
	n.startSnapshotJob()
}

func (n *Node) startSnapshotJob() {
	store, task := &n.snapshots, n.snapshots.queued
	if task == nil || store.isWriting || n.recovery.isReplaying {
		return
	}
	store.queued, store.isWriting = nil, true
	n.runInBackground(func() func() {
		// A snapshot must not outlive the blocks below it in a power loss. If this is the only honest manager that has
		// them, a peer cannot take the snapshot in their place, because that needs two vouchers.
		err := n.log.records.Sync()
		if err == nil {
			err = store.writeFile(task.info.checkpoint.Height, task.info.offer, func(w io.Writer) error {
				return n.config.Application.WriteSnapshot(task.state, w)
			})
		}
		return func() {
			if store.isWriting = false; err != nil {
				// The log still holds everything, and the next snapshot tries again.
				n.config.Logger.Error("writing a snapshot failed", "height", task.info.checkpoint.Height, "error", err)
			} else {
				n.stopOnError(n.addSnapshot(task.info))
			}
			n.startSnapshotJob()
		}
	})
}

// addSnapshot records a durable snapshot, and removes the older snapshots and log that no peer is still reading.
func (n *Node) addSnapshot(info *snapshotInfo) error {
	store := &n.snapshots
	index, found := slices.BinarySearchFunc(store.stored, info, func(first, second *snapshotInfo) int {
		return cmp.Compare(first.checkpoint.Height, second.checkpoint.Height)
	})
	if !found {
		store.stored = slices.Insert(store.stored, index, info)
	}
	if len(store.stored) < retainedSnapshots {
		return nil
	}
	obsoleteCount := len(store.stored) - retainedSnapshots
	pinnedHeights := n.listPinnedHeights()
	logHeight := slices.Min(append(pinnedHeights, store.stored[obsoleteCount].checkpoint.Height))
	if err := n.compactLog(logHeight); err != nil {
		return err
	}
	for index := obsoleteCount - 1; index >= 0; index-- {
		if height := store.stored[index].checkpoint.Height; !slices.Contains(pinnedHeights, height) {
			store.stored = slices.Delete(store.stored, index, index+1)
			n.runInBackground(func() func() {
				// A file that stays is found at the next start, and removed after it.
				_ = store.fs.Remove(store.getPath(height))
				return func() {}
			})
		}
	}
	return nil
}

// listPinnedHeights returns the heights from which peers are catching up, unless that retains too much of the log.
func (n *Node) listPinnedHeights() []uint64 {
	var heights []uint64
	for peer := range n.peers {
		client := &n.peers[peer].client
		if n.now.Sub(client.pinnedAt) > pinDuration {
			continue
		}
		var weight uint64
		for _, location := range n.log.listFinalAbove(client.pinnedHeight) {
			weight += uint64(location.payloadBytes) + blockWeight
		}
		if weight <= max(maxPinnedBytes, n.snapshots.getNewestSize()) {
			heights = append(heights, client.pinnedHeight)
		}
	}
	return heights
}

// compactLog starts a new segment with a summary once the log has grown enough, and removes the blocks up to height.
func (n *Node) compactLog(height uint64) error {
	if n.log.segmentBytes >= n.config.Tuning.SegmentBytes {
		if err := n.log.records.Rotate(); err != nil {
			return err
		}
		n.log.segmentBytes = 0
		if err := n.writeSummary(); err != nil {
			return err
		}
		for _, evidence := range n.evidence {
			if err := n.log.appendEvidence(evidence); err != nil {
				return err
			}
		}
	}
	return n.log.removeThrough(height)
}

// restoreSnapshots loads the list of snapshots, and installs the newest.
func (n *Node) restoreSnapshots() error {
	store := &n.snapshots
	if err := storage.CreateDirectory(store.fs, store.directory); err != nil {
		return err
	}
	heights, unfinished, err := store.listFiles()
	if err != nil {
		return err
	}
	for index, height := range heights {
		if index == len(heights)-1 {
			info, state, err := store.readFile(height, n.config.Application)
			if err != nil {
				return err
			}
			store.stored = append(store.stored, info)
			if err := n.installSnapshot(info, state); err != nil {
				return err
			}
		} else if info, _, err := store.readFile(height, nil); err == nil {
			store.stored = append(store.stored, info)
		} else {
			unfinished = append(unfinished, store.fs.PathBase(store.getPath(height)))
		}
	}
	// Each removal syncs the directory. So must a start: the last process may have ended between a rename and its sync.
	for _, name := range append(unfinished, storage.TemporarySuffix) {
		if err := storage.RemoveFile(store.fs, store.fs.PathJoin(store.directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// installSnapshot makes a durable snapshot the committed state.
func (n *Node) installSnapshot(info *snapshotInfo, state consensus.State) error {
	checkpoint, proof := info.checkpoint, info.offer.Proof
	managers, err := n.trust.GetManagers(checkpoint.Epoch)
	if err != nil {
		return fmt.Errorf("%w: the snapshot is newer than the key directory: %w", storage.ErrDamaged, err)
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
	n.core.Receive(n.now, consensus.FromLog, &api.PeerMessage{Epoch: checkpoint.Epoch, Commit: proof.GetCertificate()})
	n.snapshots.chainWeight, n.snapshots.queued = info.offer.Manifest.ChainWeight, nil
	n.log.forgetUncommitted(checkpoint)
	return nil
}
