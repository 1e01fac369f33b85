package logstore

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore/logfile"
)

// The timestamps in a log do not count toward MaxLogBytes. Its size therefore does not tell its oldest retained byte,
// which is the first after the hole.

// TimestampLayout is the format of the prefix of each line, and TimestampBytes is its length.
const (
	TimestampLayout = "2006-01-02T15:04:05.000000000Z "
	TimestampBytes  = len(TimestampLayout)
)

// scanBytes is the size of each read in the search for the oldest byte.
const scanBytes = 64 << 10

// OpenTimestamped is Open for logs whose writers call TrimTimestamped.
func OpenTimestamped(directory string, tasks []driver.Identity) (*Store, error) {
	return openStore(&Store{directory: directory, isTimestamped: true}, tasks)
}

// TrimTimestamped is Trim for a log in which each line starts with a timestamp. file must be readable.
func TrimTimestamped(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size <= MaxLogBytes {
		return err
	}
	// Each newline in the retained range moves its start back by the timestamp of its line.
	oldestOffset, minOffset := size-MaxLogBytes, max(0, size-maxTimestampedBytes)
	buffer := make([]byte, scanBytes)
	for end := size; end > max(oldestOffset, minOffset); {
		start := max(end-scanBytes, oldestOffset, minOffset)
		if _, err := file.ReadAt(buffer[:end-start], start); err != nil {
			return err
		}
		oldestOffset -= int64(TimestampBytes * bytes.Count(buffer[:end-start], []byte{'\n'}))
		end = start
	}
	return logfile.TrimBefore(file, max(oldestOffset, minOffset))
}

// findFirstByte returns the offset of the first byte of file that is not zero, or size.
func findFirstByte(file *os.File, size int64) (int64, error) {
	offset, err := file.Seek(max(0, size-maxTimestampedBytes), unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return size, nil
	}
	// A hole that ends within a block leaves zeros in it.
	for reader := bufio.NewReader(io.NewSectionReader(file, offset, size-offset)); err == nil; offset++ {
		var value byte
		if value, err = reader.ReadByte(); value != 0 || errors.Is(err, io.EOF) {
			return offset, nil
		}
	}
	return 0, err
}
