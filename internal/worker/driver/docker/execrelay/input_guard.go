package execrelay

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// InputGuard makes the kernel stop a process group when the agent dies, before the engine can end the group's input. It needs no
// surviving process. The kernel sends the signal only if root or the user of the process has requested it: CAP_KILL does not count.
//
// The guard is a pair of sockets with asynchronous notification. The close of either signals the owner of the other. A message in the
// pair holds the connection to the engine, which the kernel releases only after that signal.
type InputGuard struct {
	sockets [2]int
	release sync.Once
}

// GuardInput returns the guard of the process group that pid leads. The caller must call its Release.
func (c *Connection) GuardInput(pid int) (*InputGuard, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("guard the input: %w", err)
	}
	guard := &InputGuard{sockets: sockets}
	shared, err := duplicateSocket(c.engine)
	if err == nil {
		err = errors.Join(unix.Sendmsg(sockets[0], []byte{0}, unix.UnixRights(int(shared.Fd())), nil, 0), shared.Close())
	}
	err = cmp.Or(err, runAsRoot(func() (err error) {
		for _, socket := range sockets {
			for _, setting := range [][2]int{{unix.F_SETOWN, -pid}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC}} {
				_, settingErr := unix.FcntlInt(uintptr(socket), setting[0], setting[1])
				err = cmp.Or(err, settingErr)
			}
		}
		return err
	}))
	if err != nil {
		guard.Release()
		// The group may have exited.
		if errors.Is(err, unix.ESRCH) {
			return guard, nil
		}
		return nil, fmt.Errorf("guard the input: %w", err)
	}
	return guard, nil
}

// runAsRoot calls work on a thread with the effective user ID 0, which needs root or CAP_SETUID.
func runAsRoot(work func() error) error {
	userID := unix.Geteuid()
	if userID == 0 {
		return work()
	}
	result := make(chan error)
	go func() {
		// Unlike unix.Setresuid, the system call changes only this thread.
		setEffectiveUser := func(id int) error {
			const unchanged = ^uintptr(0)
			if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uintptr(id), unchanged); errno != 0 {
				return fmt.Errorf("set the effective user ID to %d, which needs CAP_SETUID: %w", id, errno)
			}
			return nil
		}
		// The return to userID drops the thread's capabilities. It therefore stays locked, and the runtime discards it with the goroutine.
		runtime.LockOSThread()
		err := setEffectiveUser(0)
		if err == nil {
			err = errors.Join(work(), setEffectiveUser(userID))
		}
		result <- err
	}()
	return <-result
}

// Release ends the guard without a signal. g may be nil.
func (g *InputGuard) Release() {
	if g == nil {
		return
	}
	g.release.Do(func() {
		for _, socket := range g.sockets {
			// These calls fail only for an invalid descriptor.
			_, _ = unix.FcntlInt(uintptr(socket), unix.F_SETFL, 0)
		}
		for _, socket := range g.sockets {
			_ = unix.Close(socket)
		}
	})
}
