package discovery

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/guard"
)

const fileVersion = 1

type storedMirror struct {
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

// Encode returns the content of a file with the copies, which are of the cluster with clusterID.
func (m *Mirror) Encode(clusterID certificate.Hash) ([]byte, error) {
	stored := storedMirror{FormatVersion: fileVersion, ClusterID: clusterID, Newest: m.newest}
	for selection, held := range m.subscriptions {
		if held.root != nil {
			proof := directory.Query{Selection: selection, WorkerKey: m.workerKey}.Prove(held.root, 0)
			stored.Copies = append(stored.Copies, storedCopy{selection, held.position, held.root.GetHash(), proof})
		}
	}
	return json.Marshal(stored)
}

// Load adds the copies in the file at path. After a restore, the file is of another cluster than clusterID. Its copies
// then serve until the first update, whatever that one's position.
func (m *Mirror) Load(path string, clusterID certificate.Hash) error {
	var stored storedMirror
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil {
		return err
	}
	if stored.FormatVersion != fileVersion {
		return fmt.Errorf("format version is %d, expected %d", stored.FormatVersion, fileVersion)
	}
	m.loadedClusterID, m.loadedPosition = stored.ClusterID, stored.Newest
	if stored.ClusterID == clusterID {
		m.newest = stored.Newest
	}
	for _, entry := range stored.Copies {
		held := &subscription{}
		if held.root, err = (directory.Query{Selection: entry.Selection, WorkerKey: m.workerKey}).Verify(entry.RootHash, entry.Proof, nil); err != nil {
			return err
		}
		held.content = entry.Selection.FindContent(held.root)
		if m.subscriptions[entry.Selection] = held; stored.ClusterID == clusterID {
			held.position = entry.Position
		}
	}
	return nil
}

// HasOlderFile reports whether m was loaded from an older file than other. Of two clusters, the current one is the newer.
func (m *Mirror) HasOlderFile(other *Mirror) bool {
	if m.loadedClusterID == other.loadedClusterID {
		return m.loadedPosition.IsBefore(other.loadedPosition)
	}
	return m.newest.IsBefore(other.newest)
}
