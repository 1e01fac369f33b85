package bootstrap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/client"
)

func TestInterruptedCreationOfAClusterCanBeRepeated(t *testing.T) {
	for undoneStepCount := 1; undoneStepCount <= 4; undoneStepCount++ {
		cluster, directory := createTestCluster(t)
		t.Chdir(directory)
		// These renames undo the steps of CreateCluster, the last one first.
		for _, names := range [][2]string{
			{AdminConfigFile, "admin.yaml.staged"}, {RecoveryKeyFile, stagedRecoveryKeyFile}, {TrustFile, "unwritten"}, {"admin.yaml.staged", "unwritten"},
		}[:undoneStepCount] {
			require.NoError(t, os.Rename(names[0], names[1]))
		}
		managers, hasTrustFile := cluster.Trust.Genesis().Managers.Managers, undoneStepCount < 3
		if hasTrustFile {
			_, err := CreateCluster(directory, "other", managers)
			require.ErrorContains(t, err, "not overwritten")
		}
		trust, err := CreateCluster(directory, DefaultAdminName, managers)
		require.NoError(t, err)
		require.Equal(t, hasTrustFile, trust.ClusterID() == cluster.Trust.ClusterID())
		config, err := client.LoadConfig(AdminConfigFile)
		require.NoError(t, err)
		require.Equal(t, trust.ClusterID(), config.Trust.ClusterID())
		_, err = LoadRecoveryKey(RecoveryKeyFile, trust)
		require.NoError(t, err)
		stagedPaths, err := filepath.Glob("*.staged")
		require.NoError(t, err)
		require.Empty(t, stagedPaths)
	}
}
