package cluster

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// logWriteTimeout is how long a daemon waits for its log's reader. It then queues its lines until that has caught up.
	logWriteTimeout = 100 * time.Millisecond
	// maxQueuedLogBytes bounds those lines. Further ones are dropped.
	maxQueuedLogBytes = 1 << 20
)

// logWriter keeps a stalled reader of a daemon's log from blocking the daemon. While the reader keeps up, a line has
// been written when Write returns, so that a crash loses none.
type logWriter struct {
	output io.Writer
	// logger writes to this writer, and reports the dropped lines.
	logger *slog.Logger

	mutex  sync.Mutex
	queued bytes.Buffer
	// isFlushing is set while the goroutine of flushQueue exists.
	isFlushing   bool
	droppedCount int
}

// Write takes one line, and never fails.
func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queued.Len() >= maxQueuedLogBytes {
		w.droppedCount++
	} else {
		w.queued.Write(line)
	}
	wasFlushing := w.isFlushing
	w.isFlushing = true
	w.mutex.Unlock()
	if !wasFlushing {
		flushed := make(chan struct{})
		go w.flushQueue(flushed)
		select {
		case <-flushed:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(line), nil
}

// flushQueue closes flushed when the queue is empty.
func (w *logWriter) flushQueue(flushed chan<- struct{}) {
	w.mutex.Lock()
	for w.queued.Len() > 0 {
		lines := w.queued
		w.queued = bytes.Buffer{}
		w.mutex.Unlock()
		// There is no other place to report this error.
		_, _ = lines.WriteTo(w.output)
		w.mutex.Lock()
	}
	droppedCount := w.droppedCount
	w.isFlushing, w.droppedCount = false, 0
	w.mutex.Unlock()
	if close(flushed); droppedCount > 0 {
		w.logger.Error("dropped log lines while the log's reader was stalled", "line_count", droppedCount)
	}
}

// newDaemonLogger returns a logger that neither a stalled nor a closed output stops.
func newDaemonLogger(output io.Writer, level slog.Level, useJSON bool) *slog.Logger {
	// Without a handler, a write to a closed standard error ends the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	writer, options := &logWriter{output: output}, &slog.HandlerOptions{Level: level}
	if writer.logger = slog.New(slog.NewTextHandler(writer, options)); useJSON {
		writer.logger = slog.New(slog.NewJSONHandler(writer, options))
	}
	return writer.logger
}
