package supervisor

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A supervisor is a child subreaper: a process of the task whose parent exits becomes its child, in whatever process
// group or session it is.

// reapOrphans reaps the exited children other than mainPID, and reports whether that one has exited.
func reapOrphans(mainPID int) (hasMainExited bool) {
	for {
		pid, _ := FindExitedChild(unix.P_ALL, 0)
		if pid == 0 || pid == mainPID {
			return pid == mainPID
		}
		_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil)
	}
}

// killDescendants returns when this process has no child left, or after killTimeout. signals must receive SIGCHLD.
func killDescendants(signals <-chan os.Signal) {
	for timeout := time.After(killTimeout); ; {
		pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
		if err != nil {
			return
		}
		if pid != 0 {
			continue
		}
		// Only this goroutine reaps, so each PID still names a child. The next iteration finds the children of those.
		for _, pid := range listChildren() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		select {
		case <-signals:
		case <-timeout:
			return
		}
	}
}

func listChildren() (pids []int) {
	paths, _ := filepath.Glob("/proc/self/task/*/children")
	for _, path := range paths {
		// The thread may have exited.
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			if pid, err := strconv.Atoi(field); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// FindExitedChild returns the PID of a zombie child without reaping it, or 0 if there is none. It does not block.
func FindExitedChild(idType, id int) (int, error) {
	var info unix.Siginfo
	if err := unix.Waitid(idType, id, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil {
		return 0, err
	}
	// unix.Siginfo hides si_pid. It is the first member of a pointer-aligned union that follows three integers.
	fields := (*struct {
		_   [3]int32
		_   [0]uintptr
		pid int32
	})(unsafe.Pointer(&info))
	return int(fields.pid), nil
}
