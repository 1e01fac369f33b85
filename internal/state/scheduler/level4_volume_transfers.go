package scheduler

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/store"
)

// The waits of this file depend on claims and not on tasks, so they also hold while the other service is between two tasks.
// Their messages do not name that service, which may be outside the prefix of the reader's key.

// isTakenOver reports whether another service has taken over the slot's copy of the volume from the slot's service. A receiver
// with fewer replicas marks only the lowest slots, so the first claim counts for all slots that use its copy.
func (u *volumeUse) isTakenOver() bool {
	first := u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner())
	return u.isMarkedAsTakenOver(u.own) || (u.isMarkedAsTakenOver(first) && u.mayUseCopyOf(first))
}

func (u *volumeUse) isMarkedAsTakenOver(c *store.Claim) bool {
	return c != nil && c.ServiceId == u.service.ID && c.TakeoverSequence != 0
}

// isTakenOverByService is isTakenOver, except that a job's takeover of the first claim does not count for other slots.
func (u *volumeUse) isTakenOverByService() bool {
	first := u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner())
	return u.isTakenOver() && ((u.own != nil && u.own.TakeoverSequence != 0) || !first.IsTakenOverByJob(u.service.ID))
}

// isTakenOverWithinDeploy is isTakenOver by a service that was created with the slot's.
func (u *volumeUse) isTakenOverWithinDeploy() bool {
	isMarked := func(c *store.Claim) bool { return c != nil && c.TakeoverSequence == store.TakeoverOfExistingService }
	return u.isTakenOver() && (isMarked(u.own) || isMarked(u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner())))
}

func (u *volumeUse) mayUseCopyOf(c *store.Claim) bool { return u.worker == nil || c.IsOn(u.worker) }

// isPassedOn reports whether only an earlier revision of the service writes the volume, and another service has taken it over
// or may be its first writer.
func (u *volumeUse) isPassedOn() bool {
	if current := u.service.Config.Template.Data.FindMount(u.volume, u.number); current != nil && current.IsWritable {
		return false
	}
	hasWritten := func(c *store.Claim) bool { return c != nil && c.ServiceId == u.service.ID && c.IsWriter }
	return u.isTakenOver() || (!hasWritten(u.own) && !hasWritten(u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner()))) ||
		u.isTakenOverInOtherSlot()
}

// isTakenOverInOtherSlot reports whether an active writer has taken the slot's copy over from another existing slot of its service. A
// receiver need not begin with its lowest slot, because a rollout takes the unready ones first.
func (u *volumeUse) isTakenOverInOtherSlot() bool {
	return slices.ContainsFunc(u.store.ListActiveWriterClaims(u.volume, u.number, false), func(writer *store.Claim) bool {
		counterpart := u.store.FindClaim(u.volume, u.revision.Template.GetOwner(), writer.Slot)
		return u.isMarkedAsTakenOver(counterpart) && u.mayUseCopyOf(counterpart) && u.service.GetSlot(writer.Slot) != nil
	})
}

// transferCheck compares a volumeUse with the claims of other services. It caches the results that are the same for each claim,
// because computing one reads all owners of the volume or all workers.
type transferCheck struct {
	volumeUse
	listCopies           func() (copies []*store.Claim, isBinding bool)
	countAdmittedWorkers func() int
}

func newTransferCheck(use volumeUse) *transferCheck {
	return &transferCheck{
		volumeUse:            use,
		listCopies:           sync.OnceValues(func() ([]*store.Claim, bool) { return use.scheduler.ListCopies(use.revision, use.number, use.mount) }),
		countAdmittedWorkers: sync.OnceValue(func() int { return use.scheduler.CountAdmittedWorkers(use.revision) }),
	}
}

// explainTransfer returns why the claim of another service keeps the slot from writing the volume, or "".
func (u *volumeUse) explainTransfer() string {
	isPassedOn, mayBeRenamed := u.isPassedOn(), u.mayBeRenamed()
	if !isPassedOn && !mayBeRenamed {
		return ""
	}
	name := u.mount.GetName(u.number)
	// No service waits for a slot without a claim, so that slot can also wait for one that has yet to take its volume back.
	includesTakenOver := u.own == nil && !u.mount.IsShared && !isPassedOn
	check := newTransferCheck(*u)
	for _, claim := range u.store.ListActiveWriterClaims(u.volume, u.number, includesTakenOver) {
		switch other := u.store.FindService(claim.ServiceId); {
		case other.ID == u.service.ID:
		case isPassedOn && u.mayUseCopyOf(claim):
			return fmt.Sprintf("revision %d writes volume %s, which another service has taken over on worker %s; deploy the service again",
				u.revision.Number, name, claim.WorkerName)
		case mayBeRenamed && check.duplicatesService(other, claim):
			return fmt.Sprintf("another service writes volume %s on worker %s with the same image and command; remove that service to "+
				"transfer the volume%s", name, claim.WorkerName, u.formatDuplicateHint())
		case mayBeRenamed && check.mayMissCopy(other, claim):
			return fmt.Sprintf("another service writes volume %s on worker %s, and each worker has its own copy; remove that service "+
				"to transfer the volume%s", name, claim.WorkerName, u.formatDuplicateHint())
		}
	}
	return ""
}

// mayBeRenamed reports whether the slot's service may be another one under a new name, because it has no copy of the volume to
// continue with. A new service joins a shared volume, as a canary does.
func (u *volumeUse) mayBeRenamed() bool {
	switch {
	case u.revision.Spec.GetJob() || (u.own.IsTakenOverByJob(u.service.ID) && !u.own.IsContested):
		return false
	case u.mount.IsShared:
		return (u.isTakenOverByService() || u.own == nil || u.own.ServiceId != u.service.ID || u.own.IsReleased) && !u.sharesVolume()
	case u.mount.IsBind && u.own == nil && u.scheduler.findOwnVolume(u.revision.Template, u.number) != nil:
		return false
	case u.isTakenOverByService():
		// A replica that writes the copy of another worker has not taken this one back.
		return !u.store.HasAssignedWriter(u.volume, u.service.ID, u.worker)
	case u.own != nil && u.own.IsCurrent():
		return false
	}
	return !u.store.HasAssignedWriter(u.volume, u.service.ID, nil)
}

// duplicatesService reports whether the slot runs the program of other, and may be meant to get the data of its claim.
// Services that one deploy creates replace each other only by a takeover.
func (u *transferCheck) duplicatesService(other *store.Service, claim *store.Claim) bool {
	if own := u.revision.Template; u.mount.IsBind && writesOtherVolume(own, other.Config.Template) && writesOtherVolume(other.Config.Template, own) {
		// Each has its data elsewhere, and unrelated services use the same host paths.
		return false
	}
	if u.mount.IsBind && u.service.IsGlobal() && !hasSameConfiguration(u.revision.Template, other.Config.Template) {
		// No move could end the wait of a global service, and several instances of one agent often use the same host paths.
		return false
	}
	if u.service.IsCreatedWith(other) && (!u.isTakenOverWithinDeploy() || !u.mayUseCopyOf(claim)) {
		return false
	}
	return !claim.IsJob && claim.HasProgramOf(u.revision.Template) && u.mayReplace(other, claim)
}

// hasSameConfiguration reports whether two templates have the same environment, secrets and host ports.
func hasSameConfiguration(template, other *store.Template) bool {
	hasSameName := func(left, right *api.SecretReference) bool { return left.GetName() == right.GetName() }
	return template.HasEnvironmentOf(other) && slices.Equal(template.Ports, other.Ports) &&
		slices.EqualFunc(template.Spec.GetSecrets(), other.Spec.GetSecrets(), hasSameName)
}

// writesOtherVolume reports whether template writes a volume that other does not mount, and whose name a rename would keep.
func writesOtherVolume(template, other *store.Template) bool {
	return slices.ContainsFunc(template.Data.Mounts, func(mount store.VolumeMount) bool {
		return mount.IsWritable && !mount.IsPerService && other.Data.FindMount(mount.GetID(1), 1) == nil
	})
}

func (u *transferCheck) mayReplace(other *store.Service, claim *store.Claim) bool {
	if u.mount.IsShared {
		// Services that share a volume on purpose often differ only in their environment.
		return u.revision.Template.HasEnvironmentOf(other.Config.Template) &&
			(u.isTakenOverByService() || other.ID == u.service.PredecessorServiceID || other.PredecessorServiceID == u.service.ID)
	}
	return u.store.AdmitsClaim(u.revision, claim) && !u.replacesRemovedService(claim)
}

// replacesRemovedService reports whether a removed service with the slot's program has left a copy that no service has taken
// over. The slot is then that service under a new name, and not the service of the active claim. The removal must
// belong to the deploy that created the slot's service. A later one counts only if it left the copy of the active claim.
func (u *transferCheck) replacesRemovedService(active *store.Claim) bool {
	copies, _ := u.listCopies()
	return (u.own == nil || u.own.ServiceId != u.service.ID) && slices.ContainsFunc(copies, func(c *store.Claim) bool {
		delayMs := u.store.GetReleaseTimeMs(c) - u.service.CreatedAtMs
		if delayMs < 0 || (delayMs > 0 && string(c.WorkerKey) != string(active.WorkerKey)) {
			return false
		}
		return c.IsWriter && !c.IsJob && c.HasProgramOf(u.revision.Template) && !u.store.HasService(c.ServiceId) &&
			c.IsCurrent() && u.store.FindFirstClaim(c.Volume, c.Owner).IsCurrent()
	})
}

// mayMissCopy reports whether the first task of the slot may get another copy of a named volume than that of claim, although
// nothing in its spec says so. The slot's service may be the older service other, renamed and with another image or command.
func (u *transferCheck) mayMissCopy(other *store.Service, claim *store.Claim) bool {
	switch {
	case u.mount.IsShared || u.mount.IsBind || u.own != nil || u.service.IsGlobal():
		return false
	case claim.IsJob || other.ID > u.service.ID || u.service.IsCreatedWith(other) || (other.IsGlobal() && other.Slots.Len() > 1):
		return false
	case u.store.LocateNewestTask(u.service.GetSlot(u.number)).ID != 0 || !u.store.AdmitsClaim(u.revision, claim):
		return false
	}
	if _, isBinding := u.listCopies(); isBinding {
		return false
	}
	return u.countAdmittedWorkers() > 1
}

// CountAdmittedWorkers returns the number of workers that satisfy the constraints of r, whatever their status.
func (sc *Scheduler) CountAdmittedWorkers(r *store.ParsedRevision) int {
	return sc.store.WorkerSets.FilterByConstraints(new(bitmap.Arena), sc.store.WorkerSets.All, r).Count()
}

func (u *volumeUse) formatDuplicateHint() string {
	switch {
	case u.mount.IsShared:
		return ", or remove this one and create it again to run both"
	case u.service.IsGlobal() && u.mount.IsBind:
		return ", or give this one another environment to run both"
	case u.service.IsGlobal():
		return ""
	}
	return fmt.Sprintf(", or run both with 'service move %s.%d --without-data --to WORKER'", u.service.GetName(), u.number)
}
