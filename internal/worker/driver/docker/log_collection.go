package docker

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"time"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver/docker/logcollector"
)

// A collector writes the log of a task that has a log server. If it ends before the container, as after a live restore, the driver copies
// the rest from the engine's cache.

// collectorPollInterval is the time between the checks for the exit of a collector whose container has exited.
const collectorPollInterval = 10 * time.Millisecond

// startCollector precedes the start of the container.
func (d *Driver) startCollector(ctx context.Context, t *task) error {
	dialed, err := d.dialEngine(ctx)
	if err != nil {
		return err
	}
	defer dialed.Close()
	defer context.AfterFunc(ctx, func() { _ = dialed.Close() })()
	attaching, err := d.newClientOnConnection(dialed)
	if err != nil {
		return err
	}
	defer attaching.Close()
	// The client has read nothing beyond the header, because there is no output yet.
	if _, err := attaching.ContainerAttach(ctx, t.containerID, client.ContainerAttachOptions{Stream: true, Stdout: true, Stderr: true}); err != nil {
		return err
	}
	log, err := d.openLog(t)
	if err != nil {
		return err
	}
	defer log.Close()
	return logcollector.Start(dialed.(*net.UnixConn), log, d.getStatePath(t.containerID, collectorFile), t.HasTerminal)
}

// checkCollector reports whether a collector has written the output of t so far. Otherwise it sets t.output.collected, whose mutex is held.
// The state file alone decides, because an agent of release 0.5.0 drops HasLogServer from the record.
func (d *Driver) checkCollector(ctx context.Context, t *task, hasExited bool) (isCollected bool, err error) {
	var end *logcollector.End
	// The engine ends the stream 2 s after the exit, unless it has missed that exit.
	waitCtx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	for {
		end, isCollected, err = logcollector.ReadState(d.getStatePath(t.containerID, collectorFile))
		if !isCollected || !hasExited || wait.Sleep(waitCtx, collectorPollInterval) != nil {
			break
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case isCollected || err != nil:
		return isCollected, err
	case end == nil:
		t.output.collected, err = d.endAbortedCollection(t)
		return false, err
	}
	t.output.collected = *end
	state, err := d.inspectState(ctx, t)
	if err != nil || state == nil || state.Running {
		return false, err
	}
	finishedAt, err := time.Parse(time.RFC3339Nano, state.FinishedAt)
	return err == nil && !finishedAt.After(end.Time), nil
}

// endAbortedCollection follows a kill of the collector. The engine has stamped each line at another time,
// so the log has a gap there. The copy resumes early, because a repeated line is better than a lost one.
func (d *Driver) endAbortedCollection(t *task) (end logcollector.End, _ error) {
	file, err := d.openLog(t)
	if err != nil {
		return end, err
	}
	defer file.Close()
	last, err := d.truncateToLastLine(t, file)
	if err == nil && last.lineCount > 0 {
		lastAt, _ := time.Parse(engineTimestampLayout, last.timestamp)
		end.Time = lastAt.Add(-streamSkew)
		_, err = file.WriteString(tasklog.GapLine + "\n")
	}
	if err == nil {
		end.LogSize, err = file.Seek(0, io.SeekEnd)
	}
	if err != nil {
		return end, err
	}
	return end, os.WriteFile(d.getStatePath(t.containerID, collectorFile), end.Encode(), 0o600)
}
