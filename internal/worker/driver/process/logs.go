package process

import (
	"context"
	"os"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

func (d *Driver) getLogPath(service string, taskID uint64) string {
	return d.logs.GetPath(service, taskID)
}

// ReadLog implements driver.Driver.
func (d *Driver) ReadLog(service string, taskID uint64, offset int64, maxBytes int) ([]byte, int64, error) {
	return d.logs.Read(service, taskID, offset, maxBytes)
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
	if err := logstore.Trim(file); err != nil {
		d.config.Logger.Error("cannot trim a task's log", "path", path, "error", err)
	}
}
