package supervisor

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/driver/logstore/logfile"
)

// logWriter appends a task's output to its log file.
type logWriter struct {
	path           string
	file           *os.File
	untrimmedBytes int
}

func (w *logWriter) openFile(flags int) error {
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|flags, 0o600)
	if err == nil {
		w.file.Close()
		w.file = file
	}
	return err
}

// copyFrom returns at the end of output. It discards what a full disk refuses, so that the task neither blocks nor
// gets SIGPIPE.
func (w *logWriter) copyFrom(output io.Reader) {
	buffer := make([]byte, readBufferBytes)
	for {
		count, err := output.Read(buffer)
		if err != nil {
			return
		}
		if stat := (unix.Stat_t{}); unix.Fstat(int(w.file.Fd()), &stat) == nil && stat.Nlink == 0 {
			// The data directory was deleted or replaced. This fails until an agent has created it again.
			_ = w.openFile(0)
		}
		_, _ = w.file.Write(buffer[:count])
		if w.untrimmedBytes += count; w.untrimmedBytes >= trimIntervalBytes {
			w.untrimmedBytes = 0
			_ = logfile.Trim(w.file)
		}
	}
}
