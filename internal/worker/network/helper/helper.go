// Package helper runs parts of the data path as processes that outlive the agent.
//
// A helper is the agent's own executable under another first argument. It holds a lock on its log file, by which a
// later agent finds it, and it exits when that file is removed.
package helper

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// FirstDescriptor is the descriptor of the first file that Start passes to a helper.
const FirstDescriptor = 3

const (
	// exitPollInterval is the time between a helper's checks of its log file.
	exitPollInterval = 200 * time.Millisecond
	lockPollInterval = 10 * time.Millisecond
)

// Process identifies a helper, whether or not it runs.
type Process struct {
	// Name is the first argument, and Directory the second, which holds the log file.
	Name, Directory string
}

// RunIfSelected must be called from an init function. If this process is the helper with name, it calls serve and
// exits.
func RunIfSelected(name string, serve func(directory string) error) {
	if len(os.Args) != 2 || os.Args[0] != name {
		return
	}
	process, result := Process{name, os.Args[1]}, make(chan error, 2)
	go func() { result <- serve(process.Directory) }()
	go func() { result <- wait.Until(context.Background(), exitPollInterval, process.hasLostLog) }()
	exitCode := 0
	if err := <-result; err != nil {
		fmt.Fprintln(os.Stderr, name+":", err)
		exitCode = 1
	}
	// os.Exit would run the exit hooks of the race detector and of coverage.
	syscall.Exit(exitCode)
}

func (p Process) getLogPath() string { return filepath.Join(p.Directory, p.Name+".log") }

func (p Process) hasLostLog() bool {
	own, _ := os.Stderr.Stat()
	current, err := os.Stat(p.getLogPath())
	return errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(own, current))
}

func tryLock(log *os.File) error {
	return syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// IsRunning reports whether the helper runs, or is about to.
func (p Process) IsRunning() bool {
	log, err := os.Open(p.getLogPath())
	if err != nil {
		return false
	}
	defer log.Close()
	if tryLock(log) != nil {
		return true
	}
	// A process that another goroutine is starting has a copy of the descriptor, so Close may not release the lock.
	_ = syscall.Flock(int(log.Fd()), syscall.LOCK_UN)
	return false
}

// Start starts the helper, which must not be running, with copies of files.
func (p Process) Start(files ...*os.File) error {
	log, err := os.OpenFile(p.getLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{p.Name, p.Directory}, Env: []string{}, Dir: "/",
		Stderr: log, ExtraFiles: files, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	err = tryLock(log)
	if err == nil {
		p.killOrphans()
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	// IsRunning shows the exit.
	go func() { _ = command.Wait() }()
	return nil
}

// Stop returns when the helper does not run.
func (p Process) Stop(ctx context.Context) error {
	log, err := os.Open(p.getLogPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer log.Close()
	if err := os.Remove(p.getLogPath()); err != nil {
		return err
	}
	return wait.UntilNil(ctx, lockPollInterval, func() error { return tryLock(log) })
}
