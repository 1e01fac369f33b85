package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// The cases of rule 3 of docs/internals/volume-objects.md in which the name of a mount's volume does not settle which data the
// mount means. They apply from feature level 6, once the command's volumes are registered.

// checkIdentities rejects the changed mounts of s that state no volume, and could mean other data than they resolve to.
func (a *volumeAdmission) checkIdentities(s changedService) error {
	if a.store.IsBelowLevel6() || s.isRestore || s.keepsMounts() {
		return nil
	}
	var previous []store.Binding
	if s.previous != nil {
		previous = s.previous.Bindings
	}
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		usesVolume := func(earlier store.Binding) bool { return earlier.Pattern == b.Pattern }
		isKept := slices.ContainsFunc(previous, func(earlier store.Binding) bool {
			return usesVolume(earlier) && earlier.Mount.GetExternal() == b.Mount.GetExternal()
		})
		err := a.charge(len(previous) + len(s.Config.Bindings) + mountCheckCost)
		switch {
		case err != nil || isKept || b.Mount.GetVolume() != "" || a.isRollbackToVolume(s, b):
		case b.Mount.GetExternal():
			err = a.checkExternalMount(s, b, slices.ContainsFunc(previous, usesVolume))
		default:
			err = cmp.Or(a.checkLocation(s, b), a.checkHiddenFiles(s, b, previous))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkExternalMount rejects the new external mount b of a volume that is not external, because a worker's engine may have a volume
// of that name too. The mount plainly means the cluster's volume only if another service declares that, and s has not done so itself.
func (a *volumeAdmission) checkExternalMount(s changedService, b *store.Binding, hasDeclaredVolume bool) error {
	c := &a.store.Catalog
	v := c.FindVolume(b.Pattern)
	if v == nil || v.Definition.External {
		return nil
	}
	for use := range a.store.ListUses(v, &a.cost) {
		if !hasDeclaredVolume && use.IsCurrent() && !use.Binding.Mount.GetExternal() {
			return nil
		}
	}
	return rejectService(s.Service, "volume %s is not external, so the external mount at %s could mean the cluster's data or the engine's volume of that name; "+
		"for the cluster's data, state 'volume: %s' in the mount; for the engine's, first remove the volume's services and run 'quorate volume rm %s', "+
		"which deletes only the data that the cluster has created, or keep that data too by stating 'volume: NAME' with a new name",
		spec.Quote(v.GetName()), spec.Quote(b.Mount.GetTarget()), b.Pattern, b.Pattern)
}

// checkLocation rejects the new mount b if a volume with another name leads to the same host directory, export or device.
func (a *volumeAdmission) checkLocation(s changedService, b *store.Binding) error {
	if b.IsShared && !b.IsWriter {
		// No rule places or delays the task because of this mount.
		return nil
	}
	// Two new local volumes could get different workers. Services that are deployed together may write one export under two names.
	catalog := &a.store.Catalog
	if b.IsShared {
		catalog = &a.before.Catalog
	}
	for other := range catalog.ListPatternsAtLocation(b) {
		if err := a.charge(mountCheckCost); err != nil {
			return err
		}
		if other == b.Pattern {
			continue
		}
		relation := "leads to the same directory or device"
		if v := catalog.FindFirstVolume(other); v != nil && b.DescribeDifference(v.Definition, 1) != "" {
			relation += ", and needs its previous mount type and options"
		}
		return a.rejectAmbiguousMount(s.Service, b, other, relation)
	}
	return nil
}

// checkHiddenFiles rejects the new mount b if a client has generated it below a mount whose volume may have files at that path: either
// the previous revision has used that volume without b, or the volume of b has no data yet.
func (a *volumeAdmission) checkHiddenFiles(s changedService, b *store.Binding, previous []store.Binding) error {
	if !b.IsImplicit() {
		return nil
	}
	for _, outer := range s.Config.Bindings {
		if !outer.Mount.Contains(b.Mount.GetTarget()) || !a.hadInstances(outer.Pattern) {
			continue
		}
		a.cost += len(previous)
		if slices.ContainsFunc(previous, func(earlier store.Binding) bool { return earlier.Pattern == outer.Pattern }) || !a.hadInstances(b.Pattern) {
			return rejectService(s.Service, "the volume for the image's VOLUME path %s would hide the files that volume %s has there; %s",
				spec.Quote(b.Mount.GetTarget()), spec.Quote(outer.Pattern), api.HiddenFilesRemedy)
		}
	}
	return nil
}

// hadInstances reports whether the first volume with pattern had an instance before the command.
func (a *volumeAdmission) hadInstances(pattern string) bool {
	a.cost += mountCheckCost
	return a.before.Catalog.HasInstances(a.before.Catalog.FindFirstVolume(pattern))
}
