package bootstrap

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/manager/managertest"
)

func TestInterruptedRestoreResumes(t *testing.T) {
	cluster, _ := createTestCluster(t)
	admin, err := client.LoadConfig(cluster.AdminConfigPath)
	require.NoError(t, err)
	backup, managers := &RestoreSource{BackupInfo: &client.BackupInfo{Trust: cluster.Trust}}, cluster.Trust.Genesis().Managers.Managers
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

			_, err = CreateRestoredCluster(directory, admin, &RestoreSource{BackupInfo: &client.BackupInfo{Trust: cluster.Trust}}, managers, test.replacesKey)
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

// Release 0.5.0 refuses a genesis with the format version 4.
func TestOnlyARestoreThatRaisesTheLevelHasANewGenesisVersion(t *testing.T) {
	cluster, _ := createTestCluster(t)
	admin, err := client.LoadConfig(cluster.AdminConfigPath)
	require.NoError(t, err)
	volumes := []*api.Mount{{Source: "data", Target: "/data"}}
	for name, test := range map[string]struct {
		level           uint32
		mounts          []*api.Mount
		expectedVersion uint32
	}{
		"level 2 with a volume": {2, volumes, 4}, "level 3 with a volume": {3, volumes, 4},
		"level 3 without volumes": {3, nil, 4}, "level 4 with a volume": {4, volumes, 4}, "level 5 with a volume": {5, volumes, 4},
		"level 6 with a volume": {6, volumes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			chain := managertest.NewChainAtLevel(t, test.level)
			service := &api.ServiceSpec{Name: "db", Task: &api.TaskSpec{
				Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Image: "db", UnresolvedImage: true, Container: &api.ContainerSpec{Mounts: test.mounts},
			}}
			chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: service}}})
			var snapshot bytes.Buffer
			require.NoError(t, chain.State.WriteSnapshot(&snapshot))
			source, err := parseRestoreSource(&client.BackupInfo{Trust: cluster.Trust}, &snapshot)
			require.NoError(t, err)
			config, err := CreateRestoredCluster(t.TempDir(), admin, source, cluster.Trust.Genesis().Managers.Managers, false)
			require.NoError(t, err)
			require.Equal(t, test.expectedVersion, config.Trust.Genesis().FormatVersion)
		})
	}
}
