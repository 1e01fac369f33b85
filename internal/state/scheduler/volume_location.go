package scheduler

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// locateVolumes is FindVolumeAffinity from feature level 4, at which the claims on each volume decide.
func (sc *Scheduler) locateVolumes(r *store.ParsedRevision, number uint32) Affinity {
	var binding, optional Affinity
	for index := range r.Template.Data.Mounts {
		mount := &r.Template.Data.Mounts[index]
		if mount.IsShared {
			continue
		}
		copies, isBinding := sc.ListCopies(r, number, mount)
		affinity := &optional
		if isBinding {
			affinity = &binding
		}
		for _, claim := range copies {
			if string(claim.WorkerKey) != string(copies[0].WorkerKey) && affinity.otherName == "" {
				*affinity = Affinity{IsRestricted: true, isAmbiguous: true, volume: mount.GetName(number),
					workerName: copies[0].WorkerName, otherName: claim.WorkerName}
			}
			affinity.addVolume(mount.GetName(number), claim.WorkerName, sc.store.FindClaimedWorker(claim))
		}
	}
	if binding.IsRestricted {
		return binding
	}
	return optional
}

// ListCopies returns the claims that may name the data for mount in the slot with number. If they name several workers, only
// an operator can choose. isBinding is false if they count only where no other mount restricts the slot: unrelated services
// use the same host paths, and a reader has left no data.
func (sc *Scheduler) ListCopies(r *store.ParsedRevision, number uint32, mount *store.VolumeMount) (copies []*store.Claim, isBinding bool) {
	template := r.Template
	own := sc.store.FindClaim(mount.GetID(number), template.GetOwner(), number)
	if own != nil && own.IsShared() && sc.store.FindClaimedWorker(own) == nil {
		own = nil
	}
	if own != nil && !own.IsSuperseded() {
		return append(sc.listRenamedCopies(r, mount, own), own), true
	}
	var readers []*store.Claim
	for _, claim := range sc.store.ListCounterparts(template, number, mount) {
		switch {
		case !sc.followsClaim(r, mount, claim) || !sc.store.AdmitsClaim(r, claim):
		case claim.IsWriter:
			copies = append(copies, claim)
		default:
			readers = append(readers, claim)
		}
	}
	copies = store.PreferSameProgram(copies, template)
	// A reader has no data of its own, so it follows a writer that has moved.
	followsWriter := own != nil && own.IsContested && !own.IsWriter && !mount.IsWritable && len(copies) > 0
	if own != nil && !followsWriter && (len(copies) == 0 || own.ServiceId == template.ServiceID || sc.store.AdmitsClaim(r, own)) {
		copies = append(copies, own)
	}
	// A copy that may be outdated is no alternative once its worker is gone.
	isGivenUp := func(claim *store.Claim) bool { return claim.IsContested && sc.store.FindClaimedWorker(claim) == nil }
	if remaining := slices.DeleteFunc(slices.Clone(copies), isGivenUp); len(remaining) > 0 {
		copies = remaining
	}
	hasSameProgram := func(claim *store.Claim) bool { return claim.HasProgramOf(template) }
	if len(copies) == 0 {
		copies = readers
	} else if own != nil || !mount.IsBind || (slices.ContainsFunc(copies, hasSameProgram) && !sc.hasOwnVolume(template, number)) {
		return copies, true
	}
	isElsewhere := func(claim *store.Claim) bool {
		return string(claim.WorkerKey) != string(copies[0].WorkerKey) || sc.store.FindClaimedWorker(claim) == nil
	}
	if slices.ContainsFunc(copies, isElsewhere) {
		return nil, false
	}
	return copies, false
}

// hasOwnVolume reports whether the slot with number has written one of the named local volumes of template under its own
// service name, and no other service since. It is then no other service under a new name.
func (sc *Scheduler) hasOwnVolume(template *store.Template, number uint32) bool {
	return slices.ContainsFunc(template.Data.Mounts, func(mount store.VolumeMount) bool {
		if mount.IsBind || mount.IsShared {
			return false
		}
		claim := sc.store.FindClaim(mount.GetID(number), template.GetOwner(), number)
		return claim != nil && claim.IsWriter && !claim.IsSuperseded()
	})
}

// listRenamedCopies returns the alternatives to own, if an earlier service of the same name has left that claim. The service of r
// may be that one again, or another one with its program under a new name, unless that other one has been created again too.
func (sc *Scheduler) listRenamedCopies(r *store.ParsedRevision, mount *store.VolumeMount, own *store.Claim) []*store.Claim {
	if own.ServiceId == r.Template.ServiceID {
		return nil
	}
	hasDataElsewhere := mount.IsBind && sc.hasOwnVolume(r.Template, own.Slot)
	return slices.DeleteFunc(sc.store.ListCounterparts(r.Template, own.Slot, mount), func(claim *store.Claim) bool {
		if hasDataElsewhere && sc.store.GetReleaseTimeMs(claim) <= sc.store.GetReleaseTimeMs(own) {
			// Unrelated services use the same host paths, and this one has not outlasted the slot's earlier service.
			return true
		}
		current := sc.store.LookUpService(claim.Owner.ServiceName)
		isRecreated := current != nil && current.ID != claim.ServiceId && current.ID != r.Template.ServiceID
		return isRecreated || !claim.IsWriter || claim.IsJob || claim.IsSuperseded() || !claim.HasProgramOf(r.Template) ||
			!sc.store.IsIdle(claim) || !sc.followsClaim(r, mount, claim) || !sc.store.AdmitsClaim(r, claim)
	})
}

// followsClaim reports whether a slot of r without a copy of its own starts where another service has made claim.
//
// An idle claim passes its data on, as in a rename. A job or a reader also joins a running service, and a service joins the
// job or the reader that was placed before it. Two running writers are not drawn together: they may be two databases.
func (sc *Scheduler) followsClaim(r *store.ParsedRevision, mount *store.VolumeMount, claim *store.Claim) bool {
	switch {
	case !claim.Attracts(r.Template) || (claim.IsShared() && sc.store.FindClaimedWorker(claim) == nil):
		return false
	case mount.IsBind && sc.store.KeepsVolume(claim) && sc.store.FindService(claim.ServiceId).GetSlot(claim.Slot) == nil:
		// A service that only has fewer slots than before passes no host path on.
		return false
	case sc.store.IsIdle(claim):
		return true
	case mount.IsBind:
		return false
	case !mount.IsWritable:
		return claim.IsWriter
	}
	return r.Spec.GetJob() || claim.IsJob || !claim.IsWriter
}
