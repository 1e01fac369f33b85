package bootstrap

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/storage/keystore"
)

// CreateManagerKeys generates a manager's first keys in keyDirectory and returns its public identity.
func CreateManagerKeys(keyDirectory, name, address string) (*api.Manager, error) {
	if err := errors.Join(validateName("manager", name), validateAddress("manager", address)); err != nil {
		return nil, err
	}
	return keystore.Create(keyDirectory, name, address)
}

// InitializeManager binds one of the four first managers to the cluster of trust and creates its signing journal.
// backupPath is empty unless the cluster is restored from a backup.
//
// It succeeds once for a key directory. A second, empty journal would let the manager vote again in views in which it has
// voted. The keys are bound in the last step, so a call that fails or is killed can be repeated.
func InitializeManager(keyDirectory, dataDirectory string, trust *certificate.Trust, backupPath string) error {
	keys, err := openUnboundKeys(keyDirectory, dataDirectory)
	if err != nil {
		return err
	}
	if _, _, found := keys.FindKeys(trust.Genesis().Managers); !found || trust.Current().Epoch() != 1 {
		return fmt.Errorf("the keys in %s are not those of a first manager of cluster %s; a replacement manager uses `quorate manager join`",
			keyDirectory, trust.ClusterID())
	}
	snapshotPath := ""
	if backupPath != "" {
		snapshotPath = filepath.Join(keyDirectory, extractedSnapshotFile)
		defer os.Remove(snapshotPath)
	}
	if err := extractSnapshot(backupPath, snapshotPath, trust); err != nil {
		return err
	}
	return manager.Init(keys, trust, dataDirectory, snapshotPath)
}

// InitializeLearner binds a manager that will replace another one to the cluster of trust.
func InitializeLearner(keyDirectory, dataDirectory string, trust *certificate.Trust) error {
	keys, err := openUnboundKeys(keyDirectory, dataDirectory)
	if err != nil {
		return err
	}
	if _, _, found := keys.FindKeys(trust.Genesis().Managers); found {
		return fmt.Errorf("the keys in %s are those of a first manager of cluster %s, which uses `quorate manager init`",
			keyDirectory, trust.ClusterID())
	}
	return keys.SaveTrust(trust)
}

func openUnboundKeys(keyDirectory, dataDirectory string) (*keystore.Store, error) {
	keys, err := keystore.Open(keyDirectory)
	if err != nil {
		return nil, err
	}
	if bound, err := keys.LoadTrust(); err == nil {
		return nil, fmt.Errorf("the keys in %s already belong to cluster %s; start the manager, which catches up by itself if its data is lost",
			keyDirectory, bound.ClusterID())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := keys.DiscardStagedTrust(func() error { return manager.UndoInit(keys, dataDirectory) }); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return nil, fmt.Errorf("data directory %s holds %q, expected an empty directory", dataDirectory, entry.Name())
		}
	}
	return keys, nil
}
