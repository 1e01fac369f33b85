// Package witness turns what one manager receives from workers into the content of its reports.
//
// Heartbeats only update a timestamp here. A report holds just what the committed state and the blocks in progress
// lack, so a steady fleet adds nothing to consensus.
package witness

import (
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// pendingStatusUpdate is a status update that the committed state may still need.
type pendingStatusUpdate struct {
	statusUpdate *statepb.TaskStatusUpdate
	// changeCounter is the worker's when it sent the status update. Until the committed state has reached it, the state
	// may not know the task.
	changeCounter uint64
	// sequence is that of the report that carries the status update, or 0.
	sequence uint64
	// isQueued is set while the task is in observation.queuedTasks. A status update that is neither queued nor in a
	// report is deferred until the committed change counter rises.
	isQueued bool
	// isRepeated is set once a proposed report with the status update has failed to commit.
	isRepeated bool
}

// observation is what the manager has received from one worker.
type observation struct {
	key certificate.PublicKey
	agentObservation
	storeObservation
	// firstScanAt starts the heartbeat timeout of a worker that has never been seen.
	firstScanAt   time.Time
	changeCounter uint64
	liveTasks     liveTasks
	// statusUpdates and queuedTasks are nil while they are empty, as they are for nearly all workers at any time.
	statusUpdates map[uint64]pendingStatusUpdate
	// queuedTasks holds the keys of the status updates that the next report examines.
	queuedTasks []uint64
	// examinedCounter is the committed change counter at the last examination.
	examinedCounter uint64
	// isQueued is set while the worker is in Witness.queue.
	isQueued bool
	// hasStatus is set once a status has been recorded.
	hasStatus bool
	// index is the worker's index at the last lookup.
	index uint32
}

// Witness is safe for concurrent use.
type Witness struct {
	mutex        sync.Mutex
	observations map[certificate.PublicKey]*observation
	// queue holds, in order of arrival, the workers that have queued status updates or are ahead of the committed state.
	queue []*observation
	// reports holds the uncommitted reports that carry status updates, in ascending order of sequence.
	reports []sentReport
	// volumeQueue holds the workers whose volume updates the next report examines.
	volumeQueue []*observation
	// reportedVolumeUpdates holds those of the last report, by subject.
	reportedVolumeUpdates map[string]*statepb.VolumeUpdate
	// stoppedWorkers maps the key of each removed worker that has stopped its tasks to that of its store, or to nil.
	stoppedWorkers map[certificate.PublicKey][]byte
	// rejoinedKeys maps the key of a removed worker that has a fence to that of the last worker with its name.
	rejoinedKeys map[certificate.PublicKey]certificate.PublicKey

	scannedAt, graceStartedAt time.Time
	unseenSuspendedUntil      time.Time
	overload                  overload
	liveness                  Liveness
	conditions                conditionBacklog
	statusWait                statusWait
	// scanned is indexed by worker.
	scanned []scannedWorker
}

// New returns a witness without observations.
func New() *Witness {
	return &Witness{observations: map[certificate.PublicKey]*observation{}, stoppedWorkers: map[certificate.PublicKey][]byte{},
		rejoinedKeys: map[certificate.PublicKey]certificate.PublicKey{}}
}

// yieldMutex releases and reacquires the mutex, so that a pass over the fleet does not block RecordHeartbeat.
func (w *Witness) yieldMutex() {
	w.mutex.Unlock()
	w.mutex.Lock()
}

func (w *Witness) getObservation(key certificate.PublicKey) *observation {
	observed := w.observations[key]
	if observed == nil {
		observed = &observation{key: key}
		w.observations[key] = observed
	}
	return observed
}

// RecordStatus stores the status updates of the worker with key, or none of them if status exceeds a limit.
func (w *Witness) RecordStatus(key certificate.PublicKey, status *workerpb.WorkerStatus) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	observed := w.getObservation(key)
	for _, statusUpdate := range status.StatusUpdates {
		if len(statusUpdate.Message) > statepb.MaxStatusUpdateMessageBytes {
			return fmt.Errorf("status update of task %d has a message of %d bytes, limit %d", statusUpdate.TaskId, len(statusUpdate.Message), statepb.MaxStatusUpdateMessageBytes)
		}
	}
	isFirst := status.Complete || !observed.hasStatus
	taskCount := len(status.StatusUpdates)
	if !isFirst {
		taskCount += max(len(observed.statusUpdates), observed.liveTasks.count())
	}
	if taskCount > maxWorkerTasks {
		return fmt.Errorf("worker reports %d tasks, limit %d", taskCount, maxWorkerTasks)
	}
	if isFirst {
		observed.hasStatus, observed.statusUpdates, observed.liveTasks = true, nil, liveTasks{}
		observed.queuedTasks, observed.withheldExits = nil, nil
	}
	observed.changeCounter = status.ChangeCounter
	for _, statusUpdate := range status.StatusUpdates {
		// The copy drops unknown fields, through which a worker could inflate the report.
		// Prepared counts only on its own, so that it enters no report at feature level 1, where no task is held.
		observed.addStatusUpdate(&statepb.TaskStatusUpdate{
			Prepared: statusUpdate.Prepared && !statusUpdate.Started && !statusUpdate.Healthy && !statusUpdate.Exited,
			TaskId:   statusUpdate.TaskId, Started: statusUpdate.Started, Healthy: statusUpdate.Healthy,
			Failing: statusUpdate.Failing && !statusUpdate.Exited,
			Exited:  statusUpdate.Exited, ExitCode: statusUpdate.ExitCode, Message: statusUpdate.Message,
			Completed: statusUpdate.Completed && statusUpdate.Exited,
		})
		observed.liveTasks.applyStatusUpdate(statusUpdate)
	}
	w.enqueueWorker(observed)
	return nil
}

// addStatusUpdate replaces the pending status update of a task. Status updates are cumulative, so the newest one
// suffices.
func (o *observation) addStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	pending := o.statusUpdates[statusUpdate.TaskId]
	pending.statusUpdate, pending.changeCounter = statusUpdate, o.changeCounter
	o.enqueueStatusUpdate(pending)
}

func (o *observation) enqueueStatusUpdate(pending pendingStatusUpdate) {
	if !pending.isQueued {
		o.queuedTasks = append(o.queuedTasks, pending.statusUpdate.TaskId)
	}
	if o.statusUpdates == nil {
		o.statusUpdates = map[uint64]pendingStatusUpdate{}
	}
	pending.isQueued, pending.sequence = true, 0
	o.statusUpdates[pending.statusUpdate.TaskId] = pending
}

func (o *observation) deleteStatusUpdate(taskID uint64) {
	if delete(o.statusUpdates, taskID); len(o.statusUpdates) == 0 {
		o.statusUpdates = nil
	}
}

func (w *Witness) enqueueWorker(observed *observation) {
	if !observed.isQueued {
		observed.isQueued, w.queue = true, append(w.queue, observed)
	}
}
