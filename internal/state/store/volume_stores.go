package store

import (
	"encoding/binary"
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// VolumeStore is a worker's directory of copies.
type VolumeStore struct {
	*statepb.VolumeStoreRecord

	// Derived.
	CopyCount int
	// reportedCount and reportedBytes measure the markers that the store has reported for the current restore.
	reportedCount, reportedBytes int
	// workerIndex is that of the worker that has the store, unless the store is detached.
	workerIndex uint32
	orders      orderQueues
	owner       uint64
}

// GetStore returns the store with id, or nil.
func (c *volumeCatalog) GetStore(id uint32) *VolumeStore { return c.stores.Get(id - 1) }

// FindStore returns the store with key, or nil.
func (c *volumeCatalog) FindStore(key []byte) *VolumeStore {
	id, _ := c.storesByKey.Get(string(key))
	return c.GetStore(id)
}

// AllocateStoreID returns the lowest ID that no store has.
func (c *volumeCatalog) AllocateStoreID() uint32 { return c.stores.FindFreeIndex() + 1 }

// GetStoreWorker returns the worker that has vs, or nil.
func (st *Store) GetStoreWorker(vs *VolumeStore) *Worker {
	if vs.IsDetached {
		return nil
	}
	return st.Workers.Get(vs.workerIndex)
}

// HasUsableStore reports whether w can mount and create copies. After the raise to feature level 5, it has a store before its agent
// has stated one, and an agent of an earlier release would ignore the copies of its tasks.
func (w *Worker) HasUsableStore() bool {
	return w.StoreID != 0 && w.StoreStatus != nil && w.StoreStatus.GetProblem() == ""
}

// CopyWithUsableStore returns w as if it had reported the store with storeID. The result is only for reading.
func (w *Worker) CopyWithUsableStore(storeID uint32) *Worker {
	assumed, details := *w, *w.workerDetails
	assumed.workerDetails, assumed.StoreID, details.StoreStatus = &details, storeID, &api.VolumeStoreStatus{}
	return &assumed
}

func (st *Store) editStore(id uint32) *VolumeStore {
	vs := st.Catalog.GetStore(id)
	if vs.owner != st.owner {
		clone := *vs
		clone.owner, clone.orders = st.owner, vs.orders.fork()
		vs = &clone
		st.Catalog.stores.Set(id-1, vs)
	}
	return vs
}

// WriteStore stores record. Unless the store is detached, its worker exists and has no other store. A record without a
// worker's key deletes the store, which has no copies.
func (st *Store) WriteStore(record *statepb.VolumeStoreRecord) {
	c := &st.Catalog
	setStoreID := func(workerIndex, id uint32) {
		w := st.EditWorker(workerIndex)
		if w.StoreID = id; !st.Log.isDisabled {
			st.MarkAssignmentChanged(w)
		}
	}
	if previous := c.GetStore(record.Id); previous == nil {
		c.stores.Set(record.Id-1, &VolumeStore{owner: st.owner})
	} else if c.storesByKey.Delete(string(previous.Key)); !previous.IsDetached {
		setStoreID(previous.workerIndex, 0)
	}
	vs := st.editStore(record.Id)
	c.indexUnknownStore(vs.VolumeStoreRecord, record)
	c.indexRetryTurn(vs, -1)
	vs.VolumeStoreRecord, vs.workerIndex = record, 0
	c.indexRetryTurn(vs, 1)
	switch {
	case len(record.WorkerKey) == 0 && !IsNewerStore(record):
		c.stores.Set(record.Id-1, nil)
	case !record.IsDetached:
		vs.workerIndex, _ = st.WorkersByKey.Get(string(record.WorkerKey))
		setStoreID(vs.workerIndex, record.Id)
	}
	if len(record.Key) > 0 {
		c.storesByKey.Set(string(record.Key), record.Id)
	}
	st.noteCatalogWrite(recordVolumeStore, record)
}

// fillAssignment overwrites the fields of assignment that concern the store of w. hasCopies is set if one of its tasks mounts a copy.
func (c *volumeCatalog) fillAssignment(assignment *workerpb.Assignment, w *Worker, hasCopies bool) {
	assignment.StoreKey, assignment.CopyOrders, assignment.RestoreId = nil, assignment.CopyOrders[:0], c.getInventoryID(w)
	assignment.Moves = c.appendMoveOrders(assignment.Moves[:0], w.StoreID)
	if w.StoreID == 0 {
		return
	}
	vs := c.GetStore(w.StoreID)
	if len(vs.Key) == 0 {
		// A marker in a store whose key the cluster never learns would make the data look known to a later worker.
		return
	}
	if hasCopies || vs.orders.countOrders() > 0 || len(assignment.Moves) > 0 {
		assignment.StoreKey = vs.Key
	}
	assignment.CopyOrders = vs.appendAssignedOrders(assignment.CopyOrders, queuesByPriority[:]...)
}

// ListFences iterates over the workers that were removed by force, and may still write a shared volume.
func (c *volumeCatalog) ListFences() iter.Seq2[string, *statepb.VolumeFenceRecord] {
	return c.fences.All()
}

// GetFence returns the fence of the removed worker with workerKey, or nil.
func (c *volumeCatalog) GetFence(workerKey []byte) *statepb.VolumeFenceRecord {
	fence, _ := c.fences.Get(string(workerKey))
	return fence
}

// WriteFence stores record or, if it has no writers, deletes the fence.
func (st *Store) WriteFence(record *statepb.VolumeFenceRecord) {
	if len(record.Writers) == 0 {
		st.Catalog.fences.Delete(string(record.WorkerKey))
	} else {
		st.Catalog.fences.Set(string(record.WorkerKey), record)
	}
	st.noteCatalogWrite(recordVolumeFence, record)
}

// MakeMarkerKey returns the key of a reported marker. Keys sort by store, and then by copy.
func MakeMarkerKey(storeID uint32, copyID uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, storeID), copyID))
}

// GetReportedMarkers returns the markers that stores have reported during a restore, by MakeMarkerKey. Only
// WriteReportedMarker may write them.
func (c *volumeCatalog) GetReportedMarkers() *table.Map[string, *statepb.ReportedMarkerRecord] {
	return &c.markers
}

// WriteReportedMarker stores record or, if it has no marker, deletes the reported marker.
func (st *Store) WriteReportedMarker(record *statepb.ReportedMarkerRecord) {
	key := MakeMarkerKey(record.StoreId, record.CopyId)
	previous, _ := st.Catalog.markers.Get(key)
	st.countReportedMarker(previous, -1)
	if st.countReportedMarker(record, 1); record.Marker == nil {
		st.Catalog.markers.Delete(key)
	} else {
		st.Catalog.markers.Set(key, record)
	}
	st.noteCatalogWrite(recordReportedMarker, record)
}

// LacksStoreFor reports whether the store of w keeps it from running a task of template. A worker that cannot use its store could
// not confirm the exit of a task with shared volumes either.
func (st *Store) LacksStoreFor(w *Worker, template *Template) bool {
	return template.class.HasVolumes && !st.IsBelowLevel5() && (w.StoreStatus.GetProblem() != "" || template.class.IsPinned && !w.HasUsableStore())
}
