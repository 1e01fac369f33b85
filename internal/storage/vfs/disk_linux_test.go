package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// isLockedInKernel asks with an open file description lock, which conflicts with a record lock of this process too.
func isLockedInKernel(t *testing.T, file *os.File) bool {
	query := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &query))
	return query.Type != unix.F_UNLCK
}

func TestLockIsExclusiveUntilItIsClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	observer := lo.Must(os.Create(path))
	defer observer.Close()

	first := lo.Must(Default.Lock(path))
	_, err := Default.Lock(path)
	require.ErrorIs(t, err, errLockedByThisProcess)
	require.True(t, isLockedInKernel(t, observer), "the refused Lock has released the first one")
	require.NoError(t, first.Close())
	require.False(t, isLockedInKernel(t, observer))

	second := lo.Must(Default.Lock(path))
	require.ErrorIs(t, first.Close(), os.ErrClosed)
	_, err = Default.Lock(path)
	require.ErrorIs(t, err, errLockedByThisProcess)
	require.NoError(t, second.Close())
}

func TestFailedLockCanBeRetried(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory", "lock")
	_, err := Default.Lock(path)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, Default.MkdirAll(filepath.Dir(path), 0o700))
	holder := lo.Must(os.Create(path))
	require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	_, err = Default.Lock(path)
	require.ErrorIs(t, err, unix.EAGAIN)

	require.NoError(t, holder.Close())
	require.NoError(t, lo.Must(Default.Lock(path)).Close())
}

func TestClosedFileCannotBeSynced(t *testing.T) {
	file := lo.Must(Default.Create(filepath.Join(t.TempDir(), "file")))
	require.NoError(t, file.SyncData())
	require.NoError(t, file.Close())
	require.Error(t, file.SyncData())
	_, err := file.StartWriteback(1)
	require.Error(t, err)
}
