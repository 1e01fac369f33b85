package logcollector

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/tasklog"
)

// A full disk can refuse the last output of a container. The collector then tells readers by means that need no free block: it locks the log
// while it waits, and sets the log's mode to discardedOutputMode if it discards that output.

const (
	// maxWaitingCollectors bounds the collectors that outlast the removal of their container, which a restart loop would accumulate.
	maxWaitingCollectors = 32

	logMode, discardedOutputMode = 0o600, 0o700
)

// ErrIncomplete is the result of CheckLog for a log that lacks its last output.
var ErrIncomplete = errors.New("the end of the task's output is missing, because the worker cannot write to its disk")

// CheckLog returns ErrIncomplete while the log at path has neither the last output of its collector nor a gap in place of that.
func CheckLog(path string) error {
	log, err := os.Open(path)
	if err != nil {
		return nil //nolint:nilerr // The read of the log has the same result.
	}
	defer log.Close()
	if errors.Is(unix.Flock(int(log.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return ErrIncomplete
	}
	if info, err := log.Stat(); err == nil && info.Mode().Perm() == discardedOutputMode && (AppendGap(path) != nil || log.Chmod(logMode) != nil) {
		return ErrIncomplete
	}
	return nil
}

// AppendGap ends the last line of the log at path, and appends tasklog.GapLine.
func AppendGap(path string) error {
	log, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	text, lastByte := tasklog.GapLine+"\n", []byte{'\n'}
	info, err := log.Stat()
	if err == nil && info.Size() > 0 {
		_, err = log.ReadAt(lastByte, info.Size()-1)
	}
	if lastByte[0] != '\n' {
		text = "\n" + text
	}
	if err == nil {
		_, err = log.WriteString(text)
	}
	return errors.Join(err, log.Close())
}

// acquireSlot locks one of the first maxWaitingCollectors bytes of slots until its close, and reports whether one was free.
func acquireSlot(slots *os.File) bool {
	for index := range int64(maxWaitingCollectors) {
		if unix.FcntlFlock(slots.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: index, Len: 1}) == nil {
			return true
		}
	}
	return false
}
