package docker

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// A container's labels cannot change, and anyone can remove or rename it. What the driver learns after the creation is
// therefore kept in files that are named after the container's ID.

// stateFileKind is the extension of such a file.
type stateFileKind string

const (
	// recordFile holds a copy of the record, from the creation of a container with a gate, and from the start of any other.
	recordFile stateFileKind = ".json"
	// runFile holds the gate.Record of a container with a gate.
	runFile stateFileKind = ".run"
	// collectorFile is the state file of a logcollector.
	collectorFile stateFileKind = ".collector"
	// The other files are empty, so they need no free block. The last two keep the result of inferOutcome.
	healthyFile     stateFileKind = ".healthy"
	completedFile   stateFileKind = ".completed"
	interruptedFile stateFileKind = ".interrupted"
)

// getStateDirectory has the name that earlier releases use.
func (d *Driver) getStateDirectory() string { return filepath.Join(d.config.Directory, "markers") }

func (d *Driver) getStatePath(containerID string, kind stateFileKind) string {
	return filepath.Join(d.getStateDirectory(), containerID+string(kind))
}

func (d *Driver) hasStateFile(t *task, kind stateFileKind) bool {
	_, err := os.Stat(d.getStatePath(t.containerID, kind))
	return err == nil
}

func (d *Driver) createEmptyStateFile(t *task, kind stateFileKind) {
	if err := os.WriteFile(d.getStatePath(t.containerID, kind), nil, 0o600); err != nil {
		d.config.Logger.Warn("cannot store the state of a task", "task", t.ID, "error", err)
	}
}

// saveRecord writes recordFile. The driver works without it, as on a full disk.
func (d *Driver) saveRecord(t *task) {
	content, err := json.Marshal(&t.record)
	if err == nil {
		err = renameio.WriteFile(d.getStatePath(t.containerID, recordFile), content, 0o600, renameio.WithTempDir(d.getStateDirectory()))
	}
	if err != nil {
		d.config.Logger.Warn("cannot store the record of a task", "task", t.ID, "error", err)
	}
}

// loadRecords returns the records of saveRecord by container ID. isComplete is false if their directory was missing, so
// that containers may have been started without one.
func (d *Driver) loadRecords() (records map[string]record, isComplete bool, _ error) {
	entries, err := os.ReadDir(d.getStateDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.Mkdir(d.getStateDirectory(), 0o700); err != nil {
			d.config.Logger.Warn("cannot create the directory for the state of the tasks", "error", err)
		}
		return nil, false, nil
	}
	records = map[string]record{}
	for _, entry := range entries {
		if containerID, isRecord := strings.CutSuffix(entry.Name(), string(recordFile)); isRecord {
			content, readErr := os.ReadFile(d.getStatePath(containerID, recordFile))
			// A damaged record counts as missing.
			if stored, decodeErr := decodeRecord(string(content)); decodeErr == nil {
				records[containerID] = stored
			}
			err = errors.Join(err, readErr)
		}
	}
	return records, true, err
}

// removeStateFiles begins with recordFile, without which the next driver ignores the others.
func (d *Driver) removeStateFiles(t *task) {
	for _, kind := range []stateFileKind{recordFile, runFile, collectorFile, healthyFile, completedFile, interruptedFile} {
		if err := os.Remove(d.getStatePath(t.containerID, kind)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Error("cannot remove the stored state of a task", "task", t.ID, "error", err)
		}
	}
}

// removeOrphanedStateFiles removes the files that belong to no task. The next Open retries after a failure. The exit
// watcher of 0.4.0 has such a file, and exits when it is gone.
func (d *Driver) removeOrphanedStateFiles() {
	isInUse := map[string]bool{}
	for _, t := range d.tasks {
		isInUse[t.containerID] = true
	}
	entries, _ := os.ReadDir(d.getStateDirectory())
	for _, entry := range entries {
		// A concurrent saveRecord has a temporary file, whose name has a leading dot.
		if containerID, _, _ := strings.Cut(strings.TrimPrefix(entry.Name(), "."), "."); !isInUse[containerID] {
			_ = os.Remove(filepath.Join(d.getStateDirectory(), entry.Name()))
		}
	}
}
