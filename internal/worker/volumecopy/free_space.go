package volumecopy

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A transfer leaves 1/reserveDivisor of the target's bytes and inodes free, up to these amounts, for the tasks that already write there.
const (
	reserveDivisor   = 20
	maxReserveBytes  = 1 << 30
	maxReserveInodes = 1 << 16
)

// checkFreeSpace fails with ENOSPC if the file system has less than its reserve. One that states no sizes has no reserve.
func (r *root) checkFreeSpace() error {
	var status unix.Statfs_t
	if err := unix.Fstatfs(r.descriptor, &status); err != nil {
		return fmt.Errorf("read the free space: %w", err)
	}
	unitBytes := uint64(status.Frsize)
	if reserveBytes := min(status.Blocks*unitBytes/reserveDivisor, maxReserveBytes); status.Bavail*unitBytes < reserveBytes {
		return fmt.Errorf("%w, except for %d KiB that a move leaves to other volumes", unix.ENOSPC, reserveBytes>>10)
	}
	if reserveInodes := min(status.Files/reserveDivisor, maxReserveInodes); status.Ffree < reserveInodes {
		return fmt.Errorf("%w, except for %d inodes that a move leaves to other volumes", unix.ENOSPC, reserveInodes)
	}
	return nil
}
