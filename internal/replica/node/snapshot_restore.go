package node

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
)

// A snapshot is damaged if its file fails a checksum, and unreadable if the file is intact but does not decode to the certified
// state. The latter is a bug, which the peers' snapshots probably share and another release may not have. An unreadable file
// therefore stays where it is until the manager has a newer state that it can read.

var errUnreadable = errors.New("the snapshot is intact, but does not load")

// restoreSnapshots installs the newest usable snapshot, or else the genesis. It returns the paths of the damaged ones.
func (n *Node) restoreSnapshots() (damagedPaths []string, err error) {
	store := &n.snapshots
	heights, _, err := store.listFiles()
	if err != nil || n.config.ReplaceState {
		return nil, err
	}
	for _, height := range slices.Backward(heights) {
		switch err := n.restoreSnapshot(height); {
		case errors.Is(err, storage.ErrDamaged):
			n.config.Logger.Warn("a snapshot is unusable", "height", height, "error", err)
			damagedPaths = append(damagedPaths, store.getPath(height))
		case errors.Is(err, errUnreadable):
			n.config.Logger.Error("a snapshot is unreadable, so the replica uses an older one or a peer's", "height", height, "error", err)
			store.unreadableHeights = append(store.unreadableHeights, height)
		case err != nil:
			return nil, err
		}
	}
	switch {
	case n.core != nil:
	case len(store.unreadableHeights) > 0:
		// The log probably does not reach back to the genesis, and would be set aside for its gap.
		n.config.ReplaceState = true
	default:
		n.installGenesis()
	}
	return damagedPaths, n.failure
}

// restoreSnapshot verifies and lists a snapshot that is older than those listed. It installs the first.
func (n *Node) restoreSnapshot(height uint64) error {
	file, err := storage.OpenSnapshot(n.config.FS, n.snapshots.getPath(height))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := readOffer(file.SectionReader)
	if err != nil {
		return fmt.Errorf("snapshot at height %d: %w", height, err)
	}
	if err := n.checkClusterID(info.checkpoint.ClusterID); err != nil {
		return err
	}
	if info.checkpoint.Epoch > n.trust.Current().Epoch() {
		return fmt.Errorf("%w: its epoch %d is newer than the key directory", storage.ErrDamaged, info.checkpoint.Epoch)
	}
	if n.core != nil {
		n.snapshots.stored = slices.Insert(n.snapshots.stored, 0, info)
		return nil
	}
	state, err := decodeState(n.config.Application, info, bufio.NewReader(io.NewSectionReader(file, 0, int64(info.offer.Manifest.Size))))
	if errors.Is(err, consensus.ErrUnsupported) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	n.snapshots.stored = []*snapshotInfo{info}
	return n.installSnapshot(info, state)
}

// checkReadable returns an error if the snapshot of task would be unreadable. It holds a second copy of the state in memory.
// It is safe in a background job.
func (n *Node) checkReadable(task *snapshotTask) error {
	var content bytes.Buffer
	if err := n.config.Application.WriteSnapshot(task.state, &content); err != nil {
		return err
	}
	if _, err := decodeState(n.config.Application, task.info, &content); err != nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return nil
}

// setAsideUnreadable follows the write of a readable snapshot at height, and sets aside the unreadable files that it supersedes.
func (n *Node) setAsideUnreadable(height uint64) {
	store := &n.snapshots
	var paths []string
	store.unreadableHeights = slices.DeleteFunc(store.unreadableHeights, func(unreadable uint64) bool {
		if unreadable < height {
			paths = append(paths, store.getPath(unreadable))
		}
		return unreadable <= height
	})
	if len(paths) > 0 {
		n.runInBackground(func() func() {
			// A file that stays is found at the next start, and removed after it.
			_ = n.setAside(paths)
			return func() {}
		})
	}
}

// CountUnreadableSnapshots returns the number of snapshots that did not load at the start, and that no readable one supersedes.
func (n *Node) CountUnreadableSnapshots() int { return len(n.snapshots.unreadableHeights) }
