package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
)

// A task appends straight to its log file, so it neither blocks nor loses output while no agent runs. Old output is
// discarded by punching a hole, which frees the disk blocks and keeps every offset, and thus every reader's cursor.

// getLogPath includes the service, so that a reader who may see one service cannot name another's log.
func (d *Driver) getLogPath(service string, taskID uint64) string {
	serviceHash := certificate.HashTagged("quorate/log-file/v1", []byte(service))
	return filepath.Join(d.config.Directory, "logs", fmt.Sprintf("%020d-%x.log", taskID, serviceHash[:16]))
}

// createLog takes path out of the retired logs, because a restored cluster reuses task IDs.
func (d *Driver) createLog(path string) (*os.File, error) {
	d.retiredLogs = slices.DeleteFunc(d.retiredLogs, func(retired string) bool { return retired == path })
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
}

func getOldestOffset(size int64) int64 { return max(0, size-maxLogBytes) }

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
		// The task has truncated its output, as `echo > /dev/stdout` does.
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

func (d *Driver) trimLogPeriodically(ctx context.Context, path string) {
	timer := time.NewTimer(busyTrimInterval)
	defer timer.Stop()
	for previousOffset := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		interval := idleTrimInterval
		if info, err := os.Stat(path); err == nil && getOldestOffset(info.Size()) != previousOffset {
			previousOffset, interval = getOldestOffset(info.Size()), busyTrimInterval
			d.trimLog(path)
		}
		timer.Reset(interval)
	}
}

// trimLog frees the disk blocks of all but the newest maxLogBytes.
func (d *Driver) trimLog(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && getOldestOffset(size) > 0 {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, getOldestOffset(size))
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = file.Truncate(0)
	}
	if err != nil {
		d.config.Logger.Error("cannot trim a task's log", "path", path, "error", err)
	}
}

// loadRetiredLogs creates the log directory, and retires the logs that belong to no task, in the order of task IDs.
func (d *Driver) loadRetiredLogs() error {
	directory := filepath.Dir(d.getLogPath("", 0))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	isInUse := map[string]bool{}
	for _, t := range d.tasks {
		isInUse[d.getLogPath(t.Service, t.ID)] = true
	}
	for _, file := range files {
		if path := filepath.Join(directory, file.Name()); !isInUse[path] {
			d.retireLog(path)
		}
	}
	return nil
}

// retireLog keeps the log of a removed task until maxRetiredLogs newer ones have been retired.
func (d *Driver) retireLog(path string) {
	if d.retiredLogs = append(d.retiredLogs, path); len(d.retiredLogs) <= maxRetiredLogs {
		return
	}
	if err := os.Remove(d.retiredLogs[0]); err != nil && !errors.Is(err, os.ErrNotExist) {
		d.config.Logger.Error("cannot remove a task's log", "error", err)
	}
	d.retiredLogs = d.retiredLogs[1:]
}
