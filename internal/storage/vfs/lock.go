//go:build unix

package vfs

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// lockedPaths has a key for each path that this process has locked. The kernel grants a record lock again to the
// process that holds it, and releases it when any descriptor of the file is closed, so a second Lock must fail before
// it opens the file.
var lockedPaths sync.Map

var errLockedByThisProcess = errors.New("lock held by current process")

type fileLock struct{ file *os.File }

func (diskFS) Lock(path string) (io.Closer, error) {
	lock := &fileLock{}
	if _, isLocked := lockedPaths.LoadOrStore(path, lock); isLocked {
		return nil, errLockedByThisProcess
	}
	var err error
	if lock.file, err = os.Create(path); err != nil {
		lockedPaths.Delete(path)
		return nil, err
	}
	// A range of length 0 at offset 0 covers the whole file.
	if err := unix.FcntlFlock(lock.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		_ = lock.Close()
		return nil, err
	}
	return lock, nil
}

func (l *fileLock) Close() error {
	defer lockedPaths.CompareAndDelete(l.file.Name(), l)
	return l.file.Close()
}
