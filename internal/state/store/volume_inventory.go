package store

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The limits of the inventory that one store reports after a restore. They bound what a compromised worker can add to the state.
const (
	// maxUnknownMarkers is the number of markers that a store may report beyond twice its copies in the backup.
	maxUnknownMarkers = 16_384
	// maxMarkerBytes is above the size of a marker with MaxCopyInstances numbers and the longest definition.
	maxMarkerBytes = 64 << 10
	// maxInventoryBytes bounds the markers of one store together.
	maxInventoryBytes = 64 << 20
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

// needsInventoryUpdate is NeedsVolumeUpdate during a restore, for an update from the store of w.
func (st *Store) needsInventoryUpdate(w *Worker, update *statepb.VolumeUpdate) bool {
	c := &st.Catalog
	if update.RestoreId != c.restoreID || c.IsFinishingRestore || !st.AwaitsInventory(w) {
		return false
	}
	vs := c.GetStore(w.StoreID)
	if update.Marker == nil {
		return update.CopyId == 0 && int(update.MarkerCount) == vs.reportedCount
	}
	hasRoom := vs.reportedCount < 2*vs.CopyCount+maxUnknownMarkers && vs.reportedBytes < maxInventoryBytes
	return hasRoom && !c.markers.Has(MakeMarkerKey(vs.Id, update.CopyId)) && update.CopyId == update.Marker.CopyId && isValidMarker(update.Marker)
}

func isValidMarker(marker *statepb.CopyMarker) bool {
	numberCount := 0
	for _, marked := range marker.Volumes {
		definition := marked.GetDefinition()
		numberCount += len(marked.Numbers)
		if spec.CheckVolumeDefinition(definition) != nil || definition.Source != marker.Volumes[0].Definition.Source ||
			len(marked.Numbers) == 0 || slices.Max(marked.Numbers) > spec.MaxInstanceNumber {
			return false
		}
	}
	return marker.CopyId != 0 && numberCount > 0 && numberCount <= 2*MaxWorkerTasks && marker.SizeVT() <= maxMarkerBytes
}

// countReportedMarker adds delta times reported, which may be nil, to the inventory of its store.
func (st *Store) countReportedMarker(reported *statepb.ReportedMarkerRecord, delta int) {
	if reported.GetMarker() != nil && st.Catalog.GetStore(reported.StoreId) != nil {
		vs := st.editStore(reported.StoreId)
		vs.reportedCount += delta
		vs.reportedBytes += delta * reported.Marker.SizeVT()
	}
}
