package docker

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

const (
	// execExitPollInterval is well below the 2 s after which the engine discards the undelivered output of an exited process.
	execExitPollInterval = 200 * time.Millisecond
	// maxDrainedBytes exceeds the 1.5 MiB that the engine, its runtime and their pipes hold.
	maxDrainedBytes = 4 << 20
)

// execOutput is the engine's stream of a process's output. A slow reader blocks the process while it runs. After its exit, the
// engine would instead discard the rest without an error, so that is read into memory at once.
type execOutput struct {
	mutex  sync.Mutex
	source io.Reader
}

func (o *execOutput) Read(buffer []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.source.Read(buffer)
}

// drainAfterExit returns once it has read the rest of the output, or ctx has ended before the exit.
func (o *execOutput) drainAfterExit(ctx context.Context, hasExited func() bool) {
	if wait.Until(ctx, execExitPollInterval, hasExited) != nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The source stays at its end after an error. If the engine has failed, so does the request for the exit code.
	rest, _ := io.ReadAll(io.LimitReader(o.source, maxDrainedBytes))
	o.source = io.MultiReader(bytes.NewReader(rest), o.source)
}
