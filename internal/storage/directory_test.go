package storage

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/faultfs"
)

// A process can exit after it has created a directory and before it has synced the parent.
func TestCreateDirectorySyncsWhatAnEarlierProcessLeftUnsynced(t *testing.T) {
	for _, unsynced := range []string{"/data/replica", "/data/replica/log"} {
		fs := faultfs.NewCrashableMem()
		require.NoError(t, CreateDirectory(fs, filepath.Dir(unsynced)))
		require.NoError(t, fs.MkdirAll(unsynced, 0o700))

		require.NoError(t, CreateDirectory(fs, "/data/replica/log"))
		require.NoError(t, WriteFile(fs, "/data/replica/log/file", []byte("synced")))
		if _, err := ReadFile(fs.CrashClone(faultfs.CrashOptions{}), "/data/replica/log/file"); err != nil {
			t.Errorf("with %s left unsynced, a power loss dropped a synced file: %v", unsynced, err)
		}
	}
}

func TestCreateDirectorySyncsTheParentOfAPathWithATrailingSlash(t *testing.T) {
	fs := faultfs.NewCrashableMem()
	require.NoError(t, fs.MkdirAll("/keys", 0o700))
	require.NoError(t, CreateDirectory(fs, "/keys/"))
	if _, err := fs.CrashClone(faultfs.CrashOptions{}).Stat("/keys"); err != nil {
		t.Errorf("a power loss dropped the directory: %v", err)
	}
}

// A data directory can be a mount point in a read-only image, such as squashfs, which has no fsync.
func TestCreateDirectoryAcceptsAnExistingOneUnderAReadOnlyParent(t *testing.T) {
	for syncError, isAccepted := range map[error]bool{syscall.EINVAL: true, syscall.EROFS: true, syscall.EIO: false} {
		memory := faultfs.NewMem()
		require.NoError(t, memory.MkdirAll("/data", 0o700))
		fs := faultfs.InjectErrors(memory, func(op faultfs.Operation) error {
			if op == faultfs.Sync {
				return syncError
			}
			return nil
		})
		if err := CreateDirectory(fs, "/data"); (err == nil) != isAccepted {
			t.Errorf("with a sync that fails with %q, the error is %v", syncError, err)
		}
	}
}
