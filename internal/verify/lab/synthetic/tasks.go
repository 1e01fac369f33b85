package synthetic

import (
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

type taskPhase uint8

const (
	phaseNew taskPhase = iota
	// phasePrepared is that of a container that the assignment holds.
	phasePrepared
	phaseRunning
	phaseStopped
	phaseCrashed
)

// task starts healthy, and stops at once.
type task struct {
	id    uint64
	phase taskPhase
}

func (t task) createStatusUpdate() *statepb.TaskStatusUpdate {
	hasStarted := t.phase >= phaseRunning
	update := &statepb.TaskStatusUpdate{
		TaskId: t.id, Prepared: t.phase == phasePrepared, Started: hasStarted, Healthy: hasStarted, Exited: t.phase > phaseRunning,
	}
	switch t.phase {
	case phaseStopped:
		update.Message = "stopped"
	case phaseCrashed:
		update.ExitCode, update.Message = 1, "crashed on request"
	}
	return update
}

// taskTable holds what a worker has done with the last assignment that it has acted on.
type taskTable struct {
	// tasks is sorted by ID.
	tasks                             []task
	appliedCounter, lastStartedTaskID uint64
	hasStartedAll                     bool
}

func (t *taskTable) createStatus(updates []*statepb.TaskStatusUpdate) *workerpb.WorkerStatus {
	return &workerpb.WorkerStatus{
		ChangeCounter: t.appliedCounter, StatusUpdates: updates, HasStartedAll: t.hasStartedAll, LastStartedTaskId: t.lastStartedTaskID,
	}
}

func (t *taskTable) createCompleteStatus() *workerpb.WorkerStatus {
	status := t.createStatus(nil)
	status.Complete = true
	for _, known := range t.tasks {
		status.StatusUpdates = append(status.StatusUpdates, known.createStatusUpdate())
	}
	return status
}

func (t *taskTable) listRunningTasks() (ids []uint64) {
	for _, known := range t.tasks {
		if known.phase == phaseRunning {
			ids = append(ids, known.id)
		}
	}
	return ids
}

// applyAssignment stops the tasks that assignment omits, starts its new ones, and tells the managers.
func (w *Worker) applyAssignment(assignment *workerpb.Assignment) {
	var updates []*statepb.TaskStatusUpdate
	remaining, tasks := w.tasks, make([]task, len(assignment.Tasks))
	stopFirstRemaining := func() {
		if omitted := remaining[0]; omitted.phase == phaseRunning {
			w.record(history.WorkerEvent{Stopped: omitted.id})
			updates = append(updates, task{omitted.id, phaseStopped}.createStatusUpdate())
		}
		remaining = remaining[1:]
	}
	w.hasStartedAll = true
	for position, assigned := range assignment.Tasks {
		for len(remaining) > 0 && remaining[0].id < assigned.Id {
			stopFirstRemaining()
		}
		current := task{id: assigned.Id}
		if len(remaining) > 0 && remaining[0].id == assigned.Id {
			current, remaining = remaining[0], remaining[1:]
		}
		switch {
		case current.phase == phaseNew && assigned.Held:
			current.phase = phasePrepared
			updates = append(updates, current.createStatusUpdate())
		case current.phase < phaseRunning && !assigned.Held:
			current.phase = phaseRunning
			w.record(history.WorkerEvent{Started: current.id})
			updates = append(updates, current.createStatusUpdate())
		}
		tasks[position], w.hasStartedAll = current, w.hasStartedAll && current.phase >= phaseRunning
	}
	for len(remaining) > 0 {
		stopFirstRemaining()
	}
	if w.tasks = tasks; w.hasStartedAll && len(tasks) > 0 {
		w.lastStartedTaskID = tasks[len(tasks)-1].id
	}
	if len(updates) > 0 || w.appliedCounter != assignment.ChangeCounter {
		w.appliedCounter = assignment.ChangeCounter
		w.sendToAll(&workerpb.WorkerRequest{Status: w.createStatus(updates)})
	}
}

// CrashTasks makes every running task exit with a failure.
func (w *Worker) CrashTasks() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var updates []*statepb.TaskStatusUpdate
	for position := range w.tasks {
		if known := &w.tasks[position]; known.phase == phaseRunning {
			known.phase = phaseCrashed
			w.record(history.WorkerEvent{Exited: known.id})
			updates = append(updates, known.createStatusUpdate())
		}
	}
	if len(updates) > 0 {
		w.sendToAll(&workerpb.WorkerRequest{Status: w.createStatus(updates)})
	}
}
