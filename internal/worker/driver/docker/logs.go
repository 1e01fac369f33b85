package docker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/pkg/stdcopy"
	"github.com/moby/moby/client"
	"golang.org/x/sync/singleflight"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/docker/logcollector"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// The engine collects a container's output, also while no agent runs. It offers no offsets, so the driver appends the
// new output to a log file when a reader asks, and before it removes the container. Each line of that file starts with
// an RFC 3339 timestamp and a space.

// streamPosition is the newest copied message of one stream. The parts of a long line share a timestamp.
type streamPosition struct {
	timestamp    time.Time
	messageCount int
	// openLine holds the parts of a long line, with their timestamp, until its last part. Another stream would split it in the file.
	openLine []byte
	// isOpen is set if the newest message is a part that another one follows, unless the container exits.
	isOpen bool
	// hasWrittenPart is set once the file has a message with timestamp.
	hasWrittenPart bool
}

// outputCursor is how much of a container's output this Driver has copied.
type outputCursor struct {
	copies singleflight.Group
	mutex  sync.Mutex
	// hasCopied is false until the other fields describe the end of the log file, which an earlier agent may have written.
	hasCopied bool
	// collected is the part of the log that a collector has written. It is zero without one.
	collected logcollector.End
	// hasGap is set if output may be missing before the next message.
	hasGap bool
	// positions holds those of stdout and stderr.
	positions [2]streamPosition
	// lastStream is the position of the last copied message, or nil. The engine returns messages in the order in which
	// it has stored them, which after a step of the clock is not that of their timestamps.
	lastStream *streamPosition
	// copiedAt is the wall time at which the last complete copy began, and setback the clock's total setback until then.
	copiedAt time.Time
	setback  time.Duration
	// skippedCount is how many parts of the last copied message the current copy has yet to pass.
	skippedCount int
	// unterminatedStream, if set, is the stream whose line the file ends in.
	unterminatedStream *streamPosition
}

// ReadLog implements driver.Driver.
func (d *Driver) ReadLog(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	d.mutex.Lock()
	t := cmp.Or(d.tasks[taskID], d.removedTasks[taskID])
	hasOutput := t != nil && t.Service == service && t.status.Started
	hasExited := hasOutput && t.status.Exited
	d.mutex.Unlock()
	// A reader that is behind the copy needs nothing from the engine.
	if data, dataOffset, err := d.readLogFile(service, taskID, offset, maxBytes); !hasOutput || offset > 0 && len(data) == maxBytes {
		return data, dataOffset, err
	}
	// The copy outlasts this call, and a repeated call waits for the same one. A copy that began before the exit may lack
	// the last lines, so the key differs afterwards.
	copied := t.output.copies.DoChan(strconv.FormatBool(hasExited), func() (any, error) {
		ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
		defer cancel()
		return nil, d.copyOutput(ctx, t)
	})
	select {
	case result := <-copied:
		if result.Err != nil {
			return nil, 0, result.Err
		}
	case <-time.After(tasklog.ReadTimeout):
		return nil, 0, tasklog.ErrPending
	}
	return d.readLogFile(service, taskID, offset, maxBytes)
}

// copyOutput appends the container's new output to its log file.
func (d *Driver) copyOutput(ctx context.Context, t *task) error {
	cursor := &t.output
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	d.mutex.Lock()
	hasExited := t.status.Exited
	d.mutex.Unlock()
	if isCollected, err := d.checkCollector(ctx, t, hasExited); isCollected || err != nil {
		return err
	}
	startedAt, setback := time.Now().Round(0), d.clock.measureSetback()
	options := client.ContainerLogsOptions{ShowStdout: true, ShowStderr: true, Timestamps: true}
	if last := cursor.lastStream; last != nil {
		earliest := slices.MinFunc([]time.Time{last.timestamp, cursor.copiedAt}, time.Time.Compare)
		// The engine filters by timestamp, and the remaining parts of a line have that of the first.
		for _, position := range cursor.positions {
			if position.isOpen && position.timestamp.Before(earliest) {
				earliest = position.timestamp
			}
		}
		options.Since = earliest.Add(cursor.setback - setback - streamSkew).Format(time.RFC3339Nano)
		cursor.skippedCount = last.messageCount
	} else {
		cursor.skippedCount, cursor.copiedAt, cursor.setback = 0, startedAt, setback
		if collectedUntil := cursor.collected.Time; !collectedUntil.IsZero() {
			options.Since = collectedUntil.Format(time.RFC3339Nano)
		}
	}
	err := d.appendMessages(ctx, t, options, hasExited)
	if err == nil && cursor.skippedCount > 0 {
		// The engine has discarded the last copied message, so all that it has are newer.
		cursor.skippedCount, cursor.hasGap = 0, true
		err = d.appendMessages(ctx, t, options, hasExited)
	}
	if err == nil {
		cursor.copiedAt, cursor.setback = startedAt, setback
	}
	return err
}

// claimLog returns the size of the task's log, which is then not displaced by those of removed tasks.
func (d *Driver) claimLog(identity driver.Identity) int64 {
	info, err := os.Stat(d.logs.Claim(identity))
	if err != nil {
		return 0
	}
	return info.Size()
}

func (d *Driver) openLog(t *task) (*os.File, error) {
	return os.OpenFile(d.logs.Claim(t.getIdentity()), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
}

// saveOutput copies the output of a container before its removal. An error asks for another attempt. An agent that cannot read the
// engine's log cache needs the task's log server, so the engine's errors count until deadline.
func (d *Driver) saveOutput(ctx context.Context, t *task, deadline time.Time) error {
	err := d.copyOutput(ctx, t)
	if err == nil || client.IsErrConnectionFailed(err) || errdefs.IsInternal(err) && time.Now().Before(deadline) {
		return err
	}
	// The log driver "none" has no output to lose.
	if d.ctx.Err() == nil && !errdefs.IsNotImplemented(err) {
		d.config.Logger.Error("cannot save the output of a task", "task", t.ID, "error", errors.Join(err, d.appendGap(t)))
	}
	return nil
}

// appendGap tells readers that the end of the log is missing.
func (d *Driver) appendGap(t *task) error {
	t.output.mutex.Lock()
	defer t.output.mutex.Unlock()
	file, err := d.openLog(t)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	t.output.writeGap(output)
	return errors.Join(output.Flush(), file.Close())
}

// writeGap ends the open lines, and writes tasklog.GapLine.
func (c *outputCursor) writeGap(output *bufio.Writer) {
	c.flushLine(&c.positions[0], output)
	c.flushLine(&c.positions[1], output)
	if c.unterminatedStream != nil {
		_ = output.WriteByte('\n')
	}
	_, _ = output.WriteString(tasklog.GapLine + "\n")
	c.hasGap, c.unterminatedStream = false, nil
}

func (d *Driver) appendMessages(ctx context.Context, t *task, options client.ContainerLogsOptions, hasExited bool) error {
	cursor := &t.output
	messages, err := d.openMessages(ctx, t, options, hasExited)
	// After a conflict, the container is being removed.
	if err != nil && (errdefs.IsConflict(err) || ignoreNotFound(err) == nil) {
		if !cursor.hasCopied {
			return nil
		}
		messages, err, hasExited = io.NopCloser(bytes.NewReader(nil)), nil, true
	}
	if err != nil {
		return err
	}
	defer messages.Close()
	file, err := d.openLog(t)
	if err != nil {
		return err
	}
	defer file.Close()
	newLines := &resumingWriter{output: file}
	if !cursor.hasCopied {
		if newLines.copied, err = d.truncateToLastLine(t, file); err != nil {
			return err
		}
	}
	output := bufio.NewWriter(newLines)
	stdout, stderr := cursor.newStreamWriter(0, output), cursor.newStreamWriter(1, output)
	if t.HasTerminal {
		err = copyLines(stdout, messages)
	} else {
		// StdCopy writes each frame, which is one message, in one call.
		_, err = stdcopy.StdCopy(stdout, stderr, messages)
	}
	if hasExited && err == nil && cursor.skippedCount == 0 {
		cursor.flushLine(&cursor.positions[0], output)
		cursor.flushLine(&cursor.positions[1], output)
	}
	writeErr := output.Flush()
	isLastLineMissing := newLines.copied.lineCount > 0
	if cursor.hasCopied = writeErr == nil && (err == nil || !isLastLineMissing); !cursor.hasCopied || isLastLineMissing {
		cursor.positions, cursor.lastStream, cursor.unterminatedStream, cursor.hasGap = [2]streamPosition{}, nil, nil, false
	}
	if cursor.hasCopied && isLastLineMissing {
		// The engine has discarded the last line of the file, so all that it has are newer.
		cursor.hasGap = true
		return d.appendMessages(ctx, t, options, hasExited)
	}
	return errors.Join(err, writeErr, logstore.TrimTimestamped(file))
}

// timestampBytes is the length of a message's timestamp with its space.
const timestampBytes = logstore.TimestampBytes

var (
	timestampPattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z `)
	// nextMessagePattern finds the end of a long line's last part, which has no newline on engine 20.10.
	nextMessagePattern = regexp.MustCompile(`(?:^|\r)` + timestampPattern.String())
)

// copyLines splits the output of a container with a terminal, which has no frames, into messages.
func copyLines(write writerFunc, messages io.Reader) error {
	// The log driver json-file replaces each byte of invalid UTF-8 with three, so a part can be longer than fullLength.
	const fullLength, maxLength = timestampBytes + maxMessageBytes, timestampBytes + 3*maxMessageBytes
	reader := bufio.NewReaderSize(messages, 4*maxLength)
	for continuesLine := false; ; {
		data, err := reader.Peek(maxLength + timestampBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(data) < timestampBytes {
			return nil
		}
		length := min(cmp.Or(bytes.IndexByte(data, '\n')+1, len(data)), maxLength)
		if length > fullLength {
			if match := timestampPattern.FindIndex(data[fullLength:]); match != nil {
				length = min(length, fullLength+match[0])
			}
		}
		if continuesLine {
			// The match is shifted by one timestamp, and ends with another.
			if match := nextMessagePattern.FindIndex(data[timestampBytes:]); match != nil {
				length = min(length, match[1])
			}
		}
		write(data[:length])
		continuesLine = length >= fullLength && data[length-1] != '\n'
		_, _ = reader.Discard(length)
	}
}

// newStreamWriter returns a writer of the messages of one stream, which skips those that have been copied before.
func (c *outputCursor) newStreamWriter(stream int, output *bufio.Writer) writerFunc {
	position := &c.positions[stream]
	// The errors of output are sticky, and Flush returns them.
	return func(message []byte) {
		prefix, text, _ := bytes.Cut(message, []byte{' '})
		timestamp, err := time.Parse(time.RFC3339Nano, string(prefix))
		switch {
		case err != nil || c.lastStream == nil && !timestamp.After(c.collected.Time):
			return
		case c.skippedCount > 0:
			if position == c.lastStream && timestamp.Equal(position.timestamp) {
				c.skippedCount--
			}
			return
		case c.hasGap:
			c.writeGap(output)
			*position = streamPosition{timestamp: timestamp}
		case !timestamp.Equal(position.timestamp):
			c.flushLine(position, output)
			*position = streamPosition{timestamp: timestamp}
		}
		position.messageCount++
		c.lastStream = position
		// Engine 20.10 omits the newline of a long line's last part, so only the timestamp tells a part from the next line.
		if len(position.openLine) > 0 {
			message = text
		}
		position.openLine = append(position.openLine, message...)
		position.isOpen = len(text) >= maxMessageBytes && !bytes.HasSuffix(text, []byte{'\n'})
		if !position.isOpen || len(position.openLine) >= maxOpenLineBytes {
			c.flushLine(position, output)
		}
	}
}

// flushLine writes position.openLine. It continues the file's last line if that has the earlier parts.
func (c *outputCursor) flushLine(position *streamPosition, output *bufio.Writer) {
	line := position.openLine
	if len(line) == 0 {
		return
	}
	if c.unterminatedStream == position && position.hasWrittenPart {
		_, line, _ = bytes.Cut(line, []byte{' '})
	} else if c.unterminatedStream != nil {
		_ = output.WriteByte('\n')
	}
	_, _ = output.Write(line)
	if c.unterminatedStream = nil; !bytes.HasSuffix(line, []byte{'\n'}) {
		c.unterminatedStream = position
	}
	position.openLine, position.hasWrittenPart = nil, true
}
