package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// callWithDescriptor returns the error of call. A concurrent Close releases the descriptor only after call returns.
func (f diskFile) callWithDescriptor(call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := connection.Control(func(descriptor uintptr) { err = call(int(descriptor)) }); controlErr != nil {
		return controlErr
	}
	return err
}

func (f diskFile) SyncData() error { return f.callWithDescriptor(unix.Fdatasync) }

// StartWriteback uses sync_file_range only on ext2, ext3 and ext4, because other file systems may ignore that call. It
// first waits for the previous writeback, which bounds the amount of dirty data.
func (f diskFile) StartWriteback(size int64) (isComplete bool, err error) {
	err = f.callWithDescriptor(func(descriptor int) error {
		var status unix.Statfs_t
		if unix.Fstatfs(descriptor, &status) == nil && status.Type == unix.EXT4_SUPER_MAGIC {
			err := unix.SyncFileRange(descriptor, 0, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
			if !errors.Is(err, unix.ENOSYS) {
				return err
			}
		}
		isComplete = true
		return unix.Fdatasync(descriptor)
	})
	return isComplete, err
}
