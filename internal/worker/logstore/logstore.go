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

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/driver"
)

// Store is a directory of logs. It is safe for concurrent use.
type Store struct {
	directory string

	mutex sync.Mutex
	// retiredPaths lists the logs of removed tasks, oldest first.
	retiredPaths []string
}

// Open creates directory if necessary, and retires the logs that belong to none of tasks, in the order of task IDs.
func Open(directory string, tasks []driver.Identity) (*Store, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	s, isInUse := &Store{directory: directory}, map[string]bool{}
	for _, task := range tasks {
		isInUse[s.GetPath(task.Service, task.ID)] = true
	}
	for _, file := range files {
		if path := filepath.Join(directory, file.Name()); !isInUse[path] {
			err = errors.Join(err, s.retirePath(path))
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
	s.retiredPaths = slices.DeleteFunc(s.retiredPaths, func(retired string) bool { return retired == path })
	return path
}

// Retire keeps the log of a removed task until MaxRetiredLogs newer ones have been retired.
func (s *Store) Retire(task driver.Identity) error {
	return s.retirePath(s.GetPath(task.Service, task.ID))
}

func (s *Store) retirePath(path string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retiredPaths = append(s.retiredPaths, path); len(s.retiredPaths) <= MaxRetiredLogs {
		return nil
	}
	oldest := s.retiredPaths[0]
	s.retiredPaths = s.retiredPaths[1:]
	return os.RemoveAll(oldest)
}

func getOldestOffset(size int64) int64 { return max(0, size-MaxLogBytes) }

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
	size, err := file.Seek(0, io.SeekEnd)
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
	offset = max(offset, getOldestOffset(size))
	data := make([]byte, min(int64(maxBytes), size-offset))
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	// A hole punched during the read has turned a prefix of data into zeros.
	if size, err = file.Seek(0, io.SeekEnd); err != nil {
		return nil, 0, err
	}
	lostBytes := min(max(0, getOldestOffset(size)-offset), int64(count))
	return data[lostBytes:count], offset + lostBytes, nil
}

// Trim frees the disk blocks of all but the newest MaxLogBytes of a log. On a file system without holes, it empties a
// log that is larger.
func Trim(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && getOldestOffset(size) > 0 {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, getOldestOffset(size))
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = file.Truncate(0)
	}
	return err
}
