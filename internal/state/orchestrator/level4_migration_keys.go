package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// The functions of this file add the keys with which the mounts of a service keep the directories that they had at feature level 4.

// mountKeys is what a mount states. The zero value is nothing.
type mountKeys struct {
	volume   string
	instance uint32
	mode     api.InstanceMode
}

// selectKeys states the first keys that fit in the mounts of s with the volume of the binding at position, and registers that volume.
func (m *migration) selectKeys(s *store.Service, position uint32) {
	b := &s.Config.Bindings[position]
	if slices.IndexFunc(s.Config.Bindings, func(other store.Binding) bool { return other.Pattern == b.Pattern }) == int(position) {
		copyIDs := m.listCopyIDs(s, b)
		candidates := m.listKeyCandidates(s, b, copyIDs)
		index := slices.IndexFunc(candidates[:len(candidates)-1], func(keys mountKeys) bool { return m.fitsKeys(s, b.Pattern, keys, copyIDs) })
		if keys := candidates[(index+len(candidates))%len(candidates)]; keys != (mountKeys{}) {
			s = m.stateKeys(s, selectPattern(b.Pattern, keys))
		}
	}
	if b = &s.Config.Bindings[position]; !b.IsPerSlot {
		m.registerUser(s, b, 1)
		m.stateAmbiguousInstances(m.store.Catalog.FindVolume(b.Pattern))
	}
}

// listCopyIDs returns the copy for each slot of the replicated service s from 1 on, or 0 for a slot without a directory.
func (m *migration) listCopyIDs(s *store.Service, b *store.Binding) (ids []uint64) {
	if s.IsGlobal() || (b.IsShared && !b.IsPerSlot) {
		return []uint64{0}
	}
	idsByWorker := map[string]uint64{}
	for number := uint32(1); ; number++ {
		d := m.findDirectory(s, b, number)
		if !d.exists() && number > max(s.Replicas, 1) && s.GetSlot(number) == nil {
			return ids
		}
		id, isKnown := idsByWorker[string(d.workerKey)]
		if d.exists() && (!isKnown || b.IsPerSlot) {
			id = d.getCopyID(b.GetSource(number))
			idsByWorker[string(d.workerKey)] = id
		}
		ids = append(ids, id)
	}
}

// listKeyCandidates returns the keys for b in the order of preference. The last ones give s a volume of its own, and always fit.
func (m *migration) listKeyCandidates(s *store.Service, b *store.Binding, copyIDs []uint64) []mountKeys {
	own := mountKeys{volume: b.Pattern + "@" + s.GetName()}
	if s.IsGlobal() || b.IsShared || b.IsPerSlot {
		return []mountKeys{{}, own}
	}
	ids := slices.DeleteFunc(slices.Sorted(slices.Values(copyIDs)), func(id uint64) bool { return id == 0 })
	slotCount := len(ids)
	ids = slices.Compact(ids)
	isWriter := slices.ContainsFunc(s.Config.Bindings, func(other store.Binding) bool { return other.Pattern == b.Pattern && other.Instance == 0 })
	if own.mode = api.InstanceMode_INSTANCE_MODE_SLOT; len(ids) < slotCount {
		own.mode = api.InstanceMode_INSTANCE_MODE_WORKER
	}
	// Replicas that share a directory can add further ones only with "instance: worker".
	candidates := []mountKeys{{}, {mode: own.mode}}
	// One instance for all slots would draw a slot without a directory to the worker of another, which its other volumes forbid.
	separatesSlots := slices.ContainsFunc(s.Config.Bindings, func(other store.Binding) bool { return !other.IsShared && other.Instance == 0 })
	if isWriter && len(ids) < slotCount || !isWriter && separatesSlots && len(copyIDs) > 1 && slotCount < len(copyIDs) {
		candidates = candidates[1:]
	}
	if len(ids) == 1 && m.store.Catalog.GetCopy(ids[0]) != nil {
		candidates = slices.Insert(candidates, 1, m.listJoiningKeys(b, m.store.Catalog.GetCopy(ids[0]))...)
	}
	return append(candidates, mountKeys{volume: own.volume, mode: candidates[0].mode}, own)
}

// listJoiningKeys returns the keys that select an instance that names joined: one of the default volume of b, or else of a volume
// that the raise has split from it.
func (m *migration) listJoiningKeys(b *store.Binding, joined *store.VolumeCopy) (candidates []mountKeys) {
	for instance := range m.store.Catalog.ListNamingInstances(joined) {
		m.cost++
		name, number := m.store.Catalog.GetVolume(store.GetVolumeID(instance.Key)).GetName(), store.GetInstanceNumber(instance.Key)
		switch {
		case number == 0:
		case name == b.Pattern:
			return []mountKeys{{instance: number}}
		case candidates == nil && len(name) > len(b.Pattern) && name[:len(b.Pattern)+1] == b.Pattern+"@":
			candidates = []mountKeys{{volume: name, instance: number}}
		}
	}
	return candidates
}

// fitsKeys reports whether, with keys in the mounts of s that have pattern, each slot resolves to the copy that copyIDs has for it.
func (m *migration) fitsKeys(s *store.Service, pattern string, keys mountKeys, copyIDs []uint64) bool {
	plannedIDs := map[uint32]uint64{}
	hasDirectory := slices.ContainsFunc(copyIDs, func(id uint64) bool { return id != 0 })
	for index, b := range store.ListBindings(addKeys(s.Config.Spec, selectPattern(pattern, keys))) {
		if s.Config.Bindings[index].Pattern != pattern {
			continue
		}
		var v *store.VolumeObject
		for position, id := range copyIDs {
			slot := uint32(position + 1)
			if m.cost++; slot == 1 || b.IsPerSlot {
				if v = m.store.Catalog.FindVolume(b.GetVolumeName(slot)); v != nil && !m.mayJoin(s, &b, slot, v, hasDirectory) {
					return false
				}
			}
			number := b.GetInstanceNumber(slot)
			var existingID uint64
			if v != nil {
				existingID = m.store.Catalog.GetInstance(store.MakeInstanceKey(v.Id, number)).GetCopyId()
			}
			if id != 0 && cmp.Or(existingID, plannedIDs[number], id) != id {
				return false
			}
			if id != 0 && !b.IsPerSlot {
				plannedIDs[number] = id
			}
		}
	}
	return true
}

// mayJoin reports whether b may mount the existing volume v in slot. hasDirectory is set if a slot of s has a directory for b.
func (m *migration) mayJoin(s *store.Service, b *store.Binding, slot uint32, v *store.VolumeObject, hasDirectory bool) bool {
	// Feature level 4 does not draw a pending writer to the directory of an unrelated one.
	isStranger := b.IsWriter && !b.IsShared && !hasDirectory && s.Replicas > 0 && !v.HasWriter(s.ID) && !m.isCreatedWithWriters(s, v)
	isFull := len(v.Users) >= store.MaxVolumeServices
	return !isStranger && !isFull && v.Definition.Source == b.GetSource(slot) && b.DescribeDifference(v.Definition, slot) == ""
}

// stateAmbiguousInstances states the instances that apply to the mounts of v, if rule 2 would reject a command without them.
func (m *migration) stateAmbiguousInstances(v *store.VolumeObject) {
	var uses []store.VolumeUse
	for use := range m.store.ListUses(v, &m.cost) {
		if use.IsCurrent() && !use.Service.IsGlobal() && !use.Binding.IsShared && !use.Binding.IsPerSlot {
			uses = append(uses, use)
		}
	}
	if checkUnstatedInstances(v, uses) == nil {
		return
	}
	for _, use := range uses {
		if !use.Binding.Mount.StatesInstance() {
			m.stateKeys(m.store.FindService(use.Service.ID), func(b *store.Binding) (mountKeys, bool) {
				keys := mountKeys{volume: b.Mount.GetVolume(), instance: b.Instance}
				if b.Instance == 0 {
					keys.mode = api.InstanceMode_INSTANCE_MODE_SLOT
				}
				return keys, b.Pattern == v.GetName() && !b.Mount.StatesInstance()
			})
		}
	}
}

// keySelector returns the keys for the mount of b, and whether that gets any.
type keySelector func(b *store.Binding) (keys mountKeys, isSelected bool)

func selectPattern(pattern string, keys mountKeys) keySelector {
	return func(b *store.Binding) (mountKeys, bool) { return keys, b.Pattern == pattern }
}

// addKeys returns a copy of service whose mounts have the keys of selectKeys.
func addKeys(service *api.ServiceSpec, selectKeys keySelector) *api.ServiceSpec {
	next := service.CloneVT()
	for _, b := range store.ListBindings(service) {
		if keys, isSelected := selectKeys(&b); isSelected {
			mount := next.Task.Container.Mounts[b.Index]
			mount.Volume, mount.Instance, mount.InstanceMode = keys.volume, keys.instance, keys.mode
		}
	}
	return next
}

// stateKeys adds keys to every revision of s, so that a rollback keeps them. That replaces no task. It returns the writable copy of s.
func (m *migration) stateKeys(s *store.Service, selectKeys keySelector) *store.Service {
	record := store.MakeHistoryRecord(s).CloneVT()
	for _, revision := range slices.Concat(record.Revisions, record.Retained, []*api.Revision{record.Fallback}) {
		if revision != nil {
			revision.Spec = addKeys(revision.Spec, selectKeys)
			m.cost += measureRevisionCost(revision.Spec) * store.RowsPerScanCost
		}
	}
	s = m.store.EditService(s.GetIndex())
	m.store.SetConfig(s, store.ParseConfig(s.ID, record))
	m.revisions.incrementVersion(s)
	m.store.Queues.Enqueue(s)
	return s
}
