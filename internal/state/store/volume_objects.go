package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// objectModel is the volumeModel from feature level 5.
type objectModel struct{ *Store }

// classifyBindings returns the DataClass of taskSpec from feature level 5.
func classifyBindings(taskSpec *api.TaskSpec) (class DataClass) {
	if !taskSpec.IsContainer() {
		return class
	}
	for _, mount := range taskSpec.GetContainer().GetMounts() {
		if scope := mount.ResolveVolumeScope(); scope != api.MountScope_MOUNT_SCOPE_DISPOSABLE {
			isShared := scope == api.MountScope_MOUNT_SCOPE_SHARED
			class = DataClass{
				HasVolumes: true, IsPinned: class.IsPinned || !isShared,
				IsExclusive: class.IsExclusive || !mount.GetReadOnly(), WritesShared: class.WritesShared || isShared && !mount.GetReadOnly(),
			}
		}
	}
	return class
}

func (objectModel) classifyData(template *Template) DataClass { return template.class }

func (objectModel) isSlotPinned(template *Template, _ uint32) bool { return template.class.IsPinned }

func (objectModel) measureCheck(template *Template, _ uint32) (readCount int) {
	return len(template.Spec.GetContainer().GetMounts())
}

func (st objectModel) noteTaskWrite(_ *Service, _ *Worker, previous, next *Task) {
	hasEnded := previous != nil && (next == nil || next.IsStopping() != previous.IsStopping())
	if hasEnded && !st.Block.HasAffinityChange {
		// A slot may wait for the exit, or its first placement for the room.
		st.Block.HasAffinityChange = previous.Volumes != nil || st.Volumes.hasWaiters(NoWorker)
	}
	st.Catalog.countUser(previous, -1)
	st.Catalog.countUser(next, 1)
	if previous == nil || next == nil || previous.Volumes != next.Volumes || previous.Slot != next.Slot {
		st.Catalog.indexSharedMounts(previous, false)
		st.Catalog.indexSharedMounts(next, true)
	}
}

func (c *volumeCatalog) countUser(t *Task, delta int) {
	if t != nil && t.Volumes != nil && !t.Held && !t.Template.Global && t.Template.class.IsStateful() {
		c.userCount += delta
		c.lostUserCount += delta * CountIf(t.Lost && !t.IsStopping())
	}
}

func (st objectModel) noteSlotWrite(s *Service, _ uint32, previous, next slotSummary) {
	// A global task may wait for the placement of a slot that has finished instead.
	if next.isFinished && !previous.isFinished && len(s.Config.Bindings) > 0 && !st.IsBelowLevel6() {
		st.Block.HasAffinityChange = true
	}
	// The slot's earlier revision may have joined instances to a group that waits for a store.
	if len(s.Config.Retained) > 0 && previous.exists && (!next.exists || next.revision != previous.revision) && st.Volumes.hasWaiters(NoWorker) {
		st.Block.HasAffinityChange = true
	}
}

func (st objectModel) noteConfigWrite(s *Service, previous *ServiceConfig) {
	for _, config := range [...]*ServiceConfig{previous, s.Config} {
		st.Block.HasAffinityChange = st.Block.HasAffinityChange || config != nil && (len(config.Bindings) > 0 || len(config.Retained) > 0)
	}
}

func (st objectModel) noteUseChange(s *Service) {
	// The stopping tasks of a service with 0 replicas may have mounts that its revisions have dropped.
	st.Block.HasAffinityChange = st.Block.HasAffinityChange || s.Replicas == 0 && st.Catalog.CountVolumes() > 0 || st.MountsVolumes(s)
}

func (st objectModel) hasUsers() bool { return st.Catalog.userCount > 0 }

func (st objectModel) countLostUsers() int { return st.Catalog.lostUserCount }

func (st objectModel) getFencedWorkerKeys() map[string]bool {
	keys := map[string]bool{}
	for key := range st.Catalog.fences.All() {
		keys[key] = true
	}
	return keys
}

// getRejoinedWorkers returns none: a worker ends a fence by reporting the store of the removed one.
func (objectModel) getRejoinedWorkers() map[string]*api.WorkerSpec {
	return map[string]*api.WorkerSpec{}
}

// HasNumberedSlots reports whether the volumes of r tell its slots apart, so that it needs the slots 1 to N.
func (r *ParsedRevision) HasNumberedSlots() bool {
	return !r.Template.Global && slices.ContainsFunc(r.Bindings, func(b Binding) bool { return !b.IsShared || b.IsPerSlot })
}

// GetUserSlot returns the VolumeUser.slot of the volume that slot mounts.
func (b *Binding) GetUserSlot(slot uint32) uint32 { return slot * uint32(CountIf(b.IsPerSlot)) }

// Uses reports whether b mounts v for user, which is an entry of v.Users.
func (b *Binding) Uses(v *VolumeObject, user *statepb.VolumeUser) bool {
	return b.IsPerSlot == (user.Slot != 0) && b.HasName(user.Slot, v.GetName())
}

// HasUser reports whether v.Users has the entry with serviceID and userSlot.
func (v *VolumeObject) HasUser(serviceID uint64, userSlot uint32) bool {
	return slices.ContainsFunc(v.Users, func(user *statepb.VolumeUser) bool { return user.ServiceId == serviceID && user.Slot == userSlot })
}

// HasWriter reports whether the writer set of v has the service with serviceID.
func (v *VolumeObject) HasWriter(serviceID uint64) bool {
	return slices.Contains(v.WriterServiceIds, serviceID)
}

// VolumeUse is one mount of a volume, in a revision that slots of an existing service may have.
type VolumeUse struct {
	Service  *Service
	Revision *ParsedRevision
	Binding  *Binding
	// Slot is VolumeUser.slot.
	Slot uint32
}

// IsCurrent reports whether the mount belongs to the service's current spec.
func (u VolumeUse) IsCurrent() bool { return u.Revision == u.Service.Config.ParsedRevision }

// HasReplicas reports whether the service desires a replica with the volume.
func (u VolumeUse) HasReplicas() bool {
	return u.Service.IsGlobal() || u.Service.Replicas >= max(u.Slot, 1)
}

// ListUses iterates over the mounts of v by service. It adds the number of mounts that it has read to readCount.
func (st *Store) ListUses(v *VolumeObject, readCount *int) iter.Seq[VolumeUse] {
	return func(yield func(VolumeUse) bool) {
		for _, user := range v.Users {
			s := st.FindService(user.ServiceId)
			if s == nil || s.Removed {
				continue
			}
			for r := range s.Config.ListSlotRevisions() {
				*readCount += 1 + len(r.Bindings)
				for index := range r.Bindings {
					if b := &r.Bindings[index]; b.Uses(v, user) && !yield(VolumeUse{s, r, b, user.Slot}) {
						return
					}
				}
			}
		}
	}
}

// ResolvedMount is the result of rule 1 for one Binding and one slot.
type ResolvedMount struct {
	// Volume is nil if no command has registered the volume. Key is 0 then, and for a global slot on a worker without a store.
	Volume *VolumeObject
	Key    uint64
	// Instance is nil if the instance does not exist yet. Copy is nil then, and for a shared volume.
	Instance *statepb.InstanceRecord
	Copy     *VolumeCopy
}

// ResolveMount returns what b, a binding of r, mounts in the slot with number.
func (st *Store) ResolveMount(r *ParsedRevision, b *Binding, number uint32) (resolved ResolvedMount) {
	v := st.Catalog.FindVolume(b.GetVolumeName(number))
	if resolved.Volume = v; v == nil {
		return resolved
	}
	if !r.Template.Global || b.IsShared {
		resolved.Key = MakeInstanceKey(v.Id, b.GetInstanceNumber(number))
	} else if w := st.Workers.Get(number - 1); w != nil && w.StoreID != 0 {
		resolved.Key = cmp.Or(st.Catalog.FindInstanceOn(v, w.StoreID).GetKey(), MakeUnnumberedKey(v.Id, w.StoreID))
	}
	if resolved.Instance = st.Catalog.GetInstance(resolved.Key); resolved.Instance.GetCopyId() != 0 {
		resolved.Copy = st.Catalog.GetCopy(resolved.Instance.CopyId)
	}
	return resolved
}

// IsIndependent reports whether the missing instance of mount, which b resolves to in a slot of s, concerns no other replica and
// is excluded from no store. It can then follow its task to any worker.
func (st *Store) IsIndependent(s *Service, b *Binding, mount ResolvedMount) bool {
	return len(mount.Volume.Users) == 1 && (b.DependsOnSlot() || s.Replicas == 1) && !st.Catalog.MayHaveCopies(mount.Volume)
}

// IsSlotUncontested reports whether no volume rule can reject the slot with number of the current revision of s, or has anything
// to record for it. Its volumes then have no other user, and their instances are either all independent, or all ready on one worker
// that the constraints admit.
func (st *Store) IsSlotUncontested(s *Service, number uint32) bool {
	r := s.Config.ParsedRevision
	var first *VolumeCopy
	isMissing := false
	for index := range r.Bindings {
		b := &r.Bindings[index]
		mount := st.ResolveMount(r, b, number)
		switch v := mount.Volume; {
		case v == nil || len(v.Users) != 1 || !v.HasUser(s.ID, b.GetUserSlot(number)) || b.IsWriter && !v.HasWriter(s.ID):
			return false
		case b.IsShared:
		case mount.Copy == nil:
			if isMissing = true; !b.IsPerSlot || b.Instance == 0 || !st.IsIndependent(s, b, mount) {
				return false
			}
		case !mount.Copy.IsActive || first != nil && mount.Copy.StoreId != first.StoreId || !b.DependsOnSlot() && len(r.Bindings) > 1:
			return false
		case mount.Copy.InstanceKeys.Len() > 1 && b.NeedsOwnCopy():
			return false
		default:
			first = mount.Copy
		}
	}
	if first == nil {
		return st.Catalog.CountCopies() < MaxCopies
	}
	w := st.GetCopyWorker(first)
	return !isMissing && w != nil && r.Placement.Admits(w.Terms)
}

// IsLost reports whether instance, which may be nil, is lost.
func IsLost(instance *statepb.InstanceRecord) bool {
	return instance.GetState() == api.InstanceState_INSTANCE_STATE_LOST
}

// IsCreating reports whether instance exists, and its creation is not confirmed.
func IsCreating(instance *statepb.InstanceRecord) bool {
	return instance != nil && instance.State == api.InstanceState_INSTANCE_STATE_CREATING
}

// HasFailedCreation reports whether instance, which may be nil, is creating, and its store has failed to create it so far.
func HasFailedCreation(instance *statepb.InstanceRecord) bool {
	return IsCreating(instance) && instance.Message != ""
}

// listOccupants iterates over the instances that have a copy with the source of v on the store with storeID: those that name
// one, and the lost ones that list one.
func (c *volumeCatalog) listOccupants(v *VolumeObject, storeID uint32) iter.Seq[*statepb.InstanceRecord] {
	return func(yield func(*statepb.InstanceRecord) bool) {
		for listed := range c.ListCopiesOn(v, storeID) {
			for key := range listed.InstanceKeys.Ascend(0) {
				if instance := c.GetInstance(key); (instance.CopyId == listed.Id || IsLost(instance)) && !yield(instance) {
					return
				}
			}
		}
	}
}

// FindInstanceOn returns the instance of v that a global task uses on the store with storeID, or nil. A lost one comes first.
func (c *volumeCatalog) FindInstanceOn(v *VolumeObject, storeID uint32) (found *statepb.InstanceRecord) {
	for instance := range c.listOccupants(v, storeID) {
		if GetVolumeID(instance.Key) != v.Id {
			continue
		}
		if found == nil || IsLost(instance) {
			found = instance
		}
		if c.lostInstances.Len() == 0 || IsLost(found) {
			break
		}
	}
	return found
}

// FindOccupant returns the key of an instance that keeps the store of w from getting a new copy with the source of v, or 0.
// It passes over the instances for which isExempt holds, unless a task mounts one of their copies there.
func (st *Store) FindOccupant(v *VolumeObject, w *Worker, isExempt func(*statepb.InstanceRecord) bool) (key uint64) {
	for instance := range st.Catalog.listOccupants(v, w.StoreID) {
		if isExempt == nil || !isExempt(instance) {
			return instance.Key
		}
	}
	for listed := range st.Catalog.ListCopiesOn(v, w.StoreID) {
		for t, mount := range w.ListMountsOf(listed.Id) {
			// A task cannot run with a copy that has never been active.
			if !t.Held && !listed.Order.GetMayCreate() {
				return mount.InstanceKey
			}
		}
	}
	return 0
}

// FindJoinableCopy returns the copy that a new instance of v names on the store with storeID under "instance: worker", or nil.
func (c *volumeCatalog) FindJoinableCopy(v *VolumeObject, storeID uint32) *VolumeCopy {
	for listed := range c.ListCopiesOn(v, storeID) {
		key, _ := listed.InstanceKeys.Seek(MakeInstanceKey(v.Id, 0))
		if GetVolumeID(key) != v.Id || listed.InstanceKeys.Len() >= MaxCopyInstances || !listed.IsActive && !listed.Order.GetMayCreate() {
			continue
		}
		for instance := range c.ListNamingInstances(listed) {
			if GetVolumeID(instance.Key) == v.Id && !IsLost(instance) && !HasFailedCreation(instance) {
				return listed
			}
		}
	}
	return nil
}

// GetCopyWorker returns the worker that has the store of c, or nil.
func (st *Store) GetCopyWorker(c *VolumeCopy) *Worker {
	return st.GetStoreWorker(st.Catalog.GetStore(c.StoreId))
}

// ListMountsOf iterates over the tasks of w, which may be nil, and their mounts of the copy with copyID.
func (w *Worker) ListMountsOf(copyID uint64) iter.Seq2[*Task, *statepb.TaskMountRecord] {
	return func(yield func(*Task, *statepb.TaskMountRecord) bool) {
		if w == nil {
			return
		}
		for t := range w.Tasks.All() {
			if !t.Volumes.MountsCopy(copyID) {
				continue
			}
			for _, mount := range t.Volumes.mounts {
				if mount.CopyId == copyID && !yield(t, mount) {
					return
				}
			}
		}
	}
}

// ListTasksOf iterates over the tasks that mount the copy that instance names or, if its volume is shared, that volume. A task with two
// such mounts may occur twice.
func (st *Store) ListTasksOf(instance *statepb.InstanceRecord) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		if instance.CopyId == 0 {
			volumeID := GetVolumeID(instance.Key)
			st.listSharedMounts(makeSharedMountKey(volumeID, classReader, 0, 0), makeSharedMountKey(volumeID+1, classReader, 0, 0))(yield)
			return
		}
		for t := range st.GetCopyWorker(st.Catalog.GetCopy(instance.CopyId)).ListMountsOf(instance.CopyId) {
			if !yield(t) {
				return
			}
		}
	}
}

// HasOutdatedMounts reports whether t, which has the task spec of r, mounts another instance than a new task of r in its slot
// would, or has an exemption from the writer set that r has dropped.
func (st *Store) HasOutdatedMounts(t *Task, r *ParsedRevision) bool {
	return t.Volumes != nil && !slices.EqualFunc(t.Volumes.mounts, r.Bindings, func(mount *statepb.TaskMountRecord, b Binding) bool {
		isOnOwnStore := r.Template.Global && !b.IsShared
		return b.HasName(t.Slot, st.Catalog.GetVolume(GetVolumeID(mount.InstanceKey)).GetName()) && (!mount.IsExempt || !b.IsWriter) &&
			(isOnOwnStore || GetInstanceNumber(mount.InstanceKey) == b.GetInstanceNumber(t.Slot))
	})
}

// resolveStoreStatus returns the StoreStatus of w after its agent has stated status. A store belongs to one worker at a time.
func (st currentRules) resolveStoreStatus(w *Worker, status *api.VolumeStoreStatus) *api.VolumeStoreStatus {
	if status == nil {
		return w.StoreStatus
	}
	next := spec.NormalizeStoreStatus(status)
	if vs := st.Catalog.FindStore(next.Key); vs != nil && !vs.IsDetached && vs.Id != w.StoreID {
		next = &api.VolumeStoreStatus{Problem: "worker " + vs.WorkerName + " has this store; if that machine is off, 'quorate node rm " + vs.WorkerName + "' releases it"}
	}
	if next.EqualVT(w.StoreStatus) {
		return w.StoreStatus
	}
	return next
}
