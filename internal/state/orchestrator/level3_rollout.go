package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// gainsNothingByStopAtLevel3 is gainsNothingByStop below feature level 4. It takes the worker of t for empty if that has
// another task of s.
func (c *rolloutController) gainsNothingByStopAtLevel3(s *store.Service, t *store.Task) bool {
	if c.store.IsBelowLevel3() || s.IsGlobal() {
		return false
	}
	w, r := c.store.GetWorkerOf(t.ID), s.Config.ParsedRevision
	// Several tasks of the service may have to stop before one successor fits.
	mayMakeRoom := w.IsSchedulable() && w.CouldRun(r) &&
		w.CountTasks(func(other *store.Task) bool { return other.Template.ServiceID == s.ID && other.Slot != t.Slot }) > 0
	return !mayMakeRoom || c.scheduler.FindVolumeAffinity(r, t.Slot).IsRestricted
}
