package process

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/worker/driver"
)

const entryVersion = 1

// entry is the stored state of a task. A later entry with the same ID replaces it.
type entry struct {
	FormatVersion int              `json:"format_version"`
	ID            uint64           `json:"id"`
	Removed       bool             `json:"removed,omitzero"`
	Service       string           `json:"service,omitzero"`
	Slot          uint32           `json:"slot,omitzero"`
	SpecHash      certificate.Hash `json:"spec_hash,omitzero"`
	// Spec is an encoded api.TaskSpec, which holds no secret value.
	Spec        []byte `json:"spec,omitzero"`
	RunsCommand bool   `json:"runs_command,omitzero"`
	SecretsPath string `json:"secrets_path,omitzero"`

	// Token is random and is in the environment of the task's processes. It finds those whose PID is not stored.
	Token string `json:"token,omitzero"`
	// BootID, PID and StartTicks together identify the main process, even after its PID has been reused.
	BootID     string `json:"boot_id,omitzero"`
	PID        int    `json:"pid,omitzero"`
	StartTicks uint64 `json:"start_ticks,omitzero"`

	Started  bool   `json:"started,omitzero"`
	Healthy  bool   `json:"healthy,omitzero"`
	Exited   bool   `json:"exited,omitzero"`
	ExitCode int32  `json:"exit_code,omitzero"`
	Message  string `json:"message,omitzero"`
}

// getProbeToken returns the token of the task's health probes, which recovery must not mistake for its main process.
func (e *entry) getProbeToken() string { return e.Token + "-probe" }

func (e *entry) getStatus() driver.Status {
	return driver.Status{
		TaskID: e.ID, Started: e.Started, Healthy: e.Healthy, Exited: e.Exited, ExitCode: e.ExitCode, Message: e.Message,
	}
}

func (e *entry) getRecord() driver.Record {
	identity := driver.Identity{ID: e.ID, Service: e.Service, Slot: e.Slot, SpecHash: e.SpecHash}
	return driver.Record{Identity: identity, Status: e.getStatus()}
}

// ledger is the append-only log of entries.
type ledger struct {
	directory   string
	log         *storage.Log
	recordCount int
	// hasFailed is set by a failed write, after which log accepts no more.
	hasFailed bool
}

func openLedger(directory string) (*ledger, map[uint64]entry, error) {
	opened, entries := &ledger{directory: directory}, map[uint64]entry{}
	var err error
	opened.log, err = storage.OpenLog(vfs.Default, directory, func(_ storage.Position, record []byte) error {
		var decoded entry
		if err := json.Unmarshal(record, &decoded); err != nil {
			return err
		}
		if decoded.FormatVersion != entryVersion {
			return fmt.Errorf("an entry has format version %d, expected %d", decoded.FormatVersion, entryVersion)
		}
		opened.recordCount++
		if entries[decoded.ID] = decoded; decoded.Removed {
			delete(entries, decoded.ID)
		}
		return nil
	})
	if errors.Is(err, storage.ErrEmpty) {
		opened.log, err = storage.ResetLog(vfs.Default, directory)
	}
	if errors.Is(err, storage.ErrDamaged) {
		err = fmt.Errorf("%w; drain this worker, end its tasks' processes, and delete the directory", err)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the task ledger %s: %w", directory, err)
	}
	return opened, entries, nil
}

func (l *ledger) append(e *entry) (storage.Position, error) {
	e.FormatVersion = entryVersion
	record, err := json.Marshal(e)
	if err != nil {
		return storage.Position{}, err
	}
	l.recordCount++
	return l.log.Append(record)
}

// compact rewrites the entries of tasks in a new segment, after reopening the log if a write has failed.
func (l *ledger) compact(tasks map[uint64]*task) error {
	if l.hasFailed {
		l.log.Close()
		reopened, _, err := openLedger(l.directory)
		if err != nil {
			return err
		}
		l.log = reopened.log
	}
	if err := l.log.Rotate(); err != nil {
		return err
	}
	l.recordCount = 0
	// Task IDs start at 1. The removal of task 0 marks the start of the segment, even if there is no task.
	start, err := l.append(&entry{Removed: true})
	for _, t := range tasks {
		if err == nil {
			_, err = l.append(&t.entry)
		}
	}
	if err != nil {
		return err
	}
	return l.log.RemoveBefore(start)
}

func (l *ledger) close() error { return errors.Join(l.log.Sync(), l.log.Close()) }

// writeEntry appends e. Without isDurable, it survives a crash of the agent but not a power loss.
func (d *Driver) writeEntry(e *entry, isDurable bool) error {
	var err error
	if d.ledger.hasFailed || d.ledger.recordCount > 4*len(d.tasks)+maxObsoleteRecords {
		err = d.ledger.compact(d.tasks)
	}
	if err == nil {
		_, err = d.ledger.append(e)
	}
	if err == nil && isDurable {
		err = d.ledger.log.Sync()
	}
	if d.ledger.hasFailed = err != nil; err != nil {
		return fmt.Errorf("write the task ledger: %w", err)
	}
	return nil
}

// saveEntry appends an entry whose loss is safe: the task's first entry still prevents a second run.
func (d *Driver) saveEntry(e *entry) {
	if err := d.writeEntry(e, false); err != nil {
		d.config.Logger.Error("cannot record the state of a task", "task", e.ID, "error", err)
	}
}
