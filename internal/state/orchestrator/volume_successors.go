package orchestrator

import (
	"cmp"
	"path"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// The name of a generated volume follows from that of its service, and no stack file shows it. From feature level 6, a command is
// therefore rejected if one of its services may continue another one, and does not say whether it gets that one's generated volumes.
// These cases of rule 3 of docs/internals/volume-objects.md also concern services without volumes.

// serviceTransition is a service before and after a command. previous is nil for a new service, and next for a removed one.
type serviceTransition struct{ previous, next *store.Service }

// MayAbandonVolumes reports whether service is new, and may continue a removed one that has left generated volumes, whatever its mounts.
func (o *Orchestrator) MayAbandonVolumes(service *api.ServiceSpec) bool {
	if o.store.IsBelowLevel6() || service == nil || o.store.LookUpService(service.GetName()) != nil {
		return false
	}
	for range o.store.Catalog.ListPredecessorPatterns(service, "") {
		return true
	}
	return false
}

// recordLastWriter stores the repository, the stack and the settings of the removed service s in the first of each of its generated volumes.
func (o objectRules) recordLastWriter(s *store.Service) {
	if o.store.IsBelowLevel6() {
		return
	}
	var settings specSettings
	for _, b := range s.Config.Bindings {
		v := o.store.Catalog.FindFirstVolume(b.Pattern)
		if v != nil && v.Definition.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && b.IsWriter {
			var cost int
			if settings.hashes == nil {
				settings, cost = listSettings(s.Config.Spec)
			}
			o.scanCost += (cost + len(settings.hashes)) / admissionCostPerScanCost
			next := v.CloneRecord()
			next.LastRepository, next.LastStack, next.LastSettings = s.Config.Spec.GetTask().GetRepository(), s.Config.Spec.GetStack(), settings.hashes
			o.store.WriteVolume(next)
		}
	}
}

// checkSuccessors follows admitServices.
func (o objectRules) checkSuccessors(before *store.Store, changes []ServiceChange, scope spec.Scope) error {
	if o.store.IsBelowLevel6() || before.Catalog.CountVolumes() == 0 {
		return nil
	}
	a := &volumeAdmission{objectRules: o, before: before, scope: scope}
	defer func() { o.scanCost += a.cost / admissionCostPerScanCost }()
	var transitions []serviceTransition
	var created []*store.Service
	for _, change := range changes {
		if change.IsRestore || !change.IsRemoval && !change.IsDeploy {
			// The command cannot state a key for this service.
			continue
		}
		t := serviceTransition{before.LookUpService(change.Name), o.store.LookUpService(change.Name)}
		transitions = append(transitions, t)
		isNew := t.next != nil && (t.previous == nil || t.previous.ID != t.next.ID)
		if change.IsDeploy && isNew && t.next.Config.Spec.GetTask().IsContainer() && !t.next.Config.Spec.GetJob() {
			created = append(created, t.next)
		}
	}
	err := cmp.Or(a.checkRemovedServices(transitions, created), a.checkExchanges(transitions), a.checkRotations(transitions))
	for index := 0; err == nil && index < len(created); index++ {
		err = a.checkPredecessors(created[index])
	}
	return err
}

// findAbandonedVolume returns the first volume with pattern if it has an instance, and no service mounts it after the command.
func (a *volumeAdmission) findAbandonedVolume(pattern string) *store.VolumeObject {
	a.cost += mountCheckCost
	v := a.store.Catalog.FindFirstVolume(pattern)
	if !a.store.Catalog.HasInstances(v) {
		return nil
	}
	for range a.store.ListUses(v, &a.cost) {
		return nil
	}
	return v
}

// hasMountAt reports whether s has any mount, disposable or not, at the clean path target.
func (a *volumeAdmission) hasMountAt(s *store.Service, target string) bool {
	mounts := s.Config.Spec.GetTask().GetContainer().GetMounts()
	a.cost += 1 + len(mounts)
	return slices.ContainsFunc(mounts, func(mount *api.Mount) bool { return path.Clean(mount.GetTarget()) == target })
}

const deletionAlternative = "delete the volume of each slot with 'quorate volume rm'"

func (a *volumeAdmission) rejectAbandonment(s *store.Service, pattern, target, owner, alternative string) error {
	return rejectService(s, "it has no mount at %s, where %s has left its data in volume %s; to keep the data, mount that path with 'volume: NAME' and that name; "+
		"to run without it, mount the path with the scope disposable, or first %s", spec.Quote(target), owner, a.nameVolume(pattern), alternative)
}

// checkPredecessors rejects the new service s if it would run without the data of an unused generated volume with which it has two of these
// in common: the name without the stack, the stack or the lack of one, the image's repository, and a new generated volume for the path.
func (a *volumeAdmission) checkPredecessors(s *store.Service) error {
	// This catalog also knows the services that the command removes.
	c := &a.store.Catalog
	for pattern, relation := range c.ListPredecessorPatterns(s.Config.Spec, a.scope.Prefix) {
		if v := a.findAbandonedVolume(pattern); v != nil && !a.hasMountAt(s, v.Definition.Origin) && a.scope.CoversVolume(pattern) {
			return a.rejectAbandonment(s, pattern, v.Definition.Origin, relation, deletionAlternative)
		}
		if err := a.charge(0); err != nil {
			return err
		}
	}
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		if b.Kind != api.VolumeKind_VOLUME_KIND_IMAGE_PATH || b.Mount.GetVolume() != "" || a.hadInstances(b.Pattern) {
			continue
		}
		for pattern, relation := range c.ListPredecessorPatternsAt(s.Config.Spec, b.Origin, a.scope.Prefix) {
			if a.findAbandonedVolume(pattern) != nil && a.scope.CoversVolume(pattern) {
				return a.rejectAmbiguousMount(s, b, pattern, relation)
			}
			if err := a.charge(0); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRemovedServices rejects a command that creates services, and removes one with a generated volume at a path that one of those does not mount.
func (a *volumeAdmission) checkRemovedServices(transitions []serviceTransition, created []*store.Service) error {
	for _, t := range transitions {
		if len(created) == 0 || t.previous == nil || t.next != nil {
			continue
		}
		for _, b := range t.previous.Config.Bindings {
			isAbandoned := b.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && a.findAbandonedVolume(b.Pattern) != nil
			for index := 0; isAbandoned && index < len(created); index++ {
				if !a.hasMountAt(created[index], b.Origin) {
					return a.rejectAbandonment(created[index], b.Pattern, b.Origin, "the removed service "+spec.Quote(t.previous.GetName()), "remove that service with 'quorate service rm'")
				}
			}
			if err := a.charge(1); err != nil {
				return err
			}
		}
	}
	return nil
}
