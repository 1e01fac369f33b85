package node

// This file migrates from format version 1, in which the log also holds the signing records and the uncommitted
// blocks, and a high-water mark in the key directory exposes a stale log.
//
// The migration copies both to a new journal, and then retires the mark. Until then nothing has been signed or written
// to the log, so a crash only repeats the migration. A release of format version 1 refuses a retired mark before it
// signs or discards anything.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A mark of version 1 is: version (1) | epoch (8) | sequence (8) | view (8). A retired mark is only its version.
const (
	version1MarkSize   = 25
	retiredMarkVersion = 2
)

// highWaterMark is the zero value if the mark is missing or damaged.
type highWaterMark struct {
	isRetired, isVersion1 bool
	// sequence counts the signing records that may have left the process.
	sequence uint64
}

// isAuthoritative reports whether the mark and the log say what was signed, given the error of opening the journal.
func (m highWaterMark) isAuthoritative(journalError error) bool {
	return m.isVersion1 || !m.isRetired && errors.Is(journalError, storage.ErrEmpty)
}

func getMarkPath(keyDirectory string) string { return filepath.Join(keyDirectory, "mark") }

func readMark(fs vfs.FS, keyDirectory string) (highWaterMark, error) {
	file, err := storage.OpenMark(fs, getMarkPath(keyDirectory))
	if errors.Is(err, storage.ErrDamaged) {
		return highWaterMark{}, storage.RemoveFile(fs, getMarkPath(keyDirectory))
	} else if err != nil {
		return highWaterMark{}, err
	}
	defer file.Close()
	switch value := file.Load(); {
	case len(value) == 0:
		return highWaterMark{}, nil
	case value[0] == retiredMarkVersion:
		return highWaterMark{isRetired: true}, nil
	case value[0] == 1 && len(value) == version1MarkSize:
		return highWaterMark{isVersion1: true, sequence: binary.BigEndian.Uint64(value[9:])}, nil
	default:
		return highWaterMark{}, fmt.Errorf("the key directory has format version %d, expected at most %d", value[0], retiredMarkVersion)
	}
}

func retireMark(fs vfs.FS, keyDirectory string) error {
	file, err := storage.OpenMark(fs, getMarkPath(keyDirectory))
	if err != nil {
		return err
	}
	return errors.Join(file.Store([]byte{retiredMarkVersion}), file.Close())
}

// version1Content holds the signing records of a log, from the newest summary on, and its last certificate.
type version1Content struct {
	records []*peerpb.SigningRecord
	commit  *api.CommitCertificate
}

// convertVersion1Commit moves a commit of format version 1 to the current field.
func convertVersion1Commit(record *peerpb.LogRecord) {
	record.Commit = cmp.Or(record.Commit, record.Version1Commit)
}

// readRecord takes what the migration needs from record, and reports whether that holds nothing else.
func (c *version1Content) readRecord(clusterID certificate.Hash, record *peerpb.LogRecord) (isConsumed bool, err error) {
	if record.Commit != nil {
		c.commit = record.Commit.Certificate
	}
	if record.Version1Signing == nil {
		return false, nil
	}
	return record.Block == nil, c.readSigningRecord(clusterID, record.Version1Signing)
}

func (c *version1Content) readSigningRecord(clusterID certificate.Hash, record *peerpb.SigningRecord) error {
	switch {
	case record.FormatVersion != 1:
		return fmt.Errorf("a signing record in the log has format version %d, expected 1", record.FormatVersion)
	case bytes.Equal(record.ClusterId, clusterID[:]):
		c.records = []*peerpb.SigningRecord{record}
	case len(record.ClusterId) != 0:
		return fmt.Errorf("the data directory belongs to cluster %.32x, and the key directory to cluster %s", record.ClusterId, clusterID)
	case len(c.records) > 0:
		c.records = append(c.records, record)
	}
	return nil
}

// adoptVersion1 replaces the journal's restored content with the signatures in the log. It returns why some may be
// missing, or nil.
func (j *signingJournal) adoptVersion1(content *logContent, mark highWaterMark) (loss error) {
	records := content.version1.records
	j.restoredBlocks, j.restoredRecords = nil, nil
	if len(records) == 0 || content.journalSequence != 0 || content.unnamedJournalSequence != 0 {
		return errors.New("neither the key directory nor the log has the manager's signatures")
	}
	last := records[len(records)-1]
	j.rejoinEpoch = last.RejoinEpoch
	// The records omit the votes of committed views, so the journal must keep the manager out of those views.
	if checkpoint, err := certificate.DecodeCheckpoint(content.version1.commit.GetCheckpoint()); err == nil && checkpoint.Epoch == last.History.GetEpoch() {
		last.Commit = content.version1.commit
	}
	j.restoredRecords = slices.DeleteFunc(records, func(record *peerpb.SigningRecord) bool { return record.History == nil })
	for _, logged := range slices.SortedFunc(maps.Values(content.uncommitted), func(first, second loggedBlock) int {
		return first.location.position.Compare(second.location.position)
	}) {
		j.restoredBlocks = append(j.restoredBlocks, logged.block)
	}
	if mark.sequence > last.Sequence {
		return fmt.Errorf("the log ends at signing record %d, and the high-water mark is %d", last.Sequence, mark.sequence)
	}
	return content.damage
}
