package store

import (
	"slices"
	"strings"
)

// The scheduler creates the copies of a replica after its command. This file counts those that it has yet to create.

const (
	// MaxCopiesPerReplica is the number of instances that one replica can mount.
	MaxCopiesPerReplica = maxMountCount
	// maxDemandReads is the number of reads after which CountMissingInstances takes the instances of further mounts for missing.
	maxDemandReads = 1 << 17
)

// HasLocalVolumes reports whether the current revision of s, which may be nil, mounts a volume that has copies.
func (s *Service) HasLocalVolumes() bool {
	return s != nil && slices.ContainsFunc(s.Config.Bindings, func(b Binding) bool { return !b.IsShared })
}

// mayLackInstances is false if each replica of s has a task of the current revision.
func (s *Service) mayLackInstances() bool {
	return s.HasLocalVolumes() && (s.IsGlobal() || s.Slots.Len() < int(s.Replicas) || s.UnsteadySlots.Len() > 0 || len(s.Config.Retained) > 0 || s.IsScheduled())
}

// CountMissingInstances returns the number of local instances that the replicas of the services in the scope of prefix mount, and
// that do not exist. readCount is the work of that.
func (st *Store) CountMissingInstances(prefix string) (count int64, readCount int) {
	// A global task's instance has the volume's ID and the worker's index plus 1, and any other its key and 0.
	missingKeys := map[[2]uint64]bool{}
	for name, index := range st.ServicesByName.Ascend(prefix) {
		if !strings.HasPrefix(name, prefix) {
			break
		}
		s := st.Services.Get(index)
		if readCount++; !s.mayLackInstances() || !st.GetScope(prefix).Covers(name) {
			continue
		}
		r := s.Config.ParsedRevision
		for position := range r.Bindings {
			b, instanceCount := &r.Bindings[position], min(int(s.Replicas), 1)
			if s.IsGlobal() {
				instanceCount = st.Workers.Len()
			} else if b.DependsOnSlot() {
				instanceCount = int(s.Replicas)
			}
			switch {
			case b.IsShared:
			case readCount+instanceCount*mountLookupReads > maxDemandReads:
				count += int64(instanceCount)
			default:
				readCount += instanceCount * mountLookupReads
				st.addMissingInstances(missingKeys, r, b, uint32(instanceCount))
			}
		}
	}
	return count + int64(len(missingKeys)), readCount
}

// addMissingInstances adds those of the mount b of r to missingKeys: on each admitted worker if r is global, or else in the slots up to lastSlot.
func (st *Store) addMissingInstances(missingKeys map[[2]uint64]bool, r *ParsedRevision, b *Binding, lastSlot uint32) {
	if !r.Template.Global {
		for slot := uint32(1); slot <= lastSlot; slot++ {
			if mount := st.ResolveMount(r, b, slot); mount.Instance == nil {
				missingKeys[[2]uint64{mount.Key}] = true
			}
		}
	} else if v := st.Catalog.FindVolume(b.GetVolumeName(1)); v != nil {
		for _, w := range st.Workers.Ascend(0) {
			if r.Placement.Admits(w.Terms) && st.Catalog.FindInstanceOn(v, w.StoreID) == nil {
				missingKeys[[2]uint64{uint64(v.Id), 1 + uint64(w.Index)}] = true
			}
		}
	}
}
