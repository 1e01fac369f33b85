package execrelay

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

const (
	// engineDrainTimeout is the time after a process's exit at which the engine discards the output that has not entered its buffer.
	engineDrainTimeout = 2 * time.Second
	// execExitPollInterval is well below engineDrainTimeout.
	execExitPollInterval = 200 * time.Millisecond
	// maxDrainedBytes exceeds the 1.5 MiB that the engine, its runtime and their pipes hold.
	maxDrainedBytes = 4 << 20
	// maxLateBytes is half of the engine's buffer, which is full when it discards output, and which it still delivers.
	maxLateBytes = 500_000
)

// execOutput is the engine's stream of a process's output. A slow reader blocks the process while it runs. After its exit, the
// engine would instead discard the rest without an error, so that is read into memory at once. If the relay is too late for that,
// as after a pause of the whole machine, checkComplete fails.
type execOutput struct {
	// readMutex guards source and drained, and is held while a read blocks.
	readMutex sync.Mutex
	source    io.Reader
	drained   bytes.Buffer

	mutex sync.Mutex
	// runningAt is the latest time at which the process is known not to have exited.
	runningAt time.Time
	// lateBytes counts the bytes that may have left the engine after engineDrainTimeout.
	lateBytes int
}

func (o *execOutput) Read(buffer []byte) (int, error) {
	o.readMutex.Lock()
	defer o.readMutex.Unlock()
	if o.drained.Len() > 0 {
		return o.drained.Read(buffer)
	}
	return o.readSource(buffer)
}

func (o *execOutput) readSource(buffer []byte) (int, error) {
	count, err := o.source.Read(buffer)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.runningAt) >= engineDrainTimeout {
		o.lateBytes += count
	}
	return count, err
}

type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (o *execOutput) recordRunning(runningAt time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The relay may have been paused since the observation, which then says nothing about the bytes that have followed it.
	if time.Since(runningAt) < engineDrainTimeout {
		o.runningAt, o.lateBytes = runningAt, 0
	}
}

// drainAfterExit returns once it has read the rest of the output, or ctx has ended before the exit.
func (o *execOutput) drainAfterExit(ctx context.Context, hasExited func() bool) {
	for checkedAt := time.Now(); !hasExited(); checkedAt = time.Now() {
		o.recordRunning(checkedAt)
		if wait.Sleep(ctx, execExitPollInterval) != nil {
			return
		}
	}
	o.readMutex.Lock()
	defer o.readMutex.Unlock()
	// The source stays at its end after an error. If the engine has failed, so does the request for the exit code.
	_, _ = io.CopyN(&o.drained, readerFunc(o.readSource), maxDrainedBytes)
}

// checkComplete follows the end of the output, and fails if the engine may have discarded some of it.
func (o *execOutput) checkComplete() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lateBytes > maxLateBytes {
		return fmt.Errorf("the command has run, but the end of its output may be missing: %d bytes were still unread %s after its exit, "+
			"when the engine discards the rest", o.lateBytes, engineDrainTimeout)
	}
	return nil
}
