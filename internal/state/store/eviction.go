package store

import (
	"fmt"
)

// ExplainPausedEvictions returns the message for operators while AreEvictionsPaused holds.
func (st *Store) ExplainPausedEvictions() string {
	return fmt.Sprintf("evictions are paused because %d of %d workers are down", st.Totals.DownWorkers, st.Workers.Len())
}

// Workers that failed together return one after another. Without a new grace period, the first to return would receive
// the replacements of the tasks on all the others.

// Recovery is the end of a shared outage. Until EndClockMs, no worker that the outage affected is evicted.
type Recovery struct {
	StartClockMs, EndClockMs int64
	// GraceMs is how long the recovery lasts after each return of an affected worker.
	GraceMs int64
	// StatusWait has its own end.
	StatusWait StatusWait
}

// StatusWait is the time after an outage of the managers or a pause in which the status of tasks and workers may be outdated.
type StatusWait struct {
	// Height is that of the block that began the wait, or 0 without a wait.
	Height          uint64
	DeadlineClockMs int64
	// ReporterMask has the bit of each manager that has reported a complete status since Height.
	ReporterMask uint32
	// IsForSchedules is set if only the instants of schedules wait.
	IsForSchedules bool
}

// IsAwaitingStatus reports whether a status wait for all decisions has begun, and not ended.
func (st *Store) IsAwaitingStatus() bool {
	return st.AreSchedulesAwaitingStatus() && !st.Recovery.StatusWait.IsForSchedules
}

// AreSchedulesAwaitingStatus reports whether any status wait has begun, and not ended.
func (st *Store) AreSchedulesAwaitingStatus() bool { return st.Recovery.StatusWait.Height != 0 }

// IsRecovering reports whether the grace period after a shared outage is running.
func (st *Store) IsRecovering() bool { return st.ClockMs < st.Recovery.EndClockMs }

// GetFirstUnaffectedClockMs returns the lowest EvictionClockMs of a worker that the recovery does not protect.
// An outage marks workers down for up to one heartbeat timeout after its end.
func (st *Store) GetFirstUnaffectedClockMs() int64 {
	if !st.IsRecovering() {
		return 0
	}
	return st.Recovery.StartClockMs + RecoveryGraceMs + EvictionDelayMs
}

// AwaitsRecovery reports whether the recovery postpones the eviction of w, which is down.
func (st *Store) AwaitsRecovery(w *Worker) bool {
	return w.EvictionClockMs < st.GetFirstUnaffectedClockMs()
}

// AreEvictionsPaused reports whether so many workers are down that the fault is more likely in the network or the
// managers. Workers that are down and drained do not count.
func (st *Store) AreEvictionsPaused() bool {
	down := st.Totals.DownWorkers - st.Totals.drainedDownWorkers
	total := st.Workers.Len() - st.Totals.drainedDownWorkers
	return down >= minPauseWorkers && 2*down > total || down > 1 && down == total && !st.IsLevel1()
}

// RestoreGraceMs replaces RecoveryGraceMs after a restore from a backup.
const RestoreGraceMs = 300_000

// IsInRestoreGrace reports whether workers may still run the tasks of the cluster from whose backup this one was restored.
func (st *Store) IsInRestoreGrace() bool {
	return st.IsRecovering() && st.Recovery.GraceMs == RestoreGraceMs
}
