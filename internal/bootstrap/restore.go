package bootstrap

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

// extractedSnapshotFile holds a backup's snapshot in the key directory while a manager is initialized.
const extractedSnapshotFile = "backup-snapshot.tmp"

// VerifyBackup is client.VerifyBackup of the file at path.
func VerifyBackup(path string, snapshot io.Writer) (*client.BackupInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := client.VerifyBackup(file, snapshot)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return info, nil
}

// CreateRestoredCluster defines a new cluster of managers that starts from backup, with the old cluster's recovery key
// and with admin as an administrator. It writes the administrator's files to directory and returns the new
// configuration. If directory already holds that cluster, it returns the existing configuration.
func CreateRestoredCluster(directory string, admin client.Config, backup *client.BackupInfo, managers []*api.Manager) (client.Config, error) {
	configPath := filepath.Join(directory, AdminConfigFile)
	existing, err := client.LoadConfig(configPath)
	if err == nil {
		genesis := existing.Trust.Genesis()
		if !bytes.Equal(genesis.RestoredSnapshotDigest, backup.Digest[:]) || !slices.EqualFunc(genesis.Managers.Managers, managers, (*api.Manager).EqualVT) {
			return client.Config{}, fmt.Errorf("%s belongs to another cluster and is not overwritten", configPath)
		}
		return existing, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return client.Config{}, err
	}
	adminKey := admin.Key.Public()
	administrator := &api.Administrator{Name: admin.Name, Key: adminKey[:]}
	trust, err := NewTrust(managers, administrator, backup.Trust.Genesis().RecoveryKey, backup.Digest[:])
	if err != nil {
		return client.Config{}, err
	}
	if err := PrepareDirectory(directory, TrustFile); err != nil {
		return client.Config{}, err
	}
	if err := saveAdminFiles(directory, admin.Name, admin.Key, trust); err != nil {
		return client.Config{}, err
	}
	return client.LoadConfig(configPath)
}

// extractSnapshot checks that backupPath is the backup that the genesis of trust names, or empty if it names none,
// and copies its snapshot to snapshotPath.
func extractSnapshot(backupPath, snapshotPath string, trust *certificate.Trust) error {
	expected := trust.Genesis().RestoredSnapshotDigest
	if backupPath == "" {
		if len(expected) > 0 {
			return fmt.Errorf("cluster %s is restored from a backup, so each manager needs the backup file", trust.ClusterID())
		}
		return nil
	}
	snapshot, err := os.OpenFile(snapshotPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	info, err := VerifyBackup(backupPath, snapshot)
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	if !bytes.Equal(info.Digest[:], expected) {
		return fmt.Errorf("cluster %s does not start from the backup %s", trust.ClusterID(), backupPath)
	}
	return nil
}
