package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupReplacesOnlyABackup(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.appendState("web") })
		c, directory := f.dial(), t.TempDir()
		backupPath, keyPath, linkPath := filepath.Join(directory, "backup"), filepath.Join(directory, "recovery.key"), filepath.Join(directory, "link")
		for range 2 {
			_, err := c.CreateBackup(t.Context(), backupPath)
			require.NoError(t, err)
		}
		require.NoError(t, os.WriteFile(keyPath, []byte("key"), 0o600))
		require.NoError(t, os.Symlink(backupPath, linkPath))
		for _, path := range []string{keyPath, linkPath, directory} {
			_, err := c.CreateBackup(t.Context(), path)
			require.ErrorContains(t, err, "exists and is not a")
		}
		content, err := os.ReadFile(keyPath)
		require.NoError(t, err)
		require.Equal(t, "key", string(content))
	})
}
