package volumecopy

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The requests BTRFS_IOC_START_SYNC and BTRFS_IOC_WAIT_SYNC of linux/btrfs.h. Each takes the address of a transaction's ID.
const btrfsStartSync, btrfsWaitSync = 0x80089418, 0x40089416

// commitMetadata makes all earlier changes of metadata on the file system of r durable. On the file systems that have a request for that
// alone, it writes back no data of other files.
func (r *root) commitMetadata() error {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if err := cmp.Or(unix.Fstatfs(r.descriptor, &fileSystem), unix.Fstat(r.descriptor, &status)); err != nil {
		return err
	}
	switch fileSystem.Type {
	case unix.XFS_SUPER_MAGIC:
		return r.commitJournal()
	case unix.BTRFS_SUPER_MAGIC:
		return r.commitBtrfsTransaction()
	case unix.EXT4_SUPER_MAGIC:
		device, linkErr := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
		task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
		if linkErr != nil || err != nil {
			break
		}
		if !strings.HasPrefix(string(task), "<none>") {
			return r.commitJournal()
		}
		// Without a journal, the cache of the block device holds all metadata, and no data of files.
		if opened := openBlockDevice(filepath.Join("/dev", filepath.Base(device)), status.Dev); opened != nil {
			defer opened.Close()
			return opened.Sync()
		}
	}
	return unix.Syncfs(r.descriptor)
}

// commitJournal syncs a new access time, which follows all earlier changes in a sequential journal.
func (r *root) commitJournal() error {
	if err := unix.UtimesNanoAt(r.descriptor, "", []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}}, unix.AT_EMPTY_PATH); err != nil {
		return err
	}
	return unix.Fsync(r.descriptor)
}

func (r *root) commitBtrfsTransaction() error {
	// The ID stays 0 if no transaction is open. The second request then waits for any that is being committed.
	var transactionID uint64
	for _, request := range []uintptr{btrfsStartSync, btrfsWaitSync} {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(r.descriptor), request, uintptr(unsafe.Pointer(&transactionID))); errno != 0 {
			return errno
		}
	}
	// This fails if the commit has failed, which makes the file system read-only.
	return r.commitJournal()
}

// openBlockDevice returns nil unless path can be read, and is the block device with number.
func openBlockDevice(path string, number uint64) *os.File {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFBLK || status.Rdev != number {
		return nil
	}
	opened, _ := os.Open(path)
	return opened
}
