package witness

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// A block holds only a manager's newest report, so the next report repeats a status update
// unless a block has proposed the first. If that block does not commit, every report repeats the status update until
// the committed state has it. A faulty leader can therefore delay a status update only once.

// sentReport lists the status updates of a report that has not committed.
type sentReport struct {
	sequence      uint64
	statusUpdates []statusUpdateReference
}

type statusUpdateReference struct {
	observed *observation
	taskID   uint64
}

// Draft describes the report for which CollectStatusUpdates selects status updates.
type Draft struct {
	Committed *state.State
	Signer    int
	// Sequence exceeds that of every earlier report with status updates.
	Sequence uint64
	// ProposedSequence is that of the signer's newest report that any block has held, committed or not.
	ProposedSequence uint64
	// IsSmall keeps the report within GetSmallReportBytes.
	IsSmall bool
	// ReducedStatusUpdates is subtracted from validity.MaxReportStatusUpdates.
	ReducedStatusUpdates int
	// ConditionCount is the number of the report's worker conditions.
	ConditionCount int
	// VolumeUpdateBytes is the size of the report's volume updates.
	VolumeUpdateBytes int
	// MaxExits, unless 0, limits the exits of tasks that were not told to stop.
	MaxExits int
}

// GetSmallReportBytes returns the largest encoded size of a small report about workerCount workers. Managers of all
// releases must agree on it, so what feature level 5 adds to a report is taken from the share of the status updates.
func GetSmallReportBytes(workerCount int) int {
	const maxIndexBytes, maxScalarBytes = 3, 64
	return smallReportStatusUpdateBytes + maxIndexBytes*min(workerCount, 2*validity.MaxReportWorkers) + maxScalarBytes +
		statepb.Level4MaxConditionBytes*min(workerCount, statepb.MaxReportConditions)
}

// statusUpdateCollector accumulates the status updates of one report.
type statusUpdateCollector struct {
	Draft
	statusUpdates []*statepb.TaskStatusUpdate
	references    []statusUpdateReference
	// remainingBytes is the capacity left for status updates.
	remainingBytes int
	isFull         bool
	exitCount      int
	// hasDeferredExits is set if MaxExits has kept a status update out of the report.
	hasDeferredExits bool
}

// HasUnsettledWorkers reports whether CollectStatusUpdates or CollectVolumeUpdates may have something to return, now or after a further commit.
func (w *Witness) HasUnsettledWorkers() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.queue)+len(w.reports)+len(w.volumeQueue) > 0
}

// CollectStatusUpdates returns the status updates of the next report, up to its limits. If there are any, the caller
// must sign that report. Calls must not overlap.
func (w *Witness) CollectStatusUpdates(draft Draft) []*statepb.TaskStatusUpdate {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.settleReports(draft)
	if draft.Committed.IsOrchestrationPaused() {
		// A worker sends each status update once, so the queue keeps them until blocks apply them again.
		return nil
	}
	collector := statusUpdateCollector{Draft: draft, remainingBytes: maxReportStatusUpdateBytes}
	if draft.IsSmall {
		collector.remainingBytes = smallReportStatusUpdateBytes - draft.VolumeUpdateBytes
		if !draft.Committed.IsBelowLevel5() {
			conditionCount := min(draft.Committed.Fleet().CountWorkers(), statepb.MaxReportConditions)
			collector.remainingBytes -= (statepb.MaxConditionBytes - statepb.Level4MaxConditionBytes) * conditionCount
		}
	}
	hadHeardAllWorkers := w.statusWait.hasHeardAllWorkers
	for remaining := len(w.queue); remaining > 0 && !collector.isFull; remaining-- {
		observed := w.queue[0]
		w.queue, observed.isQueued = w.queue[1:], false
		if !collector.examineWorker(observed) {
			w.enqueueWorker(observed)
		}
		w.yieldMutex()
	}
	w.statusWait.recordCollection(draft, hadHeardAllWorkers && !collector.isFull && !collector.hasDeferredExits, w.reports)
	if len(collector.references) > 0 {
		w.reports = append(w.reports, sentReport{draft.Sequence, collector.references})
	}
	return collector.statusUpdates
}

// settleReports forgets the reports that can no longer commit, or that draft supersedes before any block has held
// them, and queues those of their status updates that the committed state still needs.
func (w *Witness) settleReports(draft Draft) {
	committedSequence := draft.Committed.GetReportSequence(draft.Signer)
	w.reports = slices.DeleteFunc(w.reports, func(report sentReport) bool {
		isOutdated := report.sequence <= committedSequence
		if !isOutdated && report.sequence <= draft.ProposedSequence {
			return false
		}
		for _, reference := range report.statusUpdates {
			observed := reference.observed
			switch pending := observed.statusUpdates[reference.taskID]; {
			case pending.sequence != report.sequence:
				// The worker has sent a newer status update.
			case !draft.Committed.NeedsStatusUpdate(draft.Signer, observed.index, pending.statusUpdate):
				observed.deleteStatusUpdate(reference.taskID)
			default:
				pending.isRepeated = isOutdated
				observed.enqueueStatusUpdate(pending)
				w.enqueueWorker(observed)
			}
		}
		return true
	})
}

// examineWorker adds the queued status updates of a worker that the committed state needs, and reports whether nothing
// is left to examine until the worker's next status.
func (c *statusUpdateCollector) examineWorker(o *observation) (isFinished bool) {
	if !o.findIndex(c.Committed) {
		return true
	}
	committedCounter := c.Committed.Fleet().GetChangeCounter(o.index)
	if committedCounter != o.examinedCounter {
		o.examinedCounter = committedCounter
		for _, pending := range o.statusUpdates {
			if pending.sequence == 0 {
				o.enqueueStatusUpdate(pending)
			}
		}
	}
	o.retryWithheldExits(c.Committed, c.Signer)
	o.inferExits(c.Committed, c.Signer)
	// After an exit that must wait, so does the rest of the worker's queue. A report then costs one step for each worker of a
	// storm, and not one for each task.
	mustWait := false
	o.queuedTasks = slices.DeleteFunc(o.queuedTasks, func(taskID uint64) bool {
		mustWait = mustWait || c.isFull || c.exceedsExitLimit(o.statusUpdates[taskID].statusUpdate)
		return !mustWait && c.examineStatusUpdate(o, taskID)
	})
	if len(o.queuedTasks) == 0 {
		o.queuedTasks = nil
	}
	c.hasDeferredExits = c.hasDeferredExits || mustWait
	return len(o.queuedTasks) == 0 && o.changeCounter <= committedCounter
}

// findIndex updates o.index, and reports whether committed has the worker.
func (o *observation) findIndex(committed *state.State) (found bool) {
	if found = bytes.Equal(committed.Fleet().GetWorkerSpec(o.index).GetKey(), o.key[:]); !found {
		o.index, found = committed.Fleet().FindWorkerByKey(o.key)
	}
	return found
}

// isUnrequestedExit reports whether statusUpdate is the exit of a task that is still assigned.
func (c *statusUpdateCollector) isUnrequestedExit(statusUpdate *statepb.TaskStatusUpdate) bool {
	if !statusUpdate.Exited {
		return false
	}
	progress, found := c.Committed.Fleet().GetTaskProgress(statusUpdate.TaskId)
	return found && !progress.Stopping
}

func (c *statusUpdateCollector) exceedsExitLimit(statusUpdate *statepb.TaskStatusUpdate) bool {
	return c.MaxExits > 0 && c.exitCount >= c.MaxExits && c.isUnrequestedExit(statusUpdate)
}

// examineStatusUpdate adds, defers or drops the queued status update of a task, and reports whether it leaves the queue.
func (c *statusUpdateCollector) examineStatusUpdate(o *observation, taskID uint64) (isDequeued bool) {
	pending := o.statusUpdates[taskID]
	switch progress, _ := c.Committed.Fleet().GetTaskProgress(taskID); {
	case (pending.statusUpdate.Exited || pending.statusUpdate.Completed) && c.Committed.Fleet().IsJobTask(taskID):
	case progress.Stopping && pending.statusUpdate.Exited:
		// The outcome of a task that was told to stop decides nothing, and is most of the status update's bytes.
		pending.statusUpdate = &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true}
	case pending.statusUpdate.Completed && !c.Committed.Fleet().NeedsProofOfCompletion(taskID):
		// Below feature level 5, no task counts as a job, and no block could include a report with that field.
		pending.statusUpdate = pending.statusUpdate.CloneVT()
		pending.statusUpdate.Completed = false
	}
	if pending.statusUpdate.Exited && !o.canConfirmExit(c.Committed, taskID) && c.Committed.NeedsStatusUpdate(c.Signer, o.index, pending.statusUpdate) {
		pending.statusUpdate = o.withholdExit(pending.statusUpdate)
		o.statusUpdates[taskID] = pending
	}
	if pending.statusUpdate.Failing && c.Committed.IsBelowLevel3() {
		// No block could include a report with that field.
		pending.statusUpdate = pending.statusUpdate.CloneVT()
		pending.statusUpdate.Failing = false
	}
	if c.Committed.NeedsStatusUpdate(c.Signer, o.index, pending.statusUpdate) {
		c.remainingBytes -= pending.statusUpdate.SizeVT() + statusUpdateFramingBytes
		if c.isFull = c.remainingBytes < 0 || len(c.statusUpdates) == validity.MaxReportStatusUpdates-c.ReducedStatusUpdates; c.isFull {
			return false
		}
		if c.isUnrequestedExit(pending.statusUpdate) {
			c.exitCount++
		}
		c.statusUpdates = append(c.statusUpdates, pending.statusUpdate)
		if pending.isRepeated {
			return false
		}
		pending.sequence, c.references = c.Sequence, append(c.references, statusUpdateReference{o, taskID})
	} else if pending.changeCounter <= o.examinedCounter {
		o.deleteStatusUpdate(taskID)
		return true
	}
	pending.isQueued = false
	o.statusUpdates[taskID] = pending
	return true
}

// inferExits adds an exit for each stopping task that the worker knows to be removed and does not run. A worker
// that never saw the task, or has forgotten it, sends no status update of its own.
func (o *observation) inferExits(committed *state.State, signer int) {
	for taskID, removedAtCounter := range committed.Fleet().ListStoppingTasks(o.index) {
		if o.liveTasks.has(taskID) || removedAtCounter > o.changeCounter || o.statusUpdates[taskID].statusUpdate.GetExited() ||
			o.withheldExits[taskID] != nil {
			continue
		}
		if exit := (&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true}); committed.NeedsStatusUpdate(signer, o.index, exit) {
			o.addStatusUpdate(exit)
		}
	}
}
