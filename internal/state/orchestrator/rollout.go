package orchestrator

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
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
	volumes   volumeRules
	rules     rolloutRules
}

func (c *rolloutController) advanceRollout(s *store.Service) {
	if c.work.hasBudget() && s.IsRolloutSuspended() && c.canResumeRollout(s) {
		c.revisions.resumeRollout(s, nil)
	}
	if s.Rollout.IsActive() && c.work.hasBudget() && (s.Rollout.Stage == store.StageMonitoring && !awaitsReadiness(c.store, s) || !c.tasks.awaitsQuota(s)) {
		c.rules.advanceActiveRollout(s)
	}
}

func (c currentRolloutRules) advanceActiveRollout(s *store.Service) {
	r := &s.Rollout
	c.rules.reinstateCompliantPredecessors(s)
	c.repairSlots(s)
	c.fillBatches(s)
	switch {
	case !c.work.hasBudget() || c.store.ClockMs < c.rules.getRolloutWakeTime(s) || r.AwaitsOperator():
	case awaitsReadiness(c.store, s):
		c.rules.failStalledRollout(s)
		// A failure can change the number of slots, and a rollback must repair slots before they are filled.
		c.work.endTurn()
	case r.Stage == store.StageMonitoring && r.Canaries != 0:
		c.awaitPromotion(s)
	case r.Stage == store.StageMonitoring && !c.rules.awaitsNewSlots(s):
		c.completeRollout(s)
	}
}

// canResumeRollout reports whether a replica needs a task, and a worker takes one of the current revision. A global
// service resumes its rollout through revisitSlot instead.
func (c *rolloutController) canResumeRollout(s *store.Service) bool {
	return !s.IsGlobal() && s.PhaseCounts[store.PhaseVacant]+s.GetMissingCount() > 0 && c.findWorkerForUpdate(s, 0) != nil
}

// mustSuspendRollout reports whether a rollout ends without having run its revision, although it has tasks to replace.
// Those, or their successors, are on evicted workers, and no other worker has room.
func (c currentRolloutRules) mustSuspendRollout(s *store.Service) bool {
	return isRevisionUntried(s) && s.Rollout.Failures == 0 &&
		(!s.IsGlobal() && s.HasOutdatedTasks() || hasVacatedBatch(c.store, s) || awaitsEvictedWorkers(c.store, s))
}

// canSuspendBatch reports whether a rollout of s can be suspended after it has stopped all outdated tasks.
func canSuspendBatch(st *store.Store, s *store.Service) bool {
	return !s.IsGlobal() && !s.Config.Spec.GetJob() && !st.IsBelowLevel6()
}

// hasVacatedBatch reports whether the rollout of s has replaced tasks, has a fallback, and has a slot that awaits a worker.
func hasVacatedBatch(st *store.Store, s *store.Service) bool {
	return canSuspendBatch(st, s) && s.Rollout.ReplacedTasks && s.PhaseCounts[store.PhaseVacant] > 0 && s.FindRetainedFallback(st) != nil
}

// resumeSuspendedBatch resumes a suspended rollout of s after a task of the current spec has been reinstated. That task may be
// ready already, so that no batch takes its slot. The monitor period applies nevertheless.
func (c *revisionController) resumeSuspendedBatch(s *store.Service, cause *api.Cause) {
	if canSuspendBatch(c.store, s) && s.IsRolloutSuspended() {
		c.resumeRollout(s, cause)
		s.Rollout.ReplacedTasks = true
	}
}

// awaitsNewSlots reports whether fillSlots has yet to try a replica that belongs to the rollout.
func (c currentRolloutRules) awaitsNewSlots(s *store.Service) bool {
	return s.IsNextSlotInRollout() && !s.Blocked
}

// awaitsReadiness reports whether a rollout that has taken all the slots that it may needs a task to become ready.
func awaitsReadiness(st *store.Store, s *store.Service) bool {
	// The exit of an unhealthy task counts against the rollout, and may come after the monitor period.
	awaitsExit := s.Rollout.Stage == store.StageMonitoring && s.Tasks.Failing > 0
	return s.IsBatchUnfinished() || s.Rollout.BatchRemaining > 0 || awaitsExit || lacksTriedCanary(st, s)
}

// getRolloutWakeTime returns the time of an active rollout's progress deadline, next batch or completion, or 0.
func (c currentRolloutRules) getRolloutWakeTime(s *store.Service) int64 {
	r, policy := &s.Rollout, s.GetRolloutPolicy()
	switch {
	case !r.IsActive() || r.AwaitsOperator():
		return 0
	case awaitsReadiness(c.store, s):
		return r.ProgressClockMs + spec.GetProgressDeadlineMs(policy) + selectDeadlineRules(c.store).getRolloutAllowanceMs(c.store, s)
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
func (c currentRolloutRules) isMonitored(s *store.Service, t *store.Task, sl store.Slot) bool {
	switch r := &s.Rollout; {
	case !r.IsActive():
		return false
	case r.WaitsFor(&sl):
		return true
	default:
		// A slot of a superseded revision with the same task spec is updated too, although the rollout passes over it.
		return s.GetSlotRevision(&sl) != s.Config.GetStableRevision() && t.Template.RunsLike(s.Config.Template) &&
			(sl.Restart == nil || sl.Restart.ExitRollout != r.Number)
	}
}

func (c *rolloutController) countRolloutFailure(s *store.Service, description string) {
	s.Rollout.Failures++
	if !spec.ToleratesFailures(s.GetRolloutPolicy(), s.Rollout.Failures, s.GetDesiredCount()) {
		c.failRollout(s, description, s.Config.Fallback)
	}
}

func (c currentRolloutRules) failStalledRollout(s *store.Service) {
	reason := c.describeStall(s)
	if s.Tasks.Lost > 0 && c.store.AreEvictionsPaused() {
		// A rollback would wait for the same workers.
		c.failRollout(s, reason+"; "+c.store.ExplainPausedEvictions(), nil)
		return
	}
	c.failRollout(s, reason, s.Config.Fallback)
}

// describeStall returns the reason for the failure of a rollout whose progress deadline has passed.
func (c *rolloutController) describeStall(s *store.Service) string {
	deadline := stable.FormatDuration(spec.GetProgressDeadlineMs(s.GetRolloutPolicy()))
	return fmt.Sprintf("no progress for %s: %s", deadline, c.explainStalledRollout(s))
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
	if err := c.rules.checkFallback(s, fallback); err != nil {
		// A key whose prefix covers only s can read this message.
		conflict := rejection.RedactServiceNames(err.Error(), "another service", func(name string) bool { return name == s.GetName() })
		r.Message += fmt.Sprintf("; it cannot return to revision %d: %s", fallback.GetRevision(), conflict)
		c.effects.emitEvent("rollout.paused", s.GetName(), r.Message)
		return
	}
	message := fmt.Sprintf("revision %d failed, so the service returns to revision %d: %s", s.Config.Number, fallback.GetRevision(), reason)
	previous, previousReplicas := s.Config.ParsedRevision, s.Replicas
	c.revisions.rollBack(s, fallback.GetSpec(), store.DeferCause(r.Cause))
	c.volumes.recordAutomaticRollback(s, previous, previousReplicas)
	if r.Message = message; !c.store.IsLevel1() {
		c.revisions.incrementVersion(s)
	}
	c.effects.emitEvent("rollout.rollback", s.GetName(), message)
}

// checkFallback refuses an automatic rollback to a job, or during the transfer of a volume, and applies the checks of a manual rollback.
// Those can fail only for an update that began below feature level 4, which did not reserve the ports of fallback.
func (c currentRolloutRules) checkFallback(s *store.Service, fallback *api.Revision) error {
	if err := checkJobFallback(s, fallback); err != nil && !c.store.IsBelowLevel6() {
		return err
	}
	if err := c.volumes.checkRollback(s, fallback.GetSpec(), true); err != nil {
		return err
	}
	return c.store.CheckPortsAndNames(s, fallback.GetSpec())
}

func (c *rolloutController) completeRollout(s *store.Service) {
	c.store.MarkPolicyChanged(s)
	r, next, isSuspended := s.Rollout, *s.Config, c.rules.mustSuspendRollout(s)
	s.Rollout = store.Rollout{Number: r.Number, State: api.RolloutState_ROLLOUT_STATE_COMPLETED, Message: r.Message, Batch: r.Batch}
	if r.IsRollingBack() {
		s.Rollout.State = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	} else if r.Failures > 0 {
		s.Rollout.Message = fmt.Sprintf("completed with %d failed tasks", r.Failures)
	}
	hasFailed := c.rules.recordRolloutOutcome(s, r, isSuspended)
	if (next.Fallback != nil || next.Retained != nil) && !isSuspended {
		if !hasFailed {
			next.Fallback = nil
		}
		next.Retained, s.RevisedSlots = nil, table.Set{}
		c.store.SetConfig(s, &next)
		c.revisions.rules.retryUnplacedSlots(s)
	}
	c.effects.emitEvent("rollout.completed", s.GetName(), fmt.Sprintf("revision %d", s.Config.Number))
}

// recordRolloutOutcome records whether the rollout r, which s has just completed, proves its revision. It reports whether most
// tasks have failed.
func (c currentRolloutRules) recordRolloutOutcome(s *store.Service, r store.Rollout, isSuspended bool) (hasFailed bool) {
	if s.Rollout.Cause = r.Cause; !isSuspended {
		s.FallbackReplicas = nil
	}
	hasFailed = 2*r.Failures > s.GetDesiredCount()
	s.Proven = s.Proven || (r.HasReadyTask || s.GetUpdatedCount() > 0) && !hasFailed && !c.revisions.isProvedByCompletion(s)
	if s.IsGlobal() && s.PhaseCounts[store.PhaseUnplaced] > 0 {
		s.Scan = store.Scan{Cause: r.Cause}
		c.store.Queues.Enqueue(s)
	}
	return hasFailed
}

// explainStalledRollout says what the first slot of the current batch waits for, or else an unready slot outside it.
func (c *rolloutController) explainStalledRollout(s *store.Service) string {
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if number := store.GetSlotNumber(key); s.Rollout.WaitsFor(s.GetSlot(number)) {
			return c.scheduler.ExplainSlot(s, number)
		}
	}
	return cmp.Or(c.rules.explainUnreadySlots(s), "waiting for the scheduler")
}

// explainUnreadySlots says what one of the unready slots of s waits for. It returns "" if all are ready.
func (c currentRolloutRules) explainUnreadySlots(s *store.Service) string {
	key, found := s.UnreadySlots.Max()
	if !found {
		return ""
	}
	number := store.GetSlotNumber(key)
	reason := c.scheduler.ExplainSlot(s, number)
	if id := s.GetSlot(number).TaskID; id != 0 {
		reason = c.scheduler.ExplainUnreadyTask(c.store.FindTask(id))
	}
	return "unready replicas use up the update parallelism: " + reason
}
