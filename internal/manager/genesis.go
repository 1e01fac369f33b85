package manager

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// restoredSnapshotName is the file that holds the first state of a restored cluster. It belongs to the genesis,
// so it is in the key directory and survives the loss of the data directory.
const restoredSnapshotName = "restored-snapshot"

// Init prepares a manager of the new cluster of trust, and binds keys to that cluster in the last step.
// restoredSnapshotPath is the state snapshot that the genesis names, or empty if it names none.
// The learner of a replacement needs no Init: it starts with an empty data directory.
func Init(keys *keystore.Store, trust *certificate.Trust, dataDirectory, restoredSnapshotPath string) error {
	// This precedes StageTrust, which would let UndoInit remove a journal with votes.
	if err := replica.CheckUninitialized(keys); err != nil {
		return err
	}
	if err := keys.StageTrust(trust); err != nil {
		return err
	}
	if restoredSnapshotPath != "" {
		snapshot, err := os.ReadFile(restoredSnapshotPath)
		if err != nil {
			return err
		}
		if _, err := restoreState(trust, snapshot); err != nil {
			return fmt.Errorf("%s: %w", restoredSnapshotPath, err)
		}
		if err := storage.WriteFile(vfs.Default, filepath.Join(keys.Directory(), restoredSnapshotName), snapshot); err != nil {
			return err
		}
	} else if len(trust.Genesis().RestoredSnapshotDigest) > 0 {
		return fmt.Errorf("cluster %s is restored from a backup, but no backup was given", trust.ClusterID())
	}
	if err := replica.Init(keys, dataDirectory); err != nil {
		return err
	}
	return keys.CommitTrust()
}

// UndoInit removes the files of an Init whose trust chain was never committed, so that keys have signed nothing.
func UndoInit(keys *keystore.Store, dataDirectory string) error {
	if err := storage.RemoveFile(vfs.Default, filepath.Join(keys.Directory(), restoredSnapshotName)); err != nil {
		return err
	}
	return replica.UndoInit(keys, dataDirectory)
}

func restoreState(trust *certificate.Trust, snapshot []byte) (*state.State, error) {
	if digest, expected := sha256.Sum256(snapshot), trust.Genesis().RestoredSnapshotDigest; !bytes.Equal(digest[:], expected) {
		return nil, fmt.Errorf("snapshot has digest %x, but the genesis names %x", digest, expected)
	}
	return state.Restore(trust, bytes.NewReader(snapshot))
}

func (m *Manager) loadGenesisState() (*state.State, error) {
	trust, err := m.keys.LoadTrust()
	if err != nil {
		return nil, err
	}
	if len(trust.Genesis().RestoredSnapshotDigest) == 0 {
		return state.New(trust)
	}
	snapshot, err := storage.ReadFile(vfs.Default, filepath.Join(m.config.KeyDirectory, restoredSnapshotName))
	if err != nil {
		return nil, err
	}
	return restoreState(trust, snapshot)
}
