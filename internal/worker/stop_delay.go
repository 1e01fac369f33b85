package worker

import (
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// markOmitted starts the stop delay of t, in which clients learn that it has left the endpoints, and reports whether it did. A task
// that has never been healthy was no endpoint.
func (a *Agent) markOmitted(t *task) (hasStartedDelay bool) {
	hasStartedDelay = !t.isOmitted && t.StopDelay > 0 && t.Status.Healthy && !t.Status.Exited
	if hasStartedDelay {
		t.stopAt = time.Now().Add(t.StopDelay)
		time.AfterFunc(t.StopDelay, func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.requestReconcile()
		})
	}
	t.isOmitted = true
	return hasStartedDelay
}

// holdStopSignal extends the default stop delay of t while a worker may still send it connections. Below
// api.StopHoldFeatureLevel, the managers' timers allow for no extension, and the fences of shared volumes are among them.
func (a *Agent) holdStopSignal(t *task) {
	waitUntilUnused := a.launcher.traits.WaitUntilUnused
	if waitUntilUnused == nil || !t.HasExtensibleStopDelay || a.getFeatureLevel() < api.StopHoldFeatureLevel {
		return
	}
	t.awaitsSenders = true
	taskID, healthyAt := t.ID, t.healthyAt
	a.background.Go(func() {
		ctx, cancel := context.WithTimeout(a.launcher.ctx, api.MaxDefaultStopDelay)
		defer cancel()
		waitUntilUnused(ctx, taskID, healthyAt)
		if a.launcher.ctx.Err() != nil {
			// The agent is exiting, and can still run a pass. The next agent begins the hold again.
			return
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		t.awaitsSenders = false
		a.requestReconcile()
	})
}

// isStopDue reports whether the omitted task t gets its stop signal. A removed worker awaits no sender, because its peers drop
// its route, and the operator may hand its volumes to another worker.
func (t *task) isStopDue(assignment *workerpb.Assignment) bool {
	return !time.Now().Before(t.stopAt) && (!t.awaitsSenders || assignment.Removed)
}
