package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/internal/require"
)

// A process can die after it has created a directory and before it has synced the parent.
func TestCreateDirectorySyncsWhatAnEarlierProcessLeftUnsynced(t *testing.T) {
	for _, unsynced := range []string{"/data/replica", "/data/replica/log"} {
		fs := vfs.NewCrashableMem()
		require.NoError(t, CreateDirectory(fs, fs.PathDir(unsynced)))
		require.NoError(t, fs.MkdirAll(unsynced, 0o700))

		require.NoError(t, CreateDirectory(fs, "/data/replica/log"))
		require.NoError(t, WriteFile(fs, "/data/replica/log/file", []byte("synced")))
		if _, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/data/replica/log/file"); err != nil {
			t.Errorf("with %s left unsynced, a power loss dropped a synced file: %v", unsynced, err)
		}
	}
}
