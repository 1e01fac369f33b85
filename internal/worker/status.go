package worker

import (
	"strings"
	"time"

	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// statusBatch holds what the managers have not been told yet.
type statusBatch struct {
	statusUpdates []*statepb.TaskStatusUpdate
	// oldestAt is when the first of statusUpdates was added.
	oldestAt time.Time
	// changeCounter is that of the assignment that the agent has acted on. It is 0 until the first read completes.
	changeCounter, sentChangeCounter uint64
	// hasStartedAll is set if no task of that assignment waits for its start.
	hasStartedAll bool
	// lastStartedTaskID is the highest ID in the last assignment for which that held.
	lastStartedTaskID uint64
}

func (b *statusBatch) createStatus(statusUpdates []*statepb.TaskStatusUpdate) *workerpb.WorkerStatus {
	return &workerpb.WorkerStatus{
		ChangeCounter: b.changeCounter, StatusUpdates: statusUpdates, HasStartedAll: b.hasStartedAll, LastStartedTaskId: b.lastStartedTaskID,
	}
}

// recordStarts notes whether every task of assignment has been started.
func (a *Agent) recordStarts(assignment *workerpb.Assignment) {
	var lastTaskID uint64
	for _, assigned := range assignment.Tasks {
		if known := a.tasks[assigned.Id]; known == nil || known.phase != phaseLaunched {
			return
		}
		lastTaskID = assigned.Id
	}
	a.status.hasStartedAll, a.status.lastStartedTaskID = true, lastTaskID
}

// receiveStatus is the driver's callback.
func (a *Agent) receiveStatus(status driver.Status) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, found := a.tasks[status.TaskID]; !found && !a.running {
		// The report has overtaken the return of Attach. adoptTasks adds the identity.
		a.tasks[status.TaskID] = &task{Record: driver.Record{Status: status}}
		return
	}
	a.recordStatus(status)
	a.requestReconcile()
}

func (a *Agent) recordStatus(status driver.Status) {
	if known, found := a.tasks[status.TaskID]; found && known.restart != nil {
		a.recordRunStatus(known, status)
	} else if found {
		a.reportStatus(known, status)
	}
}

// reportStatus adds status to what the managers are told of known.
func (a *Agent) reportStatus(known *task, status driver.Status) {
	if known.isStoppedAsUnready && status.Exited {
		status = driver.NewFailedStatus(known.ID, errUnreadyRun)
	}
	merged := known.Status.Merge(status)
	if merged == known.Status {
		return
	}
	if merged.Exited && !known.Status.Exited && merged.ExitCode != 0 && (!known.isStopping || known.isStoppedAsUnready) {
		a.counters.failures++
	}
	if merged.Healthy && !known.Status.Healthy {
		known.healthyAt = time.Now()
	}
	known.Status = merged
	if len(a.status.statusUpdates) == 0 {
		a.status.oldestAt = time.Now()
	}
	a.status.statusUpdates = append(a.status.statusUpdates, createStatusUpdate(merged))
}

func createStatusUpdate(status driver.Status) *statepb.TaskStatusUpdate {
	message := strings.ToValidUTF8(status.Message, "?")
	if len(message) > statepb.MaxStatusUpdateMessageBytes {
		message = strings.ToValidUTF8(message[:statepb.MaxStatusUpdateMessageBytes], "")
	}
	return &statepb.TaskStatusUpdate{
		TaskId: status.TaskID, Prepared: status.Prepared, Started: status.Started, Healthy: status.Healthy,
		Failing: status.Failing, Exited: status.Exited, ExitCode: status.ExitCode, Message: message, Completed: status.Completed,
	}
}

// sendStatus sends the batch to every manager. The status updates and the counter travel together, so no manager learns
// of an assignment that omits a task before it learns that the task has started.
func (a *Agent) sendStatus() {
	batch := &a.status
	if len(batch.statusUpdates) == 0 && batch.changeCounter == batch.sentChangeCounter {
		return
	}
	request := &workerpb.WorkerRequest{Status: batch.createStatus(batch.statusUpdates)}
	for _, s := range a.streams {
		if s != nil {
			a.sendDeferrable(s, request)
		}
	}
	batch.statusUpdates, batch.sentChangeCounter = nil, batch.changeCounter
}

func (a *Agent) sendOverdueStatus(now time.Time) {
	if len(a.status.statusUpdates) > 0 && now.Sub(a.status.oldestAt) >= maxStatusDelay {
		a.sendStatus()
	}
}

// getCompleteStatus returns the first status of a stream. A task to which nothing has happened yet has no status update.
func (a *Agent) getCompleteStatus() *workerpb.WorkerStatus {
	status := a.status.createStatus(nil)
	status.Complete = true
	for _, known := range a.tasks {
		if known.Status.Prepared || known.Status.Started || known.Status.Exited {
			status.StatusUpdates = append(status.StatusUpdates, createStatusUpdate(known.Status))
		}
	}
	return status
}
