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
	"github.com/quorate/quorate/internal/state"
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

// ReadRestoreSource completes info, the result of VerifyBackup for path. It loads the backup's state, and so fails for a backup from
// which no manager could start.
func ReadRestoreSource(path string, info *client.BackupInfo) (*RestoreSource, error) {
	snapshot := bytes.NewBuffer(make([]byte, 0, info.Size))
	if current, err := VerifyBackup(path, snapshot); err != nil {
		return nil, err
	} else if current.Digest != info.Digest {
		return nil, fmt.Errorf("%s has changed since it was verified", path)
	}
	return parseRestoreSource(info, snapshot)
}

func parseRestoreSource(info *client.BackupInfo, snapshot io.Reader) (*RestoreSource, error) {
	backupState, err := state.ReadSnapshot(snapshot)
	if err != nil {
		return nil, fmt.Errorf("read the state of the backup: %w", err)
	}
	source := &RestoreSource{BackupInfo: info}
	if backupState.IsBelowLevel6() {
		source.RaisePlan = backupState.PlanRestore()
	}
	return source, nil
}

// CreateRestoredCluster defines a new cluster of managers that starts from backup, with admin as an administrator. It
// writes the administrator's files to directory and returns the new configuration. If directory already holds that
// cluster, it writes the missing files and returns that cluster's configuration.
//
// With replacesRecoveryKey it generates a recovery key, which opens none of the backup's secrets. Otherwise the old
// cluster's key stays.
func CreateRestoredCluster(
	directory string, admin client.Config, backup *RestoreSource, managers []*api.Manager, replacesRecoveryKey bool,
) (client.Config, error) {
	config, err := defineRestoredCluster(directory, admin, backup, managers, replacesRecoveryKey)
	if err != nil {
		return client.Config{}, err
	}
	return config, createSuccession(filepath.Join(directory, SuccessionFile), backup.Trust, config.Trust, admin.Key)
}

func defineRestoredCluster(
	directory string, admin client.Config, backup *RestoreSource, managers []*api.Manager, replacesRecoveryKey bool,
) (client.Config, error) {
	configPath, trustPath := filepath.Join(directory, AdminConfigFile), filepath.Join(directory, TrustFile)
	recoveryKey := backup.Trust.Genesis().RecoveryKey
	checkGenesis := func(path string, genesis *api.Genesis) error {
		if !bytes.Equal(genesis.RestoredSnapshotDigest, backup.Digest[:]) || !slices.EqualFunc(genesis.Managers.Managers, managers, (*api.Manager).EqualVT) {
			return fmt.Errorf("%s belongs to another cluster and is not overwritten", path)
		}
		if bytes.Equal(genesis.RecoveryKey, recoveryKey) == replacesRecoveryKey {
			return fmt.Errorf("%s belongs to a restore with another choice of recovery key and is not overwritten", path)
		}
		return nil
	}
	existing, err := client.LoadConfig(configPath)
	if err == nil {
		return existing, checkGenesis(configPath, existing.Trust.Genesis())
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return client.Config{}, err
	}
	trust, err := LoadTrust(trustPath)
	if err == nil {
		if err = checkGenesis(trustPath, trust.Genesis()); err == nil {
			err = completeAdminDirectory(directory, admin, trust, replacesRecoveryKey)
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		if replacesRecoveryKey {
			recoveryKey = nil
		}
		_, err = createAdminDirectory(directory, admin.Name, admin.Key, managers, recoveryKey, backup)
	}
	if err != nil {
		return client.Config{}, err
	}
	return client.LoadConfig(configPath)
}

// completeAdminDirectory writes the files that createAdminDirectory writes after TrustFile, which holds trust.
func completeAdminDirectory(directory string, admin client.Config, trust *certificate.Trust, hasNewRecoveryKey bool) error {
	publicKey := admin.Key.Public()
	if !slices.ContainsFunc(trust.Genesis().Administrators, (&api.Administrator{Name: admin.Name, Key: publicKey[:]}).EqualVT) {
		return fmt.Errorf("%s belongs to a restore by another administrator and is not overwritten", filepath.Join(directory, TrustFile))
	}
	if hasNewRecoveryKey {
		if err := commitRecoveryKey(directory, trust); err != nil {
			return err
		}
	}
	return saveAdminFiles(directory, admin.Name, admin.Key, trust)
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
