package docker

import (
	"bytes"
	"context"
	"slices"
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
	// hasLogDriverCaughtUp requests the newest requestedMessageCount cached messages, and looks for comparedMessageCount of them in the log.
	requestedMessageCount, comparedMessageCount = 1000, 30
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
// A backlog is stamped later if the server reads again, and is missing from the cache if the server closes the connection. A few later messages are
// no backlog: the engine stamps an unterminated line at the end of the stream.
func (d *Driver) hasLogDriverCaughtUp(ctx context.Context, t *task, deadline time.Time, logTail []byte) bool {
	options := client.ContainerLogsOptions{ShowStdout: true, ShowStderr: true, Timestamps: true, Tail: strconv.Itoa(requestedMessageCount)}
	messages, err := d.openMessages(ctx, t, options, true)
	if err != nil {
		return false
	}
	defer messages.Close()
	var newest [][]byte
	lateBytes := 0
	keepMessage := writerFunc(func(message []byte) {
		prefix, text, _ := bytes.Cut(message, []byte{' '})
		if timestamp, err := time.Parse(time.RFC3339Nano, string(prefix)); err == nil && timestamp.Before(deadline) {
			newest = append(newest[max(0, len(newest)+1-comparedMessageCount):], bytes.Clone(text))
		} else {
			lateBytes += len(text)
		}
	})
	if t.HasTerminal {
		err = copyLines(keepMessage, messages)
	} else {
		_, err = stdcopy.StdCopy(keepMessage, keepMessage, messages)
	}
	isMissing := func(text []byte) bool { return !bytes.Contains(logTail, text) }
	return err == nil && lateBytes < len(logTail) && len(newest) > 0 && !slices.ContainsFunc(newest, isMissing)
}
