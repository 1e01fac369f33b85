package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers count a task as ready from its first passed health check until it fails. After an offline restart, that is true only
// if the new run has passed the check too. Heartbeats list the tasks for which it has not, and from feature level 6 the managers count
// those as unready. A run that stays so after the outage fails, and the managers replace the task as they would have without the
// restart. That cannot be undone, so the agent waits until a replacement is likely: the lease has lasted for unreadyRunTimeout, and
// orchestration is not paused. Its heartbeats prolong the managers' status wait meanwhile.

var errUnreadyRun = errors.New("restarted during an outage, and had not passed its health check when the managers returned")

func (t *task) getNewestRun() driver.Status {
	if t.restart != nil {
		return t.restart.run
	}
	return t.Status
}

// hasUnreadyRun reports whether the managers may count t as ready although its current run has never been healthy.
func (t *task) hasUnreadyRun() bool {
	run := t.getNewestRun()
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

// listUnreadyTasks returns, in order, the IDs of the assigned tasks that have been healthy in an earlier run, and are not in the newest.
// The managers may apply a condition before a status update, so a task that has failed stays listed until the assignment omits it.
func (a *Agent) listUnreadyTasks() (ids []uint64) {
	for id, t := range a.tasks {
		if run := t.getNewestRun(); t.WasHealthy && !t.isOmitted && (!run.Healthy || run.Failing || run.Exited || t.restart.isLaunching() || t.isStoppedAsUnready) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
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
	if a.isOrchestrationPaused() {
		return true
	}
	ids := a.listUnreadyTasks()
	// A lease outlasts the quorum, so the time alone does not show that the managers are still there.
	if !a.guard.IsConfirmedSince(a.unreadyRunDeadline) {
		// The managers count the tasks for which a heartbeat has no room as ready, so those cannot wait.
		ids = ids[len(statepb.LimitUnreadyTasks(ids)):]
	}
	for _, id := range ids {
		t := a.tasks[id]
		if t == nil || !t.hasUnreadyRun() {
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
