package logstore

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
)

// retiredLog is the log of a task that has been removed.
type retiredLog struct {
	path string
	// serviceKey is the same for all logs of one service.
	serviceKey string
	size       int64
	modifiedAt time.Time
}

// Retire keeps the log of a removed task, and enforces the limits of such logs.
func (s *Store) Retire(task driver.Identity) error {
	return errors.Join(s.addRetiredLog(s.GetPath(task.Service, task.ID)), s.enforceLimits())
}

func (s *Store) addRetiredLog(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, statErr := file.Stat()
	oldestOffset, size, err := s.findRetainedRange(file)
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, serviceKey, _ := strings.Cut(filepath.Base(path), "-")
	s.retired = append(s.retired, retiredLog{path, serviceKey, size - oldestOffset, info.ModTime()})
	return nil
}

// enforceLimits deletes logs above MaxRetiredLogs. Above maxRetiredBytes, it replaces their output with tasklog.GapLine.
func (s *Store) enforceLimits() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.retired) > MaxRetiredLogs {
		victim := s.selectVictim(func(retiredLog) int64 { return 1 })
		err = errors.Join(err, os.RemoveAll(victim.path))
		s.forgetPath(victim.path)
	}
	const gapLine = tasklog.GapLine + "\n"
	measureOutput := func(log retiredLog) int64 { return max(0, log.size-int64(len(gapLine))) }
	var totalBytes int64
	for _, log := range s.retired {
		totalBytes += measureOutput(log)
	}
	for totalBytes > maxRetiredBytes {
		victim := s.selectVictim(measureOutput)
		err = errors.Join(err, os.WriteFile(victim.path, []byte(gapLine), 0o600))
		totalBytes, victim.size = totalBytes-measureOutput(*victim), 0
	}
	return err
}

// selectVictim returns a log whose cost is not 0, and never the newest. That is the first one above maxProtectedAge, so that the logs
// of removed services go in time. Otherwise it is the oldest of the service with the highest cost, so that a crash loop displaces
// only its own logs.
func (s *Store) selectVictim(measureCost func(retiredLog) int64) *retiredLog {
	serviceCosts, expiredAt := map[string]int64{}, time.Now().Add(-maxProtectedAge)
	var candidates []*retiredLog
	for index, log := range s.retired {
		cost := measureCost(log)
		if serviceCosts[log.serviceKey] += cost; cost == 0 || index == len(s.retired)-1 {
			continue
		}
		if log.modifiedAt.Before(expiredAt) {
			return &s.retired[index]
		}
		candidates = append(candidates, &s.retired[index])
	}
	return slices.MaxFunc(candidates, func(a, b *retiredLog) int { return cmp.Compare(serviceCosts[a.serviceKey], serviceCosts[b.serviceKey]) })
}
