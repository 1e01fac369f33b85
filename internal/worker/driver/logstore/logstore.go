// Package logstore keeps the newest output of a driver's tasks, in one file for each, and for some time after their removal.
//
// Old output is discarded by punching a hole, which frees the disk blocks and keeps every offset, and thus every
// reader's cursor.
package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore/logfile"
)

// Store is a directory of logs. It is safe for concurrent use.
type Store struct {
	directory string
	// isTimestamped is set by OpenTimestamped.
	isTimestamped bool

	mutex sync.Mutex
	// retired lists the logs of removed tasks, oldest first.
	retired []retiredLog
}

// Open creates directory if necessary, and retires the logs that belong to none of tasks, in the order of task IDs.
func Open(directory string, tasks []driver.Identity) (*Store, error) {
	return openStore(&Store{directory: directory}, tasks)
}

func openStore(s *Store, tasks []driver.Identity) (*Store, error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(s.directory)
	isInUse := map[string]bool{}
	for _, task := range tasks {
		isInUse[s.GetPath(task.Service, task.ID)] = true
	}
	for _, file := range files {
		if path := filepath.Join(s.directory, file.Name()); !isInUse[path] {
			err = errors.Join(err, s.addRetiredLog(path), s.enforceLimits())
		}
	}
	return s, err
}

// GetPath returns the path of a task's log. It includes the service, so that a reader who may see one service cannot
// name another's log.
func (s *Store) GetPath(service string, taskID uint64) string {
	serviceHash := certificate.HashTagged("quorate/log-file/v1", []byte(service))
	return filepath.Join(s.directory, fmt.Sprintf("%020d-%x.log", taskID, serviceHash[:16]))
}

// Claim returns the path to which task's output is appended. It takes that path out of the retired logs, because a
// restored cluster reuses task IDs.
func (s *Store) Claim(task driver.Identity) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path := s.GetPath(task.Service, task.ID)
	s.forgetPath(path)
	return path
}

func (s *Store) forgetPath(path string) {
	s.retired = slices.DeleteFunc(s.retired, func(log retiredLog) bool { return log.path == path })
}

// Read is driver.Driver's ReadLog. A task without a log has no output.
func (s *Store) Read(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	file, err := os.Open(s.GetPath(service, taskID))
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, nil
	}
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	oldestOffset, size, err := s.findRetainedRange(file)
	if err != nil {
		return nil, 0, err
	}
	switch {
	case offset < 0:
		offset += size
	case offset > size:
		// The log has been truncated.
		offset = 0
	}
	offset = min(max(offset, oldestOffset), size)
	data := make([]byte, min(int64(maxBytes), size-offset))
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	// A hole punched during the read has turned a prefix of data into zeros.
	if oldestOffset, _, err = s.findRetainedRange(file); err != nil {
		return nil, 0, err
	}
	lostBytes := min(max(0, oldestOffset-offset), int64(count))
	return data[lostBytes:count], offset + lostBytes, nil
}

// findRetainedRange returns the offset of the oldest byte of file that has not been trimmed, and its size.
func (s *Store) findRetainedRange(file *os.File) (oldestOffset, size int64, err error) {
	if size, err = file.Seek(0, io.SeekEnd); err != nil || !s.isTimestamped {
		return logfile.GetOldestOffset(size), size, err
	}
	oldestOffset, err = findFirstByte(file, size)
	return oldestOffset, size, err
}

// Trim is logfile.Trim, which the writer of a log calls.
func Trim(file *os.File) error { return logfile.Trim(file) }
