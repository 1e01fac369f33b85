package logcollector

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"time"

	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

const (
	// maxOpenLineBytes bounds the start of a line that waits in memory for its end.
	maxOpenLineBytes = 1 << 20
	// trimIntervalBytes is the growth of the log between two trims, each of which reads the retained output.
	trimIntervalBytes = 1 << 20
)

// lineWriter appends the lines of stdout and stderr to log, each after a timestamp.
type lineWriter struct {
	log *os.File
	// openLines holds the unwritten start of the current line of each stream.
	openLines [2][]byte
	// unterminatedLine, if set, is the element of openLines that continues the last line of the log.
	unterminatedLine *[]byte
	pending          []byte
	untrimmedBytes   int
	err              error
}

type streamWriter struct {
	*lineWriter
	openLine *[]byte
}

func (w *lineWriter) getStream(index int) io.Writer { return streamWriter{w, &w.openLines[index]} }

func (s streamWriter) Write(data []byte) (int, error) {
	timestamp := formatTimestamp()
	for part := range bytes.Lines(data) {
		if *s.openLine = append(*s.openLine, part...); part[len(part)-1] == '\n' || len(*s.openLine) >= maxOpenLineBytes {
			s.appendLine(s.openLine, timestamp)
		}
	}
	return len(data), s.flushPending()
}

func formatTimestamp() string { return time.Now().UTC().Format(logstore.TimestampLayout) }

// appendLine moves line, which is not empty, to w.pending.
func (w *lineWriter) appendLine(line *[]byte, timestamp string) {
	if w.unterminatedLine != line {
		if w.unterminatedLine != nil {
			w.pending = append(w.pending, '\n')
		}
		w.pending = append(w.pending, timestamp...)
	}
	if w.pending, w.unterminatedLine = append(w.pending, *line...), nil; !bytes.HasSuffix(*line, []byte{'\n'}) {
		w.unterminatedLine = line
	}
	*line = (*line)[:0]
}

// flushPending writes nothing after its first error.
func (w *lineWriter) flushPending() error {
	if w.err == nil {
		_, w.err = w.log.Write(w.pending)
	}
	if w.untrimmedBytes += len(w.pending); w.err == nil && w.untrimmedBytes >= trimIntervalBytes {
		w.untrimmedBytes, w.err = 0, logstore.TrimTimestamped(w.log)
	}
	w.pending = w.pending[:0]
	return w.err
}

// finishLog ends the open lines.
func (w *lineWriter) finishLog() error {
	for index := range w.openLines {
		if line := &w.openLines[index]; len(*line) > 0 || w.unterminatedLine == line {
			*line = append(*line, '\n')
			w.appendLine(line, formatTimestamp())
		}
	}
	return cmp.Or(w.flushPending(), logstore.TrimTimestamped(w.log))
}
