package worker

import (
	"maps"

	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers record once that a held task is prepared, and a standby task stays held for as long as its move copies data. A prune can
// delete its container and its image meanwhile. The agent then prepares it again, and completes no move before that has succeeded.

// holdTask reports the prepared task t, and watches what the driver has prepared.
func (a *Agent) holdTask(t *task) {
	a.recordStatus(driver.Status{TaskID: t.ID, Prepared: true})
	waitUntilLost, request := a.launcher.traits.WaitUntilLost, t.request
	if waitUntilLost == nil || t.isWatched {
		return
	}
	t.isWatched = true
	delete(a.launcher.lostTasks, t.Identity)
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
		if a.launcher.lostTasks == nil {
			a.launcher.lostTasks = map[driver.Identity]bool{}
		}
		a.launcher.lostTasks[t.Identity] = true
		t.abandonLaunch()
		a.requestReconcile()
	})
}

// forgetLostTasks deletes the entries of launcher.lostTasks that assignment no longer holds.
func (a *Agent) forgetLostTasks(assignment *workerpb.Assignment) {
	maps.DeleteFunc(a.launcher.lostTasks, func(identity driver.Identity, _ bool) bool { return !findAssignedTask(assignment, identity).GetHeld() })
}
