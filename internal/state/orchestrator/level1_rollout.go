package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// advanceLevel1Rollout is advanceRollout for an active rollout at feature level 1. It takes the slots that are not
// steady at once, and then all others in order, whether or not their tasks are ready.
func (c *rolloutController) advanceLevel1Rollout(s *store.Service) {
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
			c.updateLevel1Slot(s, number)
		}
		c.store.Block.Cost += slotReadCost
	}
	c.scanLevel1Slots(s)
	if r.Stage == store.StageMonitoring && r.Batch.Total == 0 && c.store.ClockMs >= c.getRolloutWakeTime(s) {
		c.completeRollout(s)
	}
}

func (c *rolloutController) scanLevel1Slots(s *store.Service) {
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
		c.updateLevel1Slot(s, index+1)
		c.store.Block.Cost += 2 * slotReadCost
	}
}

func (c *rolloutController) updateLevel1Slot(s *store.Service, number uint32) {
	sl := s.GetSlot(number)
	outdated := sl.TaskID != 0 && c.tasks.isOutdated(s, sl.TaskID) || sl.Phase <= store.PhaseDelayed && sl.Restart.ExitRollout != s.Rollout.Number
	if !s.Rollout.WaitsFor(sl) && (outdated || sl.Rollout != 0) {
		c.addToBatch(s, number, outdated)
	}
}

// getLevel1WaitMs returns the time from an active rollout's last progress to its next step.
func getLevel1WaitMs(s *store.Service) int64 {
	switch r, policy := &s.Rollout, s.GetRolloutPolicy(); {
	case r.Batch.Total > 0:
		return spec.GetProgressDeadlineMs(policy)
	case r.Stage != store.StageMonitoring:
		return int64(policy.GetDelayMs())
	case r.ReplacedTasks:
		return getLevel1MonitorMs(policy)
	}
	return 0
}

// getLevel1MonitorMs takes a monitor period of 0 literally.
func getLevel1MonitorMs(policy *api.UpdatePolicy) int64 {
	if policy != nil && policy.MonitorMs != nil {
		return int64(policy.GetMonitorMs())
	}
	return spec.GetMonitorMs(policy)
}

// selectLevel1Fallback returns the fallback for a new revision, without regard to whether it ever worked.
func selectLevel1Fallback(s *store.Service, next *api.ServiceSpec, isRollback bool) *api.Revision {
	switch c := s.Config; {
	case isRollback:
		return nil
	case c.Fallback == nil && (store.ReplacesTasks(c.Spec, next) || s.Rollout.IsPaused()):
		return c.Revisions[len(c.Revisions)-1]
	default:
		return c.Fallback
	}
}
