package bootstrap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

func TestInterruptedRestoreResumes(t *testing.T) {
	cluster, _ := createTestCluster(t)
	admin, err := client.LoadConfig(cluster.AdminConfigPath)
	require.NoError(t, err)
	backup, managers := &client.BackupInfo{Trust: cluster.Trust}, cluster.Trust.Genesis().Managers.Managers
	backup.Digest[0] = 1
	for name, test := range map[string]struct{ replacesKey, isKeyStaged bool }{
		"old recovery key": {}, "new recovery key": {true, false}, "staged recovery key": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			keyPath := filepath.Join(directory, RecoveryKeyFile)
			first, err := CreateRestoredCluster(directory, admin, backup, managers, test.replacesKey)
			require.NoError(t, err)
			require.NoError(t, os.Remove(filepath.Join(directory, AdminConfigFile)))
			require.NoError(t, os.Remove(filepath.Join(directory, SuccessionFile)))
			if test.isKeyStaged {
				require.NoError(t, os.Rename(keyPath, keyPath+".staged"))
			}

			_, err = CreateRestoredCluster(directory, admin, &client.BackupInfo{Trust: cluster.Trust}, managers, test.replacesKey)
			requireError(t, err, "another cluster")
			_, err = CreateRestoredCluster(directory, admin, backup, managers, !test.replacesKey)
			requireError(t, err, "another choice of recovery key")
			_, err = CreateRestoredCluster(directory, client.Config{Name: admin.Name, Key: certificate.GenerateKey()}, backup, managers, test.replacesKey)
			requireError(t, err, "another administrator")

			second, err := CreateRestoredCluster(directory, admin, backup, managers, test.replacesKey)
			require.NoError(t, err)
			require.Equal(t, first.Trust.ClusterID(), second.Trust.ClusterID())
			require.FileExists(t, filepath.Join(directory, SuccessionFile))
			if test.replacesKey {
				_, err = LoadRecoveryKey(keyPath, second.Trust)
				require.NoError(t, err)
			}
		})
	}
}
