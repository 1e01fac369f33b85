package scheduler

import (
	"fmt"

	"github.com/quorate/quorate/internal/state/store"
)

// The waits of this file depend on claims and not on tasks, so they also hold while the other service is between two tasks.

// isTakenOver reports whether another service has taken over the slot's copy of the volume from the slot's service. A receiver
// with fewer replicas marks only the lowest slots, so the first claim counts for all slots that use its copy.
func (u *volumeUse) isTakenOver() bool {
	isMarked := func(c *store.Claim) bool { return c != nil && c.ServiceId == u.service.ID && c.TakeoverSequence != 0 }
	first := u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner())
	return isMarked(u.own) || (isMarked(first) && u.mayUseCopyOf(first))
}

func (u *volumeUse) mayUseCopyOf(c *store.Claim) bool { return u.worker == nil || c.IsOn(u.worker) }

// isPassedOn reports whether only an earlier revision of the service writes the volume, and another service has taken it over
// or may be its first writer.
func (u *volumeUse) isPassedOn() bool {
	if current := u.service.Config.Template.Data.FindMount(u.volume, u.number); current != nil && current.IsWritable {
		return false
	}
	hasWritten := func(c *store.Claim) bool { return c != nil && c.ServiceId == u.service.ID && c.IsWriter }
	return u.isTakenOver() || (!hasWritten(u.own) && !hasWritten(u.store.FindFirstClaim(u.volume, u.revision.Template.GetOwner())))
}

// explainTransfer returns why the claim of another service keeps the slot from writing the volume, or "".
func (u *volumeUse) explainTransfer() string {
	isPassedOn, mayBeRenamed := u.isPassedOn(), u.mayBeRenamed()
	if !isPassedOn && !mayBeRenamed {
		return ""
	}
	name := u.mount.GetName(u.number)
	for _, claim := range u.store.ListActiveWriterClaims(u.volume, u.number) {
		switch other := u.store.FindService(claim.ServiceId); {
		case other.ID == u.service.ID:
		case isPassedOn && u.mayUseCopyOf(claim):
			return fmt.Sprintf("revision %d writes volume %s, which service %s has taken over; deploy the service again",
				u.revision.Number, name, other.GetName())
		case mayBeRenamed && u.duplicatesService(other, claim):
			return fmt.Sprintf("service %s writes volume %s with the same image and command; remove that service to transfer the volume%s",
				other.GetName(), name, u.formatDuplicateHint())
		}
	}
	return ""
}

// mayBeRenamed reports whether the slot's service may be another one under a new name, because it has no copy of the volume to
// continue with. A new service joins a shared volume, as a canary does.
func (u *volumeUse) mayBeRenamed() bool {
	switch {
	case u.revision.Spec.GetJob():
		return false
	case u.mount.IsShared:
		return u.own != nil && u.own.TakeoverSequence != 0 && u.isTakenOver() && !u.sharesVolume()
	case u.mount.IsBind && u.service.IsGlobal():
		return false
	case u.own != nil && !u.own.IsSuperseded():
		return false
	}
	return !u.store.HasAssignedWriter(u.volume, u.service.ID, nil)
}

// duplicatesService reports whether the slot runs the program of other, and may be meant to get the data of its claim.
// Services that one deploy creates on a new volume have no data to transfer.
func (u *volumeUse) duplicatesService(other *store.Service, claim *store.Claim) bool {
	isOfSameDeploy := u.isCreatedWith(other) && (claim.ProvisionalTaskId != 0 || (!u.mount.IsShared && u.worker == nil))
	return !claim.IsJob && !isOfSameDeploy && claim.HasProgramOf(u.revision.Template) &&
		(u.mount.IsShared || u.store.AdmitsClaim(u.revision, claim))
}

func (u *volumeUse) isCreatedWith(other *store.Service) bool {
	return len(other.CreationCommandID) > 0 && string(other.CreationCommandID) == string(u.service.CreationCommandID)
}

func (u *volumeUse) formatDuplicateHint() string {
	switch {
	case u.mount.IsShared:
		return ", or remove this one and create it again to run both"
	case u.service.IsGlobal():
		return ""
	}
	return fmt.Sprintf(", or run both with 'service move %s.%d --without-data --to WORKER'", u.service.GetName(), u.number)
}
