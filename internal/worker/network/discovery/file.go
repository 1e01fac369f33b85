package discovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/guard"
)

const (
	fileVersion = 1
	// maxAppendedRecords bounds the time of Load, since the verification of each proof reads the previous copy.
	maxAppendedRecords = 128
)

// storedRecord is one line of the file. The first has all copies. The proofs of a later one refer to the earlier copies.
type storedRecord struct {
	FormatVersion int              `json:"format_version"`
	ClusterID     certificate.Hash `json:"cluster_id"`
	Newest        guard.Position   `json:"newest"`
	Copies        []storedCopy     `json:"copies"`
}

type storedCopy struct {
	Selection directory.Selection `json:"selection"`
	Position  guard.Position      `json:"position"`
	RootHash  certificate.Hash    `json:"root_hash"`
	Proof     []byte              `json:"proof"`
}

// Save makes the copies, which are of the cluster with clusterID, durable in the file at path. It appends the proofs
// since its last call, and replaces the file once those have doubled its size.
func (m *Mirror) Save(path string, clusterID certificate.Hash) error {
	record := storedRecord{FormatVersion: fileVersion, ClusterID: clusterID, Newest: m.newest, Copies: m.unsavedCopies}
	m.unsavedCopies = nil
	if m.appendBudgetBytes > 0 {
		byteCount, err := appendRecord(path, record)
		if err == nil {
			m.appendBudgetBytes -= max(byteCount, m.firstRecordBytes/maxAppendedRecords)
			return nil
		}
		// The replacement also removes a partial record.
	}
	m.appendBudgetBytes, record.Copies = 0, nil
	for selection, held := range m.subscriptions {
		if held.root != nil {
			proof := directory.Query{Selection: selection, WorkerKey: m.workerKey}.Prove(held.root, 0)
			record.Copies = append(record.Copies, storedCopy{selection, held.position, held.root.GetHash(), proof})
		}
	}
	line, err := encodeRecord(record)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, line, 0o600); err != nil {
		return err
	}
	m.firstRecordBytes, m.appendBudgetBytes = len(line), len(line)
	return nil
}

func encodeRecord(record storedRecord) ([]byte, error) {
	encoded, err := json.Marshal(record)
	return append(encoded, '\n'), err
}

func appendRecord(path string, record storedRecord) (byteCount int, _ error) {
	line, err := encodeRecord(record)
	if err != nil {
		return 0, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return 0, err
	}
	byteCount, err = file.Write(line)
	return byteCount, errors.Join(err, file.Sync(), file.Close())
}

// Load adds the copies in the file at path. After a restore, the file is of another cluster than clusterID. Its copies
// then serve until the first update, whatever that one's position.
func (m *Mirror) Load(path string, clusterID certificate.Hash) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines := bytes.Split(bytes.TrimSuffix(content, []byte("\n")), []byte("\n"))
	for index, line := range lines {
		var record storedRecord
		err := json.Unmarshal(line, &record)
		if err != nil && index > 0 && index == len(lines)-1 {
			// A crash has interrupted this append, so its copies were never in use.
			return nil
		}
		if err == nil {
			err = m.applyRecord(record, clusterID)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return nil
}

func (m *Mirror) applyRecord(record storedRecord, clusterID certificate.Hash) error {
	if record.FormatVersion != fileVersion {
		return fmt.Errorf("format version is %d, expected %d", record.FormatVersion, fileVersion)
	}
	if record.ClusterID == clusterID {
		m.newest = record.Newest
	}
	for _, entry := range record.Copies {
		previous := cmp.Or(m.subscriptions[entry.Selection], &subscription{})
		query := directory.Query{Selection: entry.Selection, WorkerKey: m.workerKey}
		root, err := query.Verify(entry.RootHash, entry.Proof, previous.root)
		if err != nil {
			return err
		}
		held := &subscription{root: root}
		if record.ClusterID == clusterID {
			held.position = entry.Position
		}
		m.subscriptions[entry.Selection] = held
	}
	return nil
}
