package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/google/renameio/v2"
)

// The files that the cluster keeps in the directory of each manager and worker.
const (
	logFile = "output.log"
	pidFile = "pid"
)

// child is a manager or worker process.
type child struct {
	name      string
	directory string
	arguments []string
	// exited is closed when the newest process has exited. It is nil before the first start.
	exited chan struct{}
}

func (c *child) isRunning() bool {
	select {
	case <-c.exited:
		return false
	default:
		return c.exited != nil
	}
}

func (c *child) getLogPath() string { return filepath.Join(c.directory, logFile) }

// start runs the child until ctx ends, and calls onExit if it exits earlier.
func (c *child) start(ctx context.Context, executable string, onExit func(*os.ProcessState)) error {
	output, err := os.OpenFile(c.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, executable, c.arguments...)
	command.Stdout, command.Stderr = output, output
	// Its own process group keeps the terminal's signals from the child. Pdeathsig stops it if this process is killed.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error {
		// A child that has been stopped with SIGSTOP handles SIGTERM only once it continues.
		defer func() { _ = command.Process.Signal(syscall.SIGCONT) }()
		return command.Process.Signal(syscall.SIGTERM)
	}
	command.WaitDelay = stopTimeout

	pidPath := filepath.Join(c.directory, pidFile)
	started, exited := make(chan error), make(chan struct{})
	c.exited = exited
	go func() {
		// Pdeathsig is sent when the thread that started the child ends, so that thread must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			close(exited)
			started <- err
			return
		}
		started <- renameio.WriteFile(pidPath, fmt.Appendln(nil, command.Process.Pid), 0o600)
		_ = command.Wait() // The outcome is in ProcessState.
		_ = os.Remove(pidPath)
		close(exited)
		if ctx.Err() == nil {
			onExit(command.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", c.name, err)
	}
	return nil
}
