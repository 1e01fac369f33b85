package worker

import (
	"errors"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers count a task as ready from its first passed health check until it fails. After an offline restart, that is true only
// if the new run has passed the check too. A run that has not done so after the outage therefore fails, and the managers
// replace the task as they would have without the restart. That cannot be undone, so the agent waits until a replacement is
// likely: the lease has lasted for unreadyRunTimeout, and orchestration is not paused. Its heartbeats prolong the managers' status
// wait meanwhile, so that they stop no other task because of this one.

var errUnreadyRun = errors.New("restarted during an outage, and had not passed its health check when the managers returned")

// hasUnreadyRun reports whether the managers may count t as ready although its current run has never been healthy.
func (t *task) hasUnreadyRun() bool {
	run := t.Status
	if t.restart != nil {
		run = t.restart.run
	}
	return t.WasHealthy && run.Started && !run.Healthy && !run.Failing && !run.Exited && !t.restart.isLaunching() && !t.isOmitted && !t.isStopping
}

func (a *Agent) hasUnreadyRuns() bool {
	for _, t := range a.tasks {
		if t.hasUnreadyRun() {
			return true
		}
	}
	return false
}

// isOrchestrationPaused reports whether two connected managers, and so an honest one, say so.
func (a *Agent) isOrchestrationPaused() bool {
	pausedCount := 0
	for index, s := range a.streams {
		if s != nil && a.peers[index].isOrchestrationPaused {
			pausedCount++
		}
	}
	return pausedCount >= certificate.Witnesses
}

// stopUnreadyRuns reports whether assignment stayed authorized.
func (a *Agent) stopUnreadyRuns(assignment *workerpb.Assignment) bool {
	if !a.hasUnreadyRuns() {
		a.unreadyRunDeadline = time.Time{}
		return true
	}
	if a.unreadyRunDeadline.IsZero() {
		a.unreadyRunDeadline = time.Now().Add(unreadyRunTimeout)
	}
	// A lease outlasts the quorum, so the time alone does not show that the managers are still there.
	if !a.guard.IsConfirmedSince(a.unreadyRunDeadline) || a.isOrchestrationPaused() {
		return true
	}
	for id, t := range a.tasks {
		if !t.hasUnreadyRun() {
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
