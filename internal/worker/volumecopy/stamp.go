package volumecopy

import (
	"time"

	"golang.org/x/sys/unix"
)

// stamp identifies one version of an inode of the source. The zero value matches none.
type stamp struct {
	device, inode       uint64
	size, changedAtNano int64
}

func makeStamp(status *unix.Stat_t) stamp {
	return stamp{status.Dev, status.Ino, status.Size, status.Ctim.Nano()}
}

// hasReliableTimestamps reports whether the file system updates the change time at the first write through each new shared mapping.
// tmpfs does not, and the clock of a network file system is not the worker's.
func (r *root) hasReliableTimestamps() (bool, error) {
	var status unix.Statfs_t
	err := unix.Fstatfs(r.descriptor, &status)
	return status.Type == unix.EXT4_SUPER_MAGIC || status.Type == unix.XFS_SUPER_MAGIC || status.Type == unix.BTRFS_SUPER_MAGIC, err
}

// takeStamp returns a stamp that every later change of the inode invalidates, or the zero value if there is none. The caller reads
// the inode afterwards.
//
// The change time alone does not have that property. It is coarse, so it must be older than margin. It is set when a write begins,
// and not for a write to a mapped page that is already dirty, so no process may have the file open or mapped for writing. The
// kernel grants a read lease exactly then.
func (i *inode) takeStamp(margin time.Duration) stamp {
	if time.Since(time.Unix(i.status.Ctim.Unix())) < margin {
		return stamp{}
	}
	if getType(&i.status) == unix.S_IFREG {
		if _, err := unix.FcntlInt(uintptr(i.descriptor), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
			return stamp{}
		}
		// Closing the file would also release the lease.
		_, _ = unix.FcntlInt(uintptr(i.descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return makeStamp(&i.status)
}
