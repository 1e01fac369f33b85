// Package execrelay is a process that shares the agent's connection to the engine for one exec process, so that a fault of the
// agent changes neither the input nor the output of that process.
//
// The engine ends the input when the connection closes, exactly as at the end of a file. An InputKeeper keeps it open until the process has
// exited. The engine also discards output that is not read soon after the exit, so the relay reads all output, and passes it to the agent.
//
// A program that imports the package runs as a relay, and not as itself, if its first argument is programName.
// The package has few imports, so that this happens before the expensive packages are initialized.
package execrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The last argument of a relay is readMonotonicNs before its start. It reads the PID of the exec process from its standard input,
// and writes an error to its standard error.
const (
	programName = "exec-relay"
	// outputDescriptor is not the standard output, because a write to that would end the relay once the agent has crashed.
	engineDescriptor, outputDescriptor = 3, 4
	// responseTimeout ends a relay whose agent has crashed before its request. It exceeds the agent's timeout for that request.
	responseTimeout = 5 * time.Minute
)

func init() {
	if len(os.Args) == 0 || os.Args[0] != programName {
		return
	}
	// os.Exit would run the exit hooks of the race detector and of coverage.
	if err := runRelay(); err != nil {
		fmt.Fprint(os.Stderr, err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

// runRelay returns when the engine has closed the connection.
func runRelay() error {
	var startedAtNs int64
	if _, err := fmt.Sscan(os.Args[len(os.Args)-1], &startedAtNs); err != nil {
		return err
	}
	engine := os.NewFile(engineDescriptor, "engine")
	if err := engine.SetReadDeadline(time.Now().Add(responseTimeout)); err != nil {
		return err
	}
	source := &execOutput{runningAt: time.Now().Add(-time.Duration(readMonotonicNs() - startedAtNs))}
	source.source = readerFunc(func(buffer []byte) (int, error) {
		count, err := engine.Read(buffer)
		return count, cmp.Or(err, engine.SetReadDeadline(time.Time{}))
	})
	go watchProcess(source)
	err := copyOutput(os.NewFile(outputDescriptor, "output"), source)
	if errors.Is(err, syscall.EPIPE) {
		// The agent has crashed. Its next start kills the process, and the engine then closes the connection.
		return copyOutput(io.Discard, source)
	}
	return err
}

// readMonotonicNs returns a time that all processes of the machine share.
func readMonotonicNs() int64 {
	var now unix.Timespec
	// The call fails only for an unknown clock.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return now.Nano()
}

func watchProcess(output *execOutput) {
	var pid int
	if _, err := fmt.Fscanln(os.Stdin, &pid); err != nil {
		return
	}
	// FindProcess opens a pidfd, so a later process with this PID does not count.
	process, _ := os.FindProcess(pid)
	output.drainAfterExit(context.Background(), func() bool { return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone) })
}

func copyOutput(destination io.Writer, source *execOutput) error {
	// An engine that closes the socket with unread input causes this error, after all of its output.
	if _, err := io.Copy(destination, source); err != nil && !errors.Is(err, syscall.ECONNRESET) {
		return err
	}
	return source.checkComplete()
}
