package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// A forced removal does not state that the worker's tasks have stopped. Even if the worker is up, its agent may have ended or may
// lack its engine. Their shared volumes are therefore fenced until that agent or a new one with its name confirms the stop, or the
// operator repeats the removal without force.

// fenceVolumesIndefinitely sets those fences for t.
func (c *taskController) fenceVolumesIndefinitely(t *store.Task) {
	w, fenceClockMs := c.store.GetWorkerOf(t.ID), store.IndefiniteFenceClockMs+c.store.GetMaxStopMs(t.Template.Spec)
	if !w.Down {
		fenceClockMs += store.UpWorkerFenceFlag
	}
	for index := range t.Template.Data.Mounts {
		mount := &t.Template.Data.Mounts[index]
		volume := mount.GetID(t.Slot)
		// The tasks of a global service share their volume on purpose, and none replaces another.
		if !mount.IsWritable || t.Held || (t.Template.Global && c.store.FindOnlyWriter(volume, t.Template.ServiceID) == nil) {
			continue
		}
		if claim := c.store.FindClaim(volume, t.Template.GetOwner(), t.Slot); (claim == nil && mount.IsShared) || (claim != nil && claim.IsOn(w)) {
			c.store.FenceVolume(t.Template, t.Slot, mount, w, fenceClockMs)
		}
	}
}

func (o level4Rules) releaseRemovedWorker(name string) bool {
	claims := o.store.ListIndefiniteFences(name)
	for _, claim := range claims {
		next := claim.Clone()
		if next.FenceClockMs = 0; claim.IsFencedByUpWorker() {
			next.FenceClockMs = o.store.GetFenceExpiry(claim)
		}
		o.store.WriteClaim(next)
	}
	return len(claims) > 0
}

// scheduleFenceExpiry ends the indefinite fences of claims once an agent has had the time to stop the remaining tasks. That also follows
// a confirmed stop, because the managers do not tell a removed worker from a copy of it.
func (o *Orchestrator) scheduleFenceExpiry(claims []*store.Claim) {
	for _, claim := range claims {
		next := claim.Clone()
		next.FenceClockMs = o.store.GetFenceExpiry(claim)
		o.store.WriteClaim(next)
	}
}
