package scheduler

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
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
	if own != nil && own.IsCurrent() {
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
	copies = sc.preferEarlierNames(template, mount, copies)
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
	switch {
	case len(copies) == 0:
		copies = readers
	case own != nil || !mount.IsBind:
		return copies, true
	default:
		if copies, isBinding = sc.selectHostPathCopies(r, number, mount, copies); isBinding {
			return copies, true
		}
	}
	isElsewhere := func(claim *store.Claim) bool {
		return string(claim.WorkerKey) != string(copies[0].WorkerKey) || sc.store.FindClaimedWorker(claim) == nil
	}
	if slices.ContainsFunc(copies, isElsewhere) {
		return nil, false
	}
	return copies, false
}

// preferEarlierNames is store.PreferSameProgram, but keeps the claims of other programs that were released after all of those.
func (sc *Scheduler) preferEarlierNames(template *store.Template, mount *store.VolumeMount, copies []*store.Claim) []*store.Claim {
	preferred := store.PreferSameProgram(copies, template)
	if len(preferred) == len(copies) {
		return copies
	}
	newest := sc.findNewestClaim(preferred)
	return append(preferred, slices.DeleteFunc(copies, func(claim *store.Claim) bool {
		return claim.IsJob || !claim.IsCurrent() || !sc.isReleasedAfter(claim, newest) || !sc.mayHaveChangedProgram(template, mount, claim)
	})...)
}

// mayHaveChangedProgram reports whether the service of claim may be that of template before a rename that changed its program.
// For a host path, only the image tells it from an unrelated service.
func (sc *Scheduler) mayHaveChangedProgram(template *store.Template, mount *store.VolumeMount, claim *store.Claim) bool {
	return !sc.store.KeepsVolume(claim) && (!mount.IsBind || claim.HasImageOf(template))
}

func (sc *Scheduler) findNewestClaim(claims []*store.Claim) *store.Claim {
	return slices.MaxFunc(claims, func(left, right *store.Claim) int {
		return cmp.Compare(sc.store.GetReleaseTimeMs(left), sc.store.GetReleaseTimeMs(right))
	})
}

// selectHostPathCopies is the end of ListCopies for a host path on which the slot with number has no claim.
func (sc *Scheduler) selectHostPathCopies(
	r *store.ParsedRevision, number uint32, mount *store.VolumeMount, copies []*store.Claim,
) (_ []*store.Claim, isBinding bool) {
	template, ownVolume := r.Template, sc.findOwnVolume(r.Template, number)
	isUpdate := slices.ContainsFunc(sc.store.ListSlotClaims(template.GetOwner(), number), func(claim *store.Claim) bool {
		return claim.ServiceId == template.ServiceID && claim.IsWriter && !claim.IsShared() && template.Data.FindMount(claim.Volume, number) != nil
	})
	mayBeEarlierName := func(claim *store.Claim) bool {
		if isUpdate && sc.isHostPathTransferred(template, mount, claim) {
			return true
		}
		if claim.IsJob || ownVolume == nil {
			return !claim.IsJob && !isUpdate
		}
		// A volume that is named after its service stays current while that service has another name.
		return ownVolume.ServiceId != template.ServiceID && template.Data.FindMount(ownVolume.Volume, number).IsPerService &&
			sc.isReleasedAfter(claim, ownVolume)
	}
	if slices.ContainsFunc(copies, func(claim *store.Claim) bool { return claim.HasProgramOf(template) && mayBeEarlierName(claim) }) {
		// Of several such services, the one that has also written a named volume of r is the slot's earlier name.
		return preferClaims(copies, func(claim *store.Claim) bool { return sc.findNamedVolume(template, claim.Owner, claim.Slot) != nil }), true
	}
	copies = preferClaims(copies, func(claim *store.Claim) bool { return !claim.IsJob })
	copies = preferClaims(copies, func(claim *store.Claim) bool { return claim.HasImageOf(template) })
	newest := sc.findNewestClaim(copies)
	copies = preferClaims(copies, func(claim *store.Claim) bool {
		return claim.ServiceId == newest.ServiceId || !sc.isReleasedAfter(newest, claim)
	})
	if !newest.HasImageOf(template) {
		// The services that were removed before the raise have neither an image nor a time of release.
		copies = preferClaims(copies, func(claim *store.Claim) bool { return claim.IsLevel3Location && claim.IsCurrent() })
	}
	isElsewhere := func(claim *store.Claim) bool { return string(claim.WorkerKey) != string(newest.WorkerKey) }
	return copies, newest.HasImageOf(template) && mayBeEarlierName(newest) && !r.Spec.GetJob() && !slices.ContainsFunc(copies, isElsewhere)
}

// isHostPathTransferred reports whether claim has the program of template, and was released when or after the service of
// template got mount. The removal of a service that was scaled down earlier counts as a release.
func (sc *Scheduler) isHostPathTransferred(template *store.Template, mount *store.VolumeMount, claim *store.Claim) bool {
	s := sc.store.FindService(template.ServiceID)
	if s == nil || s.Config == nil || claim.IsJob || !claim.HasProgramOf(template) || sc.store.KeepsVolume(claim) {
		return false
	}
	hasSource := func(other *api.Mount) bool {
		return other.GetSource() == template.Spec.GetContainer().GetMounts()[mount.Index].GetSource()
	}
	previous := &api.Revision{CreatedAtMs: s.CreatedAtMs}
	for _, revision := range s.Config.Revisions {
		if slices.ContainsFunc(revision.GetSpec().GetTask().GetContainer().GetMounts(), hasSource) {
			// The mount may have come with a revision that is no longer kept.
			if revision.GetRevision() > previous.GetRevision()+1 {
				revision = previous
			}
			removedAtMs := sc.store.FindFirstClaim(claim.Volume, claim.Owner).ServiceRemovedAtMs
			return revision.GetCreatedAtMs() <= max(sc.store.GetReleaseTimeMs(claim), removedAtMs)
		}
		previous = revision
	}
	return false
}

// preferClaims returns those of claims for which isPreferred holds, or all if there is none.
func preferClaims(claims []*store.Claim, isPreferred func(*store.Claim) bool) []*store.Claim {
	if !slices.ContainsFunc(claims, isPreferred) {
		return claims
	}
	return slices.DeleteFunc(claims, func(claim *store.Claim) bool { return !isPreferred(claim) })
}

func (sc *Scheduler) isReleasedAfter(claim, other *store.Claim) bool {
	return sc.store.GetReleaseTimeMs(claim) > sc.store.GetReleaseTimeMs(other)
}

// findOwnVolume is findNamedVolume for the slot's own service name. With such a claim, it is no other service under a new name.
func (sc *Scheduler) findOwnVolume(template *store.Template, number uint32) *store.Claim {
	return sc.findNamedVolume(template, template.GetOwner(), number)
}

// findNamedVolume returns a current claim with which the slot of owner with number has written a named local volume of template, or nil.
func (sc *Scheduler) findNamedVolume(template *store.Template, owner store.Owner, number uint32) *store.Claim {
	for _, mount := range template.Data.Mounts {
		if mount.IsBind || mount.IsShared {
			continue
		}
		if claim := sc.store.FindClaim(mount.GetID(number), owner, number); claim != nil && claim.IsWriter && claim.IsCurrent() {
			return claim
		}
	}
	return nil
}

// listRenamedCopies returns the alternatives to own, if an earlier service of the same name has left that claim. The service of r
// may be that one again, or another one under a new name, unless that other one has been created again too.
func (sc *Scheduler) listRenamedCopies(r *store.ParsedRevision, mount *store.VolumeMount, own *store.Claim) []*store.Claim {
	if own.ServiceId == r.Template.ServiceID {
		return nil
	}
	hasDataElsewhere := mount.IsBind && sc.findOwnVolume(r.Template, own.Slot) != nil
	return slices.DeleteFunc(sc.store.ListCounterparts(r.Template, own.Slot, mount), func(claim *store.Claim) bool {
		isNewer := sc.isReleasedAfter(claim, own)
		if hasDataElsewhere && !isNewer {
			// Unrelated services use the same host paths, and this one has not outlasted the slot's earlier service.
			return true
		}
		current := sc.store.LookUpService(claim.Owner.ServiceName)
		isRecreated := current != nil && current.ID != claim.ServiceId && current.ID != r.Template.ServiceID
		mayBeRenamed := claim.HasProgramOf(r.Template) || (isNewer && sc.mayHaveChangedProgram(r.Template, mount, claim))
		return isRecreated || !claim.IsWriter || claim.IsJob || !claim.IsCurrent() || !mayBeRenamed ||
			!sc.store.IsIdle(claim) || !sc.followsClaim(r, mount, claim) || !sc.store.AdmitsClaim(r, claim)
	})
}

// followsClaim reports whether a slot of r without a copy of its own starts where another service has made claim.
//
// An idle claim passes its data on, as in a rename. A job or a reader also joins a running service, and a service joins the
// job or the reader that was placed before it. Two running writers are not drawn together: they may be two databases.
func (sc *Scheduler) followsClaim(r *store.ParsedRevision, mount *store.VolumeMount, claim *store.Claim) bool {
	switch {
	case !claim.Matches(r.Template) || (claim.IsShared() && sc.store.FindClaimedWorker(claim) == nil):
		return false
	case mount.IsBind && sc.store.KeepsVolume(claim) && sc.store.FindService(claim.ServiceId).GetSlot(claim.Slot) == nil:
		// A service that only has fewer slots than before passes no host path on, except from a lower slot to its own first one.
		return claim.ServiceId == r.Template.ServiceID && sc.store.FindService(claim.ServiceId).FindSlotBelow(claim.Slot) == 0
	case sc.store.IsIdle(claim):
		return true
	case mount.IsBind:
		return false
	case !mount.IsWritable:
		return claim.IsWriter
	}
	return r.Spec.GetJob() || claim.IsJob || !claim.IsWriter
}
