package fleet

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// advanceLevel1Rollout is advanceRollout for an active rollout at feature level 1. It takes the slots that are not
// steady at once, and then all others in order, whether or not their tasks are ready.
func (f *Fleet) advanceLevel1Rollout(s *service) {
	r := &s.rollout
	if r.batch.total > 0 && f.clockMs >= f.getRolloutWakeTime(s) {
		f.failStalledRollout(s)
		f.advanceRollout(s)
		return
	}
	for r.stage == stageRepairing && f.hasBudget() {
		key, _, found := s.unsteadySlots.Seek(r.cursor)
		if !found {
			r.stage, r.cursor = stageScanning, 0
			break
		}
		r.cursor = key + 1
		if number := getSlotNumber(key); s.getSlot(number).phase != phaseDisplaced {
			f.updateLevel1Slot(s, number)
		}
		f.block.spent += slotReadCost
	}
	f.scanLevel1Slots(s)
	if r.stage == stageMonitoring && r.batch.total == 0 && f.clockMs >= f.getRolloutWakeTime(s) {
		f.completeRollout(s)
	}
}

func (f *Fleet) scanLevel1Slots(s *service) {
	for r := &s.rollout; r.stage == stageScanning && f.hasBudget(); {
		index, next := s.slots.Seek(uint32(r.cursor))
		if next == nil || !s.mayHaveOutdatedSlots() {
			r.stage, r.placementChanged, r.cause = stageMonitoring, false, deferCause(r.cause)
			return
		}
		if r.batchRemaining == 0 {
			r.cause = deferCause(r.cause)
			if r.batch.total > 0 || f.clockMs < f.getRolloutWakeTime(s) {
				return
			}
			r.batchRemaining = spec.GetBatchSize(s.getRolloutPolicy())
		}
		r.cursor = uint64(index) + 1
		f.updateLevel1Slot(s, index+1)
		f.block.spent += 2 * slotReadCost
	}
}

func (f *Fleet) updateLevel1Slot(s *service, number uint32) {
	sl := s.getSlot(number)
	outdated := sl.taskID != 0 && f.isOutdated(s, sl.taskID) || sl.phase <= phaseDelayed && sl.restart.exitRollout != s.rollout.number
	if !s.rollout.waitsFor(sl) && (outdated || sl.rollout != 0) {
		f.addToBatch(s, number, outdated)
	}
}

// getLevel1WaitMs returns the time from an active rollout's last progress to its next step.
func getLevel1WaitMs(s *service) int64 {
	switch r, policy := &s.rollout, s.getRolloutPolicy(); {
	case r.batch.total > 0:
		return spec.GetProgressDeadlineMs(policy)
	case r.stage != stageMonitoring:
		return int64(policy.GetDelayMs())
	case r.replacedTasks:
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
func selectLevel1Fallback(s *service, next *api.ServiceSpec, isRollback bool) *api.Revision {
	switch c := s.config; {
	case isRollback:
		return nil
	case c.fallback == nil && (replacesTasks(c.spec, next) || s.rollout.isPaused()):
		return c.revisions[len(c.revisions)-1]
	default:
		return c.fallback
	}
}
