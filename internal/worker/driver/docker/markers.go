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

// A container's labels cannot change, and anyone can remove or rename it. What the driver learns after a start is
// therefore kept in files that are named after the container's ID. The driver works without them, as on a full disk.

// markerKind is the extension of a marker file.
type markerKind string

const (
	// markerStarted holds the record of a container that has been started.
	markerStarted markerKind = ".json"
	// markerHealthy and markerCompleted are empty, so they need no free block. The latter means that the driver has seen
	// an exit with code 0 that nothing had caused.
	markerHealthy   markerKind = ".healthy"
	markerCompleted markerKind = ".completed"
	// markerInterrupted is empty too. It means that a stop signal from the engine has caused an exit with code 0.
	markerInterrupted markerKind = ".interrupted"
	// markerExitRequested is empty too. It precedes the signal of requestExitCode, after which the engine's exit code 0 may be false.
	markerExitRequested markerKind = ".exit-requested"
	// markerExitCodeLost is empty too. It keeps the result of mayHaveLostExitCode across further restarts of the engine.
	markerExitCodeLost markerKind = ".exit-code-lost"
)

func (d *Driver) getMarkerDirectory() string { return filepath.Join(d.config.Directory, "markers") }

func (d *Driver) getMarkerPath(containerID string, kind markerKind) string {
	return filepath.Join(d.getMarkerDirectory(), containerID+string(kind))
}

func (d *Driver) hasMarker(t *task, kind markerKind) bool {
	_, err := os.Stat(d.getMarkerPath(t.containerID, kind))
	return err == nil
}

func (d *Driver) writeMarker(t *task, kind markerKind) {
	if err := os.WriteFile(d.getMarkerPath(t.containerID, kind), nil, 0o600); err != nil {
		d.config.Logger.Warn("cannot store the state of a task", "task", t.ID, "error", err)
	}
}

// saveRecord writes markerStarted.
func (d *Driver) saveRecord(t *task) {
	content, err := json.Marshal(&t.record)
	if err == nil {
		err = renameio.WriteFile(d.getMarkerPath(t.containerID, markerStarted), content, 0o600, renameio.WithTempDir(d.getMarkerDirectory()))
	}
	if err != nil {
		d.config.Logger.Warn("cannot store the record of a task", "task", t.ID, "error", err)
	}
}

// loadRecords returns the records of saveRecord by container ID. isComplete is false if the directory of the markers
// was missing, so that containers may have been started without one.
func (d *Driver) loadRecords() (records map[string]record, isComplete bool, _ error) {
	records, err := d.readRecords()
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.Mkdir(d.getMarkerDirectory(), 0o700); err != nil {
			d.config.Logger.Warn("cannot create the directory for the state of the tasks", "error", err)
		}
		return nil, false, nil
	}
	return records, true, err
}

func (d *Driver) readRecords() (map[string]record, error) {
	entries, err := os.ReadDir(d.getMarkerDirectory())
	records := map[string]record{}
	for _, entry := range entries {
		if containerID, isRecord := strings.CutSuffix(entry.Name(), string(markerStarted)); isRecord {
			content, readErr := os.ReadFile(d.getMarkerPath(containerID, markerStarted))
			// A damaged record counts as missing.
			if stored, decodeErr := decodeRecord(string(content)); decodeErr == nil {
				records[containerID] = stored
			}
			err = errors.Join(err, readErr)
		}
	}
	return records, err
}

func (d *Driver) removeMarkers(t *task) {
	for _, kind := range []markerKind{markerStarted, markerHealthy, markerCompleted, markerInterrupted, markerExitRequested, markerExitCodeLost} {
		if err := os.Remove(d.getMarkerPath(t.containerID, kind)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Error("cannot remove the stored state of a task", "task", t.ID, "error", err)
		}
	}
}

// removeOrphanedMarkers removes the files that belong to no task. The next Open retries after a failure.
func (d *Driver) removeOrphanedMarkers() {
	isInUse := map[string]bool{}
	for _, t := range d.tasks {
		isInUse[t.containerID] = true
	}
	entries, _ := os.ReadDir(d.getMarkerDirectory())
	for _, entry := range entries {
		// A concurrent saveRecord has a temporary file, whose name has a leading dot.
		if containerID, _, _ := strings.Cut(strings.TrimPrefix(entry.Name(), "."), "."); !isInUse[containerID] {
			_ = os.Remove(filepath.Join(d.getMarkerDirectory(), entry.Name()))
		}
	}
}
