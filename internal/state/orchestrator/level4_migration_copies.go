package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The functions of this file write the volumes, stores, copies and instances for the directories of feature level 4.

// level4Directory is one source on one worker, which may have been removed. The zero value is none.
type level4Directory struct {
	workerKey  []byte
	workerName string
	// volume is the ID of its claims, and claim the slot's own, or nil.
	volume store.VolumeID
	claim  *store.Claim
}

func (d level4Directory) exists() bool { return d.workerKey != nil }

func (d level4Directory) getCopyID(source string) uint64 {
	return statepb.MakeMigratedCopyID(d.workerKey, source)
}

// findDirectory returns the directory that the slot with number of s uses for b, or would use after a scale-up.
func (m *migration) findDirectory(s *store.Service, b *store.Binding, number uint32) (d level4Directory) {
	template := s.Config.Template
	mount := template.Data.FindMountAt(b.Index)
	if mount == nil {
		return d
	}
	m.cost++
	d.volume = mount.GetID(number)
	d.claim = m.store.FindClaim(d.volume, template.GetOwner(), number)
	if b.IsShared {
		return d
	}
	sl := cmp.Or(s.GetSlot(number), &store.Slot{})
	for _, id := range [...]uint64{sl.PredecessorID, sl.TaskID} {
		if t := m.store.FindTask(id); t != nil && !t.IsStopping() {
			d.workerKey, d.workerName = m.store.GetWorkerOf(id).Spec.GetKey(), m.store.GetWorkerOf(id).Spec.GetName()
			if d.claim != nil && !d.claim.IsOn(m.store.GetWorkerOf(id)) {
				d.claim = nil
			}
			return d
		}
	}
	if c := d.claim; c != nil {
		isOwn, hasSlot := c.ServiceId == s.ID, s.GetSlot(number) != nil
		// A slot keeps the local directory that it has used, even if another service has written that since.
		isKept := hasSlot && isOwn && (!c.IsShared() || c.IsWriter && m.namesDirectory(c))
		if isKept || (m.namesDirectory(c) && (hasSlot || c.IsWriter) && !c.IsContested && (isOwn || c.IsCurrent())) {
			d.workerKey, d.workerName = c.WorkerKey, c.WorkerName
		}
	}
	return d
}

// namesDirectory is false for a claim that feature level 4 ignores once its worker has been removed.
func (m *migration) namesDirectory(c *store.Claim) bool {
	return m.store.FindClaimedWorker(c) != nil || (!c.IsShared() && !c.IsContested)
}

// ensureVolume returns the volume with the name of definition, which it creates if necessary.
func (m *migration) ensureVolume(definition *api.VolumeDefinition) *store.VolumeObject {
	v := m.store.Catalog.FindVolume(definition.Name)
	if v == nil {
		v = m.store.WriteVolume(&statepb.VolumeRecord{Id: m.store.Catalog.AllocateVolumeID(), Definition: definition})
		if definition.IsShared {
			m.store.WriteInstance(&statepb.InstanceRecord{
				Key: store.MakeInstanceKey(v.Id, 1), State: api.InstanceState_INSTANCE_STATE_READY, IsUsed: hasSharedPlugin(definition),
			})
		}
	}
	return v
}

// registerUser makes s a user of the volume that b mounts in the slot with number. A writer without replicas joins the writer
// set only if that is empty, or has a service of its own deploy.
func (m *migration) registerUser(s *store.Service, b *store.Binding, number uint32) {
	v := m.ensureVolume(b.MakeDefinition(number))
	next := v.CloneRecord()
	if !v.HasUser(s.ID, b.GetUserSlot(number)) {
		next.Users = append(slices.Clip(next.Users), &statepb.VolumeUser{ServiceId: s.ID, Slot: b.GetUserSlot(number)})
	}
	hasReplicas := store.VolumeUse{Service: s, Slot: b.GetUserSlot(number)}.HasReplicas()
	if b.IsWriter && !v.HasWriter(s.ID) && (hasReplicas || m.isCreatedWithWriters(s, v)) {
		next.WriterServiceIds = slices.Sorted(slices.Values(append(slices.Clip(next.WriterServiceIds), s.ID)))
	}
	m.store.WriteVolume(next)
}

// isCreatedWithWriters reports whether the writer set of v is empty, or has a service that one deploy has created with s.
func (m *migration) isCreatedWithWriters(s *store.Service, v *store.VolumeObject) bool {
	return len(v.WriterServiceIds) == 0 || slices.ContainsFunc(v.WriterServiceIds, func(id uint64) bool {
		return m.store.HasService(id) && m.store.FindService(id).IsCreatedWith(s)
	})
}

// ensureStore returns the ID of the store of the worker with workerKey. Until that worker reports a store, its key stands for one.
func (m *migration) ensureStore(workerKey []byte, workerName string) uint32 {
	index, hasWorker := m.store.WorkersByKey.Get(string(workerKey))
	if hasWorker && m.store.Workers.Get(index).StoreID != 0 {
		return m.store.Workers.Get(index).StoreID
	}
	if m.detachedStoreIDs == nil {
		m.detachedStoreIDs = map[string]uint32{}
		for vs := range m.store.Catalog.ListStores() {
			if m.cost++; vs.IsDetached {
				m.detachedStoreIDs[string(vs.WorkerKey)] = vs.Id
			}
		}
	}
	id := m.detachedStoreIDs[string(workerKey)]
	if id == 0 {
		id = m.store.Catalog.AllocateStoreID()
		m.store.WriteStore(&statepb.VolumeStoreRecord{Id: id, WorkerKey: workerKey, WorkerName: workerName, IsDetached: !hasWorker})
		if !hasWorker {
			m.detachedStoreIDs[string(workerKey)] = id
		}
	}
	return id
}

// ensureCopy returns the copy for the source of v in d, and has its marker ordered.
func (m *migration) ensureCopy(v *store.VolumeObject, d level4Directory) *store.VolumeCopy {
	id := d.getCopyID(v.Definition.Source)
	if v.Definition.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH && !m.store.Catalog.IsMigrating && m.store.Catalog.GetCopy(id) == nil {
		// A copy that the volume has got on that store since the raise is the same directory.
		if joined := m.store.Catalog.FindJoinableCopy(v, m.ensureStore(d.workerKey, d.workerName)); joined != nil {
			id = joined.Id
		}
	}
	if m.changedCopyIDs = append(m.changedCopyIDs, id); m.store.Catalog.GetCopy(id) == nil {
		m.store.WriteCopy(&statepb.CopyRecord{Id: id, StoreId: m.ensureStore(d.workerKey, d.workerName), Source: v.Definition.Source})
		if m.mayCreate == nil {
			m.mayCreate = map[uint64]bool{}
		}
		m.mayCreate[id] = m.mayLackData(v, d)
	}
	return m.store.Catalog.GetCopy(id)
}

// mayLackData reports whether a task of feature level 4 would create the volume in d if that did not exist.
func (m *migration) mayLackData(v *store.VolumeObject, d level4Directory) bool {
	index, hasWorker := m.store.WorkersByKey.Get(string(d.workerKey))
	if !hasWorker || v.Definition.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH || v.Definition.External {
		return false
	}
	// An anonymous volume has had another name, and so has one that is named after its task.
	return d.volume != store.GetLevel4VolumeID(v.Definition.Source) || !m.store.IsVolumeRequired(d.volume, m.store.Workers.Get(index))
}

// addInstance creates the ready instance with key in d, unless it exists. It reports whether that instance names d.
func (m *migration) addInstance(key uint64, d level4Directory) bool {
	v := m.store.Catalog.GetVolume(store.GetVolumeID(key))
	if instance := m.store.Catalog.GetInstance(key); instance != nil {
		return instance.CopyId == d.getCopyID(v.Definition.Source)
	}
	m.store.WriteInstance(&statepb.InstanceRecord{Key: key, State: api.InstanceState_INSTANCE_STATE_READY, CopyId: m.ensureCopy(v, d).Id})
	return true
}

// addUnnumberedInstance creates the unnumbered instance of v in d, unless an instance of v is on that store.
func (m *migration) addUnnumberedInstance(v *store.VolumeObject, d level4Directory) {
	if storeID := m.ensureStore(d.workerKey, d.workerName); m.store.Catalog.FindInstanceOn(v, storeID) == nil {
		m.addInstance(store.MakeUnnumberedKey(v.Id, storeID), d)
	}
}

// followsInstance reports whether v has the instance before number, so that a scale-up reaches number without an empty replica.
func (m *migration) followsInstance(v *store.VolumeObject, number uint32) bool {
	return number == 1 || m.store.Catalog.GetInstance(store.MakeInstanceKey(v.Id, number-1)) != nil
}

// convertFence keeps the fence of c, if it has one and b, a mount of the local volume v, may reach the same data after a move.
func (m *migration) convertFence(v *store.VolumeObject, b *store.Binding, c *store.Claim) {
	if c.FenceClockMs <= m.store.ClockMs || !store.MayReachDataOfOtherStores(b.Mount) {
		return
	}
	writers, added := m.store.Catalog.GetFence(c.WorkerKey).GetWriters(), &statepb.FencedWriter{VolumeId: v.Id}
	if index, found := slices.BinarySearchFunc(writers, added, store.CompareFencedWriters); !found {
		m.cost += len(writers)
		m.store.WriteFence(&statepb.VolumeFenceRecord{WorkerKey: c.WorkerKey, WorkerName: c.WorkerName, Writers: slices.Insert(slices.Clone(writers), index, added)})
	}
}

// orderMarkers orders each marker once, however many instances share its copy.
func (m *migration) orderMarkers() {
	slices.Sort(m.changedCopyIDs)
	for _, id := range slices.Compact(m.changedCopyIDs) {
		m.store.OrderMarker(id, m.mayCreate[id], true)
	}
	m.changedCopyIDs = nil
}
