package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// These functions complete supersedeClaims for a service that drops a volume in an update, and so keeps its slots.

// isStillWriting reports whether the slot of claim has a started task that writes its volume, and has not been told to stop.
func (c *taskController) isStillWriting(claim *store.Claim) bool {
	if !c.store.HasService(claim.ServiceId) {
		return false
	}
	sl := c.store.FindService(claim.ServiceId).GetSlot(claim.Slot)
	return sl != nil && slices.ContainsFunc([]uint64{sl.TaskID, sl.PredecessorID}, func(taskID uint64) bool {
		t := c.store.FindTask(taskID)
		if t == nil || !t.Started || t.IsStopping() {
			return false
		}
		mount := t.Template.Data.FindMount(claim.Volume, claim.Slot)
		return mount != nil && mount.IsWritable
	})
}

// isCopyWrittenByBoth reports whether the services of claim and of template each have an assigned writer of its volume on w.
func (c *taskController) isCopyWrittenByBoth(claim *store.Claim, template *store.Template, w *store.Worker) bool {
	return claim.ServiceId != template.ServiceID && c.store.HasService(claim.ServiceId) &&
		c.store.HasAssignedWriter(claim.Volume, claim.ServiceId, w) && c.store.HasAssignedWriter(claim.Volume, template.ServiceID, w)
}

// supersedeFirstClaim extends the takeover of claim, whose service has dropped the volume in an update, to the first claim of that service.
// That one counts for all slots, and a receiver need not begin with its lowest slot.
func (c *taskController) supersedeFirstClaim(claim *store.Claim, mount *store.VolumeMount, w *store.Worker, sequence uint64) {
	if claim.IsJob || !c.store.HasService(claim.ServiceId) || c.store.FindService(claim.ServiceId).GetSlot(claim.Slot) == nil {
		return
	}
	first := c.store.FindFirstClaim(claim.Volume, claim.Owner)
	if first.ServiceId == claim.ServiceId && first.IsWriter == claim.IsWriter && (mount.IsShared || first.IsOn(w)) &&
		c.store.HasLeftVolume(claim.ServiceId, claim.Slot, claim.Volume, claim.IsWriter) && c.store.IsIdle(first) {
		next := first.Clone()
		next.TakeoverSequence = max(first.TakeoverSequence, sequence)
		c.store.WriteClaim(next)
	}
}

// supersedeDroppedVolume lets the first writer of the service of template take the volume over from every service that has dropped
// it and no longer writes it. That slot may have no counterpart in such a service.
func (c *taskController) supersedeDroppedVolume(template *store.Template, number uint32, mount *store.VolumeMount, w *store.Worker) {
	volume, copyWorker := mount.GetID(number), w
	if own := c.store.FindFirstClaim(volume, template.GetOwner()); own != nil && !own.IsSuperseded() {
		return
	}
	if mount.IsShared {
		copyWorker = nil
	}
	for _, first := range c.store.ListFirstClaims(volume) {
		if first.Owner != template.GetOwner() && first.IsWriter && first.TakeoverSequence == 0 && !c.store.HasAssignedWriter(volume, first.ServiceId, copyWorker) {
			c.supersedeFirstClaim(first, mount, w, c.getTakeoverSequence(first, template))
		}
	}
}

// getTakeoverSequence returns the mark of claim if its service still exists, and that of template, which is no job, takes it over.
func (c *taskController) getTakeoverSequence(claim *store.Claim, template *store.Template) uint64 {
	if previous := c.store.FindService(claim.ServiceId); previous != nil && !previous.IsCreatedWith(c.store.FindService(template.ServiceID)) {
		return store.TakeoverByOtherDeploy
	}
	return store.TakeoverOfExistingService
}
