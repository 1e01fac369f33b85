// Package namespace runs code in a Linux network namespace.
package namespace

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const threadPath = "/proc/thread-self/ns/net"

// Namespace is an open network namespace, which exists at least until Close.
type Namespace struct{ *os.File }

// Open opens the namespace at path, such as /proc/PID/ns/net or a bind mount of one.
func Open(path string) (Namespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return Namespace{}, err
	}
	kind, err := unix.IoctlRetInt(int(file.Fd()), unix.NS_GET_NSTYPE)
	if err != nil || kind != unix.CLONE_NEWNET {
		return Namespace{}, errors.Join(fmt.Errorf("%s is not a network namespace", path), file.Close())
	}
	return Namespace{file}, nil
}

// OpenOwn opens the namespace of the caller.
func OpenOwn() (Namespace, error) { return Open(threadPath) }

// Create returns a new namespace without addresses.
func Create() (created Namespace, _ error) {
	err := runOnThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		created, err = OpenOwn()
		return err
	})
	return created, err
}

// Run calls work on a thread in n. The sockets that it opens and the processes that it starts belong to n. Goroutines
// that it starts do not.
func (n Namespace) Run(work func() error) error { return runOnThread(n.enter, work) }

func (n Namespace) enter() error {
	// Control keeps a concurrent Close from passing the descriptor's number to another file.
	raw, err := n.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.Setns(int(descriptor), unix.CLONE_NEWNET) })
	return errors.Join(controlErr, err)
}

func runOnThread(enter, work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		original, err := OpenOwn()
		if err != nil {
			result <- err
			return
		}
		defer original.Close()
		err = enter()
		if err == nil {
			err = work()
		}
		// A thread that cannot return stays locked, and the runtime discards it with the goroutine.
		if original.enter() == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// OpenNetlink returns a handle for the links, addresses and routes of n.
func (n Namespace) OpenNetlink() (*netlink.Handle, error) {
	return netlink.NewHandleAt(netns.NsHandle(n.Fd()), unix.NETLINK_ROUTE)
}

// GetID returns a number that no other existing namespace has.
func (n Namespace) GetID() (uint64, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(n.Fd()), &status)
	return status.Ino, err
}

// SetSysctls gives the caller's namespace the values of settings, whose keys are paths under /proc/sys/net. It writes
// only those that differ, because a write of a forwarding flag resets other settings.
func SetSysctls(settings map[string]string) (err error) {
	for name, value := range settings {
		path := "/proc/sys/net/" + name
		current, readErr := os.ReadFile(path)
		if errors.Is(readErr, os.ErrNotExist) && strings.HasPrefix(name, "ipv6/") {
			continue // The kernel has no IPv6.
		}
		if strings.TrimSpace(string(current)) != value {
			err = errors.Join(err, os.WriteFile(path, []byte(value), 0))
		}
	}
	return err
}
