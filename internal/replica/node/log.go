package node

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
)

const logFormatVersion = 1

// blockLocation locates the record of a block.
type blockLocation struct {
	epoch, view, height uint64
	position            storage.Position
	payloadBytes        int
	// commit locates the certificate of a final block. It is zero if the block became final through a descendant.
	commit storage.Position
}

func (l *blockLocation) isCertified() bool { return l.commit != storage.Position{} }

// blockLog is the log with its high-water mark and an index of its blocks.
type blockLog struct {
	records *storage.Log
	mark    *storage.Mark
	// marked is the value in mark.
	marked   highWaterMark
	sequence uint64
	buffer   []byte

	uncommitted map[certificate.Hash]blockLocation
	// final is a gapless part of the chain that ends at the committed block. It starts after a certified block or a
	// snapshot. Its elements never change, so background jobs may read a subslice.
	final []blockLocation

	// summaryPosition is that of the newest summary.
	summaryPosition storage.Position
	firstSegment    uint64
	segmentBytes    int
}

func (l *blockLog) close() error {
	var err error
	if l.records != nil {
		err = l.records.Close()
	}
	if l.mark != nil {
		err = errors.Join(err, l.mark.Close())
	}
	return err
}

func (l *blockLog) appendRecord(record *api.LogRecord) (storage.Position, error) {
	l.buffer = api.AppendEncoded(l.buffer[:0], record)
	l.segmentBytes += len(l.buffer)
	position, err := l.records.Append(l.buffer)
	if err == nil && record.Block != nil {
		_, _, err = l.indexBlock(position, record.Block)
	}
	return position, err
}

func (l *blockLog) appendBlock(block *api.Block) error {
	_, err := l.appendRecord(&api.LogRecord{Block: block})
	return err
}

func (l *blockLog) indexBlock(position storage.Position, block *api.Block) (certificate.Hash, blockLocation, error) {
	header, err := certificate.DecodeHeader(block.Header.GetHeader())
	if err != nil {
		return certificate.Hash{}, blockLocation{}, err
	}
	hash := certificate.HashHeader(block.Header.Header)
	l.uncommitted[hash] = blockLocation{
		epoch: header.Epoch, view: header.View, height: header.Height, position: position, payloadBytes: len(block.Payload),
	}
	return hash, l.uncommitted[hash], nil
}

// appendCommit does not sync: the votes are durable, so a lost certificate forms again.
func (l *blockLog) appendCommit(commits []consensus.Committed) error {
	last := &commits[len(commits)-1]
	record := &api.CommitRecord{Certificate: last.Proof.Certificate}
	for index := range commits {
		record.BlockHashes = append(record.BlockHashes, commits[index].Checkpoint.BlockHash[:])
	}
	position, err := l.appendRecord(&api.LogRecord{Commit: record})
	if err == nil {
		l.indexCommit(position, record, last.Checkpoint)
	}
	return err
}

// indexCommit moves the blocks of record to l.final, which restarts after a gap.
func (l *blockLog) indexCommit(position storage.Position, record *api.CommitRecord, certified certificate.Checkpoint) {
	for index, hash := range record.BlockHashes {
		location, found := l.uncommitted[certificate.Hash(hash)]
		if !found {
			l.final = nil
			break
		}
		if len(l.final) > 0 && location.height > l.final[len(l.final)-1].height+1 {
			l.final = nil
		}
		if index == len(record.BlockHashes)-1 {
			location.commit = position
		}
		l.final = append(l.final, location)
	}
	l.forgetUncommitted(certified)
}

// forgetUncommitted drops the blocks that can no longer commit after committed.
func (l *blockLog) forgetUncommitted(committed certificate.Checkpoint) {
	maps.DeleteFunc(l.uncommitted, func(_ certificate.Hash, location blockLocation) bool {
		return location.epoch < committed.Epoch || location.epoch == committed.Epoch && (location.view <= committed.View || committed.EndsEpoch())
	})
}

// listFinalAbove returns the indexed blocks above height.
func (l *blockLog) listFinalAbove(height uint64) []blockLocation {
	index, _ := slices.BinarySearchFunc(l.final, height, func(location blockLocation, height uint64) int {
		return cmp.Or(cmp.Compare(location.height, height), -1)
	})
	return l.final[index:]
}

func (l *blockLog) appendEvidence(evidence *api.Evidence) error {
	_, err := l.appendRecord(&api.LogRecord{Evidence: evidence})
	return err
}

// syncSigningRecord syncs record, together with the block that it proposes unless that is nil.
func (l *blockLog) syncSigningRecord(record *api.SigningRecord, proposed *api.Block) error {
	record.FormatVersion, record.Sequence = logFormatVersion, l.sequence
	position, err := l.appendRecord(&api.LogRecord{Signing: record, Block: proposed})
	if err != nil {
		return err
	}
	if len(record.ClusterId) != 0 {
		l.summaryPosition = position
	}
	return l.records.Sync()
}

// storeSignatures syncs the log and then the mark. In the other order, a power loss would make a sound log look stale.
func (l *blockLog) storeSignatures(record *api.SigningRecord, proposed *api.Block) error {
	l.sequence++
	if err := l.syncSigningRecord(record, proposed); err != nil {
		return err
	}
	return l.raiseMark(record)
}

// removeThrough removes the segments that hold only blocks up to height and records before the newest summary.
// It keeps all the blocks of one certificate together.
func (l *blockLog) removeThrough(height uint64) error {
	removedCount := len(l.final) - len(l.listFinalAbove(height))
	for removedCount > 0 && !l.final[removedCount-1].isCertified() {
		removedCount--
	}
	l.final = slices.Clone(l.final[removedCount:])
	firstSegment := l.summaryPosition.Segment
	for index := range l.final {
		firstSegment = min(firstSegment, l.final[index].position.Segment)
	}
	for _, location := range l.uncommitted {
		firstSegment = min(firstSegment, location.position.Segment)
	}
	if firstSegment <= l.firstSegment {
		return nil
	}
	l.firstSegment = firstSegment
	return l.records.RemoveBefore(storage.Position{Segment: firstSegment})
}

// readRecord is safe beside the other methods.
func (l *blockLog) readRecord(position storage.Position) (*api.LogRecord, error) {
	encoded, err := l.records.Read(position)
	if err != nil {
		return nil, err
	}
	record := &api.LogRecord{}
	return record, record.UnmarshalVT(encoded)
}
