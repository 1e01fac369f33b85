// Package process starts child processes on the cores that quorate-lab gives the same roles, and reads their costs.
package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
)

// logTailBytes is how much of the log of a failed process is quoted.
const logTailBytes = 1000

// Group is a set of servers that end together. It ends when one of them exits.
type Group struct {
	// Directory holds the servers' data and logs.
	Directory string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	waiters   sync.WaitGroup
}

// NewGroup returns an empty group with a new directory in parent, and a context that ends with the group.
func NewGroup(ctx context.Context, parent string) (*Group, context.Context, error) {
	directory, err := os.MkdirTemp(parent, "bench-")
	if err != nil {
		return nil, nil, err
	}
	group := &Group{Directory: directory}
	group.ctx, group.cancel = context.WithCancelCause(ctx)
	return group, group.ctx, nil
}

// Close kills the servers and removes the directory.
func (g *Group) Close() {
	g.cancel(nil)
	g.waiters.Wait()
	_ = os.RemoveAll(g.Directory)
}

// StartServer runs arguments on cores, and returns the process ID. A nil output discards the standard output.
func (g *Group) StartServer(name string, cores Cores, output io.Writer, arguments ...string) (int, error) {
	logPath := filepath.Join(g.Directory, name+".log")
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	command := exec.CommandContext(g.ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = output, logFile
	exit, err := StartCommand(command, cores)
	if err != nil {
		return 0, fmt.Errorf("starting %s: %w", name, err)
	}
	g.waiters.Go(func() {
		exitError := <-exit
		log, _ := os.ReadFile(logPath)
		g.cancel(errors.Join(fmt.Errorf("%s exited; its log ends with %q", name, log[max(len(log)-logTailBytes, 0):]), exitError))
	})
	return command.Process.Pid, nil
}

// StartRole is StartServer for this executable, with role and the JSON encoding of config as its arguments.
func (g *Group) StartRole(name string, cores Cores, output io.Writer, role string, config any) (int, error) {
	executable, executableError := os.Executable()
	encoded, encodingError := json.Marshal(config)
	if err := errors.Join(executableError, encodingError); err != nil {
		return 0, err
	}
	return g.StartServer(name, cores, output, executable, role, string(encoded))
}

// NewRole adapts run to the second argument of a process that StartRole has started.
func NewRole[Config any](run func(context.Context, Config) error) func(context.Context, string) error {
	return func(ctx context.Context, encoded string) error {
		var config Config
		if err := json.Unmarshal([]byte(encoded), &config); err != nil {
			return fmt.Errorf("decoding the role's configuration: %w", err)
		}
		return run(ctx, config)
	}
}

// StartCommand starts command on cores. The channel receives the result of Wait. The child dies with this process.
func StartCommand(command *exec.Cmd, cores Cores) (<-chan error, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		// The child inherits this thread's affinity, and gets Pdeathsig when this thread ends with the goroutine.
		runtime.LockOSThread()
		err := cores.pinThread(0)
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			exited <- command.Wait()
		}
	}()
	return exited, <-started
}

// FindFreeAddresses returns count distinct loopback addresses that were free at the time of the call.
func FindFreeAddresses(count int) ([]string, error) {
	addresses := make([]string, count)
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	return addresses, nil
}
