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

// MayAbandonVolumes reports whether service is new, and an earlier one with its name or its image's repository has left generated volumes.
func (o *Orchestrator) MayAbandonVolumes(service *api.ServiceSpec) bool {
	if o.store.IsBelowLevel6() || service == nil || o.store.LookUpService(service.GetName()) != nil {
		return false
	}
	for range o.store.Catalog.ListGeneratedPatterns(service, false) {
		return true
	}
	for range o.store.Catalog.ListPatternsOfRepository(service) {
		return true
	}
	return false
}

// recordRepository stores the repository and the program hash of the removed service s in the first of each of its generated volumes.
func (o objectRules) recordRepository(s *store.Service) {
	if o.store.IsBelowLevel6() {
		return
	}
	var programHash []byte
	for _, b := range s.Config.Bindings {
		v := o.store.Catalog.FindFirstVolume(b.Pattern)
		if v != nil && v.Definition.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && b.IsWriter {
			if programHash == nil {
				programHash = hashProgram(encodeProgram(s))
			}
			next := v.CloneRecord()
			next.LastProgramHash = programHash
			next.LastRepository, next.LastStack = s.Config.Spec.GetTask().GetRepository(), s.Config.Spec.GetStack()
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
	for _, s := range created {
		if err := a.checkNamesakes(s); err != nil {
			return err
		}
	}
	err := cmp.Or(a.checkRemovedServices(transitions, created), a.checkExchanges(transitions), a.checkRecreatedServices(created))
	for index := 0; err == nil && index < len(created); index++ {
		err = a.checkRepository(created[index])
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

// checkNamesakes compares the new service s with the volumes that removed services with its name have left, also in other stacks.
func (a *volumeAdmission) checkNamesakes(s *store.Service) error {
	for pattern := range a.before.Catalog.ListGeneratedPatterns(s.Config.Spec, false) {
		if v := a.findAbandonedVolume(pattern); v != nil && !a.hasMountAt(s, v.Definition.Origin) {
			return a.rejectAbandonment(s, pattern, v.Definition.Origin, "an earlier service with its name", deletionAlternative)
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
		for pattern := range a.before.Catalog.ListGeneratedPatterns(s.Config.Spec, true) {
			if v := a.findAbandonedVolume(pattern); v != nil && v.Definition.Origin == b.Origin && a.scope.CoversVolume(pattern) {
				return a.rejectAmbiguousMount(s, b, pattern, "a service with this name has left in another stack")
			}
			if err := a.charge(0); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRepository compares the new service s with the volumes that removed services with its image's repository have left in its stack.
func (a *volumeAdmission) checkRepository(s *store.Service) error {
	for pattern := range a.before.Catalog.ListPatternsOfRepository(s.Config.Spec) {
		if v := a.findAbandonedVolume(pattern); v != nil && !a.hasMountAt(s, v.Definition.Origin) && a.scope.CoversVolume(pattern) {
			return a.rejectAbandonment(s, pattern, v.Definition.Origin, "a removed service with its image's repository", deletionAlternative)
		}
		if err := a.charge(0); err != nil {
			return err
		}
	}
	return nil
}

// checkRemovedServices rejects a command that creates services, and removes one with a generated volume at a path that none of those mounts.
func (a *volumeAdmission) checkRemovedServices(transitions []serviceTransition, created []*store.Service) error {
	for _, t := range transitions {
		if len(created) == 0 || t.previous == nil || t.next != nil {
			continue
		}
		for _, b := range t.previous.Config.Bindings {
			isAbandoned := b.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && a.findAbandonedVolume(b.Pattern) != nil
			if isAbandoned && !slices.ContainsFunc(created, func(s *store.Service) bool { return a.hasMountAt(s, b.Origin) }) {
				return a.rejectAbandonment(created[0], b.Pattern, b.Origin, "the removed service "+spec.Quote(t.previous.GetName()), "remove that service with 'quorate service rm'")
			}
			if err := a.charge(1); err != nil {
				return err
			}
		}
	}
	return nil
}
