package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
)

// removeExcessSlots scales a service down. It removes, in order, the slots that serve nothing, those of a revision
// that has failed, those that are being replaced, and those on the most crowded workers. The replicas of
// a service with local volumes are not interchangeable, so it loses its newest.
func (c *replicaController) removeExcessSlots(s *store.Service) {
	var crowded *scheduler.Selector
	for s.Slots.Len() > int(s.GetSlotTarget()) && c.work.hasBudget() {
		if c.volumes.hasNumberedSlots(s) {
			c.removeExcessSlot(s, findHighestSlot(s))
			continue
		}
		number, canaryNumber := c.rules.findUnavailableSlot(s)
		if canaryNumber != 0 && number == 0 && s.Slots.Len() == int(s.Replicas)+1 {
			// The batch must not take ready slots in place of the unready ones that were removed.
			s.Rollout.BatchRemaining = 0
			deferResizes(s)
			return
		}
		if number = c.selectCanaryStageRemoval(s, number, canaryNumber); number == 0 {
			number = findPreferredRemoval(s, canaryNumber)
		}
		if number == 0 {
			if crowded == nil {
				if canary := s.GetSlot(canaryNumber); canary != nil && canary.TaskID != 0 {
					s.TaskCounts.Add(store.GetWorkerIndex(canary.TaskID), -1)
					defer s.TaskCounts.Add(store.GetWorkerIndex(canary.TaskID), 1)
				}
				if s.Rollout.Canaries != 0 && s.Rollout.IsActive() {
					defer c.hideCanaries(s, canaryNumber)()
				}
				crowded = c.scheduler.NewRemovalSelector(s)
			}
			workerIndex, _ := crowded.Peek()
			crowded.Advance()
			number = c.scheduler.SelectSlotOnWorker(s, c.store.Workers.Get(workerIndex), canaryNumber)
		}
		c.removeExcessSlot(s, number)
	}
}

// findUnavailableSlot returns the number of a slot that has no serving task, or 0.
//
// It passes over the canary: the last slot of a batch whose revision has not had a ready task yet. Without that slot
// the rollout would stop a ready task to try the same revision again. The canary stays, in addition to the replica
// count, until its task is ready or has failed.
func (c currentReplicaRules) findUnavailableSlot(s *store.Service) (number, canaryNumber uint32) {
	r, needsCanary := &s.Rollout, s.NeedsCanarySlot()
	for number := range s.ListUnavailableSlots() {
		sl := s.GetSlot(number)
		if !needsCanary || !r.WaitsFor(sl) || sl.Exempt {
			return number, canaryNumber
		}
		canaryNumber = number
	}
	return 0, canaryNumber
}

// findPreferredRemoval returns the number of a slot that a scale-down removes regardless of its worker, or 0. It passes
// over the slot with excludedNumber, which may be 0.
func findPreferredRemoval(s *store.Service, excludedNumber uint32) uint32 {
	if s.Rollout.State == api.RolloutState_ROLLOUT_STATE_PAUSED {
		if key, found := s.RevisedSlots.Seek(store.MakeIndexKey(store.ReadinessReady, s.Config.GetLowestNumber(s.Config.ParsedRevision), 0)); found {
			return store.GetSlotNumber(key)
		}
	}
	if key, found := s.RevisedSlots.Min(); found && (s.Rollout.IsPaused() || s.Rollout.IsRollingBack() && !s.Config.IsCurrent(store.GetKeyRevision(key))) {
		return store.GetSlotNumber(key)
	}
	for key := range s.UnsteadySlots.Ascend(0) {
		if store.GetSlotNumber(key) != excludedNumber {
			return store.GetSlotNumber(key)
		}
	}
	if s.Replicas == 0 {
		index, _ := s.Slots.Seek(0)
		return index + 1
	}
	return 0
}
