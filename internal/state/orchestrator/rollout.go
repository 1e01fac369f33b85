package orchestrator

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
)

// startRollout supersedes any unfinished rollout by one from previous to the current spec.
func (o *Orchestrator) startRollout(s *store.Service, previous *api.ServiceSpec, state api.RolloutState, cause *api.Cause) {
	r, followsFailure := &s.Rollout, s.Rollout.IsPaused()
	*r = store.Rollout{
		Number: r.Number + 1, State: state, Stage: store.StageRepairing, Cause: cause, ProgressClockMs: o.store.ClockMs,
		PlacementChanged: r.PlacementChanged || !store.RestrictsEqually(s.Config.Spec, previous),
	}
	if r.BatchRemaining = spec.GetBatchSize(s.GetRolloutPolicy()); o.store.IsLevel1() {
		return
	}
	r.Replicas = s.Replicas
	// A task that crashes soon after its start is ready for a moment, which must not let the update take further batches.
	monitorMs, task, isNew := spec.GetMonitorMs(s.GetRolloutPolicy()), s.Config.Spec.GetTask(), store.ReplacesTasks(previous, s.Config.Spec)
	switch {
	case r.IsRollingBack():
	case followsFailure:
		if r.FirstBatchMonitorMs = monitorMs; !isNew {
			r.BatchRemaining, r.ReplacedTasks = 0, true
		}
	case isNew && task.RunsCode():
		r.FirstBatchMonitorMs = min(monitorMs, maxFirstBatchMonitorMs)
	}
}

// revisitSlot has a rollout visit a slot that has just got a task of an earlier revision.
func (o *Orchestrator) revisitSlot(s *store.Service, number uint32, cause *api.Cause) {
	// The task may violate a placement that an earlier rollout introduced.
	s.Rollout.PlacementChanged = true
	switch r := &s.Rollout; {
	case r.IsPaused():
		return
	case !r.IsActive():
		o.startRollout(s, s.Config.Spec, api.RolloutState_ROLLOUT_STATE_UPDATING, store.DeferCause(cmp.Or(r.Cause, cause)))
	case r.Stage != store.StageRepairing:
		r.Stage, r.Cursor = store.StageScanning, min(r.Cursor, uint64(number-1))
	}
	o.store.Queues.Enqueue(s)
}

// wakeRollout queues a service in which the readiness of a slot has changed, if its rollout may be waiting for that, or
// the revision of its pending replicas may depend on it.
func (o *Orchestrator) wakeRollout(s *store.Service) {
	if s.Rollout.IsPaused() && s.Blocked || s.Rollout.IsActive() && s.Rollout.BatchRemaining > 0 {
		o.store.Queues.Enqueue(s)
	}
}

// recordProgress notes that the task of sl has become ready or has exited, if sl is in the batch.
func (o *Orchestrator) recordProgress(s *store.Service, sl *store.Slot, succeeded bool) {
	if r := &s.Rollout; r.WaitsFor(sl) {
		r.ProgressClockMs, r.HasReadyTask = o.store.ClockMs, r.HasReadyTask || succeeded && !o.store.IsLevel1()
	}
}

func (o *Orchestrator) advanceRollout(s *store.Service) {
	r := &s.Rollout
	if !r.IsActive() || !o.hasBudget() {
		return
	}
	if o.store.IsLevel1() {
		o.advanceLevel1Rollout(s)
		return
	}
	o.repairSlots(s)
	o.fillBatches(s)
	switch {
	case !o.hasBudget() || o.store.ClockMs < o.getRolloutWakeTime(s):
	case awaitsReadiness(s):
		o.failStalledRollout(s)
		// A failure can change the number of slots, and a rollback must repair slots before they are filled.
		o.endTurn()
	case r.Stage == store.StageMonitoring:
		o.completeRollout(s)
	}
}

// awaitsReadiness reports whether a rollout that has taken all the slots that it may needs a task to become ready.
func awaitsReadiness(s *store.Service) bool {
	return s.IsBatchUnfinished() || s.Rollout.BatchRemaining > 0
}

// getRolloutWakeTime returns the time of an active rollout's progress deadline, next batch or completion, or 0.
func (o *Orchestrator) getRolloutWakeTime(s *store.Service) int64 {
	r, policy := &s.Rollout, s.GetRolloutPolicy()
	switch {
	case !r.IsActive():
		return 0
	case o.store.IsLevel1():
		return r.ProgressClockMs + getLevel1WaitMs(s)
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
func (o *Orchestrator) isMonitored(s *store.Service, t *store.Task, sl *store.Slot) bool {
	switch r := &s.Rollout; {
	case !r.IsActive():
		return false
	case r.WaitsFor(sl):
		return true
	case o.store.IsLevel1():
		return t.Rollout == r.Number && o.store.ClockMs-t.RunningClockMs <= getLevel1MonitorMs(s.GetRolloutPolicy())
	default:
		// A slot of a superseded revision with the same task spec is updated too, although the rollout passes over it.
		return s.GetSlotRevision(sl) != s.Config.GetStableRevision() && t.Template.RunsLike(s.Config.Template) &&
			(sl.Restart == nil || sl.Restart.ExitRollout != r.Number)
	}
}

func (o *Orchestrator) countRolloutFailure(s *store.Service, description string) {
	s.Rollout.Failures++
	if !spec.ToleratesFailures(s.GetRolloutPolicy(), s.Rollout.Failures, s.GetDesiredCount()) {
		o.failRollout(s, description, s.Config.Fallback)
	}
}

func (o *Orchestrator) failStalledRollout(s *store.Service) {
	deadline := stable.FormatDuration(spec.GetProgressDeadlineMs(s.GetRolloutPolicy()))
	reason := fmt.Sprintf("no progress for %s: %s", deadline, o.explainStalledRollout(s))
	if s.Tasks.Lost > 0 && o.store.AreEvictionsPaused() && !o.store.IsLevel1() {
		// A rollback would wait for the same workers.
		o.failRollout(s, reason+"; "+o.store.ExplainPausedEvictions(), nil)
		return
	}
	o.failRollout(s, reason, s.Config.Fallback)
}

// failRollout pauses the rollout, and then rolls the service back to fallback, if that is set and its policy says so.
func (o *Orchestrator) failRollout(s *store.Service, reason string, fallback *api.Revision) {
	r := &s.Rollout
	if r.IsRollingBack() {
		r.State, r.Message = api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED, "rollback paused: "+reason
		o.emitEvent("rollout.paused", s.GetName(), r.Message)
		return
	}
	r.State, r.Message = api.RolloutState_ROLLOUT_STATE_PAUSED, "update paused: "+reason
	if s.GetRolloutPolicy().GetFailureAction() != api.FailureAction_FAILURE_ACTION_ROLLBACK || fallback == nil {
		o.emitEvent("rollout.paused", s.GetName(), r.Message)
		return
	}
	message := fmt.Sprintf("revision %d failed, so the service returns to revision %d: %s", s.Config.Number, fallback.GetRevision(), reason)
	o.rollBack(s, fallback.GetSpec(), store.DeferCause(r.Cause))
	if r.Message = message; !o.store.IsLevel1() {
		o.incrementVersion(s)
	}
	o.emitEvent("rollout.rollback", s.GetName(), message)
}

func (o *Orchestrator) completeRollout(s *store.Service) {
	r, next := s.Rollout, *s.Config
	s.Rollout = store.Rollout{Number: r.Number, State: api.RolloutState_ROLLOUT_STATE_COMPLETED, Message: r.Message, Batch: r.Batch}
	if r.IsRollingBack() {
		s.Rollout.State = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	} else if r.Failures > 0 {
		s.Rollout.Message = fmt.Sprintf("completed with %d failed tasks", r.Failures)
	}
	hasFailed := 2*r.Failures > s.GetDesiredCount() && !o.store.IsLevel1()
	if !o.store.IsLevel1() {
		s.Rollout.Cause, s.FallbackReplicas = r.Cause, nil
		s.Proven = s.Proven || (r.HasReadyTask || s.GetUpdatedCount() > 0) && !hasFailed
		if s.IsGlobal() && s.PhaseCounts[store.PhaseUnplaced] > 0 {
			s.Scan = store.Scan{Cause: r.Cause}
			o.store.Queues.Enqueue(s)
		}
	}
	if next.Fallback != nil || next.Retained != nil {
		if !hasFailed {
			next.Fallback = nil
		}
		next.Retained, s.RevisedSlots = nil, table.Map[uint64, struct{}]{}
		o.store.SetConfig(s, &next)
	}
	o.emitEvent("rollout.completed", s.GetName(), fmt.Sprintf("revision %d", s.Config.Number))
}

// explainStalledRollout says what the first slot of the current batch waits for, or else an unready slot outside it.
func (o *Orchestrator) explainStalledRollout(s *store.Service) string {
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if number := store.GetSlotNumber(key); s.Rollout.WaitsFor(s.GetSlot(number)) {
			return o.scheduler.ExplainSlot(s, number)
		}
	}
	if key, _, found := s.UnreadySlots.Max(); found && !o.store.IsLevel1() {
		number := store.GetSlotNumber(key)
		reason := o.scheduler.ExplainSlot(s, number)
		if id := s.GetSlot(number).TaskID; id != 0 {
			reason = o.scheduler.ExplainUnreadyTask(o.store.FindTask(id))
		}
		return "unready replicas use up the update parallelism: " + reason
	}
	return "waiting for the scheduler"
}
