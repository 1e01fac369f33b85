// Package memlock keeps keys, secret shares and secret files out of swap.
package memlock

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CanSwap reports whether the machine has swap space that this process's control group may use. Otherwise locking
// memory changes nothing.
func CanSwap() bool {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) == nil && system.Totalswap == 0 {
		return false
	}
	// A file that cannot be read sets no limit.
	limit, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", getControlGroup(), "memory.swap.max"))
	return string(limit) != "0\n"
}

// getControlGroup returns the path of this process in the unified hierarchy, or "" if that is unknown.
func getControlGroup() string {
	if self, err := procfs.Self(); err == nil {
		groups, _ := self.Cgroups()
		for _, group := range groups {
			if group.HierarchyID == 0 {
				return group.Path
			}
		}
	}
	return ""
}

// LockProcess locks each page of this process in memory from its first use. Child processes do not inherit the lock.
// It refuses a finite RLIMIT_MEMLOCK that applies to the process, because an allocation above it would be fatal.
func LockProcess() error {
	var limit unix.Rlimit
	var capabilities [2]unix.CapUserData
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	if err := errors.Join(unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit), unix.Capget(&header, &capabilities[0])); err != nil {
		return err
	}
	if limit.Cur != unix.RLIM_INFINITY && capabilities[0].Effective&(1<<unix.CAP_IPC_LOCK) == 0 {
		return fmt.Errorf("RLIMIT_MEMLOCK is %d bytes, expected no limit (LimitMEMLOCK=infinity in systemd) or CAP_IPC_LOCK", limit.Cur)
	}
	return os.NewSyscallError("mlockall", unix.Mlockall(unix.MCL_CURRENT|unix.MCL_FUTURE|unix.MCL_ONFAULT))
}

// Files holds the locked mappings of files.
type Files [][]byte

// LockDirectory locks the content of each file in directory until Unlock or the exit of this process. With an error,
// it returns the files that it has locked.
func LockDirectory(directory string) (locked Files, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		mapping, lockError := lockFile(filepath.Join(directory, entry.Name()))
		if err = errors.Join(err, lockError); mapping != nil {
			locked = append(locked, mapping)
		}
	}
	return locked, err
}

func lockFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return mapping, os.NewSyscallError("mlock", unix.Mlock(mapping))
}

// Unlock releases the mappings, which would otherwise keep the content of deleted files in memory.
func (f *Files) Unlock() {
	for _, mapping := range *f {
		// Munmap fails only for a slice that Mmap has not returned.
		_ = unix.Munmap(mapping)
	}
	*f = nil
}
