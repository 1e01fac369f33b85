package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A progress deadline does not count the waits that a spec permits. For example, with a stop grace period of 15 min and the
// default deadline, a batch fails after 25 min if the old task has not exited, and otherwise 10 min after its exit.

// deadlineRules says how much time the tasks of a service get beyond its progress deadline.
type deadlineRules interface {
	// getRolloutAllowanceMs returns the time for the waits that the rollout of s is in.
	getRolloutAllowanceMs(st *store.Store, s *store.Service) int64
	// getStartAllowanceMs returns the time for a task to become healthy.
	getStartAllowanceMs(task *api.TaskSpec) int64
	// isRolloutProgress reports whether the exit of the stopping task t restarts the deadline of the rollout of s.
	isRolloutProgress(st *store.Store, s *store.Service, t *store.Task) bool
}

type currentDeadlineRules struct{}

func (r currentDeadlineRules) getRolloutAllowanceMs(st *store.Store, s *store.Service) (allowanceMs int64) {
	if s.Tasks.Stopping-s.Tasks.LostStopping+s.Tasks.Failing > 0 {
		// A stopping task may be of a revision that no slot has any more.
		allowanceMs = st.GetMaxRevisionStopMs(s.Config)
	}
	if s.Tasks.Starting > 0 {
		allowanceMs += r.getStartAllowanceMs(s.Config.Template.Spec)
	}
	return allowanceMs
}

func (currentDeadlineRules) getStartAllowanceMs(task *api.TaskSpec) int64 {
	return spec.GetMaxStartMs(task)
}

// isRolloutProgress ignores a task that was stopped since the last progress, so that repeated scale-downs cannot keep a
// stalled rollout active.
func (currentDeadlineRules) isRolloutProgress(st *store.Store, s *store.Service, t *store.Task) bool {
	sl, r := s.GetSlot(t.Slot), &s.Rollout
	return r.IsActive() && awaitsReadiness(st, s) && (t.UpdatedClockMs <= r.ProgressClockMs || sl != nil && r.WaitsFor(sl))
}

// recordStopProgress precedes the deletion of the stopping task t, whose exit is confirmed.
func (c *rolloutController) recordStopProgress(t *store.Task) {
	if selectDeadlineRules(c.store).isRolloutProgress(c.store, c.store.FindService(t.Template.ServiceID), t) {
		s := c.store.EditServiceOf(t)
		s.Rollout.ProgressClockMs = c.store.ClockMs
		c.store.Queues.Enqueue(s)
	}
}
