package orchestrator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A claim has only a hash of its volume's name. The claims of removed services and of dropped mounts are therefore converted
// when a spec names their volume: during the raise, or by the first command that mounts it.

// convertUnusedClaims converts the claims on the local volume that b, a mount of s, names in slot. It reports whether it has added a directory.
func (m *migration) convertUnusedClaims(s *store.Service, b *store.Binding, slot uint32) bool {
	if m.cost++; b.IsShared {
		return false
	}
	definition := b.MakeDefinition(slot)
	belongsToVolume := func(*store.Claim) bool { return true }
	if b.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH {
		stack, isDefaultName := strings.CutSuffix(definition.Name, ":"+definition.Source)
		if !isDefaultName {
			return false
		}
		// The name of a service starts with that of its stack. ":PATH" stands for all stacks.
		belongsToVolume = func(c *store.Claim) bool {
			name := c.Owner.ServiceName
			return stack == "" || name == stack || strings.HasPrefix(name, stack+"_") || (name == s.GetName() && stack == b.Stack)
		}
	} else {
		definition.Source = definition.Name
	}
	claims := m.store.ListClaims(store.GetLevel4VolumeID(definition.Source))
	if m.cost += len(claims); len(claims) == 0 {
		return false
	}
	if v := m.store.Catalog.FindVolume(definition.Name); v != nil && (v.Definition.IsShared || v.Definition.Source != definition.Source) {
		return false
	}
	claims = slices.DeleteFunc(claims, func(c *store.Claim) bool { return !belongsToVolume(c) })
	written := slices.DeleteFunc(slices.Clone(claims), func(c *store.Claim) bool { return !m.mayHaveData(c) })
	if len(written) > 0 {
		m.addUnusedDirectories(m.ensureVolume(definition), written)
	}
	for _, c := range written {
		m.convertFence(m.store.Catalog.FindVolume(definition.Name), b, c)
	}
	for _, c := range claims {
		m.cost += claimConversionCost
		m.store.DeleteClaim(c)
	}
	return len(written) > 0
}

func (m *migration) mayHaveData(c *store.Claim) bool { return c.IsWriter && m.namesDirectory(c) }

// addUnusedDirectories gives the directory of each of claims an instance of v. That has the number of the claim's slot if the claim is
// current, no other directory has the number, and no lower number is missing. Otherwise it is unnumbered.
func (m *migration) addUnusedDirectories(v *store.VolumeObject, claims []*store.Claim) {
	getNumber := func(c *store.Claim) uint32 {
		if len(c.PatternHash) > 0 {
			return 1
		}
		return c.Slot
	}
	getDirectory := func(c *store.Claim) level4Directory {
		return level4Directory{workerKey: c.WorkerKey, workerName: c.WorkerName, volume: c.Volume}
	}
	current := slices.DeleteFunc(slices.Clone(claims), func(c *store.Claim) bool { return c.Owner.IsGlobal || !c.IsCurrent() })
	workerKeys, isContended := map[uint32]string{}, map[uint32]bool{}
	for _, c := range current {
		number := getNumber(c)
		isContended[number] = isContended[number] || cmp.Or(workerKeys[number], string(c.WorkerKey)) != string(c.WorkerKey)
		workerKeys[number] = string(c.WorkerKey)
	}
	slices.SortStableFunc(current, func(a, b *store.Claim) int { return cmp.Compare(getNumber(a), getNumber(b)) })
	for _, c := range current {
		if number := getNumber(c); !isContended[number] && m.followsInstance(v, number) {
			m.addInstance(store.MakeInstanceKey(v.Id, number), getDirectory(c))
		}
	}
	for _, c := range claims {
		// The service that has taken a directory over may have a volume of its own.
		if d := getDirectory(c); c.IsCurrent() || m.store.Catalog.GetCopy(d.getCopyID(v.Definition.Source)) == nil {
			m.addUnnumberedInstance(v, d)
		}
	}
	for _, c := range claims {
		m.loseOccupiedDirectory(v, getDirectory(c))
	}
}

// loseOccupiedDirectory makes the instances of v in d lost, if a volume with another name has got that source there since the raise.
func (m *migration) loseOccupiedDirectory(v *store.VolumeObject, d level4Directory) {
	catalog := &m.store.Catalog
	converted := catalog.GetCopy(d.getCopyID(v.Definition.Source))
	if converted == nil {
		return
	}
	for other := range catalog.ListCopiesOn(v, converted.StoreId) {
		if key, _ := other.InstanceKeys.Min(); other.Id != converted.Id && key != 0 && !other.IsForeign && store.GetVolumeID(key) != v.Id {
			m.rewriteNamingInstances(converted, func(instance *statepb.InstanceRecord) bool {
				instance.State = api.InstanceState_INSTANCE_STATE_LOST
				instance.Message = catalog.FormatInstanceName(key) + " has used its source on worker " + d.workerName + " since the raise to feature level 5"
				return store.GetVolumeID(instance.Key) == v.Id
			})
			return
		}
	}
}

// convertClaims is the first step of the admission of s. It converts the claims on the volumes that s gains.
func (a *volumeAdmission) convertClaims(s changedService) error {
	if a.store.CountClaims() == 0 {
		return nil
	}
	m := &migration{objectRules: a.objectRules}
	defer func() {
		m.orderMarkers()
		// The limit of the admission does not apply, because no smaller command could convert these claims.
		a.scanCost += m.cost / store.RowsPerScanCost
	}()
	if !s.keepsMounts() {
		a.store.ExpandLevel3Claims(s.Service)
	}
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		isGained := s.previous == nil || !slices.ContainsFunc(s.previous.Bindings, func(earlier store.Binding) bool { return earlier.Pattern == b.Pattern })
		first, last := uint32(1), uint32(store.CountIf(isGained))
		if b.IsPerSlot {
			first, last = s.firstSlot, s.Replicas
		}
		for slot := first; slot <= last; slot++ {
			a.hasConvertedClaims = m.convertUnusedClaims(s.Service, b, slot) || a.hasConvertedClaims
			if err := a.charge(1); err != nil {
				return err
			}
		}
		if isGained {
			if err := m.checkUnusedHostPath(s.Service, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkUnusedHostPath is rule 3 for the host paths that services of other stacks have written before the raise.
func (m *migration) checkUnusedHostPath(s *store.Service, b *store.Binding) error {
	if b.Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH || b.IsShared || b.Mount.GetVolume() != "" || m.store.Catalog.FindVolume(b.Pattern) != nil {
		return nil
	}
	claims := m.store.ListClaims(store.GetLevel4VolumeID(b.GetSource(1)))
	if m.cost += len(claims); !slices.ContainsFunc(claims, m.mayHaveData) {
		return nil
	}
	return rejectService(s, "the mount at %s could mean the data that another stack has left at that host path before feature level 5; "+
		"state 'volume: NAME' in the mount, with %s to keep the data, or with %s", spec.Quote(b.Mount.GetTarget()), spec.Quote(":"+b.GetSource(1)), spec.Quote(b.Pattern))
}

// explainConversion adds to the rejection err, which may be nil, how to see the instances that the command has converted, because
// the rejection discards them.
func (a *volumeAdmission) explainConversion(err error) error {
	if err == nil || !a.hasConvertedClaims {
		return err
	}
	return fmt.Errorf("%w; a volume that was unused at the raise to feature level 5 exists only once a command that mounts it applies, so first deploy with 0 replicas", err)
}
