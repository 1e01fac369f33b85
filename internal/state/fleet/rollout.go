package fleet

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// rolloutStage says what an active rollout's cursor walks. Snapshots store these values.
type rolloutStage uint8

const (
	// stageRepairing walks service.unsteadySlots. Slots that serve nothing are updated at once, before healthy ones.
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
	stage          rolloutStage
	replacedTasks  bool
	// placementChanged is set if a task of the current template may be on a worker that the spec excludes.
	placementChanged bool
}

func (r *rollout) isActive() bool {
	return r.state == api.RolloutState_ROLLOUT_STATE_UPDATING || r.state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
}

func (r *rollout) isPaused() bool {
	return r.state == api.RolloutState_ROLLOUT_STATE_PAUSED || r.state == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED
}

// waitsFor reports whether a slot is in the rollout's current batch.
func (r *rollout) waitsFor(sl *slot) bool { return sl.rollout != 0 && sl.rollout == r.number }

func (s *service) getRolloutPolicy() *api.UpdatePolicy {
	if s.rollout.state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK {
		return s.config.spec.GetRollback()
	}
	return s.config.spec.GetUpdate()
}

// startRollout supersedes any unfinished rollout by one from previous to the current config.
func (f *Fleet) startRollout(s *service, previous *config, state api.RolloutState, cause *api.Cause) {
	s.rollout = rollout{
		number: s.rollout.number + 1, state: state, stage: stageRepairing, cause: cause, progressClockMs: f.clockMs,
		placementChanged: s.rollout.placementChanged || !restrictsEqually(s.config.spec, previous.spec),
	}
	s.rollout.batchRemaining, s.updatingCount = spec.GetBatchSize(s.getRolloutPolicy()), 0
}

// rollBack makes target the current spec, and rolls it out under its rollback policy.
func (f *Fleet) rollBack(s *service, target *api.ServiceSpec, cause *api.Cause) {
	previous := s.config
	f.addRevision(s, target, nil, cause)
	f.startRollout(s, previous, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, cause)
	f.scheduleService(s, cause)
}

func (f *Fleet) advanceRollout(s *service) {
	r := &s.rollout
	if !r.isActive() || !f.hasBudget() {
		return
	}
	if s.updatingCount > 0 && f.clockMs >= s.getRolloutWakeTime() {
		deadline := stable.FormatDuration(spec.GetProgressDeadlineMs(s.getRolloutPolicy()))
		f.failRollout(s, fmt.Sprintf("no progress for %s: %s", deadline, f.explainStalledRollout(s)))
		f.advanceRollout(s)
		return
	}
	f.repairSlots(s)
	f.scanSlots(s)
	if r.stage == stageMonitoring && s.updatingCount == 0 && f.clockMs >= s.getRolloutWakeTime() {
		f.completeRollout(s)
	}
}

// getRolloutWakeTime returns the time of an active rollout's progress deadline, next batch or completion, or 0.
func (s *service) getRolloutWakeTime() int64 {
	r, policy := &s.rollout, s.getRolloutPolicy()
	switch {
	case !r.isActive():
		return 0
	case s.updatingCount > 0:
		return r.progressClockMs + spec.GetProgressDeadlineMs(policy)
	case r.stage != stageMonitoring:
		return r.progressClockMs + int64(policy.GetDelayMs())
	case r.replacedTasks:
		return r.progressClockMs + spec.GetMonitorMs(policy)
	default:
		return r.progressClockMs
	}
}

func (f *Fleet) repairSlots(s *service) {
	for r := &s.rollout; r.stage == stageRepairing && f.hasBudget(); {
		key, _, found := s.unsteadySlots.Seek(r.cursor)
		if !found {
			r.stage, r.cursor = stageScanning, 0
			return
		}
		r.cursor = key + 1
		// A displaced task still serves, so it waits for a batch.
		if number := getSlotNumber(key); s.getSlot(number).phase != phaseDisplaced {
			f.updateSlot(s, number)
		}
		f.block.spent += slotReadCost
	}
}

func (f *Fleet) scanSlots(s *service) {
	for r := &s.rollout; r.stage == stageScanning && f.hasBudget(); {
		index, next := s.slots.Seek(uint32(r.cursor))
		if next == nil || !s.mayHaveOutdatedSlots() {
			r.stage, r.placementChanged, r.cause = stageMonitoring, false, deferCause(r.cause)
			return
		}
		if r.batchRemaining == 0 {
			r.cause = deferCause(r.cause)
			if s.updatingCount > 0 || f.clockMs < s.getRolloutWakeTime() {
				return
			}
			r.batchRemaining = spec.GetBatchSize(s.getRolloutPolicy())
		}
		r.cursor = uint64(index) + 1
		f.updateSlot(s, index+1)
		f.block.spent += 2 * slotReadCost
	}
}

// mayHaveOutdatedSlots lets a rollout end without reading the slots that it does not change.
func (s *service) mayHaveOutdatedSlots() bool {
	return s.rollout.placementChanged || s.phaseCounts[phaseFinished] > 0 ||
		len(s.uses) > countIf(s.findTemplateUse(s.config.template) >= 0)
}

// isOutdated reports whether an assigned task differs from the current spec, or is on a worker that it excludes.
func (f *Fleet) isOutdated(s *service, id uint64) bool {
	w, limit := f.workers.Get(getWorkerIndex(id)), s.config.spec.GetPlacement().GetMaxReplicasPerWorker()
	return f.findTask(id).template.hash != s.config.template.hash || !s.config.placement.Admits(w.terms) ||
		limit != 0 && w.countAssignedTasks(s.id) > limit
}

// canReinstate reports whether the predecessor of a slot without a task may become its task again.
func (f *Fleet) canReinstate(s *service, sl *slot) bool {
	return sl.taskID == 0 && sl.predecessorID != 0 && sl.phase != phaseAwaitingExit &&
		f.mayKeepTasks(f.workers.Get(getWorkerIndex(sl.predecessorID))) && !f.isOutdated(s, sl.predecessorID)
}

// updateSlot adds a slot to the current batch if it is outdated, or was in the batch of a superseded rollout.
func (f *Fleet) updateSlot(s *service, number uint32) {
	r, current := &s.rollout, s.getSlot(number)
	exited := current.phase == phaseFinished || current.phase == phaseDelayed
	outdated := current.taskID != 0 && f.isOutdated(s, current.taskID) || exited && current.restart.exitRollout != r.number
	if r.waitsFor(current) || !outdated && current.rollout == 0 {
		return
	}
	next := *current
	next.rollout = r.number
	if outdated {
		next = f.retireTask(s, next)
	}
	switch {
	case f.canReinstate(s, &next):
		f.writeSlot(s, number, next.reinstate())
		return
	case next.phase == phaseAwaitingExit && outdated && f.workers.Get(getWorkerIndex(next.predecessorID)).acceptsInSlot(s.config, number):
		// The worker starts a task only after the previous one of its slot has exited. Replacing the task on the same
		// worker is therefore stop-first, without the consensus round that would confirm the exit.
		f.startTask(s, number, slot{cause: r.cause, rollout: r.number}, getWorkerIndex(next.predecessorID))
	default:
		f.writeSlot(s, number, &next)
	}
	r.batchRemaining -= min(r.batchRemaining, 1)
	r.replacedTasks, r.progressClockMs = true, f.clockMs
}

// retireTask stops or demotes the task of an outdated slot, as the policy says, and returns the slot without it.
func (f *Fleet) retireTask(s *service, current slot) slot {
	cause := s.rollout.cause
	current.restart = nil
	if current.taskID == 0 || current.predecessorID != 0 {
		f.stopTask(current.taskID, cause)
		return *current.vacate(cause)
	}
	if f.workers.Get(getWorkerIndex(current.taskID)).down || s.getRolloutPolicy().GetStartFirst() && f.findTask(current.taskID).isReady() {
		return *current.demote(cause)
	}
	f.stopTask(current.taskID, cause)
	return slot{phase: phaseAwaitingExit, predecessorID: current.taskID, rollout: current.rollout, cause: deferCause(cause)}
}

// isMonitored reports whether the exit of t, the task of sl, counts against the active rollout.
func (f *Fleet) isMonitored(s *service, t *task, sl *slot) bool {
	return s.rollout.isActive() && (s.rollout.waitsFor(sl) ||
		t.rollout == s.rollout.number && f.clockMs-t.runningClockMs <= spec.GetMonitorMs(s.getRolloutPolicy()))
}

func (f *Fleet) countRolloutFailure(s *service, description string) {
	s.rollout.failures++
	if !spec.ToleratesFailures(s.getRolloutPolicy(), s.rollout.failures, s.getDesiredCount()) {
		f.failRollout(s, description)
	}
}

// failRollout rolls the service back if its policy says so, and otherwise pauses the rollout.
func (f *Fleet) failRollout(s *service, reason string) {
	r, fallback := &s.rollout, s.config.fallback
	switch {
	case r.state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK:
		r.state, r.message = api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED, "rollback paused: "+reason
		f.emitEvent("rollout.paused", s.getName(), r.message)
	case s.getRolloutPolicy().GetFailureAction() == api.FailureAction_FAILURE_ACTION_ROLLBACK && fallback != nil:
		message := fmt.Sprintf("revision %d failed, so the service returns to revision %d: %s", s.config.revision, fallback.GetRevision(), reason)
		f.rollBack(s, fallback.GetSpec(), deferCause(r.cause))
		r.message = message
		f.emitEvent("rollout.rollback", s.getName(), message)
	default:
		r.state, r.message = api.RolloutState_ROLLOUT_STATE_PAUSED, "update paused: "+reason
		f.emitEvent("rollout.paused", s.getName(), r.message)
	}
}

func (f *Fleet) completeRollout(s *service) {
	finished := rollout{number: s.rollout.number, state: api.RolloutState_ROLLOUT_STATE_COMPLETED, message: s.rollout.message}
	if s.rollout.state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK {
		finished.state = api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	} else if s.rollout.failures > 0 {
		finished.message = fmt.Sprintf("completed with %d failed tasks", s.rollout.failures)
	}
	s.rollout = finished
	if s.config.fallback != nil {
		next := *s.config
		next.fallback = nil
		f.setConfig(s, &next)
	}
	f.emitEvent("rollout.completed", s.getName(), fmt.Sprintf("revision %d", s.config.revision))
}
