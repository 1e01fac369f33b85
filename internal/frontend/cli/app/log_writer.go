package app

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
)

const (
	// logWriteTimeout is how long a daemon waits for its log's reader. It then queues its lines until that has caught up.
	logWriteTimeout = 100 * time.Millisecond
	// exitWriteTimeout is how long a daemon that exits waits for the reader to take a line of its error.
	exitWriteTimeout = 5 * time.Second
	// maxQueuedLogBytes bounds the queued lines. Further ones are dropped.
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
	// flushed is not nil while the goroutine of flushQueue exists.
	flushed      chan struct{}
	droppedCount int
}

// Write takes one line, and never fails.
func (w *logWriter) Write(line []byte) (int, error) {
	if flushed, wasFlushing := w.queueLine(line); !wasFlushing {
		waitForFlush(flushed, logWriteTimeout)
	}
	return len(line), nil
}

// exitWriter is for the last lines of a daemon, which nothing would write after its exit.
type exitWriter struct{ log *logWriter }

// Write also waits for the lines that are already queued.
func (w exitWriter) Write(line []byte) (int, error) {
	flushed, _ := w.log.queueLine(line)
	waitForFlush(flushed, exitWriteTimeout)
	return len(line), nil
}

func waitForFlush(flushed <-chan struct{}, timeout time.Duration) {
	select {
	case <-flushed:
	case <-time.After(timeout):
	}
}

// queueLine returns a channel that is closed when the queue is empty.
func (w *logWriter) queueLine(line []byte) (flushed <-chan struct{}, wasFlushing bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queued.Len() >= maxQueuedLogBytes {
		w.droppedCount++
	} else {
		w.queued.Write(line)
	}
	if wasFlushing = w.flushed != nil; !wasFlushing {
		w.flushed = make(chan struct{})
		go w.flushQueue(w.flushed)
	}
	return w.flushed, wasFlushing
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
	w.flushed, w.droppedCount = nil, 0
	w.mutex.Unlock()
	if close(flushed); droppedCount > 0 {
		w.logger.Error("dropped log lines while the log's reader was stalled", "line_count", droppedCount)
	}
}

// NewDaemonLogger returns a logger that neither a stalled nor a closed output stops. It gives the same protection
// to the log of recovered panics, and to the streams of a, which get the daemon's error.
func (a *App) NewDaemonLogger(level slog.Level) *slog.Logger {
	// Without a handler, a write to a closed standard error ends the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	writer, options := &logWriter{output: a.Stderr}, &slog.HandlerOptions{Level: level}
	if writer.logger = slog.New(slog.NewTextHandler(writer, options)); a.UseJSON {
		writer.logger = slog.New(slog.NewJSONHandler(writer, options))
	}
	a.Stderr, a.Stdout = exitWriter{writer}, exitWriter{&logWriter{output: a.Stdout, logger: writer.logger}}
	panics.SetLogger(writer.logger)
	return writer.logger
}
