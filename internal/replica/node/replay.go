package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
)

// logContent is what a log holds beyond the newest snapshot.
type logContent struct {
	snapshotHeight uint64
	blocks         map[certificate.Hash]*api.Block
	batches        []finalBatch
	// signing starts with the newest summary.
	signing []*api.SigningRecord
}

// finalBatch is a commit certificate followed by its blocks, newest first.
type finalBatch struct {
	height  uint64
	entries []*api.SyncEntry
}

// restoreFromDisk loads the newest snapshot, executes the final blocks after it, and restores the manager's own
// signatures with the blocks that they need.
func (n *Node) restoreFromDisk() error {
	content := &logContent{blocks: map[certificate.Hash]*api.Block{}}
	var err error
	if content.snapshotHeight, err = n.snapshots.findNewestFile(); err != nil {
		return err
	}
	n.log.records, err = storage.OpenLog(n.config.FS, GetLogDirectory(n.config.FS, n.config.DataDirectory),
		func(position storage.Position, encoded []byte) error { return n.readRecord(content, position, encoded) })
	if err != nil {
		return err
	}
	if len(content.signing) == 0 || content.signing[0].BaseHeight > content.snapshotHeight {
		return fmt.Errorf("%w: the start of the log, or the snapshot that replaces it, is missing", storage.ErrDamaged)
	}
	mark, err := n.openMark()
	if err != nil {
		return err
	}
	if err := n.restoreState(content); err != nil {
		return err
	}
	last := content.signing[len(content.signing)-1]
	if n.core == nil && last.History != nil {
		return errors.New("the log has signatures, but the genesis state that it starts from is unavailable")
	}
	if epoch := last.History.GetEpoch(); n.core != nil && epoch > n.core.Managers().Epoch() {
		return fmt.Errorf("%w: the log has signatures of epoch %d, but not its start", storage.ErrDamaged, epoch)
	}
	n.recovery.rejoinEpoch, n.log.sequence = last.RejoinEpoch, max(last.Sequence, mark.sequence)
	if mark.sequence > last.Sequence {
		return n.beginRejoin(mark.epoch, fmt.Sprintf("the log ends at signing record %d, and the high-water mark is %d", last.Sequence, mark.sequence))
	}
	if mark.sequence < last.Sequence && last.History != nil {
		// The signatures of the last record are about to be sent for the first time.
		return n.log.raiseMark(last)
	}
	return nil
}

func (n *Node) readRecord(content *logContent, position storage.Position, encoded []byte) error {
	record := &api.LogRecord{}
	if err := record.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("log record: %w", err)
	}
	n.log.segmentBytes += len(encoded)
	if record.Block != nil {
		hash, location, err := n.log.indexBlock(position, record.Block)
		if location.height > content.snapshotHeight {
			content.blocks[hash] = record.Block
		}
		if err != nil || record.Signing == nil {
			return err
		}
	}
	switch {
	case record.Commit != nil:
		return n.readCommit(content, position, record.Commit)
	case record.Signing != nil:
		return n.readSigningRecord(content, position, record.Signing)
	case record.Evidence != nil:
		n.addEvidence(record.Evidence)
		return nil
	}
	return fmt.Errorf("the log record at offset %d is of an unknown kind", position.Offset)
}

func (n *Node) readCommit(content *logContent, position storage.Position, record *api.CommitRecord) error {
	checkpoint, err := certificate.DecodeCheckpoint(record.Certificate.GetCheckpoint())
	if err != nil {
		return err
	}
	batch := finalBatch{height: checkpoint.Height, entries: []*api.SyncEntry{{Commit: record.Certificate}}}
	for _, hash := range slices.Backward(record.BlockHashes) {
		if len(hash) != len(certificate.Hash{}) {
			return fmt.Errorf("the commit record at offset %d has a block hash of %d bytes", position.Offset, len(hash))
		}
		batch.entries = append(batch.entries, &api.SyncEntry{Block: content.blocks[certificate.Hash(hash)]})
	}
	if checkpoint.Height > content.snapshotHeight {
		content.batches = append(content.batches, batch)
	}
	n.log.indexCommit(position, record, checkpoint)
	maps.DeleteFunc(content.blocks, func(hash certificate.Hash, _ *api.Block) bool {
		_, isUncommitted := n.log.uncommitted[hash]
		return !isUncommitted
	})
	return nil
}

func (n *Node) readSigningRecord(content *logContent, position storage.Position, record *api.SigningRecord) error {
	if record.FormatVersion != logFormatVersion {
		return fmt.Errorf("the log has format version %d, expected %d", record.FormatVersion, logFormatVersion)
	}
	n.recovery.loggedEpoch = max(n.recovery.loggedEpoch, record.RejoinEpoch, record.History.GetEpoch())
	clusterID := n.trust.ClusterID()
	switch {
	case bytes.Equal(record.ClusterId, clusterID[:]):
		content.signing, n.log.summaryPosition = []*api.SigningRecord{record}, position
	case len(record.ClusterId) != 0:
		return fmt.Errorf("the data directory belongs to cluster %x, and the key directory to cluster %s", record.ClusterId, clusterID)
	case len(content.signing) > 0:
		content.signing = append(content.signing, record)
	}
	return nil
}

func (n *Node) restoreState(content *logContent) error {
	if content.snapshotHeight == 0 {
		n.installGenesis()
	}
	if err := n.restoreSnapshots(); err != nil {
		return err
	}
	for _, batch := range content.batches {
		if n.core == nil {
			return fmt.Errorf("%w: the state that the log starts from is missing", storage.ErrDamaged)
		}
		for _, entry := range batch.entries {
			n.core.ReceiveFinal(n.now, consensus.FromLog, entry)
		}
		for n.stepCore() {
			continue
		}
		if n.failure != nil {
			return n.failure
		}
		if n.getCommittedHeight() != batch.height {
			return fmt.Errorf("%w: the log has a gap between heights %d and %d", storage.ErrDamaged, n.getCommittedHeight(), batch.height)
		}
	}
	if final := n.log.final; len(final) > 0 && final[len(final)-1].height != n.getCommittedHeight() {
		n.log.final = nil
	}
	if n.core == nil {
		return nil
	}
	for _, record := range content.signing {
		n.core.RestoreSignatures(n.now, record)
	}
	for _, hash := range slices.SortedFunc(maps.Keys(content.blocks), func(first, second certificate.Hash) int {
		return n.log.uncommitted[first].position.Compare(n.log.uncommitted[second].position)
	}) {
		n.core.Receive(n.now, consensus.FromLog, &api.PeerMessage{Epoch: n.log.uncommitted[hash].epoch, Block: content.blocks[hash]})
	}
	return nil
}

// installGenesis starts from height 0. Without the genesis state, the manager waits for a peer's snapshot.
func (n *Node) installGenesis() {
	state, err := n.config.Application.GetGenesisState()
	if err != nil {
		n.config.Logger.Warn("the genesis state is unavailable, so the replica needs a peer's snapshot", "error", err)
		return
	}
	managers, err := n.trust.GetManagers(1)
	if n.stopOnError(err) {
		return
	}
	checkpoint := certificate.Checkpoint{ClusterID: managers.ClusterID(), Epoch: 1}
	n.config.Application.Install(state, nil, checkpoint)
	n.startCore(managers, consensus.Root{Checkpoint: checkpoint, State: state})
}
