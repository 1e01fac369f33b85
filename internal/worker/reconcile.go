package worker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/driver"
)

// task is a task that has been given to the driver, or has failed before that.
type task struct {
	driver.Record
	isStopping bool
}

func getIdentity(assigned *api.AssignedTask) driver.Identity {
	return driver.Identity{
		ID: assigned.Id, Service: assigned.Service, Slot: assigned.Slot, SpecHash: certificate.Hash(assigned.SpecHash),
	}
}

// isAssigned compares the whole identity, because a cluster restored from a backup may reuse a task ID.
func isAssigned(assignment *api.Assignment, identity driver.Identity) (hasID, hasIdentity bool) {
	index, found := slices.BinarySearchFunc(assignment.Tasks, identity.ID, func(assigned *api.AssignedTask, id uint64) int {
		return cmp.Compare(assigned.Id, id)
	})
	return found, found && getIdentity(assignment.Tasks[index]) == identity
}

// adoptTasks merges the driver's records with the reports that have arrived since it attached.
func (a *Agent) adoptTasks(records []driver.Record) {
	for _, record := range records {
		if early, found := a.tasks[record.ID]; found {
			record.Status = record.Status.Merge(early.Status)
		}
		a.tasks[record.ID] = &task{Record: record}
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
		assignment, err := a.guard.authorizeAction(time.Now())
		height, hasActed := a.guard.mark.height, false
		if err == nil && a.stopOmittedTasks(assignment) {
			// No start is in progress here, and every later one is checked against this assignment or a newer one.
			a.status.changeCounter, a.status.hasStartedAll = assignment.ChangeCounter, false
			hasActed = a.startAssignedTasks(assignment)
			a.recordStarts(assignment)
		}
		a.sendStatus()
		if hasActed && a.config.OnOrder != nil {
			a.mutex.Unlock()
			a.config.OnOrder(height)
			a.mutex.Lock()
		}
	}
	a.isReconciling = false
	a.discardPushedShares()
}

// callDriver is the only path to a call that starts, stops or removes a task. It runs call, without the mutex, only
// if the guard authorizes assignment at this moment. Otherwise the event that restores authority requests a new pass.
func (a *Agent) callDriver(assignment *api.Assignment, call func(driver.Driver)) bool {
	now := time.Now()
	if authorized, err := a.guard.authorizeAction(now); err != nil || authorized != assignment || !a.running {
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
func (a *Agent) stopOmittedTasks(assignment *api.Assignment) bool {
	for id, known := range a.tasks {
		hasID, hasIdentity := isAssigned(assignment, known.Identity)
		if !hasIdentity && !known.Status.Exited && !known.isStopping {
			if !a.callDriver(assignment, func(d driver.Driver) { d.Stop(id) }) {
				return false
			}
			known.isStopping = true
			a.counters.stops++
		}
		// An exited task keeps its record while its ID is assigned, so that it never runs again.
		if !hasID && known.Status.Exited {
			if !a.callDriver(assignment, func(d driver.Driver) { d.Remove(id) }) {
				return false
			}
			delete(a.tasks, id)
		}
	}
	return true
}

// slotKey identifies one replica of a service.
type slotKey struct {
	service string
	slot    uint32
}

// getStoppingSlots returns the slots that have a task that was told to stop and has not exited.
func (a *Agent) getStoppingSlots() map[slotKey]bool {
	slots := map[slotKey]bool{}
	for _, known := range a.tasks {
		if known.isStopping && !known.Status.Exited {
			slots[slotKey{known.Service, known.Slot}] = true
		}
	}
	return slots
}

// startAssignedTasks starts each new task whose spec and secrets have arrived, and skips the others. It also skips
// a task whose predecessor in the slot is still stopping, so that a stop-first update needs only one order.
// It reports whether assignment stayed authorized.
func (a *Agent) startAssignedTasks(assignment *api.Assignment) bool {
	a.lacksSpec = false
	usedFetches, stoppingSlots := map[*secretFetch]bool{}, a.getStoppingSlots()
	for _, assigned := range assignment.Tasks {
		if _, found := a.tasks[assigned.Id]; found {
			continue
		}
		request := driver.Task{Identity: getIdentity(assigned), Spec: &api.TaskSpec{}}
		encodedSpec, found := a.findSpec(request.SpecHash)
		if !found {
			a.lacksSpec = true
			continue
		}
		var fetches []*secretFetch
		err := request.Spec.UnmarshalVT(encodedSpec)
		if err == nil {
			fetches = a.fetchSecrets(request.Spec.Secrets)
			request.Secrets, err = listSecretValues(fetches)
		}
		if err == nil && (len(request.Secrets) < len(fetches) || stoppingSlots[slotKey{request.Service, request.Slot}]) {
			for _, fetch := range fetches {
				usedFetches[fetch] = true
			}
			continue
		}
		// The entry exists before the start, because the driver may report an exit before Start returns.
		a.tasks[request.ID] = &task{Record: driver.Record{Identity: request.Identity, Status: driver.Status{TaskID: request.ID}}}
		var status driver.Status
		if err != nil {
			status = driver.NewFailedStatus(request.ID, fmt.Errorf("cannot start: %w", err))
		} else if !a.callDriver(assignment, func(d driver.Driver) { status = d.Start(request) }) {
			delete(a.tasks, request.ID)
			return false
		}
		a.counters.starts++
		a.recordStatus(status)
	}
	a.discardFetches(usedFetches)
	return true
}
