package docker

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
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

// readLogFile fails at the end of a log that lacks the last output of a collector, so that no reader takes it for complete.
func (d *Driver) readLogFile(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	incompleteErr := logcollector.CheckLog(d.logs.GetPath(service, taskID))
	data, dataOffset, err := d.logs.Read(service, taskID, offset, maxBytes)
	if incompleteErr != nil && len(data) < maxBytes {
		return nil, 0, incompleteErr
	}
	return data, dataOffset, err
}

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
	slotsPath := filepath.Join(d.config.Directory, "collectors.lock")
	return logcollector.Start(dialed.(*net.UnixConn), log, d.getStatePath(t.containerID, collectorFile), slotsPath, t.HasTerminal)
}

// checkCollector reports whether a collector has written the output of t so far. Otherwise it sets t.output.collected, whose mutex is held.
// The state file alone decides, because an agent of release 0.5.0 drops HasLogServer from the record.
func (d *Driver) checkCollector(ctx context.Context, t *task, hasExited bool) (isCollected bool, err error) {
	var end *logcollector.End
	// The engine ends the stream at the exit, unless it has missed that exit or the log server hangs.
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
	case isCollected && hasExited:
		return true, d.checkLateCollector(ctx, t)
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
	if err != nil || finishedAt.After(end.Time) {
		return false, nil //nolint:nilerr // The copy from the cache needs no finishedAt.
	}
	if deadline := finishedAt.Add(engineDrainTimeout); !end.Time.Before(deadline) {
		err = d.markUndrainedOutput(ctx, t, func(logTail []byte) bool { return d.hasLogDriverCaughtUp(ctx, t, deadline, logTail) })
	}
	return true, err
}

// checkLateCollector handles a collector that still runs slowRequestTimeout after the exit of t.
func (d *Driver) checkLateCollector(ctx context.Context, t *task) error {
	if logcollector.HasStreamEnded(d.getStatePath(t.containerID, collectorFile)) {
		d.config.Logger.Warn("the log collector of a task that has exited waits for free disk space", "task", t.ID)
		return nil
	}
	// An engine whose log driver blocks has locked the container, and would not return its cache.
	return d.markUndrainedOutput(ctx, t, func([]byte) bool { return false })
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
