package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// level1Rollouts is the rolloutRules of feature level 1.
type level1Rollouts struct{ *rolloutController }

// versionRollback keeps the spec version of the failed update.
func (level1Rollouts) versionRollback(*store.Service) {}

// advanceActiveRollout takes the slots that are not steady at once, and then all others in order, whether or not their
// tasks are ready.
func (c level1Rollouts) advanceActiveRollout(s *store.Service) {
	r := &s.Rollout
	if r.Batch.Total > 0 && c.store.ClockMs >= c.getRolloutWakeTime(s) {
		c.failRollout(s, c.explainStalledRollout(s, func(*store.Service) string { return defaultStallReason }), s.Config.Fallback)
		c.advanceRollout(s)
		return
	}
	for r.Stage == store.StageRepairing && c.work.hasBudget() {
		key, found := s.UnsteadySlots.Seek(r.Cursor)
		if !found {
			r.Stage, r.Cursor = store.StageScanning, 0
			break
		}
		r.Cursor = key + 1
		if number := store.GetSlotNumber(key); s.GetSlot(number).Phase != store.PhaseDisplaced {
			c.visitSlot(s, number)
		}
		c.store.Block.Cost += slotReadCost
	}
	c.scanSlots(s)
	if r.Stage == store.StageMonitoring && r.Batch.Total == 0 && c.store.ClockMs >= c.getRolloutWakeTime(s) {
		c.markCompleted(s)
		c.releaseEarlierRevisions(s, false)
	}
}

func (c level1Rollouts) scanSlots(s *store.Service) {
	for r := &s.Rollout; r.Stage == store.StageScanning && c.work.hasBudget(); {
		index, next := s.Slots.Seek(uint32(r.Cursor))
		if next == nil || !mayHaveOutdatedSlots(s) {
			r.Stage, r.PlacementChanged, r.Cause = store.StageMonitoring, false, store.DeferCause(r.Cause)
			return
		}
		if r.BatchRemaining == 0 {
			r.Cause = store.DeferCause(r.Cause)
			if r.Batch.Total > 0 || c.store.ClockMs < c.getRolloutWakeTime(s) {
				return
			}
			r.BatchRemaining = spec.GetBatchSize(s.GetRolloutPolicy())
		}
		r.Cursor = uint64(index) + 1
		c.visitSlot(s, index+1)
		c.store.Block.Cost += 2 * slotReadCost
	}
}

func (c level1Rollouts) visitSlot(s *store.Service, number uint32) {
	sl := s.GetSlot(number)
	outdated := sl.TaskID != 0 && c.tasks.isOutdated(s, sl.TaskID) || sl.Phase <= store.PhaseDelayed && sl.Restart.ExitRollout != s.Rollout.Number
	if !s.Rollout.WaitsFor(sl) && (outdated || sl.Rollout != 0) {
		c.takeSlot(s, number, outdated)
	}
}

// takeSlot is addToBatch without holds and exemptions. A task on a down worker stays assigned until it is replaced.
func (c level1Rollouts) takeSlot(s *store.Service, number uint32, outdated bool) {
	r, next := &s.Rollout, *s.GetSlot(number)
	if outdated && next.TaskID != 0 && next.PredecessorID == 0 && c.store.IsWorkerDown(store.GetWorkerIndex(next.TaskID)) {
		next.Restart = nil
		next = *next.Demote(r.Cause)
	} else if outdated {
		next = c.retireTask(s, next)
	}
	next.Rollout = r.Number
	switch {
	case c.tasks.canReinstate(&next) && !c.tasks.isOutdated(s, next.PredecessorID):
		c.store.WriteSlot(s, number, c.tasks.reinstate(&next))
		return
	case next.Phase == store.PhaseAwaitingExit && outdated && c.canReplaceOnWorker(s, number, c.store.GetWorkerOf(next.PredecessorID)):
		c.tasks.startTask(s, number, store.Slot{Cause: r.Cause, Rollout: r.Number}, store.GetWorkerIndex(next.PredecessorID))
	case next.Phase == store.PhaseSteady:
		c.store.WriteSlot(s, number, next.Settle())
	default:
		c.store.WriteSlot(s, number, &next)
	}
	c.countBatchSlot(r)
}

// getRolloutWakeTime has a progress deadline only for a batch, and no monitor period after the first one.
func (level1Rollouts) getRolloutWakeTime(s *store.Service) int64 {
	switch r, policy := &s.Rollout, s.GetRolloutPolicy(); {
	case !r.IsActive():
		return 0
	case r.Batch.Total > 0:
		return r.ProgressClockMs + spec.GetProgressDeadlineMs(policy)
	case r.Stage != store.StageMonitoring:
		return r.ProgressClockMs + int64(policy.GetDelayMs())
	case r.ReplacedTasks:
		return r.ProgressClockMs + getLevel1MonitorMs(policy)
	default:
		return r.ProgressClockMs
	}
}

// getLevel1MonitorMs takes a monitor period of 0 literally.
func getLevel1MonitorMs(policy *api.UpdatePolicy) int64 {
	if policy != nil && policy.MonitorMs != nil {
		return int64(policy.GetMonitorMs())
	}
	return spec.GetMonitorMs(policy)
}

// level1Revisions is the revisionRules of feature level 1.
type level1Revisions struct{ *revisionController }

// addRevision keeps the spec before the first unfinished update as the fallback, whether or not it ever worked.
func (c level1Revisions) addRevision(s *store.Service, nextSpec *api.ServiceSpec, cause *api.Cause) {
	previous, next := s.Config, c.appendRevision(s, nextSpec, cause)
	if previous.Fallback == nil && (store.ReplacesTasks(previous.Spec, nextSpec) || s.Rollout.IsPaused()) {
		next.Fallback = previous.Revisions[len(previous.Revisions)-1]
	}
	s.LastFailure = ""
	c.store.SetConfig(s, next)
}

// rollBack leaves no fallback.
func (c level1Revisions) rollBack(s *store.Service, target *api.ServiceSpec, cause *api.Cause) {
	previous, next := s.Config.Spec, c.appendRevision(s, target, cause)
	next.Fallback, s.LastFailure = nil, ""
	c.store.SetConfig(s, next)
	c.resetRollout(s, previous, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, cause)
	c.work.scheduleService(s, cause)
}

// startRollout does not monitor the first batch.
func (c level1Revisions) startRollout(s *store.Service, previous *api.ServiceSpec, state api.RolloutState, cause *api.Cause) {
	c.resetRollout(s, previous, state, cause)
}

// Level 1 does not record whether a revision has worked.

func (level1Revisions) recordProof(*store.Service) {}

func (c level1Revisions) recordProgress(s *store.Service, sl store.Slot, _ bool) {
	c.revisionController.recordProgress(s, sl, false)
}
