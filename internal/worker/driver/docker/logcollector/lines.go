package logcollector

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

const (
	// maxOpenLineBytes bounds the start of a line that waits in memory for its end.
	maxOpenLineBytes = 1 << 20
	// trimIntervalBytes is the growth of the log between two trims, each of which reads the retained output.
	trimIntervalBytes = 1 << 20
	// maxPendingBytes bounds the output that waits in memory while the log's disk is full.
	maxPendingBytes = 2 * logstore.MaxLogBytes
)

// lineWriter appends the lines of stdout and stderr to log, each after a timestamp. It neither fails nor blocks on a full disk.
type lineWriter struct {
	log   *os.File
	mutex sync.Mutex
	// openLines holds the unwritten start of the current line of each stream.
	openLines [2][]byte
	// unterminatedLine, if set, is the element of openLines that continues the last line of pending, or else of the log.
	unterminatedLine *[]byte
	pending          []byte
	untrimmedBytes   int
	// isLogUnterminated is set if the written part of the log ends within a line.
	isLogUnterminated bool
}

type streamWriter struct {
	*lineWriter
	openLine *[]byte
}

func (w *lineWriter) getStream(index int) io.Writer { return streamWriter{w, &w.openLines[index]} }

func (s streamWriter) Write(data []byte) (int, error) {
	s.mutex.Lock()
	timestamp := formatTimestamp()
	for part := range bytes.Lines(data) {
		if *s.openLine = append(*s.openLine, part...); part[len(part)-1] == '\n' || len(*s.openLine) >= maxOpenLineBytes {
			s.appendLine(s.openLine, timestamp)
		}
	}
	s.mutex.Unlock()
	s.flushPending()
	return len(data), nil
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

// flushPending reports whether it has written all of w.pending.
func (w *lineWriter) flushPending() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, err := w.log.Write(w.pending)
	if count > 0 {
		w.pending, w.isLogUnterminated = w.pending[count:], w.pending[count-1] != '\n'
	}
	if w.untrimmedBytes += count; w.untrimmedBytes >= trimIntervalBytes {
		// The next trim covers this one after an error.
		w.untrimmedBytes, _ = 0, logstore.TrimTimestamped(w.log)
	}
	if len(w.pending) > maxPendingBytes {
		w.discardOlderHalf()
	}
	return err == nil || len(w.pending) == 0
}

// discardOlderHalf replaces the lines that begin in the first half of w.pending with tasklog.GapLine.
func (w *lineWriter) discardOlderHalf() {
	_, kept, hasNewline := bytes.Cut(w.pending[len(w.pending)/2:], []byte{'\n'})
	if w.pending = nil; w.isLogUnterminated {
		w.pending = []byte{'\n'}
	}
	if w.pending = append(append(w.pending, tasklog.GapLine+"\n"...), kept...); !hasNewline {
		w.unterminatedLine = nil
	}
}

// endLines ends the open lines.
func (w *lineWriter) endLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.openLines {
		if line := &w.openLines[index]; len(*line) > 0 || w.unterminatedLine == line {
			*line = append(*line, '\n')
			w.appendLine(line, formatTimestamp())
		}
	}
}
