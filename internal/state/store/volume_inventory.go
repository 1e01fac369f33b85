package store

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The limits of the inventory that one worker reports after a restore. They bound what a compromised worker can add to the state.
const (
	// maxUnknownMarkers is the number of markers that a store may report beyond twice its copies in the backup.
	maxUnknownMarkers = min(16_384, quotaCap)
	// maxMarkerBytes is above the size of a marker with MaxCopyInstances numbers and the longest definition.
	maxMarkerBytes = 64 << 10
	// maxInventoryBytes bounds the markers of one worker together. Below feature level 6, it applies to each of its stores.
	maxInventoryBytes = 64 << 20
	// maxLateInventoryBytes replaces maxInventoryBytes after the restore has finished, when any new worker can report markers.
	maxLateInventoryBytes = 16 << 20
	// markedInstanceBytes is what each instance of a marker adds to its size, because it can add a record.
	markedInstanceBytes = 64
)

// ListStores iterates over all stores, by ID.
func (c *volumeCatalog) ListStores() iter.Seq[*VolumeStore] {
	return func(yield func(*VolumeStore) bool) {
		for _, vs := range c.stores.Ascend(0) {
			if !yield(vs) {
				return
			}
		}
	}
}

// AwaitsInventory reports whether w may have copies, and has yet to report their markers for the current restore.
func (st *Store) AwaitsInventory(w *Worker) bool {
	vs := st.Catalog.GetStore(w.StoreID)
	if st.Catalog.restoreID == 0 || vs == nil {
		return st.Catalog.restoreID != 0 && runsContainers(w.Spec)
	}
	return vs.ReportedRestoreId != st.Catalog.restoreID
}

// getInventoryID returns the ID of the restore for which w reports its markers instead of carrying out orders, or 0. A store that
// was off during the last restore, or is new to the cluster, may have copies that are newer than the backup.
func (c *volumeCatalog) getInventoryID(w *Worker) uint64 {
	if vs := c.GetStore(w.StoreID); c.restoreID == 0 && vs != nil && len(vs.Key) > 0 && vs.ReportedRestoreId != c.lastRestoreID {
		return c.lastRestoreID
	}
	return c.restoreID
}

// needsInventoryUpdate is NeedsVolumeUpdate for an update from the store of w, if that has a restore ID or should have one.
func (st *Store) needsInventoryUpdate(w *Worker, update *statepb.VolumeUpdate) bool {
	c, vs := &st.Catalog, st.Catalog.GetStore(w.StoreID)
	if update.RestoreId != c.getInventoryID(w) || c.IsFinishingRestore || vs.ReportedRestoreId == update.RestoreId {
		return false
	}
	isLate := c.restoreID == 0
	byteCount := max(uint64(vs.reportedBytes), c.getInventoryUsage(w).ByteCount)
	hasRoom := vs.reportedCount < 2*vs.CopyCount+maxUnknownMarkers && byteCount < maxInventoryBytes && (!isLate || byteCount < maxLateInventoryBytes)
	if update.Marker == nil {
		// A marker can vanish after its report. An operator cannot end a late inventory that exceeds the limits.
		return update.CopyId == 0 && (int(update.MarkerCount) <= vs.reportedCount || isLate && !hasRoom)
	}
	return hasRoom && !c.markers.Has(MakeMarkerKey(vs.Id, update.CopyId)) && update.CopyId == update.Marker.CopyId && isValidMarker(update.Marker) &&
		(st.IsBelowLevel6() || !st.IsCopyIDReserved(update.CopyId))
}

// IsCopyIDReserved reports whether a move in progress will give id to a new copy. A marker with that ID would take the copy's record.
func (st *Store) IsCopyIDReserved(id uint64) bool {
	// The IDs of a move's copies follow that of the move, and precede that of the next move.
	_, previous, _ := st.Catalog.moves.records.SeekLast(id)
	return slices.ContainsFunc(previous.GetOrder().GetCopies(), func(moved *statepb.MovedCopy) bool { return moved.Marker.CopyId == id })
}

// getInventoryUsage returns a new record of what w has reported during the current restore or, if that has finished, since then.
func (c *volumeCatalog) getInventoryUsage(w *Worker) *statepb.InventoryUsage {
	usage := &statepb.InventoryUsage{RestoreId: c.getInventoryID(w), IsLate: c.restoreID == 0}
	if stored := w.InventoryUsage; stored.GetRestoreId() == usage.RestoreId && stored.GetIsLate() == usage.IsLate {
		usage.ByteCount = stored.GetByteCount()
	}
	return usage
}

// ChargeInventory adds marker to the inventory of the worker with workerIndex. The charge stays when that takes another store.
func (st *Store) ChargeInventory(workerIndex uint32, marker *statepb.CopyMarker) {
	w := st.EditWorker(workerIndex)
	next := w.WorkerStatus
	next.InventoryUsage = st.Catalog.getInventoryUsage(w)
	next.InventoryUsage.ByteCount += uint64(measureMarker(marker))
	st.SetWorkerStatus(w, next)
}

func measureMarker(marker *statepb.CopyMarker) int {
	byteCount := marker.SizeVT()
	for _, marked := range marker.Volumes {
		byteCount += markedInstanceBytes * len(marked.Numbers)
	}
	return byteCount
}

// DeleteReportedMarkers deletes the markers that the store with storeID has reported.
func (st *Store) DeleteReportedMarkers(storeID uint32) {
	for {
		_, reported, _ := st.Catalog.markers.Seek(MakeMarkerKey(storeID, 0))
		if reported.GetStoreId() != storeID {
			return
		}
		st.Block.Cost++
		st.WriteReportedMarker(&statepb.ReportedMarkerRecord{StoreId: storeID, CopyId: reported.CopyId})
	}
}

func isValidMarker(marker *statepb.CopyMarker) bool {
	if !isWellFormedMarker(marker) {
		return false
	}
	numberCount := 0
	for _, marked := range marker.Volumes {
		numberCount += len(marked.Numbers)
		if spec.CheckVolumeDefinition(marked.Definition) != nil || marked.Definition.Source != marker.Volumes[0].Definition.Source {
			return false
		}
	}
	return marker.CopyId != 0 && numberCount <= 2*MaxWorkerTasks && marker.SizeVT() <= maxMarkerBytes
}

// countReportedMarker adds delta times reported, which may be nil, to the inventory of its store.
func (st *Store) countReportedMarker(reported *statepb.ReportedMarkerRecord, delta int) {
	if reported.GetMarker() != nil && st.Catalog.GetStore(reported.StoreId) != nil {
		vs := st.editStore(reported.StoreId)
		vs.reportedCount += delta
		vs.reportedBytes += delta * measureMarker(reported.Marker)
	}
}
