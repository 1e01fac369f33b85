// Package logcollector is a process that appends the output of one container to its task's log, beside the container's log driver.
//
// The engine caches a line only after its log driver has sent it, so the cache lacks the lines of an outage of the log server. An attached
// client gets them all. It blocks the container if it does not read, so it is a process that outlasts a pause or a restart of the agent.
//
// A program that imports the package runs as a collector, and not as itself, if its first argument is programName.
package logcollector

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/moby/moby/api/pkg/stdcopy"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// The last argument of a collector says whether the container has a terminal.
const (
	programName = "log-collector"

	engineDescriptor, logDescriptor, stateDescriptor, slotsDescriptor = 3, 4, 5, 6
	// removalPollInterval is the time between the checks that the state file exists. The engine does not end the stream of a container
	// that is removed before its start.
	removalPollInterval = 5 * time.Second
	// writeRetryInterval is the time between the writes to a full disk while no output arrives.
	writeRetryInterval = 500 * time.Millisecond
)

// collectorFiles holds the files of a collector. All collectors of a worker share slots.
type collectorFiles struct{ log, state, slots *os.File }

func init() {
	if len(os.Args) == 0 || os.Args[0] != programName {
		return
	}
	files := collectorFiles{log: os.NewFile(logDescriptor, "log"), state: os.NewFile(stateDescriptor, "state"), slots: os.NewFile(slotsDescriptor, "slots")}
	collectOutput(os.NewFile(engineDescriptor, "engine"), files, os.Args[len(os.Args)-1] == "true", time.Tick(removalPollInterval))
	// os.Exit would run the exit hooks of the race detector and of coverage.
	syscall.Exit(0)
}

// Start starts the collector of engine, which is attached to a container that has not started. It appends to log, and runs until the
// stream ends or the file at statePath is removed. With a slot in the file at slotsPath, it then waits until log has the output or is removed.
// Start does nothing if a collector of statePath runs.
func Start(engine *net.UnixConn, log *os.File, statePath, slotsPath string, hasTerminal bool) error {
	slots, err := os.OpenFile(slotsPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer slots.Close()
	state, err := os.OpenFile(statePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer state.Close()
	if isLocked, err := lockState(state); isLocked || err != nil {
		return err
	}
	stream, err := engine.File()
	if err == nil {
		defer stream.Close()
		err = state.Truncate(0)
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{programName, strconv.FormatBool(hasTerminal)}, Env: []string{"GOMAXPROCS=1"}, Dir: "/",
		ExtraFiles: []*os.File{stream, log, state, slots}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", programName, err), os.Remove(statePath))
	}
	go command.Wait() //nolint:errcheck // The state file has the outcome.
	return nil
}

func isRemoved(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
}

// collectOutput returns once log has all output, and state the End. Output that waits for a full disk outlasts the removal of state.
func collectOutput(engine io.Reader, files collectorFiles, hasTerminal bool, removalChecks <-chan time.Time) {
	log, state := files.log, files.state
	writer, ended := &lineWriter{log: log}, make(chan time.Time, 1)
	go func() {
		// A stream ends with an error if the engine is killed. It is complete up to there.
		if hasTerminal {
			_, _ = io.Copy(writer.getStream(0), engine)
		} else {
			_, _ = stdcopy.StdCopy(writer.getStream(0), writer.getStream(1), engine)
		}
		writer.endLines()
		ended <- time.Now()
	}()
	var endedAt time.Time
	for retries, hasSlot := time.Tick(writeRetryInterval), false; ; {
		select {
		case endedAt = <-ended:
			// HasStreamEnded reads this size, which needs no free block.
			_ = state.Truncate(1)
		case <-retries:
		case <-removalChecks:
			if !isRemoved(state) {
				continue
			}
			if writer.flushPending() || isRemoved(log) {
				return
			}
			if hasSlot = hasSlot || acquireSlot(files.slots); !hasSlot {
				_ = log.Chmod(discardedOutputMode)
				return
			}
		}
		switch isFlushed := writer.flushPending(); {
		case endedAt.IsZero():
		case !isFlushed:
			// CheckLog reads this lock. The next iteration retries after an error.
			_ = unix.Flock(int(log.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		case unix.Flock(int(log.Fd()), unix.LOCK_UN) == nil && writeEnd(log, state, endedAt) == nil:
			return
		}
	}
}

func writeEnd(log, state *os.File, endedAt time.Time) error {
	// The log is complete without the trim.
	_ = logstore.TrimTimestamped(log)
	size, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = state.WriteAt(End{Time: endedAt, LogSize: size}.Encode(), 0)
	}
	return err
}
