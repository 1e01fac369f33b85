package fleet

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
)

// rolloutStage says what an active rollout's cursor walks. Snapshots store these values.
type rolloutStage uint8

const (
	// stageRepairing walks service.unreadySlots, and updates at once those that an earlier rollout left unready.
	stageRepairing rolloutStage = iota + 1
	// stageScanning walks all slots, a batch at a time.
	stageScanning
	// stageMonitoring waits for the last batch, and then for the monitor period.
	stageMonitoring
)

// rollout is the newest rolling update or rollback of a service.
type rollout struct {
	cause   *api.Cause
	message string
	cursor  uint64
	// progressClockMs is when a batch last began or a slot last left one.
	progressClockMs int64
	// number rises with each rollout, which thereby stops waiting for the slots of the one that it supersedes.
	number uint32
	state  api.RolloutState
	// batchRemaining is the number of slots that the current batch may still take.
	batchRemaining uint32
	failures       uint32
	// replicas is the lowest replica count since the rollout began.
	replicas      uint32
	stage         rolloutStage
	replacedTasks bool
	// placementChanged is set if a task of the current template may be on a worker that the spec excludes.
	placementChanged bool
	// hasReadyTask is set once a task of a batch has become ready, or has run to completion.
	hasReadyTask bool
	// firstBatchMonitorMs is how long the first batch must have been ready before the second begins. It is 0 afterwards.
	firstBatchMonitorMs int64

	// batch is derived from the slots.
	batch batchTally
}

// batchTally counts the slots of a rollout's current batch.
type batchTally struct {
	total uint32
	// unassigned counts those that need a worker. exempt counts the exempt ones among them.
	unassigned, exempt uint32
}

func (b *batchTally) add(sl *slot, delta int) {
	b.total += uint32(delta)
	if sl.phase == phaseVacant || sl.phase == phaseUnplaced {
		b.unassigned += uint32(delta)
		b.exempt += uint32(delta * countIf(sl.exempt))
	}
}

func (r *rollout) isRollingBack() bool { return r.state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK }

func (r *rollout) isActive() bool {
	return r.state == api.RolloutState_ROLLOUT_STATE_UPDATING || r.isRollingBack()
}

func (r *rollout) isPaused() bool {
	return r.state == api.RolloutState_ROLLOUT_STATE_PAUSED || r.state == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED
}

// waitsFor reports whether a slot is in the rollout's current batch.
func (r *rollout) waitsFor(sl *slot) bool { return sl.rollout != 0 && sl.rollout == r.number }

// isBatchUnfinished reports whether the rollout waits for a slot. It does not wait for an exempt slot that
// fits on no worker.
func (s *service) isBatchUnfinished() bool {
	batch := s.rollout.batch
	isBlocked := s.blocked || s.isGlobal() && s.phaseCounts[phaseVacant] == 0
	return batch.total > 0 && (!isBlocked || batch.total > batch.exempt)
}

func (s *service) getRolloutPolicy() *api.UpdatePolicy {
	if s.rollout.isRollingBack() {
		return s.config.spec.GetRollback()
	}
	return s.config.spec.GetUpdate()
}

// startRollout supersedes any unfinished rollout by one from previous to the current spec.
func (f *Fleet) startRollout(s *service, previous *api.ServiceSpec, state api.RolloutState, cause *api.Cause) {
	r, followsFailure := &s.rollout, s.rollout.isPaused()
	*r = rollout{
		number: r.number + 1, state: state, stage: stageRepairing, cause: cause, progressClockMs: f.clockMs,
		placementChanged: r.placementChanged || !restrictsEqually(s.config.spec, previous),
	}
	if r.batchRemaining = spec.GetBatchSize(s.getRolloutPolicy()); f.isLevel1() {
		return
	}
	r.replicas = s.replicas
	// A task that crashes soon after its start is ready for a moment, which must not let the update take further batches.
	monitorMs, task, isNew := spec.GetMonitorMs(s.getRolloutPolicy()), s.config.spec.GetTask(), replacesTasks(previous, s.config.spec)
	switch {
	case r.isRollingBack():
	case followsFailure:
		if r.firstBatchMonitorMs = monitorMs; !isNew {
			r.batchRemaining, r.replacedTasks = 0, true
		}
	case isNew && task.RunsCode():
		r.firstBatchMonitorMs = min(monitorMs, maxFirstBatchMonitorMs)
	}
}

// revisitSlot has a rollout visit a slot that has just got a task of an earlier revision.
func (f *Fleet) revisitSlot(s *service, number uint32, cause *api.Cause) {
	// The task may violate a placement that an earlier rollout introduced.
	s.rollout.placementChanged = true
	switch r := &s.rollout; {
	case r.isPaused():
		return
	case !r.isActive():
		f.startRollout(s, s.config.spec, api.RolloutState_ROLLOUT_STATE_UPDATING, deferCause(cmp.Or(r.cause, cause)))
	case r.stage != stageRepairing:
		r.stage, r.cursor = stageScanning, min(r.cursor, uint64(number-1))
	}
	f.enqueueService(s)
}

// wakeRollout queues a service in which the readiness of a slot has changed, if its rollout may be waiting for that, or
// the revision of its pending replicas may depend on it.
func (f *Fleet) wakeRollout(s *service) {
	if s.rollout.isPaused() && s.blocked || s.rollout.isActive() && s.rollout.batchRemaining > 0 {
		f.enqueueService(s)
	}
}

// recordProgress notes that the task of sl has become ready or has exited, if sl is in the batch.
func (f *Fleet) recordProgress(s *service, sl *slot, succeeded bool) {
	if r := &s.rollout; r.waitsFor(sl) {
		r.progressClockMs, r.hasReadyTask = f.clockMs, r.hasReadyTask || succeeded && !f.isLevel1()
	}
}

func (f *Fleet) advanceRollout(s *service) {
	r := &s.rollout
	if !r.isActive() || !f.hasBudget() {
		return
	}
	if f.isLevel1() {
		f.advanceLevel1Rollout(s)
		return
	}
	f.repairSlots(s)
	f.fillBatches(s)
	switch {
	case !f.hasBudget() || f.clockMs < f.getRolloutWakeTime(s):
	case s.awaitsReadiness():
		f.failStalledRollout(s)
		// A failure can change the number of slots, and a rollback must repair slots before they are filled.
		f.endTurn()
	case r.stage == stageMonitoring:
		f.completeRollout(s)
	}
}

// awaitsReadiness reports whether a rollout that has taken all the slots that it may needs a task to become ready.
func (s *service) awaitsReadiness() bool {
	return s.isBatchUnfinished() || s.rollout.batchRemaining > 0
}

// getRolloutWakeTime returns the time of an active rollout's progress deadline, next batch or completion, or 0.
func (f *Fleet) getRolloutWakeTime(s *service) int64 {
	r, policy := &s.rollout, s.getRolloutPolicy()
	switch {
	case !r.isActive():
		return 0
	case f.isLevel1():
		return r.progressClockMs + getLevel1WaitMs(s)
	case s.awaitsReadiness():
		return r.progressClockMs + spec.GetProgressDeadlineMs(policy)
	case r.stage != stageMonitoring:
		return r.progressClockMs + max(int64(policy.GetDelayMs()), r.firstBatchMonitorMs)
	case r.replacedTasks:
		return r.progressClockMs + spec.GetMonitorMs(policy)
	default:
		return r.progressClockMs
	}
}

// isMonitored reports whether the exit of t, the task of sl, counts against the active rollout: the first exit of each
// updated slot does, until the rollout has completed.
func (f *Fleet) isMonitored(s *service, t *task, sl *slot) bool {
	switch r := &s.rollout; {
	case !r.isActive():
		return false
	case r.waitsFor(sl):
		return true
	case f.isLevel1():
		return t.rollout == r.number && f.clockMs-t.runningClockMs <= getLevel1MonitorMs(s.getRolloutPolicy())
	default:
		// A slot of a superseded revision with the same task spec is updated too, although the rollout passes over it.
		return s.getSlotRevision(sl) != s.config.getStableRevision() && t.template.runsLike(s.config.template) &&
			(sl.restart == nil || sl.restart.exitRollout != r.number)
	}
}

func (f *Fleet) countRolloutFailure(s *service, description string) {
	s.rollout.failures++
	if !spec.ToleratesFailures(s.getRolloutPolicy(), s.rollout.failures, s.getDesiredCount()) {
		f.failRollout(s, description, s.config.fallback)
	}
}

func (f *Fleet) failStalledRollout(s *service) {
	deadline := stable.FormatDuration(spec.GetProgressDeadlineMs(s.getRolloutPolicy()))
	reason := fmt.Sprintf("no progress for %s: %s", deadline, f.explainStalledRollout(s))
	if s.tasks.lost > 0 && f.areEvictionsPaused() && !f.isLevel1() {
		// A rollback would wait for the same workers.
		f.failRollout(s, reason+"; "+f.explainPausedEvictions(), nil)
		return
	}
	f.failRollout(s, reason, s.config.fallback)
}

// failRollout pauses the rollout, and then rolls the service back to fallback, if that is set and its policy says so.
func (f *Fleet) failRollout(s *service, reason string, fallback *api.Revision) {
	r := &s.rollout
	if r.isRollingBack() {
		r.state, r.message = api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED, "rollback paused: "+reason
		f.emitEvent("rollout.paused", s.getName(), r.message)
		return
	}
	r.state, r.message = api.RolloutState_ROLLOUT_STATE_PAUSED, "update paused: "+reason
	if s.getRolloutPolicy().GetFailureAction() != api.FailureAction_FAILURE_ACTION_ROLLBACK || fallback == nil {
		f.emitEvent("rollout.paused", s.getName(), r.message)
		return
	}
	message := fmt.Sprintf("revision %d failed, so the service returns to revision %d: %s", s.config.revision, fallback.GetRevision(), reason)
	f.rollBack(s, fallback.GetSpec(), deferCause(r.cause))
	if r.message = message; !f.isLevel1() {
		f.bumpVersion(s)
	}
	f.emitEvent("rollout.rollback", s.getName(), message)
}

func (f *Fleet) completeRollout(s *service) {
	r, next := s.rollout, *s.config
	s.rollout = rollout{number: r.number, state: api.RolloutState_ROLLOUT_STATE_COMPLETED, message: r.message, batch: r.batch}
	if r.isRollingBack() {
		s.rollout.state = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	} else if r.failures > 0 {
		s.rollout.message = fmt.Sprintf("completed with %d failed tasks", r.failures)
	}
	hasFailed := 2*r.failures > s.getDesiredCount() && !f.isLevel1()
	if !f.isLevel1() {
		s.rollout.cause, s.fallbackReplicas = r.cause, nil
		s.proven = s.proven || (r.hasReadyTask || s.getUpdatedCount() > 0) && !hasFailed
		if s.isGlobal() && s.phaseCounts[phaseUnplaced] > 0 {
			s.scan = scan{cause: r.cause}
			f.enqueueService(s)
		}
	}
	if next.fallback != nil || next.retained != nil {
		if !hasFailed {
			next.fallback = nil
		}
		next.retained, s.revisedSlots = nil, table.Map[uint64, struct{}]{}
		f.setConfig(s, &next)
	}
	f.emitEvent("rollout.completed", s.getName(), fmt.Sprintf("revision %d", s.config.revision))
}
