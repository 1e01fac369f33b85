package docker

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// A container's labels cannot change, so a failed start or health check is stored in a file until the container is removed.
// Without it, a restarted agent would not finish the stop, or would report the exit code 0 as a success.

const failureVersion = 1

type storedFailure struct {
	FormatVersion int    `json:"format_version"`
	Cause         string `json:"cause"`
}

func (d *Driver) getFailurePath(t *task) string {
	return filepath.Join(d.config.Directory, "failure-"+t.containerID+".json")
}

// failTask stops t, which then fails with cause whatever its exit code. The caller does not hold the mutex.
func (d *Driver) failTask(t *task, cause string) {
	d.mutex.Lock()
	isEnding := t.isStopping || t.status.Exited
	d.mutex.Unlock()
	if isEnding {
		return
	}
	d.saveFailure(t, cause)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t.isStopping || t.status.Exited {
		d.removeFailure(t)
		return
	}
	d.stopTask(t, cause)
	d.publishStatus(t)
}

func (d *Driver) saveFailure(t *task, cause string) {
	content, err := json.Marshal(storedFailure{FormatVersion: failureVersion, Cause: cause})
	if err == nil {
		err = renameio.WriteFile(d.getFailurePath(t), content, 0o600)
	}
	if err != nil {
		d.config.Logger.Error("cannot store the failure of a task", "task", t.ID, "error", err)
	}
}

// loadFailure returns the cause that saveFailure has stored for t, or "".
func (d *Driver) loadFailure(t *task) string {
	content, err := os.ReadFile(d.getFailurePath(t))
	if errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	var stored storedFailure
	if json.Unmarshal(content, &stored) != nil || stored.FormatVersion != failureVersion {
		return "unhealthy: the stored cause is unreadable"
	}
	return stored.Cause
}

func (d *Driver) removeFailure(t *task) {
	err := os.Remove(d.getFailurePath(t))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.config.Logger.Error("cannot remove the stored failure of a task", "task", t.ID, "error", err)
	}
}
