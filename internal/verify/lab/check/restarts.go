package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// run is the time in which one process of a task has existed. end is clock.Never while it runs.
type run struct {
	task       *task
	start, end clock.Time
}

// hasDeploy reports whether the trace deploys service with an event that satisfies isSelected.
func (c *checker) hasDeploy(service string, isSelected func(*trace.Event) bool) bool {
	for index := range c.Workload.Events {
		if event := &c.Workload.Events[index]; event.Type == trace.TypeDeploy && event.Service == service && isSelected(event) {
			return true
		}
	}
	return false
}

// isOfflineRestart reports whether P2 permits another start of t at the time at. Its service must ask for that, its last
// run must have exited by itself, and its worker must have been without an honest quorum for half a lease.
func (c *checker) isOfflineRestart(t *task, at clock.Time) bool {
	endpoint := c.getWorkerEndpoint(t.Worker)
	// The last renewal precedes an outage by up to a heartbeat interval. isCutOff includes the time to regain the lease.
	cutOffAt := at.Add(-streampb.LeaseDuration / 2)
	return t.exitedAt != clock.Never && t.stoppedAt == clock.Never && c.timeline.isCutOff(endpoint, cutOffAt, cutOffAt) &&
		c.hasDeploy(t.Service, func(event *trace.Event) bool { return event.OfflineRestart })
}

// checkWriters checks that the runs of each service with a volume, which has one replica, never overlap.
func (c *checker) checkWriters() {
	runsByService := map[string][]*run{}
	for index := range c.Workload.Events {
		if event := &c.Workload.Events[index]; event.Volume != "" {
			runsByService[event.Service] = nil
		}
	}
	for _, recorded := range c.runs {
		if runs, hasVolume := runsByService[recorded.task.Service]; hasVolume {
			runsByService[recorded.task.Service] = append(runs, recorded)
		}
	}
	for _, service := range slices.Sorted(maps.Keys(runsByService)) {
		runs := runsByService[service]
		slices.SortStableFunc(runs, func(left, right *run) int { return cmp.Compare(left.start, right.start) })
		c.report.Checked.WriterRuns += len(runs)
		for index := 1; index < len(runs); index++ {
			if earlier, later := runs[index-1], runs[index]; later.start < earlier.end {
				c.addViolation(RuleTwoWriters, "tasks %d on %s and %d on %s write the volume of %s at once",
					earlier.task.ID, c.getWorkerName(earlier.task.Worker), later.task.ID, c.getWorkerName(later.task.Worker), service)
			}
		}
	}
}

// beginRun records a start of t at the time at.
func (c *checker) beginRun(t *task, at clock.Time) {
	t.lastRun = &run{task: t, start: at, end: t.exitedAt}
	c.runs = append(c.runs, t.lastRun)
}

// endRun records the exit or the stop signal of t. The lab's tasks exit at that signal.
func (t *task) endRun(at clock.Time) {
	if t.lastRun != nil {
		t.lastRun.end = min(t.lastRun.end, at)
	}
}
