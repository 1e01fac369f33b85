package docker

import (
	"bytes"
	"context"
	"strconv"
	"time"

	"github.com/moby/moby/api/pkg/stdcopy"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver/docker/logcollector"
)

// One blocking copy in the engine feeds the collector and the log driver. If a log server still blocks it engineDrainTimeout after the
// exit, the engine discards the output in the container's pipes, and reports nothing. The collector's stream then ends late. An overloaded
// engine also ends it late, but without a backlog in the log driver.

const (
	// engineDrainTimeout is how long after an exit the engine reads the container's pipes.
	engineDrainTimeout = 2 * time.Second
	// logDriverBacklogBytes is the least output that waits for a log driver while that blocks the copy.
	logDriverBacklogBytes = 1e6
	// comparedMessageCount is how many of the newest cached messages hasLogDriverCaughtUp looks for in the log.
	comparedMessageCount = 30
)

// markUndrainedOutput appends tasklog.GapLine to the log of t, whose stream has outlasted engineDrainTimeout, unless the log is too short for a
// backlog or hasCaughtUp rules one out. logTail is shorter than a backlog.
func (d *Driver) markUndrainedOutput(ctx context.Context, t *task, hasCaughtUp func(logTail []byte) bool) error {
	const tailBytes, gapLine = logDriverBacklogBytes / 2, "\n" + tasklog.GapLine + "\n"
	logTail, offset, err := d.logs.Read(t.Service, t.ID, -tailBytes, tailBytes)
	// An unterminated line of the collector can follow the gap of an earlier call.
	if err != nil || offset+int64(len(logTail))-t.LogOffset < logDriverBacklogBytes || bytes.Contains(logTail, []byte(gapLine)) || hasCaughtUp(logTail) {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return logcollector.AppendGap(d.logs.GetPath(t.Service, t.ID))
}

// hasLogDriverCaughtUp reports whether the engine's cache shows that the log driver of t, which has exited, had reached logTail before deadline.
// A backlog is stamped later if the server reads again, and is missing from the cache if the server closes the connection.
func (d *Driver) hasLogDriverCaughtUp(ctx context.Context, t *task, deadline time.Time, logTail []byte) bool {
	options := client.ContainerLogsOptions{ShowStdout: true, ShowStderr: true, Timestamps: true, Tail: strconv.Itoa(comparedMessageCount)}
	messages, err := d.openMessages(ctx, t, options, true)
	if err != nil {
		return false
	}
	defer messages.Close()
	var newest [][]byte
	keepMessage := writerFunc(func(message []byte) {
		newest = append(newest[max(0, len(newest)+1-comparedMessageCount):], bytes.Clone(message))
	})
	if t.HasTerminal {
		err = copyLines(keepMessage, messages)
	} else {
		_, err = stdcopy.StdCopy(keepMessage, keepMessage, messages)
	}
	for _, message := range newest {
		prefix, text, _ := bytes.Cut(message, []byte{' '})
		if timestamp, err := time.Parse(time.RFC3339Nano, string(prefix)); err != nil || !timestamp.Before(deadline) || !bytes.Contains(logTail, text) {
			return false
		}
	}
	return err == nil && len(newest) > 0
}
