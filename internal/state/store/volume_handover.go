package store

import (
	"cmp"
	"encoding/hex"
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file finds the tasks for whose exit a new writer waits, which is rule 7 of docs/internals/volume-objects.md.

// mountClass is part of a key of volumeCatalog.sharedMounts.
type mountClass uint8

const (
	classReader mountClass = iota
	classExemptWriter
	classWriter
	mountClassBits = 2
)

// makeSharedMountKey returns a key of volumeCatalog.sharedMounts.
func makeSharedMountKey(volumeID uint32, class mountClass, serviceIndex, slot uint32) uint64 {
	return ((uint64(volumeID)<<mountClassBits|uint64(class))<<ServiceIndexBits+uint64(serviceIndex))<<SlotNumberBits + uint64(slot)
}

func (c *volumeCatalog) indexSharedMounts(t *Task, isPresent bool) {
	if t == nil {
		return
	}
	for _, mount := range t.Volumes.ListMounts() {
		if mount.CopyId == 0 {
			class := (classWriter - mountClass(CountIf(mount.IsExempt))) * mountClass(CountIf(t.Writes(mount)))
			key := makeSharedMountKey(GetVolumeID(mount.InstanceKey), class, GetServiceIndex(t.Template.ServiceID), t.Slot)
			indexID(&c.sharedMounts, key, t.ID, isPresent)
		}
	}
}

// listSharedMounts iterates over the tasks under the keys from first to below end.
func (st *Store) listSharedMounts(first, end uint64) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		for key, ids := range st.Catalog.sharedMounts.Ascend(first) {
			for _, id := range ids {
				if key >= end || !yield(st.FindTask(id)) {
					return
				}
			}
		}
	}
}

// IsStopped reports whether s has 0 replicas, so that its tasks are being stopped. The active run of a scheduled job keeps its replicas.
func (st *Store) IsStopped(s *Service) bool {
	return !s.IsGlobal() && s.Replicas == 0 && (s.GetSlotTarget() == 0 || s.IsBetweenRuns() || st.IsBelowLevel6())
}

// HasLeftVolumeObject reports whether a task in slot of the service with serviceID may no longer write the instance with key: the
// service is removed, has 0 replicas, or is outside the writer set. That set does not apply if the task's mount isExempt, or if the
// current spec states "sharing: all" for that instance, because stating a key restarts nothing.
func (st *Store) HasLeftVolumeObject(serviceID, key uint64, slot uint32, isExempt bool) bool {
	s, v := st.FindService(serviceID), st.Catalog.GetVolume(GetVolumeID(key))
	switch {
	case v == nil || s == nil || s.Removed || st.IsStopped(s):
		return true
	case isExempt || v.HasWriter(serviceID):
		return false
	}
	return !slices.ContainsFunc(s.Config.Bindings, func(b Binding) bool {
		isSameInstance := s.IsGlobal() || b.GetInstanceNumber(slot) == GetInstanceNumber(key)
		return b.IsWritable && b.Mount.GetSharingAll() && isSameInstance && b.HasName(slot, v.GetName())
	})
}

// Conflict says why a task keeps another from starting.
type Conflict uint8

// The cases of rule 7.
const (
	// ConflictSameSlot is an earlier task of the same slot.
	ConflictSameSlot Conflict = iota
	// ConflictDeparture is a task for whose service HasLeftVolumeObject holds.
	ConflictDeparture
	// ConflictSibling is a task of the same service in another slot, on the same local instance.
	ConflictSibling
	// ConflictEarlierCopy is a stopping task that writes an earlier copy of the instance on another store.
	ConflictEarlierCopy
)

// maxListedConflicts is the number of tasks of other slots that ListConflicts yields for a copy, or for one service on a shared volume.
// The others follow as these exit.
const maxListedConflicts = 64

// ListConflicts iterates over the tasks that may be running, and may write what the writable binding b of r mounts in the slot with number.
// resolved is the result of ResolveMount, and has an instance. It adds the number of records that it has read to readCount.
func (st *Store) ListConflicts(r *ParsedRevision, b *Binding, number uint32, resolved ResolvedMount, readCount *int) iter.Seq2[*Task, Conflict] {
	return func(yield func(*Task, Conflict) bool) {
		if resolved.Copy == nil {
			st.listSharedConflicts(r.Template.ServiceID, number, resolved.Volume, readCount, yield)
			return
		}
		otherCount := 0
		for t, mount := range st.listMountsOnStore(resolved, readCount) {
			conflict, isOwnService := ConflictSameSlot, t.Template.ServiceID == r.Template.ServiceID
			switch {
			case t.Held || !t.Writes(mount):
				continue
			case isOwnService && t.Slot == number:
			case isOwnService && GetVolumeID(mount.InstanceKey) == resolved.Volume.Id:
				if mount.InstanceKey != resolved.Key {
					continue
				}
				if *readCount++; st.mayShareInstance(r, b, t, mount) {
					continue
				}
				conflict = ConflictSibling
			default:
				if *readCount++; !st.HasLeftVolumeObject(t.Template.ServiceID, mount.InstanceKey, t.Slot, mount.IsExempt) {
					continue
				}
				conflict = ConflictDeparture
			}
			if otherCount += CountIf(conflict != ConflictSameSlot); !yield(t, conflict) || otherCount == maxListedConflicts {
				return
			}
		}
		if MayReachDataOfOtherStores(b.Mount) {
			st.listEarlierCopyConflicts(resolved, readCount, yield)
		}
	}
}

// listEarlierCopyConflicts yields the first task that is a ConflictEarlierCopy for resolved.
func (st *Store) listEarlierCopyConflicts(resolved ResolvedMount, readCount *int, yield func(*Task, Conflict) bool) {
	for _, id := range resolved.Instance.OtherCopyIds {
		*readCount++
		earlier := st.Catalog.GetCopy(id)
		// A worker that has changed its store still has the tasks of the previous one.
		index, hasWorker := st.WorkersByKey.Get(string(st.Catalog.GetStore(earlier.StoreId).WorkerKey))
		if earlier.StoreId == resolved.Copy.StoreId || !hasWorker {
			continue
		}
		w := st.Workers.Get(index)
		*readCount += w.Tasks.Len() / RowsPerScanCost
		for t, mount := range w.ListMountsOf(id) {
			if t.IsStopping() && !t.Held && t.Writes(mount) {
				yield(t, ConflictEarlierCopy)
				return
			}
		}
	}
}

// listMountsOnStore iterates over the tasks that mount the copy of resolved, or an earlier copy of its instance on the same store.
// For a host path or an adopted volume, those copies are one directory.
func (st *Store) listMountsOnStore(resolved ResolvedMount, readCount *int) iter.Seq2[*Task, *statepb.TaskMountRecord] {
	return func(yield func(*Task, *statepb.TaskMountRecord) bool) {
		w := st.GetCopyWorker(resolved.Copy)
		if w == nil {
			return
		}
		for id := range ListCopyIDs(resolved.Instance) {
			if id != resolved.Copy.Id {
				if *readCount++; st.Catalog.GetCopy(id).StoreId != resolved.Copy.StoreId {
					continue
				}
			}
			*readCount += w.Tasks.Len() / RowsPerScanCost
			for t, mount := range w.ListMountsOf(id) {
				if !yield(t, mount) {
					return
				}
			}
		}
	}
}

// mayShareInstance reports whether t may write mount beside a task of r in another slot, whose binding b has the same instance.
// Both must be jobs or state the instance's number. For t, the current spec counts too, because stating a key restarts nothing.
func (st *Store) mayShareInstance(r *ParsedRevision, b *Binding, t *Task, mount *statepb.TaskMountRecord) bool {
	number, name := GetInstanceNumber(mount.InstanceKey), st.Catalog.GetVolume(GetVolumeID(mount.InstanceKey)).GetName()
	isShareable := func(revision *ParsedRevision, binding *Binding) bool {
		return revision.Spec.GetJob() || binding.Mount.GetInstance() == number
	}
	config := st.FindService(t.Template.ServiceID).Config
	if r == config.ParsedRevision && config.IsCurrent(t.Revision) && !st.HasOutdatedMounts(t, r) {
		// Rule 5 admits a spec that gives two slots one instance only if it states that.
		return true
	}
	for _, other := range [...]*ParsedRevision{config.ResolveRevision(t.Revision), config.ParsedRevision} {
		for index := range other.Bindings {
			if binding := &other.Bindings[index]; binding.IsWritable && isShareable(other, binding) && binding.HasName(t.Slot, name) {
				return isShareable(r, b)
			}
		}
	}
	return false
}

func (st *Store) listSharedConflicts(serviceID uint64, number uint32, v *VolumeObject, readCount *int, yield func(*Task, Conflict) bool) {
	for class := classExemptWriter; class <= classWriter; class++ {
		own := makeSharedMountKey(v.Id, class, GetServiceIndex(serviceID), number)
		for t := range st.listSharedMounts(own, own+1) {
			if !t.Held && !yield(t, ConflictSameSlot) {
				return
			}
		}
	}
	for first, end := makeSharedMountKey(v.Id, classExemptWriter, 0, 0), makeSharedMountKey(v.Id+1, classReader, 0, 0); ; {
		key, ids, found := st.Catalog.sharedMounts.Seek(first)
		if !found || key >= end {
			return
		}
		// The tasks of one service follow each other.
		first = (key>>SlotNumberBits + 1) << SlotNumberBits
		sample, listedCount, isExempt := st.FindTask(ids[0]), 0, key < makeSharedMountKey(v.Id, classWriter, 0, 0)
		if *readCount++; sample.Template.ServiceID == serviceID || !st.HasLeftVolumeObject(sample.Template.ServiceID, MakeInstanceKey(v.Id, 1), sample.Slot, isExempt) {
			continue
		}
		for t := range st.listSharedMounts(key, first) {
			if *readCount++; t.Held {
				continue
			}
			if listedCount++; !yield(t, ConflictDeparture) {
				return
			} else if listedCount == maxListedConflicts {
				break
			}
		}
	}
}

// CompareFencedWriters is the order of VolumeFenceRecord.writers.
func CompareFencedWriters(a, b *statepb.FencedWriter) int {
	return cmp.Or(cmp.Compare(a.VolumeId, b.VolumeId), cmp.Compare(a.ServiceId, b.ServiceId),
		cmp.Compare(CountIf(a.IsExempt), CountIf(b.IsExempt)), cmp.Compare(a.Slot, b.Slot))
}

// FindFence returns the fence of a removed worker that has a writer of the shared volume v, or nil. If serviceID is not 0, only the writers
// count for which the task in slot of that service waits. It adds the number of records that it has read to readCount.
func (st *Store) FindFence(v *VolumeObject, serviceID uint64, slot uint32, readCount *int) *statepb.VolumeFenceRecord {
	for _, fence := range st.Catalog.fences.All() {
		seek := func(first *statepb.FencedWriter) (index int, found bool) {
			*readCount++
			return slices.BinarySearchFunc(fence.Writers, first, CompareFencedWriters)
		}
		for _, isExempt := range [...]bool{false, true} {
			if _, found := seek(&statepb.FencedWriter{VolumeId: v.Id, ServiceId: serviceID, IsExempt: isExempt, Slot: slot}); found {
				return fence
			}
		}
		for index, _ := seek(&statepb.FencedWriter{VolumeId: v.Id}); index < len(fence.Writers) && fence.Writers[index].VolumeId == v.Id; {
			// The first writer of a service is exempt only if all are.
			writer := fence.Writers[index]
			if serviceID == 0 || writer.ServiceId != serviceID && st.HasLeftVolumeObject(writer.ServiceId, MakeInstanceKey(v.Id, 1), writer.Slot, writer.IsExempt) {
				return fence
			}
			index, _ = seek(&statepb.FencedWriter{VolumeId: v.Id, ServiceId: writer.ServiceId + 1})
		}
	}
	return nil
}

// FindCopyFence returns the fence of the removed worker that may still write the local copy with id, or nil. It adds the number of
// records that it has read to readCount.
func (st *Store) FindCopyFence(id uint64, readCount *int) *statepb.VolumeFenceRecord {
	c := st.Catalog.GetCopy(id)
	fence := st.Catalog.GetFence(st.Catalog.GetStore(c.StoreId).WorkerKey)
	// The raise can give one copy instances of several volumes.
	for key, found := c.InstanceKeys.Min(); found && fence != nil; key, found = c.InstanceKeys.Seek(MakeInstanceKey(GetVolumeID(key)+1, 0)) {
		*readCount++
		index, _ := slices.BinarySearchFunc(fence.Writers, &statepb.FencedWriter{VolumeId: GetVolumeID(key)}, CompareFencedWriters)
		if index < len(fence.Writers) && fence.Writers[index].VolumeId == GetVolumeID(key) {
			return fence
		}
	}
	return nil
}

// FindEarlierCopyFence returns the first result of FindCopyFence for the copies that instance does not name, or nil.
func (st *Store) FindEarlierCopyFence(instance *statepb.InstanceRecord, readCount *int) *statepb.VolumeFenceRecord {
	for _, id := range instance.OtherCopyIds {
		*readCount++
		if fence := st.FindCopyFence(id, readCount); fence != nil {
			return fence
		}
	}
	return nil
}

// DescribeFence says that the worker of fence may write v, and names the remedy.
func (st *Store) DescribeFence(fence *statepb.VolumeFenceRecord, v *VolumeObject) string {
	return "the removed worker " + fence.WorkerName + " may still write volume " + v.GetName() +
		"; if that machine is off, 'quorate node rm " + st.NameFence(fence) + "' releases it"
}

// GetFenceAlias returns a name of the removed worker of fence that no other worker has or had.
func GetFenceAlias(fence *statepb.VolumeFenceRecord) string {
	const keyPrefixBytes = 8
	return fence.WorkerName + "@" + hex.EncodeToString(fence.WorkerKey[:min(len(fence.WorkerKey), keyPrefixBytes)])
}

// NameFence returns the argument of "node rm" that releases fence: the worker's name, unless another worker or fence has it too.
func (st *Store) NameFence(fence *statepb.VolumeFenceRecord) string {
	isAmbiguous := st.WorkersByName.Has(fence.WorkerName)
	for _, other := range st.Catalog.fences.All() {
		isAmbiguous = isAmbiguous || other != fence && other.WorkerName == fence.WorkerName
	}
	if isAmbiguous {
		return GetFenceAlias(fence)
	}
	return fence.WorkerName
}
