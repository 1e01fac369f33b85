package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
)

// rolloutController takes the slots of a service to its current revision, a batch at a time, and handles failures.
type rolloutController struct {
	store     *store.Store
	scheduler *scheduler.Scheduler
	effects   *effectRecorder
	work      *workQueue
	revisions *revisionController
	tasks     *taskController
	rules     rolloutRules
}

func (c *rolloutController) advanceRollout(s *store.Service) {
	if s.Rollout.IsActive() && c.work.hasBudget() {
		c.rules.advanceActiveRollout(s)
	}
}

func (c *rolloutController) advanceActiveRollout(s *store.Service) {
	c.repairSlots(s)
	c.fillBatches(s)
	switch {
	case !c.work.hasBudget() || c.store.ClockMs < c.rules.getRolloutWakeTime(s):
	case awaitsReadiness(s):
		c.failStalledRollout(s)
		// A failure can change the number of slots, and a rollback must repair slots before they are filled.
		c.work.endTurn()
	case s.Rollout.Stage == store.StageMonitoring:
		c.completeRollout(s)
	}
}

// awaitsReadiness reports whether a rollout that has taken all the slots that it may needs a task to become ready.
func awaitsReadiness(s *store.Service) bool {
	// The exit of an unhealthy task counts against the rollout, and may come after the monitor period.
	awaitsExit := s.Rollout.Stage == store.StageMonitoring && s.Tasks.Failing > 0
	return s.IsBatchUnfinished() || s.Rollout.BatchRemaining > 0 || awaitsExit
}

// getRolloutWakeTime returns the time of an active rollout's progress deadline, next batch or completion, or 0.
func (c *rolloutController) getRolloutWakeTime(s *store.Service) int64 {
	r, policy := &s.Rollout, s.GetRolloutPolicy()
	switch {
	case !r.IsActive():
		return 0
	case awaitsReadiness(s):
		return r.ProgressClockMs + spec.GetProgressDeadlineMs(policy)
	case r.Stage != store.StageMonitoring:
		return r.ProgressClockMs + max(int64(policy.GetDelayMs()), r.FirstBatchMonitorMs)
	case r.ReplacedTasks:
		return r.ProgressClockMs + spec.GetMonitorMs(policy)
	default:
		return r.ProgressClockMs
	}
}

// isMonitored reports whether the exit of t, the task of sl, counts against the active rollout: the first exit of each
// updated slot does, until the rollout has completed.
func isMonitored(s *store.Service, t *store.Task, sl *store.Slot) bool {
	switch r := &s.Rollout; {
	case !r.IsActive():
		return false
	case r.WaitsFor(sl):
		return true
	default:
		// A slot of a superseded revision with the same task spec is updated too, although the rollout passes over it.
		return s.GetSlotRevision(sl) != s.Config.GetStableRevision() && t.Template.RunsLike(s.Config.Template) &&
			(sl.Restart == nil || sl.Restart.ExitRollout != r.Number)
	}
}

func (c *rolloutController) countRolloutFailure(s *store.Service, description string) {
	s.Rollout.Failures++
	if !spec.ToleratesFailures(s.GetRolloutPolicy(), s.Rollout.Failures, s.GetDesiredCount()) {
		c.failRollout(s, description, s.Config.Fallback)
	}
}

func (c *rolloutController) failStalledRollout(s *store.Service) {
	reason := c.explainStalledRollout(s, c.explainUnreadySlot)
	if s.Tasks.Lost > 0 && c.store.AreEvictionsPaused() {
		// A rollback would wait for the same workers.
		c.failRollout(s, reason+"; "+c.store.ExplainPausedEvictions(), nil)
		return
	}
	c.failRollout(s, reason, s.Config.Fallback)
}

// failRollout pauses the rollout, and then rolls the service back to fallback, if that is set and its policy says so.
func (c *rolloutController) failRollout(s *store.Service, reason string, fallback *api.Revision) {
	r := &s.Rollout
	c.store.MarkPolicyChanged(s)
	if r.IsRollingBack() {
		r.State, r.Message = api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED, "rollback paused: "+reason
		c.effects.emitEvent("rollout.paused", s.GetName(), r.Message)
		return
	}
	r.State, r.Message = api.RolloutState_ROLLOUT_STATE_PAUSED, "update paused: "+reason
	if s.GetRolloutPolicy().GetFailureAction() != api.FailureAction_FAILURE_ACTION_ROLLBACK || fallback == nil {
		c.effects.emitEvent("rollout.paused", s.GetName(), r.Message)
		return
	}
	message := fmt.Sprintf("revision %d failed, so the service returns to revision %d: %s", s.Config.Number, fallback.GetRevision(), reason)
	c.revisions.rules.rollBack(s, fallback.GetSpec(), store.DeferCause(r.Cause))
	r.Message = message
	c.rules.versionRollback(s)
	c.effects.emitEvent("rollout.rollback", s.GetName(), message)
}

// versionRollback gives an automatic rollback a spec version, so that a compare-and-set with the failed one is rejected.
func (c *rolloutController) versionRollback(s *store.Service) { c.revisions.incrementVersion(s) }

func (c *rolloutController) completeRollout(s *store.Service) {
	r := c.markCompleted(s)
	hasFailed := 2*r.Failures > s.GetDesiredCount()
	s.Rollout.Cause, s.FallbackReplicas = r.Cause, nil
	s.Proven = s.Proven || ((r.HasReadyTask || s.GetUpdatedCount() > 0) && !hasFailed)
	if s.IsGlobal() && s.PhaseCounts[store.PhaseUnplaced] > 0 {
		s.Scan = store.Scan{Cause: r.Cause}
		c.store.Queues.Enqueue(s)
	}
	c.releaseEarlierRevisions(s, hasFailed)
}

// markCompleted replaces the active rollout of s by its outcome, and returns it.
func (c *rolloutController) markCompleted(s *store.Service) store.Rollout {
	c.store.MarkPolicyChanged(s)
	r := s.Rollout
	s.Rollout = store.Rollout{Number: r.Number, State: api.RolloutState_ROLLOUT_STATE_COMPLETED, Message: r.Message, Batch: r.Batch}
	if r.IsRollingBack() {
		s.Rollout.State = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	} else if r.Failures > 0 {
		s.Rollout.Message = fmt.Sprintf("completed with %d failed tasks", r.Failures)
	}
	c.effects.emitEvent("rollout.completed", s.GetName(), fmt.Sprintf("revision %d", s.Config.Number))
	return r
}

// releaseEarlierRevisions drops the revisions that s kept for its rollout.
func (c *rolloutController) releaseEarlierRevisions(s *store.Service, keepsFallback bool) {
	if s.Config.Fallback == nil && s.Config.Retained == nil {
		return
	}
	next := *s.Config
	if !keepsFallback {
		next.Fallback = nil
	}
	next.Retained, s.RevisedSlots = nil, table.Set{}
	c.store.SetConfig(s, &next)
	retryUnplacedSlots(c.store, s)
}

// explainStalledRollout says what the first slot of the current batch waits for. Without such a slot, it asks explainOthers.
func (c *rolloutController) explainStalledRollout(s *store.Service, explainOthers func(*store.Service) string) string {
	prefix := fmt.Sprintf("no progress for %s: ", stable.FormatDuration(spec.GetProgressDeadlineMs(s.GetRolloutPolicy())))
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if number := store.GetSlotNumber(key); s.Rollout.WaitsFor(s.GetSlot(number)) {
			return prefix + c.scheduler.ExplainSlot(s, number)
		}
	}
	return prefix + explainOthers(s)
}

const defaultStallReason = "waiting for the scheduler"

// explainUnreadySlot says what an unready slot outside the batch waits for.
func (c *rolloutController) explainUnreadySlot(s *store.Service) string {
	key, found := s.UnreadySlots.Max()
	if !found {
		return defaultStallReason
	}
	number := store.GetSlotNumber(key)
	reason := c.scheduler.ExplainSlot(s, number)
	if id := s.GetSlot(number).TaskID; id != 0 {
		reason = c.scheduler.ExplainUnreadyTask(c.store.FindTask(id))
	}
	return "unready replicas use up the update parallelism: " + reason
}
