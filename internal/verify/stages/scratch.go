package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
)

// mountScript mounts an empty ext4 file system on the directory $0, and then runs its arguments with their temporary files there.
// The image is a sparse file on a tmpfs, so it takes only the memory of the files that exist. A tmpfs alone would not do, because
// the product treats it differently: it accepts secrets there, and a volume's copy does not trust its timestamps.
const mountScript = `mount -t tmpfs -o size=64g tmpfs "$0"
truncate --size 64G "$0/image"
mkfs.ext4 -q -m 0 -O ^has_journal "$0/image"
mount -o loop,discard,noinit_itable "$0/image" "$0"
chmod 1777 "$0"
TMPDIR=$0 GOTMPDIR=$0 exec "$@"`

// scratchSpace gives each command a file system of its own in memory. The duration of an fsync then depends neither on the
// machine's disk nor on what other commands write, sync or delete (TEST-25). The zero value leaves the temporary files on the disk.
type scratchSpace struct {
	// mountPoint is the same for all commands, each of which has its own mount namespace.
	mountPoint string
}

// openScratchSpace needs root, loop devices and mkfs.ext4. With an error, it returns the zero value.
func openScratchSpace() (scratchSpace, error) {
	// The name is short, because the path of a socket is limited to 108 bytes.
	mountPoint, err := os.MkdirTemp("", "")
	if err != nil {
		return scratchSpace{}, err
	}
	opened := scratchSpace{mountPoint}
	if output, err := opened.newCommand("true").CombinedOutput(); err != nil {
		return scratchSpace{}, errors.Join(fmt.Errorf("mount a file system in memory: %w: %s", err, output), os.Remove(mountPoint))
	}
	return opened, nil
}

// newCommand returns a command whose file system, with its loop device, is released when its last process has exited.
func (s scratchSpace) newCommand(program string, arguments ...string) *exec.Cmd {
	if s.mountPoint == "" {
		return exec.Command(program, arguments...)
	}
	return exec.Command("unshare", slices.Concat([]string{"--mount", "sh", "-ec", mountScript, s.mountPoint, program}, arguments)...)
}

func (s scratchSpace) close() {
	// This fails for the zero value, which has nothing to remove.
	_ = os.Remove(s.mountPoint)
}
