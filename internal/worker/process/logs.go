package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wait"
	"github.com/quorate/quorate/internal/worker/process/supervisor"
)

// getLogPath includes the service, so that a reader who may see one service cannot name another's log.
func (d *Driver) getLogPath(service string, taskID uint64) string {
	serviceHash := certificate.HashTagged("quorate/log-file/v1", []byte(service))
	return filepath.Join(d.config.Directory, "logs", fmt.Sprintf("%020d-%x.log", taskID, serviceHash[:16]))
}

// ReadLog implements driver.Driver. A task without a log has no output.
func (d *Driver) ReadLog(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	file, err := os.Open(d.getLogPath(service, taskID))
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
		// The log was emptied or replaced.
		offset = 0
	}
	offset = max(offset, supervisor.GetOldestOffset(size))
	data := make([]byte, min(int64(maxBytes), size-offset))
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	// A hole punched during the read has turned a prefix of data into zeros.
	if size, err = file.Seek(0, io.SeekEnd); err != nil {
		return nil, 0, err
	}
	lostBytes := min(max(0, supervisor.GetOldestOffset(size)-offset), int64(count))
	return data[lostBytes:count], offset + lostBytes, nil
}

// trimLogPeriodically is for a task of an earlier release, which has no supervisor and writes to its log itself.
func (d *Driver) trimLogPeriodically(ctx context.Context, path string) {
	for wait.Sleep(ctx, trimInterval) == nil {
		d.trimLog(path)
	}
}

func (d *Driver) trimLog(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if err := supervisor.TrimLog(file); err != nil {
		d.config.Logger.Error("cannot trim a task's log", "path", path, "error", err)
	}
}

// retiredLog is the log of a task that has been removed.
type retiredLog struct {
	path string
	// serviceKey is the same for all logs of one service.
	serviceKey string
	size       int64
}

// loadRetiredLogs creates the log directory, and retires the logs that belong to no task, in the order of task IDs.
func (d *Driver) loadRetiredLogs() error {
	paths, err := d.listUnusedFiles(filepath.Dir(d.getLogPath("", 0)), func(t *task) string { return d.getLogPath(t.Service, t.ID) })
	for _, path := range paths {
		d.retireLog(path)
	}
	return err
}

func (d *Driver) forgetRetiredLog(path string) {
	d.retiredLogs = slices.DeleteFunc(d.retiredLogs, func(retired retiredLog) bool { return retired.path == path })
}

// retireLog keeps the log of a removed task. Above a limit, it removes the oldest log of the service that uses most of
// that limit, so that one service in a crash loop does not displace the logs of the others.
func (d *Driver) retireLog(path string) {
	info, err := os.Stat(path)
	if err != nil {
		return
	}
	_, serviceKey, _ := strings.Cut(filepath.Base(path), "-")
	d.retiredLogs = append(d.retiredLogs, retiredLog{path, serviceKey, max(min(info.Size(), supervisor.MaxLogBytes), minRetiredLogBytes)})
	for {
		totalBytes, serviceBytes := int64(0), map[string]int64{}
		for _, retired := range d.retiredLogs {
			totalBytes += retired.size
			serviceBytes[retired.serviceKey] += retired.size
		}
		if totalBytes <= maxRetiredLogBytes {
			return
		}
		oldest := slices.MaxFunc(d.retiredLogs, func(a, b retiredLog) int { return cmp.Compare(serviceBytes[a.serviceKey], serviceBytes[b.serviceKey]) })
		if err := os.Remove(oldest.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			d.config.Logger.Error("cannot remove a task's log", "error", err)
		}
		d.forgetRetiredLog(oldest.path)
	}
}
