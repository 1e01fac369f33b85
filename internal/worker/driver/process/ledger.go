package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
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
	// IsSupervised is set if PID is that of a supervisor. It differs from RunsCommand for a task of an earlier release.
	IsSupervised bool `json:"is_supervised,omitzero"`
	// WasHealthy is that of driver.Task.
	WasHealthy bool `json:"was_healthy,omitzero"`

	// Token is random and is in the environment of the task's processes. It finds those that have outlived the main one.
	Token string `json:"token,omitzero"`
	// BootID, PID and StartTicks together identify the main process, even after its PID has been reused.
	BootID     string `json:"boot_id,omitzero"`
	PID        int    `json:"pid,omitzero"`
	StartTicks uint64 `json:"start_ticks,omitzero"`

	Started   bool   `json:"started,omitzero"`
	Healthy   bool   `json:"healthy,omitzero"`
	Exited    bool   `json:"exited,omitzero"`
	ExitCode  int32  `json:"exit_code,omitzero"`
	Completed bool   `json:"completed,omitzero"`
	Message   string `json:"message,omitzero"`
	// Failure, if set, is why the driver stopped the task by itself. The task then fails whatever its exit code.
	Failure string `json:"failure,omitzero"`
}

// getProbeToken returns the token of the task's health probes, which recovery must not mistake for its main process.
func (e *entry) getProbeToken() string { return e.Token + "-probe" }

func (e *entry) getStatus() driver.Status {
	return driver.Status{
		TaskID: e.ID, Started: e.Started, Healthy: e.Healthy, Failing: e.Failure != "",
		Exited: e.Exited, ExitCode: e.ExitCode, Completed: e.Completed, Message: e.Message,
	}
}

func (e *entry) getRecord() driver.Record {
	identity := driver.Identity{ID: e.ID, Service: e.Service, Slot: e.Slot, SpecHash: e.SpecHash}
	return driver.Record{Identity: identity, Status: e.getStatus()}
}

// ledger is the append-only log of entries. It is safe for concurrent use.
type ledger struct {
	directory string
	// queue holds the entries that wait for mutex.
	queueMutex sync.Mutex
	queue      []entry

	// mutex guards all fields below. It is held during a sync.
	mutex       sync.Mutex
	log         *storage.Log
	entries     map[uint64]entry
	recordCount int
	needsSync   bool
	// hasFailed is set by a failed write, after which log accepts no more. It may be read without mutex.
	hasFailed atomic.Bool
}

func openLedger(directory string) (*ledger, map[uint64]entry, error) {
	entries := map[uint64]entry{}
	opened := &ledger{directory: directory, entries: entries}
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
		err = fmt.Errorf("%w; delete the directory: the agent then adopts the running tasks without it", err)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the task ledger %s: %w", directory, err)
	}
	return opened, maps.Clone(entries), nil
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

// compact rewrites the entries in a new segment, after reopening the log if a write has failed.
func (l *ledger) compact() error {
	if l.hasFailed.Load() {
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
	for _, e := range l.entries {
		if err == nil {
			_, err = l.append(&e)
		}
	}
	if err != nil {
		return err
	}
	return l.log.RemoveBefore(start)
}

func (l *ledger) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.flushQueue(true), l.log.Close())
}

// queueEntry fixes the position of e in the ledger, and never blocks. writeQueue must follow.
func (l *ledger) queueEntry(e entry) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.queue = append(l.queue, e)
}

// writeQueue appends the queued entries. With isDurable, concurrent calls share one sync. Without it, the call waits
// for no sync, and an entry survives a crash of the agent once that sync has ended, but not a power loss.
func (l *ledger) writeQueue(isDurable bool) (err error) {
	if isDurable {
		l.mutex.Lock()
		err = l.flushQueue(true)
		l.mutex.Unlock()
	}
	// If the mutex is taken, its holder runs this loop afterwards.
	for l.hasQueuedEntries() && l.mutex.TryLock() {
		err = errors.Join(err, l.flushQueue(false))
		l.mutex.Unlock()
	}
	return err
}

func (l *ledger) hasQueuedEntries() bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return len(l.queue) > 0
}

func (l *ledger) flushQueue(isDurable bool) (err error) {
	l.queueMutex.Lock()
	queue := l.queue
	l.queue = nil
	l.queueMutex.Unlock()
	l.needsSync = l.needsSync || len(queue) > 0
	if l.hasFailed.Load() || l.recordCount > 4*len(l.entries)+maxObsoleteRecords {
		err = l.compact()
	}
	for _, e := range queue {
		if l.entries[e.ID] = e; e.Removed {
			delete(l.entries, e.ID)
		}
		if err == nil {
			_, err = l.append(&e)
		}
	}
	if err == nil && isDurable && l.needsSync {
		err = l.log.Sync()
		l.needsSync = err != nil
	}
	if l.hasFailed.Store(err != nil); err != nil {
		return fmt.Errorf("write the task ledger: %w", err)
	}
	return nil
}

// saveEntry appends an entry whose loss is safe: the task's first entry still prevents a second run.
func (d *Driver) saveEntry(e *entry) {
	taskID := e.ID
	d.ledger.queueEntry(*e)
	d.writes.runOptionalWrite(func() {
		if err := d.ledger.writeQueue(false); err != nil {
			d.config.Logger.Error("cannot record the state of a task", "task", taskID, "error", err)
		}
	})
}
