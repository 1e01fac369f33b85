package witness

import "time"

// statusWait is this manager's progress in a status wait of the committed state. A worker sends its status before any later
// heartbeat, so a heartbeat from after the start of the wait shows that the witness has all that happened before it.
type statusWait struct {
	// height identifies the wait, and observedAt is the time of the first scan during it.
	height     uint64
	observedAt time.Time
	// hasHeardAllWorkers is set once every worker that is up has sent a heartbeat since observedAt.
	hasHeardAllWorkers bool
	// drainedSequence is that of the first draft since then that had room for all status updates, or 0.
	drainedSequence uint64
	isComplete      bool
}

// recordCollection notes the collection for draft. hasDrainedQueue is set if it began after hasHeardAllWorkers, and omitted no status
// update. unsettled lists the earlier reports with status updates, whose blocks may yet fail to commit.
func (s *statusWait) recordCollection(draft Draft, hasDrainedQueue bool, unsettled []sentReport) {
	s.isComplete = false
	if !hasDrainedQueue || s.height != draft.Committed.GetStatusWaitHeight() {
		return
	}
	if s.drainedSequence == 0 {
		s.drainedSequence = draft.Sequence
	}
	s.isComplete = len(unsettled) == 0 || unsettled[0].sequence > s.drainedSequence
}

// IsStatusIncomplete returns statepb.Report.IsStatusIncomplete for the report of draft, which CollectStatusUpdates has just received.
func (w *Witness) IsStatusIncomplete(draft Draft) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	height := draft.Committed.GetStatusWaitHeight()
	return height != 0 && (w.statusWait.height != height || !w.statusWait.isComplete || draft.Committed.IsOrchestrationPaused())
}
