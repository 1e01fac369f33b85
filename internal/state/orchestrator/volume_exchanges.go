package orchestrator

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A generated volume stays with the name of its service, and an exchange of two names has the same operations as two updates in place.
// A command must therefore say which volume a service gets if only the names speak for the updates, or if a whole program changes its name.

// checkExchanges rejects a command that passes the program of one service to another, if both have a generated volume at one path.
func (a *volumeAdmission) checkExchanges(transitions []serviceTransition) error {
	if len(transitions) < 2 {
		return nil
	}
	departed, nextPrograms := map[string]*store.Service{}, make([]string, len(transitions))
	for index, t := range transitions {
		if previous, next := a.formatProgram(t.previous), a.formatProgram(t.next); previous != next {
			departed[previous], nextPrograms[index] = t.previous, next
		}
	}
	for index, t := range transitions {
		predecessor := departed[nextPrograms[index]]
		if nextPrograms[index] == "" || predecessor == nil {
			continue
		}
		if b, other := a.findContestedMount(t.next, listOriginVolumes(predecessor)); b != nil {
			return a.rejectExchange(t.next, b, other, "service "+spec.Quote(predecessor.GetName()), "this image, command and environment")
		}
	}
	return a.charge(0)
}

// formatProgram returns the image without its tag, the command and the environment of s, or "" if s is nil or has no volume.
func (a *volumeAdmission) formatProgram(s *store.Service) string {
	if s == nil || len(s.Config.Bindings) == 0 {
		return ""
	}
	task := s.Config.Spec.GetTask()
	program := api.Encode(&api.TaskSpec{Image: task.GetRepository(), Command: task.GetCommand(), Env: task.GetEnv()})
	a.cost += mountCheckCost + len(program)>>6
	return string(program)
}

// originVolume is a volume whose name follows from that of its service, with the VOLUME path or the unexpanded name that it comes from.
type originVolume struct{ origin, pattern string }

func listOriginVolumes(s *store.Service) (volumes []originVolume) {
	for _, b := range s.Config.Bindings {
		if b.Origin != "" {
			volumes = append(volumes, originVolume{b.Origin, b.Pattern})
		}
	}
	return volumes
}

// findContestedMount returns a mount of s that states no volume and could mean one of volumes, with the pattern of that, or nil.
func (a *volumeAdmission) findContestedMount(s *store.Service, volumes []originVolume) (_ *store.Binding, pattern string) {
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		for _, other := range volumes {
			if a.cost++; b.Origin == other.origin && b.Mount.GetVolume() == "" && b.Pattern != other.pattern && a.hadInstances(other.pattern) {
				return b, other.pattern
			}
		}
	}
	return nil, ""
}

// rejectExchange rejects the mount b of s, because predecessor has used the volume with the pattern other, and with it passedSettings.
func (a *volumeAdmission) rejectExchange(s *store.Service, b *store.Binding, other, predecessor, passedSettings string) error {
	return rejectService(s, "the mount at %s could mean volume %s, which %s has used with %s; "+
		"state 'volume: NAME' in the mount, with %s for this service's own volume, or with the other name if this is that service under a new name",
		spec.Quote(b.Mount.GetTarget()), a.nameVolume(other), predecessor, passedSettings, spec.Quote(b.Pattern))
}

// volumeOwner is a service name with generated volumes, and its settings before and after a command.
type volumeOwner struct {
	// description names the service that has had the previous settings, and shortName is the name without its stack.
	description, shortName string
	volumes                []originVolume
	previous               settingList
	// service is nil, and next is empty, if the name belongs to a removed service that the command does not create again.
	service     *store.Service
	next        specSettings
	changedKeys []uint32
	// isOnPath and isVisited are the state of the search for a cycle.
	isOnPath, isVisited bool
}

// checkRotations rejects a command in which services may exchange their names in a cycle, or in which a service that is created again
// may take the place of another removed one. mayContinue defines the steps of both.
func (a *volumeAdmission) checkRotations(transitions []serviceTransition) error {
	owners, err := a.listVolumeOwners(transitions)
	if err != nil || len(owners) < 2 {
		return err
	}
	previousOwners := map[settingHash][]*volumeOwner{}
	for _, owner := range owners {
		for _, key := range owner.changedKeys {
			hash := owner.previous.getSetting(key)
			previousOwners[hash] = append(previousOwners[hash], owner)
		}
		a.cost += 4 * len(owner.changedKeys)
	}
	for _, owner := range owners {
		if _, err := a.searchPredecessors(owner, previousOwners); err != nil {
			return err
		}
	}
	return a.charge(0)
}

// listVolumeOwners returns the owners whose settings the command changes, and the removed ones whose place those may take.
func (a *volumeAdmission) listVolumeOwners(transitions []serviceTransition) (owners []*volumeOwner, _ error) {
	isScanned := map[[2]string]bool{}
	for _, t := range transitions {
		if t.next == nil || len(listOriginVolumes(t.next)) == 0 || t.previous != nil && (len(transitions) < 2 || t.previous.Config.Spec == t.next.Config.Spec) {
			continue
		}
		owner := a.makeVolumeOwner(t)
		if err := a.charge(len(t.next.Config.Bindings)); err != nil {
			return nil, err
		}
		if len(owner.changedKeys) == 0 {
			continue
		}
		owners = append(owners, owner)
		for _, own := range owner.volumes {
			stack := t.next.Config.Spec.GetStack()
			if t.previous != nil || isScanned[[2]string{stack, own.origin}] {
				continue
			}
			isScanned[[2]string{stack, own.origin}] = true
			for pattern := range a.before.Catalog.ListRemovedPatternsOfStack(stack, own.origin, a.scope.Prefix) {
				if v := a.findAbandonedVolume(pattern); v != nil && a.scope.CoversVolume(pattern) {
					removed := &volumeOwner{description: "a removed service", shortName: store.GetShortServiceName(v.Definition), previous: v.LastSettings}
					removed.volumes, removed.changedKeys = []originVolume{{own.origin, pattern}}, removed.previous.listDifferentKeys(nil)
					owners, a.cost = append(owners, removed), a.cost+len(v.LastSettings)
				}
				if err := a.charge(0); err != nil {
					return nil, err
				}
			}
		}
	}
	return owners, nil
}

// makeVolumeOwner returns the owner for t, whose next service exists. It has no changedKeys if its name has had no known settings.
func (a *volumeAdmission) makeVolumeOwner(t serviceTransition) *volumeOwner {
	listChargedSettings := func(s *store.Service) specSettings {
		settings, cost := listSettings(s.Config.Spec)
		a.cost += cost
		return settings
	}
	name := t.next.GetName()
	owner := &volumeOwner{description: "service " + spec.Quote(name), shortName: store.TrimStack(name, t.next.Config.Spec.GetStack()), service: t.next}
	if t.previous != nil {
		owner.volumes, owner.previous = listOriginVolumes(t.previous), listChargedSettings(t.previous).hashes
	} else {
		owner.description, owner.volumes = "the removed "+owner.description, listOriginVolumes(t.next)
		for _, own := range owner.volumes {
			if a.hadInstances(own.pattern) && len(owner.previous) == 0 {
				owner.previous = a.before.Catalog.FindFirstVolume(own.pattern).LastSettings
			}
		}
	}
	if len(owner.previous) > 0 {
		owner.next = listChargedSettings(t.next)
		owner.changedKeys = owner.previous.listDifferentKeys(owner.next.hashes)
	}
	return owner
}

// searchPredecessors follows, depth first, the owners that owner may continue. If that leads back to an owner on the current path, it
// returns that one, and the call for that owner returns the rejection.
func (a *volumeAdmission) searchPredecessors(owner *volumeOwner, previousOwners map[settingHash][]*volumeOwner) (cycleStart *volumeOwner, _ error) {
	if owner.isOnPath {
		return owner, nil
	}
	if owner.isVisited || owner.service == nil {
		return nil, nil
	}
	owner.isOnPath, owner.isVisited = true, true
	defer func() { owner.isOnPath = false }()
	for _, key := range owner.changedKeys {
		for _, predecessor := range previousOwners[owner.next.hashes.getSetting(key)] {
			if err := a.charge(1); err != nil {
				return nil, err
			}
			isFinished := predecessor.isVisited && !predecessor.isOnPath
			if isFinished || predecessor.service == nil && a.before.FindService(owner.service.ID) != nil {
				continue
			}
			b, other := a.findContestedMount(owner.service, predecessor.volumes)
			if b == nil || !a.mayContinue(owner, predecessor) {
				continue
			}
			start, err := a.searchPredecessors(predecessor, previousOwners)
			if start == owner || predecessor.service == nil {
				return nil, a.rejectExchange(owner.service, b, other, predecessor.description, "this image or other settings that the command passes to this service")
			}
			if start != nil || err != nil {
				return start, err
			}
		}
	}
	return nil, nil
}

// mayContinue reports whether owner, which takes a setting that predecessor gives up, may be that service under a new name. It is not if they
// differ in a setting before and after the command, and one of them keeps it. A value that contains either name does not count, because a
// rename would change it too.
func (a *volumeAdmission) mayContinue(owner, predecessor *volumeOwner) bool {
	a.cost += (len(owner.previous) + len(predecessor.previous)) / 4
	hasName := func(text string) bool {
		a.cost += 2 + len(text)>>6
		return strings.Contains(text, owner.shortName) || strings.Contains(text, predecessor.shortName)
	}
	return !slices.ContainsFunc(owner.previous.listDifferentKeys(predecessor.previous), func(key uint32) bool {
		own, other := owner.next.hashes.getSetting(key), predecessor.next.hashes.getSetting(key)
		isKept := own == owner.previous.getSetting(key)
		if predecessor.service != nil {
			isKept = own != other && (isKept || other == predecessor.previous.getSetting(key))
		}
		return isKept && !hasName(owner.next.getText(key)) && !hasName(predecessor.next.getText(key))
	})
}
