package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// From feature level 4, a task claims each of its volumes at the moment at which its worker may start it. The functions of
// this file and of volume_takeovers.go are the only writers of claims, apart from their release and the raise.

// setVolumeMasks tells the worker of the new task t what the cluster knows about its volumes.
func (c *taskController) setVolumeMasks(t *store.Task) {
	if c.store.IsBelowLevel4() {
		return
	}
	c.rules.chargeVolumeCheck(t.Template, t.Slot)
	for index := range t.Template.Data.Mounts {
		mount := &t.Template.Data.Mounts[index]
		if mount.IsBind {
			continue
		}
		w := c.store.GetWorkerOf(t.ID)
		isRequired := !mount.IsShared && mount.OutlastsTask() && c.store.IsVolumeRequired(mount.GetID(t.Slot), w)
		t.RequiredVolumeMask |= uint64(store.CountIf(isRequired)) << mount.Index
		t.AdoptedVolumeMask |= uint64(store.CountIf(c.store.IsVolumeAdopted(t.Slot, mount, w))) << mount.Index
	}
}

// claimVolumes records that t, which is not held, may use its volumes from now on.
func (c *taskController) claimVolumes(s *store.Service, t *store.Task) {
	if c.store.IsBelowLevel4() || (c.store.CountClaims() == 0 && len(t.Template.Data.Mounts) == 0) {
		return
	}
	w := c.store.GetWorkerOf(t.ID)
	for index := range t.Template.Data.Mounts {
		mount := &t.Template.Data.Mounts[index]
		previous := c.store.FindClaim(mount.GetID(t.Slot), t.Template.GetOwner(), t.Slot)
		next := c.store.DraftClaim(t.Template, t.Slot, mount, w)
		if previous == nil || previous.IsSuperseded() || (mount.IsWritable && !previous.IsWriter) {
			if hasData := c.supersedeClaims(s.Config.ResolveRevision(t.Revision), t.Slot, mount, w, false); previous == nil && !hasData {
				next.ProvisionalTaskId = t.ID
			}
		}
		if previous != nil && previous.ProvisionalTaskId != t.ID {
			next.ProvisionalTaskId = 0
		}
		if previous != nil && previous.IsWriter && !mount.IsWritable && previous.ServiceId == s.ID && previous.IsOn(w) {
			// A former writer does not take its volume back by reading it.
			next.TakeoverSequence = previous.TakeoverSequence
		}
		next.IsJob = s.Config.Spec.GetJob()
		next.IsAdopted = next.IsAdopted || t.AdoptedVolumeMask>>mount.Index&1 != 0
		if c.store.WriteClaim(next); previous == nil {
			c.store.EvictExcessOwner(next.Volume)
		}
		if (previous == nil || previous.ProvisionalTaskId != 0) && next.ProvisionalTaskId == 0 {
			c.relocateReaders(t, mount)
		}
	}
	c.store.ReleaseClaims(s, t.Slot, t.Template)
}

// supersedeClaims marks the idle claims of other services on the volume that a slot begins to use on w, and reports whether
// one of them has left data there.
func (c *taskController) supersedeClaims(r *store.ParsedRevision, number uint32, mount *store.VolumeMount, w *store.Worker, isMove bool) (hasData bool) {
	template := r.Template
	var obsolete []*store.Claim
	hasTakeover, own := false, c.store.FindClaim(mount.GetID(number), template.GetOwner(), number)
	for _, claim := range c.store.ListCounterparts(template, number, mount) {
		if !c.store.IsIdle(claim) || (claim.IsWriter && !mount.IsWritable) {
			continue
		}
		next := claim.Clone()
		isSameCopy := mount.IsShared || claim.IsOn(w)
		// A job does not succeed the service whose volume it uses, even if that service is removed.
		// Nor do two services succeed each other that were both current before a job.
		precedesJob := own != nil && own.TakeoverSequence == store.TakeoverByJob && claim.TakeoverSequence == store.TakeoverByJob
		staysCurrent := (r.Spec.GetJob() || precedesJob) && !claim.IsJob && claim.IsCurrent()
		sequence := c.getTakeoverSequence(claim, template)
		if r.Spec.GetJob() || precedesJob || own.IsTakenOverByJob(template.ServiceID) {
			sequence = store.TakeoverByJob
		}
		if isSameCopy && !staysCurrent && claim.HasProgramOf(template) && !c.store.HasService(claim.ServiceId) {
			next.ProgramHash = nil
		}
		switch {
		case !isSameCopy:
			// The operator may have copied the data by hand, and directed its service to the copy.
			maySucceed := mount.IsWritable && (claim.HasProgramOf(template) || !c.store.AdmitsClaim(r, claim))
			next.IsContested = claim.IsContested || maySucceed
		case !isMove && !r.Spec.GetJob() && c.isStillWriting(claim):
			// A task that starts beside the writer shares the volume with it. A moved slot waits for its stop instead.
			hasData = true
		case isMove && !r.Spec.GetJob() && c.isCopyWrittenByBoth(claim, template, w):
			// This moved slot waits for no writer, because its service already shares that copy.
			hasData = true
		case staysCurrent || c.store.HasService(claim.ServiceId):
			next.TakeoverSequence, hasData = max(claim.TakeoverSequence, sequence), true
			if !r.Spec.GetJob() {
				c.supersedeFirstClaim(claim, mount, w, sequence)
			}
		case claim.TakeoverSequence == 0 || claim.TakeoverSequence >= store.TakeoverByJob:
			next.TakeoverSequence, hasTakeover, hasData = c.store.ServiceSequence, true, true
		case claim.IsReleased && claim.FenceClockMs == 0 && (claim.IsJob || len(next.ProgramHash) == 0) && !c.store.HasHigherClaimedSlot(claim):
			// Without its lower claims, a service that returns under this name would start in a higher slot.
			obsolete, hasData = append(obsolete, next), true
		default:
			hasData = true
		}
		c.store.WriteClaim(next)
	}
	if mount.IsWritable && !r.Spec.GetJob() {
		c.supersedeDroppedVolume(template, number, mount, w)
	}
	// One claim of a removed service is enough for the others of this deploy to find the copy.
	for index := 0; hasTakeover && index < len(obsolete); index++ {
		c.store.DeleteClaim(obsolete[index])
	}
	return hasData
}

// listTaskClaims returns the claims that describe the volumes of t.
func (c *taskController) listTaskClaims(t *store.Task) (claims []*store.Claim) {
	for _, mount := range t.Template.Data.Mounts {
		claim := c.store.FindClaim(mount.GetID(t.Slot), t.Template.GetOwner(), t.Slot)
		isOwn := claim != nil && claim.ServiceId == t.Template.ServiceID && claim.IsOn(c.store.GetWorkerOf(t.ID))
		if isOwn && !t.Held && !slices.ContainsFunc(claims, func(other *store.Claim) bool { return other.Volume == claim.Volume }) {
			claims = append(claims, claim)
		}
	}
	return claims
}

// confirmClaims records that t has run.
func (c *taskController) confirmClaims(t *store.Task) {
	for _, claim := range c.listTaskClaims(t) {
		next := claim.Clone()
		next.IsConfirmed, next.ProvisionalTaskId = true, 0
		if c.store.WriteClaim(next); claim.ProvisionalTaskId != 0 {
			c.relocateReaders(t, t.Template.Data.FindMount(claim.Volume, t.Slot))
		}
	}
}

// withdrawClaims deletes the claims that only t has made, which has failed before it had a process. The exit of a task that
// was told to stop does not show that.
func (c *taskController) withdrawClaims(t *store.Task) {
	for _, claim := range c.listTaskClaims(t) {
		if claim.ProvisionalTaskId == t.ID {
			c.store.DeleteClaim(claim)
		}
	}
}

// fenceVolumes keeps the successors of t, whose worker is being removed while it is up, off its shared volumes until that
// worker has had the time to stop t. No status update can confirm the stop, because the worker's key is revoked.
func (c *taskController) fenceVolumes(t *store.Task) {
	for index := range t.Template.Data.Mounts {
		mount := &t.Template.Data.Mounts[index]
		// An update may yet give a local mount the scope shared.
		mayBecomeShared := mount.IsWritable && c.store.FindClaim(mount.GetID(t.Slot), t.Template.GetOwner(), t.Slot) != nil
		if (mount.IsShared || mayBecomeShared) && !t.Held {
			c.store.FenceVolume(t.Template, t.Slot, mount, c.store.GetWorkerOf(t.ID),
				c.store.ClockMs+c.store.GetMaxStopMs(t.Template.Spec)+removalMarginMs)
		}
	}
}

// moveClaims makes target the worker of the local volumes that the slot with number of s mounts in any revision.
func (o *Orchestrator) moveClaims(s *store.Service, number uint32, target *store.Worker, adoptsVolumes bool) {
	for r := range s.Config.ListSlotRevisions() {
		for index := range r.Template.Data.Mounts {
			mount := &r.Template.Data.Mounts[index]
			if mount.IsShared {
				continue
			}
			if mount.IsWritable {
				o.moveOtherClaims(r, number, mount, target)
				o.moveSupersededFirstClaim(s, number, mount, target, adoptsVolumes)
			}
			// The operator accepts the volume as it is on target, or its absence. A reader cannot do that for a writer.
			for _, claim := range slices.Collect(o.store.ListConfirmedClaims(mount.GetID(number), target)) {
				if mount.IsWritable || !claim.IsWriter {
					unconfirmed := claim.Clone()
					unconfirmed.IsConfirmed = false
					o.store.WriteClaim(unconfirmed)
				}
			}
			next := o.store.DraftClaim(r.Template, number, mount, target)
			next.IsConfirmed, next.ProvisionalTaskId, next.IsJob = false, 0, s.Config.Spec.GetJob()
			next.IsAdopted = next.IsAdopted || (adoptsVolumes && !mount.IsBind)
			o.store.WriteClaim(next)
		}
	}
}

// moveSupersededFirstClaim points the first claim of the name of s at target, if the slot with number is the lowest of s and has
// taken that copy over. A scale-up from 0 replicas or a rename begins with that claim, which must not lead to the outdated copy.
func (o *Orchestrator) moveSupersededFirstClaim(s *store.Service, number uint32, mount *store.VolumeMount, target *store.Worker, adoptsVolumes bool) {
	volume, owner := mount.GetID(number), s.Config.Template.GetOwner()
	own, first := o.store.FindClaim(volume, owner, number), o.store.FindFirstClaim(volume, owner)
	if own != nil && first.Slot < number && first.TakeoverSequence != 0 && string(first.WorkerKey) == string(own.WorkerKey) && s.FindSlotBelow(number) == 0 {
		next := first.Clone()
		next.SetWorker(target)
		next.IsAdopted = next.IsAdopted || (adoptsVolumes && !mount.IsBind)
		o.store.WriteClaim(next)
	}
}

// moveOtherClaims updates the claims of other services on a volume whose writer moves to target.
func (o *Orchestrator) moveOtherClaims(r *store.ParsedRevision, number uint32, mount *store.VolumeMount, target *store.Worker) {
	copies, _ := o.scheduler.ListCopies(r, number, mount)
	own := o.store.FindClaim(mount.GetID(number), r.Template.GetOwner(), number)
	keepsGlobalCopies := !mount.IsPerSlot && !r.Spec.GetJob() && o.hasOtherSlotWithoutCopy(r.Template, number, mount)
	for _, claim := range o.store.ListCounterparts(r.Template, number, mount) {
		next, isIdle := claim.Clone(), o.store.IsIdle(claim)
		wasShared := own != nil && string(claim.WorkerKey) == string(own.WorkerKey)
		// ListCopies omits the earlier names of a service that have used the same copy with another command.
		isAlternative := slices.ContainsFunc(copies, func(listed *store.Claim) bool {
			return listed == claim || (string(listed.WorkerKey) == string(claim.WorkerKey) && claim.HasImageOf(r.Template) && !o.store.HasService(claim.ServiceId))
		})
		switch {
		case claim.IsOn(target) || (!wasShared && !isAlternative):
		case wasShared && claim.TakeoverSequence != 0 && !o.store.HasService(claim.ServiceId):
			// An earlier name of the service must not lead back to the outdated copy.
			next.SetWorker(target)
		case claim.Owner.IsGlobal && keepsGlobalCopies && !wasShared && o.store.IsUnassignedCopy(r, mount, claim):
			// A machine that has joined again may still have its copy.
			if next.IsContested = true; o.store.LacksCopy(r.Template, number, mount) && o.store.WorkersByName.Has(claim.WorkerName) {
				next.ReservingServiceId = r.Template.ServiceID
			}
		case !wasShared && !o.store.HasService(claim.ServiceId) && (mount.IsBind || claim.Owner.IsGlobal):
			dismissCopy(next)
		case isIdle || (wasShared && (claim.IsJob || !claim.IsWriter)):
			next.IsContested = true
		}
		o.store.WriteClaim(next)
	}
	o.tasks.supersedeClaims(r, number, mount, target, true)
	if !r.Spec.GetJob() {
		o.assignGlobalCopies(r, mount, target, keepsGlobalCopies)
	}
}

// dismissCopy records in the draft claim that the operator has chosen among copies, so that later services need not choose again.
func dismissCopy(claim *store.Claim) {
	claim.TakeoverSequence, claim.IsContested, claim.ProgramHash = 1, true, nil
}

// hasOtherSlotWithoutCopy reports whether a replica of template other than that with number has yet to get a copy of the volume of mount.
func (o *Orchestrator) hasOtherSlotWithoutCopy(template *store.Template, number uint32, mount *store.VolumeMount) bool {
	s := o.store.FindService(template.ServiceID)
	for index := range s.Slots.Ascend(0) {
		if index+1 != number && o.store.LacksCopy(template, index+1, mount) {
			return true
		}
	}
	return s.GetMissingCount() > 0
}

// assignGlobalCopies records that a moved replica gets the copy that a global service has left on target. Unless keepsOthers is set,
// no later replica waits for the reserved copies of a removed one.
func (o *Orchestrator) assignGlobalCopies(r *store.ParsedRevision, mount *store.VolumeMount, target *store.Worker, keepsOthers bool) {
	for _, claim := range slices.Collect(o.store.ListGlobalCopies(r.Template, mount)) {
		next, isRemoved := claim.Clone(), !o.store.HasService(claim.ServiceId)
		switch {
		case !o.store.IsUnassignedCopy(r, mount, claim):
		case isRemoved && (claim.IsOn(target) || (o.store.IsReservedCopy(r.Template, claim) && !keepsOthers)):
			dismissCopy(next)
		case claim.IsOn(target):
			next.TakeoverSequence = store.TakeoverByOtherDeploy
		}
		o.store.WriteClaim(next)
	}
}
