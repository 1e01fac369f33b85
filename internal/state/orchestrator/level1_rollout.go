package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// level1RolloutRules has a rollout of its own, which knows neither the readiness of other slots nor held tasks.
type level1RolloutRules struct{ level2RolloutRules }

// advanceActiveRollout takes the slots that are not
// steady at once, and then all others in order, whether or not their tasks are ready.
func (c level1RolloutRules) advanceActiveRollout(s *store.Service) {
	r := &s.Rollout
	if r.Batch.Total > 0 && c.store.ClockMs >= c.getRolloutWakeTime(s) {
		c.failStalledRollout(s)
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
		c.completeRollout(s)
	}
}

func (c level1RolloutRules) scanSlots(s *store.Service) {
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

func (c level1RolloutRules) visitSlot(s *store.Service, number uint32) {
	sl := s.GetSlot(number)
	outdated := sl.TaskID != 0 && c.tasks.isOutdated(s, sl.TaskID) || sl.Phase <= store.PhaseDelayed && sl.Restart.ExitRollout != s.Rollout.Number
	if !s.Rollout.WaitsFor(sl) && (outdated || sl.Rollout != 0) {
		c.addSlotToBatch(s, number, outdated)
	}
}

// addSlotToBatch corresponds to addToBatch.
func (c level1RolloutRules) addSlotToBatch(s *store.Service, number uint32, outdated bool) {
	r, next := &s.Rollout, *s.GetSlot(number)
	switch {
	case !outdated:
	case next.TaskID != 0 && next.PredecessorID == 0 && c.store.IsWorkerDown(store.GetWorkerIndex(next.TaskID)):
		next.Restart = nil
		next = *next.Demote(r.Cause)
	default:
		next = c.retireTask(s, next)
	}
	next.Revision, next.Rollout = s.Config.Number, r.Number
	switch {
	case c.tasks.canReinstate(&next) && !c.tasks.isOutdated(s, next.PredecessorID):
		c.store.WriteSlot(s, number, c.tasks.reinstate(&next))
		return
	case next.Phase == store.PhaseAwaitingExit && outdated && c.canReplaceOnWorker(s, number, c.store.GetWorkerOf(next.PredecessorID)):
		c.tasks.startTask(s, number, store.Slot{Cause: r.Cause, Revision: next.Revision, Rollout: r.Number}, store.GetWorkerIndex(next.PredecessorID))
	case next.Phase == store.PhaseSteady:
		c.store.WriteSlot(s, number, next.Settle())
	default:
		c.store.WriteSlot(s, number, &next)
	}
	c.countBatchSlot(r)
}

func (level1RolloutRules) getRolloutWakeTime(s *store.Service) int64 {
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

// isMonitored counts the exit of an updated task only within the monitor period of that task.
func (c level1RolloutRules) isMonitored(s *store.Service, t *store.Task, sl store.Slot) bool {
	r := &s.Rollout
	return r.IsActive() && (r.WaitsFor(&sl) || t.Rollout == r.Number && c.store.ClockMs-t.RunningClockMs <= getLevel1MonitorMs(s.GetRolloutPolicy()))
}

// failStalledRollout rolls back also while evictions are paused.
func (c level1RolloutRules) failStalledRollout(s *store.Service) {
	c.failRollout(s, c.describeStall(s), s.Config.Fallback)
}

func (level1RolloutRules) explainUnreadySlots(*store.Service) string { return "" }

// recordRolloutOutcome counts every completed rollout as a success.
func (level1RolloutRules) recordRolloutOutcome(*store.Service, store.Rollout, bool) (hasFailed bool) {
	return false
}

// getLevel1MonitorMs takes a monitor period of 0 literally.
func getLevel1MonitorMs(policy *api.UpdatePolicy) int64 {
	if policy != nil && policy.MonitorMs != nil {
		return int64(policy.GetMonitorMs())
	}
	return spec.GetMonitorMs(policy)
}
