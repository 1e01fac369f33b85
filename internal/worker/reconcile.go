package worker

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// launchPhase is how far a task has come on its way through the driver's Prepare and Start.
type launchPhase uint8

const (
	// phaseLaunched is final: Start has returned, the task has failed before it, or the task was adopted.
	phaseLaunched launchPhase = iota
	phasePreparing
	phasePrepared
	phaseStarting
)

// task is a task that has been given to the driver, or has failed before that.
type task struct {
	driver.Record
	phase launchPhase
	// request and cancelPrepare are set until phaseLaunched. The task owns the secret values in request.
	request       *driver.Task
	cancelPrepare context.CancelFunc
	// isOmitted is set once an authorized assignment lacks the task, and isStopping once the driver was told to stop it.
	isOmitted, isStopping bool
	// isStoppedAsUnready is set by stopUnreadyRuns.
	isStoppedAsUnready bool
	// isWatched is set by holdTask.
	isWatched bool
	// matchedPass is the last pass whose assignment had the task's ID, and hasAssignedIdentity says that it had all of
	// its identity.
	matchedPass         uint64
	hasAssignedIdentity bool
	// isUnconfirmed is set for an adopted task until an authorized assignment has it, unless it is among the ordered
	// stops. After a restore or a new join, the managers do not know such a task.
	isUnconfirmed bool
	// stopAt is the end of the stop delay of an omitted task, and awaitsSenders is set while holdStopSignal extends it.
	stopAt        time.Time
	awaitsSenders bool
	// healthyAt is zero if the task was healthy at its adoption.
	healthyAt time.Time
	// encodedSpec is nil until a pass has found the spec, and restart unless the task has been eligible for offline restarts.
	encodedSpec []byte
	restart     *restartPlan
}

// slotKey identifies one replica of a service.
type slotKey struct {
	service string
	slot    uint32
}

func (t *task) getSlot() slotKey { return slotKey{t.Service, t.Slot} }

func (t *task) isRunning() bool {
	return t.phase == phaseLaunched && (!t.Status.Exited || t.restart.hasRun())
}

func (t *task) isRunningWriter() bool { return t.isRunning() && len(t.WritableSources) > 0 }

func (t *task) isConfirmedWriter() bool { return !t.isUnconfirmed && t.isRunningWriter() }

func getIdentity(assigned *workerpb.AssignedTask) driver.Identity {
	return driver.Identity{
		ID: assigned.Id, Service: assigned.Service, Slot: assigned.Slot, SpecHash: certificate.Hash(assigned.SpecHash),
	}
}

// isAssigned compares the whole identity, because a cluster restored from a backup may reuse a task ID.
func isAssigned(assignment *workerpb.Assignment, identity driver.Identity) bool {
	return findAssignedTask(assignment, identity) != nil
}

func findAssignedTask(assignment *workerpb.Assignment, identity driver.Identity) *workerpb.AssignedTask {
	index, found := slices.BinarySearchFunc(assignment.Tasks, identity.ID, func(assigned *workerpb.AssignedTask, id uint64) int {
		return cmp.Compare(assigned.Id, id)
	})
	if !found || getIdentity(assignment.Tasks[index]) != identity {
		return nil
	}
	return assignment.Tasks[index]
}

// matchAssignedTasks sets matchedPass and hasAssignedIdentity of each task whose ID is in assignment.
func (a *Agent) matchAssignedTasks(assignment *workerpb.Assignment) {
	a.passNumber++
	for _, assigned := range assignment.Tasks {
		if known := a.tasks[assigned.Id]; known != nil {
			known.matchedPass, known.hasAssignedIdentity = a.passNumber, getIdentity(assigned) == known.Identity
		}
	}
}

// adoptTasks merges the driver's records with the reports that have arrived since it attached.
func (a *Agent) adoptTasks(records []driver.Record, stopping []driver.Identity) {
	for _, record := range records {
		if early, found := a.tasks[record.ID]; found {
			record.Status = record.Status.Merge(early.Status)
		}
		a.tasks[record.ID] = &task{Record: record, isUnconfirmed: !slices.Contains(stopping, record.Identity)}
	}
}

// requestReconcile makes a pass run. There is at most one reconciling goroutine, and none while the agent is idle.
func (a *Agent) requestReconcile() {
	a.needsReconcile = true
	if a.running && !a.isReconciling {
		a.isReconciling = true
		a.background.Go(a.reconcile)
	}
}

func (a *Agent) reconcile() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.needsReconcile {
		a.needsReconcile = false
		a.advanceRestarts()
		assignment, err := a.guard.AuthorizeAction(time.Now())
		height := a.guard.GetMark().Height
		hasActed := err == nil && a.applyAssignment(assignment)
		a.requestStoreCheck()
		a.sendVolumeStatus()
		a.sendStatus()
		if hasActed && assignment.Removed && len(a.tasks) == 0 {
			a.finishRemoval()
		}
		if hasActed && a.config.OnAssignment != nil {
			a.mutex.Unlock()
			a.config.OnAssignment(height)
			a.mutex.Lock()
		}
	}
	a.isReconciling = false
	a.discardPushedShares()
}

// applyAssignment runs one pass, and reports whether the agent has acted on assignment: it stayed authorized, and no
// task that it omits can start any more. Every later start is checked against this assignment or a newer one.
func (a *Agent) applyAssignment(assignment *workerpb.Assignment) bool {
	a.recordOrders(assignment)
	if !a.stopOmittedTasks(assignment) || !a.stopUnreadyRuns(assignment) || !a.applyMoves(assignment) || !a.startOrders(assignment) {
		return false
	}
	a.requestInventory(assignment)
	occupiedSlots, isStartingOmittedTask := a.getOccupiedSlots()
	if isStartingOmittedTask {
		// The managers would take the new change counter as proof that this task has no process.
		a.startAssignedTasks(assignment, occupiedSlots)
		return false
	}
	a.status.changeCounter, a.status.hasStartedAll = assignment.ChangeCounter, false
	defer a.recordStarts(assignment)
	return a.startAssignedTasks(assignment, occupiedSlots)
}

// Except for launchRun, callDriver is a running agent's only path to a call that prepares, starts, stops or removes a task, or changes a copy. It runs call, without the mutex,
// only if the guard authorizes assignment at this moment. Otherwise the event that restores authority requests a new
// pass.
func (a *Agent) callDriver(assignment *workerpb.Assignment, call func(driver.Driver)) bool {
	now := time.Now()
	if authorized, err := a.guard.AuthorizeAction(now); err != nil || authorized != assignment || !a.running {
		return false
	}
	a.sendOverdueStatus(now)
	a.mutex.Unlock()
	defer a.mutex.Lock()
	call(a.config.Driver)
	return true
}

// stopOmittedTasks reports whether assignment stayed authorized. Only the reconciling goroutine adds or deletes
// entries of a.tasks once the agent runs, so the iteration may release the mutex.
func (a *Agent) stopOmittedTasks(assignment *workerpb.Assignment) bool {
	a.matchAssignedTasks(assignment)
	unpreparedSlots := a.getUnpreparedSlots(assignment)
	for id, known := range a.tasks {
		hasID := known.matchedPass == a.passNumber
		hasIdentity := hasID && known.hasAssignedIdentity
		if hasIdentity && !known.isOmitted {
			known.isUnconfirmed = false
			continue
		}
		if !known.isOmitted && known.isConfirmedWriter() {
			a.background.Go(a.saveOrderedStops)
		} else if !known.isOmitted && known.isRunningWriter() {
			a.config.Logger.Warn("the assignment lacks an adopted task, so other writers of its volumes wait for its exit",
				"task", id, "service", known.Service)
		}
		if a.markOmitted(known) {
			a.holdStopSignal(known)
		}
		a.endRestarts(known)
		if known.phase == phasePreparing || known.phase == phaseStarting {
			known.cancelPrepare()
		}
		if known.isRunning() && !known.restart.isLaunching() && !known.isStopping && !unpreparedSlots[known.getSlot()] &&
			known.isStopDue(assignment) {
			if !a.callDriver(assignment, func(d driver.Driver) { d.Stop(id) }) {
				return false
			}
			known.isStopping = true
			a.counters.stops++
		}
		// An exited task keeps its record while its ID is assigned, so that it never runs again.
		if known.phase == phasePrepared || known.phase == phaseLaunched && !known.isRunning() && !hasID {
			if !a.callDriver(assignment, func(d driver.Driver) { d.Remove(id) }) {
				return false
			}
			known.releaseRequest()
			delete(a.tasks, id)
		}
	}
	return true
}

// getUnpreparedSlots returns the slots whose assigned container is not ready to start. Its predecessor keeps running
// meanwhile, so that the pull of an image is no part of a stop-first update's downtime. That does not apply to a container that waits for
// a restore, for the store or for its address, because those may wait for the predecessor's exit.
func (a *Agent) getUnpreparedSlots(assignment *workerpb.Assignment) map[slotKey]bool {
	if a.launcher.traits.Runtime != api.Runtime_RUNTIME_CONTAINER || assignment.RestoreId != 0 {
		return nil
	}
	slots, occupiedAddresses := map[slotKey]bool{}, a.getOccupiedAddresses()
	for _, assigned := range assignment.Tasks {
		known := a.tasks[assigned.Id]
		if (known == nil || known.phase == phasePreparing) && !occupiedAddresses[assigned.Address] && !a.lacksVolumes(assignment, assigned) {
			slots[slotKey{assigned.Service, assigned.Slot}] = true
		}
	}
	return slots
}

// listOccupiedSources returns the volumes and host paths of the running tasks that the managers may not know, and so cannot
// have ordered before another writer.
func (a *Agent) listOccupiedSources() (sources []string) {
	for _, known := range a.tasks {
		if known.isUnconfirmed && known.isRunning() {
			sources = append(sources, known.WritableSources...)
		}
	}
	return sources
}

// getOccupiedGPUMask returns the GPUs of the omitted tasks that run or are being started. After a restore or a new join, the
// managers do not know such a task, and so assign its GPUs again.
func (a *Agent) getOccupiedGPUMask() (mask uint64) {
	for _, known := range a.tasks {
		if known.isOmitted && (known.phase == phaseStarting || known.isRunning()) {
			mask |= known.GPUMask
		}
	}
	return mask
}

// getOccupiedAddresses returns the addresses that the router has for tasks which the current pass has not matched. After a restore
// or an eviction, the managers assign such an address again. The router tells tasks apart by their addresses from Prepare on, so two
// tasks with one address would get each other's connections and networks.
func (a *Agent) getOccupiedAddresses() (addresses map[uint32]bool) {
	for _, known := range a.tasks {
		isAssigned := !known.isOmitted && known.matchedPass == a.passNumber && known.hasAssignedIdentity
		if !isAssigned && known.Address != 0 && (known.phase != phaseLaunched || known.isRunning()) {
			if addresses == nil {
				addresses = map[uint32]bool{}
			}
			addresses[known.Address] = true
		}
	}
	return addresses
}

// getOccupiedSlots returns the slots in which an omitted task runs or is being started, and whether there is one of the
// latter.
func (a *Agent) getOccupiedSlots() (slots map[slotKey]bool, isStartingOmittedTask bool) {
	for _, known := range a.tasks {
		if known.isOmitted && (known.phase == phaseStarting || known.isRunning()) {
			if slots == nil {
				slots = map[slotKey]bool{}
			}
			slots[known.getSlot()] = true
			isStartingOmittedTask = isStartingOmittedTask || known.phase == phaseStarting
		}
	}
	return slots, isStartingOmittedTask
}
