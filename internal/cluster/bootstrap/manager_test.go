package bootstrap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

func TestFailedInitializationCanBeRepeated(t *testing.T) {
	cluster, _ := createTestCluster(t)
	keyDirectory, dataDirectory := filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "data")
	identity, err := CreateManagerKeys(keyDirectory, "first", "e.test:1")
	require.NoError(t, err)
	trust, err := CreateCluster(t.TempDir(), "admin", append([]*api.Manager{identity}, cluster.Trust.Genesis().Managers.Managers[1:]...))
	require.NoError(t, err)

	// A dangling link reads as a missing directory, which then cannot be created.
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "missing", "data"), dataDirectory))
	require.Error(t, InitializeManager(keyDirectory, dataDirectory, trust, ""))
	require.NoError(t, os.Remove(dataDirectory))
	require.NoError(t, InitializeManager(keyDirectory, dataDirectory, trust, ""))
	requireError(t, InitializeManager(keyDirectory, t.TempDir(), trust, ""), "already belong")
}

func TestInitializationResumesBeforeItsLastStep(t *testing.T) {
	cluster, _ := createTestCluster(t)
	keyDirectory := cluster.KeyDirectories[0]
	require.NoError(t, os.Rename(filepath.Join(keyDirectory, "trust"), filepath.Join(keyDirectory, "trust.staged")))
	require.NoError(t, InitializeManager(keyDirectory, cluster.DataDirectories[0], cluster.Trust, ""))

	// Keys that were bound may have voted, so they get no second journal.
	require.NoError(t, os.Remove(filepath.Join(keyDirectory, "trust")))
	for range 2 {
		require.ErrorIs(t, InitializeManager(keyDirectory, t.TempDir(), cluster.Trust, ""), os.ErrExist)
	}
}

func TestRepeatedInitializationKeepsALogWithRecords(t *testing.T) {
	cluster, _ := createTestCluster(t)
	keyDirectory, dataDirectory := cluster.KeyDirectories[0], t.TempDir()
	logDirectory := filepath.Join(dataDirectory, "replica", "log")
	log, err := storage.CreateLog(vfs.Default, logDirectory)
	require.NoError(t, err)
	_, err = log.Append([]byte("record"))
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
	require.NoError(t, os.Rename(filepath.Join(keyDirectory, "trust"), filepath.Join(keyDirectory, "trust.staged")))
	requireError(t, InitializeManager(keyDirectory, dataDirectory, cluster.Trust, ""), "expected an empty directory")
	require.DirExists(t, logDirectory)
}
