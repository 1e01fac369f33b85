package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A move with data has reserved and pulled only the revision that a replica ran at the stop. From feature level 6, a rollout therefore
// takes such a slot only once that revision has a task again, and keeps that task as it would a ready one.

// isStoppedByMove reports whether the replica with number waits for the end of a move, or for the restart that the move guarantees.
func (c *rolloutController) isStoppedByMove(s *store.Service, number uint32) bool {
	sl := s.GetSlot(number)
	if c.store.IsBelowLevel6() || sl.TaskID != 0 || sl.Phase <= store.PhaseDelayed || s.Config.Spec.GetJob() {
		return false
	}
	if sl.Reservation.GetIsGuaranteed() {
		// If the replica cannot start all the same, as one that was added after the stop, the update may be what makes it fit.
		return c.scheduler.AcceptsInSlot(c.store.Workers.Get(sl.Reservation.WorkerIndex), s.GetSlotRevision(sl), number)
	}
	return c.store.Catalog.CountMovingCopies() > 0 && c.scheduler.FindAffinity(s.GetSlotRevision(sl), number).IsSuspended
}

// mayHaveStoppedSlots reports whether isStoppedByMove can hold for a slot of s that is not unplaced. A rollout that completed without
// that slot would drop its revision.
func (c *rolloutController) mayHaveStoppedSlots(s *store.Service) bool {
	return !c.store.IsBelowLevel6() && s.PhaseCounts[store.PhaseVacant]+s.PhaseCounts[store.PhaseAwaitingExit] > 0 &&
		slices.ContainsFunc(s.Config.Retained, func(r *store.ParsedRevision) bool { return len(r.Bindings) > 0 })
}

// isRestartingWithData reports whether t starts on existing instances with a revision that no rollout is trying, and has not failed.
func (c *rolloutController) isRestartingWithData(t *store.Task) bool {
	if c.store.IsBelowLevel6() || t == nil || t.Volumes == nil || t.Rollout != 0 || t.IsStopping() || t.Held || t.Failing || t.Lost || c.store.IsJobTask(t) {
		return false
	}
	return !slices.ContainsFunc(t.Volumes.ListMounts(), func(mount *statepb.TaskMountRecord) bool {
		return mount.CopyId != 0 && c.store.Catalog.GetInstance(mount.InstanceKey).GetState() != api.InstanceState_INSTANCE_STATE_READY
	})
}
