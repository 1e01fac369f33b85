package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// child is a long-running program that the audit started.
type child struct {
	command *exec.Cmd
	// isEnding is set before the audit ends the process.
	isEnding atomic.Bool
	done     chan struct{}
}

// startChild appends the program's output to logPath. It calls onExit if the program exits without a call of stop.
func startChild(logPath string, onExit func(error), program string, arguments ...string) (*child, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	c := &child{command: exec.Command(program, arguments...), done: make(chan struct{})}
	c.command.Stdout, c.command.Stderr = logFile, logFile
	c.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := c.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(c.done)
		if err := c.command.Wait(); !c.isEnding.Load() {
			onExit(err)
		}
	}()
	return c, nil
}

// sendSignal ignores the error for a process that has exited, which onExit reports.
func (c *child) sendSignal(signal syscall.Signal) { _ = c.command.Process.Signal(signal) }

// stop sends signal and waits for the exit. It sends SIGKILL after recoveryTimeout.
func (c *child) stop(signal syscall.Signal) {
	c.isEnding.Store(true)
	c.sendSignal(signal)
	timer := time.AfterFunc(recoveryTimeout, func() { c.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-c.done
}

// runProgram returns the standard output of a short-lived program.
func runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %q", program, strings.Join(arguments, " "), err, stderr.String())
	}
	return output, nil
}

// chooseAddresses returns free addresses on a loopback IP of this process. Outgoing connections use 127.0.0.1, so
// none of them can take the port of a manager that is down.
func chooseAddresses(count int) ([]string, error) {
	pid := os.Getpid()
	host := net.IPv4(127, byte(128+pid>>16), byte(pid>>8), byte(pid))
	addresses := make([]string, count)
	for index := range addresses {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: host})
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	return addresses, nil
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// waitUntil polls check until it returns nil. After recoveryTimeout it returns the last error.
func waitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", recoveryTimeout, err)
		}
		if !sleepFor(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// waitUntilPaused returns when SIGSTOP has stopped every thread of the process.
func (c *child) waitUntilPaused() error {
	return unix.Waitid(unix.P_PID, c.command.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}
