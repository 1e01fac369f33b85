package worker

import (
	"maps"

	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers record once that a held task is prepared, and a standby task stays held for as long as its move copies data. A prune can
// delete its container and its image meanwhile. The agent then prepares it again, and completes no move before that has succeeded.

// initializeLostTasks marks the held tasks of the first pass as lost, because an earlier agent process may have reported them as prepared.
// A task that is assigned later has no such report, so its first pull delays no other move.
func (a *Agent) initializeLostTasks(assignment *workerpb.Assignment) {
	if a.launcher.lostTasks != nil {
		return
	}
	a.launcher.lostTasks = map[driver.Identity]bool{}
	for _, assigned := range assignment.Tasks {
		if assigned.Held {
			a.launcher.lostTasks[getIdentity(assigned)] = true
		}
	}
}

// holdTask reports the prepared task t, and watches what the driver has prepared.
func (a *Agent) holdTask(t *task) {
	a.recordStatus(driver.Status{TaskID: t.ID, Prepared: true})
	delete(a.launcher.lostTasks, t.Identity)
	waitUntilLost, request := a.launcher.traits.WaitUntilLost, t.request
	if waitUntilLost == nil || t.isWatched {
		return
	}
	t.isWatched = true
	a.background.Go(func() {
		if !waitUntilLost(request.ID, request.Cancelled) {
			return
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if t.phase != phasePrepared || t.request != request {
			return
		}
		a.config.Logger.Warn("the container of a held task has been deleted; preparing it again", "task", t.ID, "service", t.Service)
		a.launcher.lostTasks[t.Identity] = true
		t.abandonLaunch()
		a.requestReconcile()
	})
}

// forgetLostTasks deletes the entries of launcher.lostTasks that assignment no longer holds.
func (a *Agent) forgetLostTasks(assignment *workerpb.Assignment) {
	maps.DeleteFunc(a.launcher.lostTasks, func(identity driver.Identity, _ bool) bool { return !findAssignedTask(assignment, identity).GetHeld() })
}
