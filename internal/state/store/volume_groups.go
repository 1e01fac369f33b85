package store

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// VolumeGroup is a set of local instances that must be on one store, because replicas mount them together, with those replicas.
// It is computed, and never stored. This is rule 5 of docs/internals/volume-objects.md.
type VolumeGroup struct {
	Instances []GroupInstance
	Members   []GroupMember
	// StoppedMembers has one replica of each service that would mount an instance after a scale-up. Only FindMovedGroupOf sets it.
	StoppedMembers []GroupMember
	// IsTooLarge is set if the search has ended at MaxGroupInstances, at more members than MaxWorkerTasks, or at maxGroupReads.
	IsTooLarge bool
	// ReadCount is the work of the search.
	ReadCount int

	store *Store
	// omitsEarlierRevisions is set if only the first member may have one.
	omitsEarlierRevisions  bool
	includesStoppedMembers bool
	// isMember and instanceIndexes are nil while their lists have at most maxUnindexedEntries.
	isMember        map[GroupMember]bool
	instanceIndexes map[uint64]int
}

const (
	// maxGroupReads bounds the mounts that the search of one group reads.
	maxGroupReads       = 1 << 17
	maxUnindexedEntries = 8
	// mountLookupReads is what the lookup of a volume and its instance adds to ReadCount.
	mountLookupReads = 4
)

// GroupInstance is an instance of a group.
type GroupInstance struct {
	Key    uint64
	Volume *VolumeObject
	// Record and Copy are nil if the instance does not exist yet.
	Record *statepb.InstanceRecord
	Copy   *VolumeCopy
	// SharesCopies is set if Binding.SharesCopies holds for one of its mounts.
	SharesCopies bool
}

// GroupMember is one revision of the replicas that mount instances of a group.
type GroupMember struct {
	Service  *Service
	Revision *ParsedRevision
	// Slot is 0 for all replicas of the service.
	Slot uint32
}

// FindGroup returns the group of the local instances that r mounts in the slot with number of the replicated service s.
// That replica is the first member. Earlier revisions that would join instances of two stores cannot run, and are left out.
func (st *Store) FindGroup(s *Service, r *ParsedRevision, number uint32) *VolumeGroup {
	g := &VolumeGroup{store: st}
	g.addMember(GroupMember{s, r, number})
	g.expand()
	if _, other := g.FindAnchors(); other != nil {
		g = &VolumeGroup{store: st, ReadCount: g.ReadCount, omitsEarlierRevisions: true}
		g.addMember(GroupMember{s, r, number})
		g.expand()
	}
	return g
}

// FindGroupOf returns the group of the existing local instance with key, which is its first instance.
func (st *Store) FindGroupOf(key uint64) *VolumeGroup {
	g := &VolumeGroup{store: st}
	g.addInstance(st.Catalog.GetVolume(GetVolumeID(key)), key, false)
	g.expand()
	return g
}

// expand adds the replicas that mount each instance, and with them their other instances.
func (g *VolumeGroup) expand() {
	for index := 0; index < len(g.Instances) && !g.IsTooLarge; index++ {
		number := GetInstanceNumber(g.Instances[index].Key)
		for use := range g.store.ListUses(g.Instances[index].Volume, &g.ReadCount) {
			slot := use.Slot
			if slot == 0 && use.Binding.Instance == 0 {
				slot = number
			}
			isMounted := number != 0 && !use.Service.IsGlobal() && use.Binding.GetInstanceNumber(slot) == number
			if isMounted && use.Service.Replicas >= max(slot, 1) && (use.IsCurrent() || !g.omitsEarlierRevisions) {
				g.addReplicas(GroupMember{use.Service, use.Revision, slot})
			}
			if isMounted && g.includesStoppedMembers && use.IsCurrent() {
				g.addStoppedReplicas(GroupMember{use.Service, use.Revision, slot})
			}
		}
		g.IsTooLarge = g.IsTooLarge || g.ReadCount > maxGroupReads
	}
}

// addReplicas adds member or, if it stands for replicas that mount different instances, each of those. An earlier revision counts
// only in the slots that have it, and only if its instances exist: otherwise it has never run there.
func (g *VolumeGroup) addReplicas(member GroupMember) {
	s, r := member.Service, member.Revision
	if member.Slot == 0 && slices.ContainsFunc(r.Bindings, func(b Binding) bool { return !b.IsShared && b.DependsOnSlot() }) {
		for slot := uint32(1); slot <= min(s.Replicas, MaxGroupInstances+1) && !g.IsTooLarge; slot++ {
			g.addReplicas(GroupMember{s, r, slot})
		}
		return
	}
	g.ReadCount++
	if r != s.Config.ParsedRevision {
		if sl := s.GetSlot(member.Slot); g.HasMember(member) || member.Slot != 0 && (sl == nil || s.GetSlotRevision(sl) != r) {
			return
		}
		for index := range r.Bindings {
			if g.ReadCount += mountLookupReads; g.store.ResolveMount(r, &r.Bindings[index], max(member.Slot, 1)).Instance == nil {
				return
			}
		}
	}
	g.addMember(member)
}

// HasMember reports whether g.Members includes member.
func (g *VolumeGroup) HasMember(member GroupMember) bool {
	return g.isMember[member] || g.isMember == nil && slices.Contains(g.Members, member)
}

func (g *VolumeGroup) addMember(member GroupMember) {
	if g.HasMember(member) {
		return
	}
	if g.IsTooLarge = g.IsTooLarge || g.ReadCount > maxGroupReads || len(g.Members) == MaxWorkerTasks; g.IsTooLarge {
		return
	}
	if g.Members = append(g.Members, member); len(g.Members) > maxUnindexedEntries {
		if g.isMember == nil {
			g.isMember = map[GroupMember]bool{}
		}
		for _, added := range g.Members[len(g.isMember):] {
			g.isMember[added] = true
		}
	}
	for index := range member.Revision.Bindings {
		b := &member.Revision.Bindings[index]
		if g.ReadCount += mountLookupReads; b.IsShared {
			continue
		}
		if v := g.store.Catalog.FindVolume(b.GetVolumeName(member.Slot)); v != nil {
			g.addInstance(v, MakeInstanceKey(v.Id, b.GetInstanceNumber(member.Slot)), b.SharesCopies())
		}
	}
}

func (g *VolumeGroup) addInstance(v *VolumeObject, key uint64, sharesCopies bool) {
	if index := g.findInstance(key); index >= 0 {
		g.Instances[index].SharesCopies = g.Instances[index].SharesCopies || sharesCopies
		return
	}
	if len(g.Instances) == MaxGroupInstances {
		g.IsTooLarge = true
		return
	}
	added := GroupInstance{Key: key, Volume: v, Record: g.store.Catalog.GetInstance(key), SharesCopies: sharesCopies}
	if added.Record != nil {
		added.Copy = g.store.Catalog.GetCopy(added.Record.CopyId)
	}
	if g.Instances = append(g.Instances, added); len(g.Instances) > maxUnindexedEntries {
		if g.instanceIndexes == nil {
			g.instanceIndexes = map[uint64]int{}
		}
		for index := len(g.instanceIndexes); index < len(g.Instances); index++ {
			g.instanceIndexes[g.Instances[index].Key] = index
		}
	}
}

func (g *VolumeGroup) findInstance(key uint64) int {
	if index, found := g.instanceIndexes[key]; found {
		return index
	} else if g.instanceIndexes != nil {
		return -1
	}
	return slices.IndexFunc(g.Instances, func(instance GroupInstance) bool { return instance.Key == key })
}

// Includes reports whether instance belongs to g.
func (g *VolumeGroup) Includes(instance *statepb.InstanceRecord) bool {
	return g.findInstance(instance.Key) >= 0
}

// FindAnchors returns the first instance of g that has a copy, and one whose copy is on another store. Either may be nil.
// Both are nil if a creation has failed and no instance can have data, so that the group may be placed again.
func (g *VolumeGroup) FindAnchors() (first, other *GroupInstance) {
	hasFailure, mayHaveData := false, false
	for index := range g.Instances {
		instance := &g.Instances[index]
		if instance.Copy == nil {
			continue
		}
		hasFailure = hasFailure || HasFailedCreation(instance.Record)
		// The store of a move was the operator's choice.
		mayHaveData = mayHaveData || !IsCreating(instance.Record) || instance.Copy.Order.GetMayAdopt() || len(instance.Record.OtherCopyIds) > 0
		if first == nil {
			first = instance
		} else if other == nil && instance.Copy.StoreId != first.Copy.StoreId {
			other = instance
		}
	}
	if hasFailure && !mayHaveData {
		return nil, nil
	}
	return first, other
}

// FindSourceClash returns two instances of g that cannot be on one store, because they have the same source and one of them
// needs a copy of its own there. needsCopy selects the instances that get a copy. Both results are nil if there are none.
// With isMove, instances that name one copy get one new copy.
func (g *VolumeGroup) FindSourceClash(needsCopy func(*GroupInstance) bool, isMove bool) (first, second *GroupInstance) {
	for index := range g.Instances {
		for otherIndex := range g.Instances {
			first, second = &g.Instances[index], &g.Instances[otherIndex]
			if index == otherIndex || first.Volume.SourceHash != second.Volume.SourceHash || !needsCopy(first) {
				continue
			}
			if isMove && first.Copy != nil && first.Copy == second.Copy && needsCopy(second) {
				continue
			}
			if first.Volume.Definition.Source == second.Volume.Definition.Source && (!first.SharesCopies || first.Volume.Id != second.Volume.Id) {
				return first, second
			}
		}
	}
	return nil, nil
}

// SharesUnusableCopy reports whether other names the copy of instance on the store of w, and cannot use it. A move of instance to
// w gives both the new copy.
func (instance *GroupInstance) SharesUnusableCopy(other *statepb.InstanceRecord, w *Worker) bool {
	return instance.Copy != nil && instance.Copy.StoreId == w.StoreID && other.CopyId == instance.Copy.Id && (IsLost(other) || HasFailedCreation(other))
}

// FindOccupant returns the key of an instance outside g that keeps instance from getting a copy on the store of w, or 0.
func (g *VolumeGroup) FindOccupant(instance *GroupInstance, w *Worker) (key uint64) {
	if instance.SharesCopies && g.store.Catalog.FindJoinableCopy(instance.Volume, w.StoreID) != nil {
		return 0
	}
	return g.store.FindOccupant(instance.Volume, w, func(other *statepb.InstanceRecord) bool {
		return g.Includes(other) || instance.SharesUnusableCopy(other, w)
	})
}
