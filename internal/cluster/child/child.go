// Package child starts, signals and stops long-running child processes.
package child

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// defaultStopTimeout exceeds the default grace period of tasks, which a worker may stop before it exits.
	defaultStopTimeout = 20 * time.Second
	// logTailBytes is how much of the log ReadLogTail returns.
	logTailBytes = 3000
)

// ErrStopTimeout is wrapped by the error of a Stop that had to kill the process.
var ErrStopTimeout = errors.New("no exit after SIGTERM")

// Config configures a process. All fields are optional.
type Config struct {
	// Name identifies the process in errors.
	Name string
	// LogPath is the file to which both outputs are appended, except one that the command or ReadOutput takes.
	LogPath string
	// LogMode holds the permissions of a new log. The default is 0o600.
	LogMode os.FileMode
	// StopTimeout is the time between SIGTERM and SIGKILL in Stop.
	StopTimeout time.Duration
	// ParentDeathSignal is sent to the child if this process dies.
	ParentDeathSignal syscall.Signal
	// Cores is the child's CPU affinity from its first instruction.
	Cores *unix.CPUSet
	// PrepareThread runs on the thread that forks the child, which inherits that thread's namespaces.
	PrepareThread func() error
	// ReadOutput consumes the standard output. The exit is reported after it has returned.
	ReadOutput func(io.Reader)
	// OnUnexpectedExit is called after an exit that neither Stop nor Kill has requested.
	OnUnexpectedExit func(*Process)
}

// Process is a child process. Its methods are safe for concurrent use, also after its exit.
type Process struct {
	config          Config
	command         *exec.Cmd
	isExitRequested atomic.Bool
	exited          chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// Start runs command in a process group of its own, so that the terminal's signals reach only this process, which can
// then stop its children in order.
func Start(command *exec.Cmd, config Config) (_ *Process, err error) {
	config.Name = cmp.Or(config.Name, command.Path)
	p := &Process{config: config, command: command, exited: make(chan struct{})}
	var output io.Reader
	if config.ReadOutput != nil {
		if output, err = command.StdoutPipe(); err != nil {
			return nil, err
		}
	}
	if config.LogPath != "" {
		log, err := os.OpenFile(config.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, cmp.Or(config.LogMode, 0o600))
		if err != nil {
			return nil, err
		}
		defer log.Close()
		command.Stdout, command.Stderr = cmp.Or(command.Stdout, io.Writer(log)), cmp.Or(command.Stderr, io.Writer(log))
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: config.ParentDeathSignal}
	if err := p.fork(); err != nil {
		return nil, fmt.Errorf("start %s: %w", config.Name, err)
	}
	go p.reap(output)
	return p, nil
}

// fork starts the command from a dedicated thread. That thread outlives the child, because its end triggers
// ParentDeathSignal. It is never unlocked, so the runtime discards it along with its affinity and namespaces.
func (p *Process) fork() error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		if p.config.PrepareThread != nil {
			err = p.config.PrepareThread()
		}
		if err == nil && p.config.Cores != nil {
			err = unix.SchedSetaffinity(0, p.config.Cores)
		}
		if err == nil {
			err = p.command.Start()
		}
		if started <- err; err == nil {
			<-p.exited
		}
	}()
	return <-started
}

func (p *Process) reap(output io.Reader) {
	if output != nil {
		p.config.ReadOutput(output)
	}
	if err := p.command.Wait(); err != nil && p.config.LogPath != "" {
		p.exitError = fmt.Errorf("%s: %w; its log ends with %q", p.config.Name, err, p.ReadLogTail())
	} else if err != nil {
		p.exitError = fmt.Errorf("%s: %w", p.config.Name, err)
	}
	isUnexpected := !p.isExitRequested.Load()
	close(p.exited)
	if isUnexpected && p.config.OnUnexpectedExit != nil {
		p.config.OnUnexpectedExit(p)
	}
}

// Name returns Config.Name.
func (p *Process) Name() string { return p.config.Name }

// LogPath returns Config.LogPath.
func (p *Process) LogPath() string { return p.config.LogPath }

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited returns a channel that is closed when the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// IsRunning reports whether the process has not exited yet.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait blocks until the exit. Unless the exit code is 0, its error wraps an *exec.ExitError and quotes the log.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitError
}

// WaitForState blocks until the exit, and returns its status.
func (p *Process) WaitForState() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// ReadLogTail returns the end of the log, or "" if it cannot be read.
func (p *Process) ReadLogTail() string {
	log, _ := os.ReadFile(p.config.LogPath)
	return string(log[max(len(log)-logTailBytes, 0):])
}

// Signal sends signal. It does nothing after the exit.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Pause sends SIGSTOP to all processes, and then waits until every thread of each has stopped. SIGCONT resumes one.
func Pause(processes ...*Process) error {
	for _, p := range processes {
		p.Signal(syscall.SIGSTOP)
	}
	for _, p := range processes {
		if err := unix.Waitid(unix.P_PID, p.PID(), nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); err != nil {
			return fmt.Errorf("pause %s: %w", p.config.Name, err)
		}
	}
	return nil
}

// Kill sends SIGKILL to all processes, and then waits for their exits.
func Kill(processes ...*Process) {
	for _, p := range processes {
		p.isExitRequested.Store(true)
		p.Signal(syscall.SIGKILL)
	}
	for _, p := range processes {
		<-p.exited
	}
}

// Stop sends SIGTERM and waits for the exit. It returns nil if the process exits cleanly or had exited before the call.
func (p *Process) Stop() error {
	if !p.IsRunning() {
		return nil
	}
	p.isExitRequested.Store(true)
	p.Signal(syscall.SIGTERM)
	// A paused process handles SIGTERM only once it continues.
	p.Signal(syscall.SIGCONT)
	timeout := cmp.Or(p.config.StopTimeout, defaultStopTimeout)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		Kill(p)
		return fmt.Errorf("%s: %w within %v", p.config.Name, ErrStopTimeout, timeout)
	}
	if exit, ok := errors.AsType[*exec.ExitError](p.exitError); ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
		return nil // The signal arrived before the process had installed its handler.
	}
	return p.exitError
}
