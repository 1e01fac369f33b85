package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// logContent is what a start finds in the log.
type logContent struct {
	// height is the one that batches reach. It starts at that of the snapshot.
	height  uint64
	batches []*finalBatch
	// uncommitted holds the blocks that no commit record has covered yet.
	uncommitted map[certificate.Hash]loggedBlock
	// journalSequence is the highest one of this manager's journal that the log has seen.
	journalSequence uint64
	// unnamedJournalSequence is the same for the records without a manager name, if they are the last of the log.
	unnamedJournalSequence uint64
	// damage is nil unless a part of the log is unreadable, or does not follow the snapshot.
	damage   error
	version1 version1Content
}

type loggedBlock struct {
	block    *peerpb.Block
	position Position
	location blockLocation
}

// finalBatch is a verified commit certificate followed by its blocks, newest first.
type finalBatch struct {
	checkpoint certificate.Checkpoint
	entries    []*peerpb.SyncEntry
	// firstHeight is that of the oldest block.
	firstHeight uint64
	// payloadBytes is set only for a batch from a peer.
	payloadBytes int
}

// readLog opens the log and indexes it. A log that is empty or damaged is left closed.
func (n *Node) readLog(snapshotHeight uint64) (*logContent, error) {
	content := &logContent{height: snapshotHeight, uncommitted: map[certificate.Hash]loggedBlock{}}
	records, err := storage.OpenLog(n.config.FS, GetLogDirectory(n.config.DataDirectory),
		func(position storage.Position, encoded []byte) error { return n.readRecord(content, position, encoded) })
	switch {
	case errors.Is(err, storage.ErrDamaged):
		content.damage = err
	case errors.Is(err, storage.ErrEmpty):
	case err != nil:
		return nil, err
	case content.damage != nil:
		return content, records.Close()
	default:
		n.log.records = records
	}
	return content, nil
}

func (n *Node) readRecord(content *logContent, position storage.Position, encoded []byte) error {
	record, err := decodeLogRecord(encoded)
	if err != nil {
		return err
	}
	n.log.segmentBytes += len(encoded)
	isConsumed, err := content.version1.readRecord(n.trust.ClusterID(), record)
	if err != nil || isConsumed {
		return err
	}
	switch {
	case record.Block != nil:
		header, err := certificate.DecodeHeader(record.Block.Header.GetHeader())
		content.uncommitted[certificate.HashHeader(record.Block.Header.GetHeader())] = loggedBlock{
			record.Block, newPosition(header.Epoch, header.View, header.Height), blockLocation{height: header.Height, position: position, size: len(encoded)},
		}
		return err
	case record.Commit != nil:
		return n.readCommit(content, position, record.Commit)
	case record.Evidence != nil:
		n.addEvidence(record.Evidence)
		return nil
	}
	return fmt.Errorf("the log record at offset %d is of an unknown kind", position.Offset)
}

func (n *Node) checkClusterID(stored certificate.Hash) error {
	if stored != n.trust.ClusterID() {
		return fmt.Errorf("the data directory belongs to cluster %s, and the key directory to cluster %s", stored, n.trust.ClusterID())
	}
	return nil
}

func (n *Node) readCommit(content *logContent, position storage.Position, record *peerpb.CommitRecord) error {
	checkpoint, err := certificate.DecodeCheckpoint(record.Certificate.GetCheckpoint())
	if err != nil {
		return err
	}
	if err := n.checkClusterID(checkpoint.ClusterID); err != nil {
		return err
	}
	batch := &finalBatch{checkpoint: checkpoint, entries: []*peerpb.SyncEntry{{Commit: record.Certificate}}}
	var locations []blockLocation
	for _, hash := range slices.Backward(record.BlockHashes) {
		if len(hash) != len(certificate.Hash{}) {
			return fmt.Errorf("the commit record at offset %d has a block hash of %d bytes", position.Offset, len(hash))
		}
		logged, found := content.uncommitted[certificate.Hash(hash)]
		if !found {
			// The block was in a segment that has been removed.
			locations = nil
			break
		}
		batch.entries, batch.firstHeight = append(batch.entries, &peerpb.SyncEntry{Block: logged.block}), logged.location.height
		locations = append(locations, logged.location)
	}
	if len(locations) > 0 {
		locations[0].commit = position
		slices.Reverse(locations)
		n.log.indexFinal(locations)
	}
	switch {
	case checkpoint.Height <= content.height || content.damage != nil:
	case len(locations) == 0 || batch.firstHeight > content.height+1:
		content.damage = fmt.Errorf("%w: the log has a gap between heights %d and %d", storage.ErrDamaged, content.height, checkpoint.Height)
	default:
		content.batches, content.height = append(content.batches, batch), checkpoint.Height
	}
	n.log.last = getPosition(&checkpoint)
	content.readJournalSequence(&n.journal, record)
	maps.DeleteFunc(content.uncommitted, func(_ certificate.Hash, logged loggedBlock) bool { return n.log.last.Reaches(logged.position) })
	return nil
}

// readJournalSequence ignores the sequences of other managers' journals, which a log that was copied from a peer holds.
func (c *logContent) readJournalSequence(journal *signingJournal, record *peerpb.CommitRecord) {
	if record.ManagerName == "" {
		c.unnamedJournalSequence = max(c.unnamedJournalSequence, record.JournalSequence)
		return
	}
	// The writer of record has compared the earlier ones with its own journal.
	c.unnamedJournalSequence = 0
	if !journal.isOtherManager(record.ManagerName) {
		c.journalSequence = max(c.journalSequence, record.JournalSequence)
	}
}

// feedBatch gives the core a batch, which its next Steps execute and commit.
func (n *Node) feedBatch(batch *finalBatch) {
	for _, entry := range batch.entries {
		n.core.ReceiveFinal(n.now, consensus.FromLog, entry)
	}
}

// replayBatches executes the final blocks after the snapshot.
func (n *Node) replayBatches(batches []*finalBatch) error {
	for _, batch := range batches {
		for n.feedBatch(batch); n.stepCore(); {
			continue
		}
		if errors.Is(n.failure, consensus.ErrDiverged) {
			return fmt.Errorf("this build replays the log in %s differently than the build that wrote it, and has changed nothing: "+
				"run that build again, or move the directory away to copy the state from the other managers: %w", n.config.DataDirectory, n.failure)
		}
		if n.failure != nil {
			return n.failure
		}
		if n.getCommittedHeight() < batch.checkpoint.Height {
			return fmt.Errorf("the logged blocks up to height %d do not extend the state at height %d", batch.checkpoint.Height, n.getCommittedHeight())
		}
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
