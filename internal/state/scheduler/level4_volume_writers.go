package scheduler

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// Services may share a volume on purpose, so a slot waits only for the writers that are leaving it: those of a service that
// is removed, scaled down or updated to other mounts. A slot that has shared the volume with them does not wait.

// restrictByWriters adds to affinity what the other users of its volumes demand of the slot with number.
func (sc *Scheduler) restrictByWriters(affinity *Affinity, r *store.ParsedRevision, number uint32) {
	s := sc.store.FindService(r.Template.ServiceID)
	for index := range r.Template.Data.Mounts {
		use := volumeUse{scheduler: sc, store: sc.store, service: s, revision: r, number: number, mount: &r.Template.Data.Mounts[index]}
		use.volume = use.mount.GetID(number)
		use.own = sc.store.FindClaim(use.volume, r.Template.GetOwner(), number)
		if !use.mount.IsShared {
			use.worker = affinity.Worker
		}
		if reason := use.explainDelay(); reason != "" {
			*affinity = Affinity{IsRestricted: true, delayReason: reason}
			return
		}
		isUndecided := affinity.IsRestricted && affinity.Worker == nil
		if affinity.Blocker == nil && use.mount.IsWritable && (use.mount.IsShared || !isUndecided) {
			if writer := use.findLeavingWriter(); writer != nil {
				affinity.IsRestricted, affinity.Blocker, affinity.isOtherSlot = true, writer, true
			}
		}
	}
}

// volumeUse is one mount of the next task of a slot.
type volumeUse struct {
	scheduler *Scheduler
	store     *store.Store
	service   *store.Service
	revision  *store.ParsedRevision
	number    uint32
	mount     *store.VolumeMount
	volume    store.VolumeID
	// own is the slot's claim on the volume, or nil.
	own *store.Claim
	// worker is the one whose copy the task gets. It is nil for a shared volume, and if the scheduler chooses.
	worker *store.Worker
}

// explainDelay returns why the task may not start for now on any worker, or "".
func (u *volumeUse) explainDelay() string {
	name := u.mount.GetName(u.number)
	switch {
	case u.own == nil && u.store.CountClaims() >= store.MaxClaims:
		return fmt.Sprintf("the cluster tracks its limit of %d volumes of replicas; scale down a service with volumes", store.MaxClaims)
	case u.own == nil && !u.store.AdmitsOwner(u.volume, u.revision.Template.GetOwner()):
		return fmt.Sprintf("volume %s has its limit of %d services; remove one of them", name, store.MaxVolumeOwners)
	case !u.mount.IsWritable:
		return ""
	case u.mount.IsShared && u.store.IsInRestoreGrace():
		return fmt.Sprintf("a task of the cluster before the restore may still write volume %s; %s", name, u.explainRestoreGraceEnd())
	}
	if claim := u.findFence(); claim != nil {
		return fmt.Sprintf("a task on the removed worker %s may still write volume %s; %s", claim.WorkerName, name, u.explainFenceEnd(claim))
	}
	return cmp.Or(u.explainAmbiguousNumber(), u.explainTransfer(), u.explainUnassignedCopy())
}

// findFence returns a claim whose fence makes the slot wait, or nil. An explanation gets the first of them.
func (u *volumeUse) findFence() *store.Claim {
	var own *store.Claim
	if u.own != nil && u.own.FenceClockMs != 0 && (u.mount.IsShared || u.own.IsShared()) {
		own = u.own
	}
	if own != nil && !u.scheduler.isExplaining {
		return own
	}
	left := u.store.FindLeftFence(u.volume, !u.mount.IsShared)
	if left == nil || u.sharesVolume() {
		return own
	}
	if !u.scheduler.isExplaining {
		return left
	}
	for claim := range u.store.ListFencedClaims(u.volume, !u.mount.IsShared) {
		if claim == own || u.store.HasLeftVolume(claim.ServiceId, claim.Slot, u.volume, true) {
			return claim
		}
	}
	return nil
}

// explainAmbiguousNumber returns why a new service may have the wrong slot numbers for its data, or "".
func (u *volumeUse) explainAmbiguousNumber() string {
	if !u.mount.IsPerSlot || u.revision.Spec.GetJob() || u.store.LocateNewestTask(u.service.GetSlot(u.number)).ID != 0 {
		return ""
	}
	first := u.number
	if index, sl := u.service.Slots.Seek(0); sl != nil {
		first = min(first, index+1)
	}
	if own := u.store.FindClaim(u.mount.GetID(first), u.revision.Template.GetOwner(), first); own != nil && own.IsCurrent() {
		return ""
	}
	alternative := u.store.FindAlternativeFirstSlot(u.revision, u.mount, first)
	if alternative == 0 {
		return ""
	}
	var moveHint string
	if reason := u.explainTransfer(); reason != "" {
		// A move would start the task beside that writer.
		moveHint = "; besides, " + reason
	} else if !u.mount.IsShared {
		moveHint = fmt.Sprintf(", or accept the former with 'service move %s.%d --without-data --to WORKER'", u.service.GetName(), first)
	} else {
		moveHint = "; if both had the same command, create the other service first"
	}
	return fmt.Sprintf("the data of one earlier service with this image begins at volume %s, and that of another at %s; remove this service "+
		"and create it with its previous name and command or a constraint to its worker%s", u.mount.GetName(first), u.mount.GetName(alternative), moveHint)
}

// explainRestoreGraceEnd names no fixed end while workers are down, because they extend the grace period.
func (u *volumeUse) explainRestoreGraceEnd() string {
	remainingTime := u.formatRemainingTime(u.store.Recovery.EndClockMs)
	switch {
	case u.store.AreEvictionsPaused():
		return fmt.Sprintf("%d of %d workers are down; move them to this cluster or, if those machines are off, drain or remove them; the wait then ends in %s",
			u.store.Totals.DownWorkers, u.store.Workers.Len(), remainingTime)
	case u.store.Totals.DownWorkers > 0:
		return "the wait ends in " + remainingTime + ", unless another worker returns"
	}
	return "the wait ends in " + remainingTime
}

func (u *volumeUse) explainFenceEnd(claim *store.Claim) string {
	if claim.FenceClockMs >= store.IndefiniteFenceClockMs {
		return fmt.Sprintf("its agent has not confirmed the stop; start its engine and agent, join it again or, if that machine is off, 'node rm %s' without --force releases the volume", claim.WorkerName)
	}
	return "the wait ends in " + u.formatRemainingTime(claim.FenceClockMs)
}

func (u *volumeUse) formatRemainingTime(endClockMs int64) string {
	const secondMs = 1000
	return stable.FormatDuration((endClockMs - u.store.ClockMs + secondMs - 1) / secondMs * secondMs)
}

// sharesVolume reports whether the slot, or another one of its service, has been writing the volume beside its other users.
func (u *volumeUse) sharesVolume() bool {
	hasHadTask := u.store.LocateNewestTask(u.service.GetSlot(u.number)).ID != 0
	hasWritten := hasHadTask && u.own != nil && u.own.ServiceId == u.service.ID && u.own.IsWriter && u.own.IsConfirmed
	if hasWritten && !u.own.IsSuperseded() && !u.own.IsReleased && !u.isTakenOver() {
		return true
	}
	return u.store.HasAssignedWriter(u.volume, u.service.ID, u.worker)
}

// findLeavingWriter returns a task of another slot whose exit the next task waits for, or nil.
func (u *volumeUse) findLeavingWriter() *store.Task {
	isShared, isAnyWorker := u.sharesVolume(), !u.mount.IsShared && u.worker == nil
	if t := u.findExcludedGlobalWriter(); t != nil {
		return t
	}
	// A slot of an earlier revision does not return to a volume that its service has passed on.
	isPassedOn := u.isPassedOn()
	if isShared && !isAnyWorker && !isPassedOn {
		return nil
	}
	name := u.mount.GetName(u.number)
	filter := store.WriterFilter{
		Volume: u.volume, Name: name, Worker: u.worker, OnlyLeaving: !isPassedOn,
		OmitsService: func(s *store.Service) bool {
			keepsWriting := u.mount.IsShared && !isPassedOn && !s.Config.Template.Data.MayMountInOneSlot(name) && u.isRunningWriter(s, 1)
			return u.hasOnlySiblings(s) || keepsWriting || (isAnyWorker && isShared && !s.Removed)
		},
		OmitsWorker: func(w *store.Worker) bool { return isAnyWorker && !u.mayStartOn(w) },
	}
	for t := range u.store.ListWriters(filter) {
		keepsWriting := u.mount.IsShared && !isPassedOn && u.isRunningWriter(u.store.FindService(t.Template.ServiceID), t.Slot)
		if !u.isSibling(t) && !keepsWriting {
			return t
		}
	}
	return nil
}

// hasOnlySiblings is true only if isSibling holds for every task of s.
func (u *volumeUse) hasOnlySiblings(s *store.Service) bool {
	if u.service.IsGlobal() {
		return s.ID == u.service.ID
	}
	return u.service.Replicas > 1 && s.Config.Template.GetOwner() == u.revision.Template.GetOwner()
}

// findExcludedGlobalWriter returns the only task with which the slot's global service writes a shared volume, if the constraints
// exclude its worker. The slot then replaces that task.
func (u *volumeUse) findExcludedGlobalWriter() *store.Task {
	if !u.mount.IsShared || !u.service.IsGlobal() {
		return nil
	}
	t := u.store.FindOnlyWriter(u.volume, u.service.ID)
	if t == nil || t.Slot == u.number || u.service.Config.Placement.Admits(u.store.GetWorkerOf(t.ID).Terms) ||
		u.store.LocateNewestTask(u.service.GetSlot(u.number)).ID != 0 {
		return nil
	}
	return t
}

// isRunningWriter reports whether s still writes the volume in other slots than that with number. Such a service passes
// nothing on when it loses one slot.
func (u *volumeUse) isRunningWriter(s *store.Service, number uint32) bool {
	mount := s.Config.Template.Data.FindMount(u.volume, number)
	if s.Removed || s.Slots.Len() == 0 || mount == nil || !mount.IsWritable {
		return false
	}
	return s.IsGlobal() || (s.ID != u.service.ID && s.Replicas > 0 && !mount.IsPerSlot && u.store.HasAssignedWriter(u.volume, s.ID, nil))
}

// isSibling reports whether t has the slot's service name, and is no reason to wait here. FindAffinity and the worker order
// the tasks of one slot, and several replicas share their volume on purpose.
func (u *volumeUse) isSibling(t *store.Task) bool {
	if t.Template.GetOwner() != u.revision.Template.GetOwner() {
		return false
	}
	if u.service.IsGlobal() && t.Template.ServiceID != u.service.ID && t.Slot == u.number && !t.IsStopping() {
		// The worker orders only the tasks that have left its assignment, and a removal can take several blocks.
		return false
	}
	if u.service.IsGlobal() && t.Template.ServiceID != u.service.ID && u.mount.IsShared && !u.service.Config.Placement.Admits(u.store.GetWorkerOf(t.ID).Terms) {
		// The slot replaces a task of an earlier service, and no worker orders the two, unless that service ran on both to its end.
		claim := u.store.FindClaim(u.volume, t.Template.GetOwner(), t.Slot)
		return u.own != nil && claim != nil && u.own.ServiceId >= t.Template.ServiceID && !u.scheduler.isReleasedAfter(claim, u.own)
	}
	hasSlot := t.Template.ServiceID == u.service.ID && u.service.GetSlot(t.Slot) != nil
	return t.Slot == u.number || hasSlot || u.service.IsGlobal() || u.service.Replicas > 1
}

// mayStartOn reports whether the scheduler may choose w for the slot, or has done so for its held task.
func (u *volumeUse) mayStartOn(w *store.Worker) bool {
	sl := u.service.GetSlot(u.number)
	isChosen := sl != nil && sl.TaskID != 0 && store.GetWorkerIndex(sl.TaskID) == w.Index
	return isChosen || (w.IsSchedulable() && u.revision.Placement.Admits(w.Terms))
}
