package process

import (
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/process/supervisor"
)

// exit is the outcome of a process.
type exit struct {
	code    int32
	message string
	// isCompleted is that of supervisor.ReadExit.
	isCompleted bool
}

func describeExit(status syscall.WaitStatus) exit {
	if status.Signaled() {
		return exit{code: 128 + int32(status.Signal()), message: "terminated by signal: " + status.Signal().String()}
	}
	return exit{code: int32(status.ExitStatus()), message: fmt.Sprintf("exited with code %d", status.ExitStatus())}
}

// children is shared by all drivers of this process, because SIGCHLD and waitid are.
var children = &reaper{byPID: map[int]*child{}}

// reaper waits for any number of children with one goroutine and no file descriptor. os.Process.Wait would take a
// thread and a pidfd for each. It never reaps a child that other code in this process has started.
type reaper struct {
	// mutex is held to signal or reap a child, so that no signal follows the release of its PID.
	mutex sync.Mutex
	byPID map[int]*child
	// signals receives SIGCHLD while byPID is not empty.
	signals chan os.Signal
}

// child is a process that this process has started as the leader of a new process group.
type child struct {
	pid    int
	onExit func(exit)
}

func (c *child) signal(signal syscall.Signal) {
	children.mutex.Lock()
	defer children.mutex.Unlock()
	if children.byPID[c.pid] == c {
		// This fails only if the whole group has changed its user, and then nothing can be done.
		_ = syscall.Kill(-c.pid, signal)
	}
}

// release does nothing: the child must still be reaped.
func (c *child) release() {}

// watchChild calls onExit, on a new goroutine, after the child pid has exited.
func (r *reaper) watchChild(pid int, onExit func(exit)) *child {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.byPID) == 0 {
		r.signals = make(chan os.Signal, 1)
		signal.Notify(r.signals, syscall.SIGCHLD)
		go func(signals <-chan os.Signal) {
			for range signals {
				r.reapExitedChildren()
			}
		}(r.signals)
	}
	watched := &child{pid: pid, onExit: onExit}
	r.byPID[pid] = watched
	// Its SIGCHLD may have come and gone.
	r.reapChild(watched)
	return watched
}

func (r *reaper) reapExitedChildren() {
	for {
		pid, err := supervisor.FindExitedChild(unix.P_ALL, 0)
		if err == nil && pid == 0 {
			return
		}
		r.mutex.Lock()
		watched, found := r.byPID[pid]
		if found {
			r.reapChild(watched)
		} else {
			// Another owner's zombie hides all behind it from P_ALL, so each child is asked in turn.
			for _, watched := range r.byPID {
				r.reapChild(watched)
			}
		}
		r.mutex.Unlock()
		if !found {
			return
		}
	}
}

// reapChild does nothing if c still runs.
func (r *reaper) reapChild(c *child) {
	pid, err := supervisor.FindExitedChild(unix.P_PID, c.pid)
	if err == nil && pid == 0 {
		return
	}
	var status syscall.WaitStatus
	if err == nil {
		// The zombie still holds the group's ID, so this reaches only what the child has left behind.
		_ = syscall.Kill(-c.pid, syscall.SIGKILL)
		_, err = syscall.Wait4(c.pid, &status, syscall.WNOHANG, nil)
	}
	outcome := describeExit(status)
	if err != nil {
		outcome = exit{code: driver.ExitCodeUnknown, message: "cannot wait for the process: " + err.Error()}
	}
	if delete(r.byPID, c.pid); len(r.byPID) == 0 {
		signal.Stop(r.signals)
		close(r.signals)
	}
	go c.onExit(outcome)
}
