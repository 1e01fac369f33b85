package worker

import (
	"errors"

	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers count a task as ready from its first passed health check until it fails. After an offline restart, that is true only
// if the new run has passed the check too. A run that has not done so when the lease returns therefore fails, and the managers
// replace the task as they would have without the restart.

var errUnreadyRun = errors.New("restarted during an outage, and had not passed its health check when the managers returned")

// hasUnreadyRun reports whether the managers may count t as ready although its current run has never been healthy.
func (t *task) hasUnreadyRun() bool {
	run := t.Status
	if t.restart != nil {
		run = t.restart.run
	}
	return t.WasHealthy && run.Started && !run.Healthy && !run.Failing && !run.Exited && !t.restart.isLaunching()
}

// stopUnreadyRuns reports whether assignment stayed authorized.
func (a *Agent) stopUnreadyRuns(assignment *workerpb.Assignment) bool {
	for id, t := range a.tasks {
		if t.isOmitted || t.isStopping || !t.hasUnreadyRun() {
			continue
		}
		// The driver can report the exit before Stop returns.
		t.isStoppedAsUnready = true
		if !a.callDriver(assignment, func(d driver.Driver) { d.Stop(id) }) {
			t.isStoppedAsUnready = false
			return false
		}
		t.isStopping = true
		a.counters.stops++
		a.endRestarts(t)
		a.reportStatus(t, driver.Status{TaskID: id, Failing: true})
	}
	return true
}
