package supervisor

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Old output is discarded by punching a hole, which frees the disk blocks and keeps every offset, and thus every
// reader's cursor.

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
			_ = TrimLog(w.file)
		}
	}
}

// GetOldestOffset returns the offset of the oldest retained byte in a log of size bytes.
func GetOldestOffset(size int64) int64 { return max(0, size-MaxLogBytes) }

// TrimLog frees the disk blocks of all but the newest MaxLogBytes of file. On a file system without holes, it empties
// a file that is larger.
func TrimLog(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && GetOldestOffset(size) > 0 {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, GetOldestOffset(size))
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = file.Truncate(0)
	}
	return err
}
