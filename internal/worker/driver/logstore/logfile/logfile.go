// Package logfile bounds one log file. It is apart from package logstore so that a task's supervisor needs few imports.
package logfile

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// MaxBytes is how much of a task's newest output is retained.
const MaxBytes = 8 << 20

// GetOldestOffset returns the offset of the oldest retained byte in a log of size bytes.
func GetOldestOffset(size int64) int64 { return max(0, size-MaxBytes) }

// Trim frees the disk blocks of all but the newest MaxBytes of file. On a file system without holes, it empties
// a file that is larger.
func Trim(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	return TrimBefore(file, GetOldestOffset(size))
}

// TrimBefore is Trim for the bytes before offset.
func TrimBefore(file *os.File, offset int64) (err error) {
	if offset > 0 {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, offset)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = file.Truncate(0)
	}
	return err
}
