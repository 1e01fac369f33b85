package store

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// makeFleetRecord returns the scalars of c, or nil if all are zero, as they are below feature level 5.
func (c *volumeCatalog) makeFleetRecord() *statepb.VolumeFleetRecord {
	record := &statepb.VolumeFleetRecord{
		CopySequence: c.copySequence, VolumeCount: uint64(c.volumes.Len()), InstanceCount: uint64(c.instances.Len()),
		CopyCount: uint64(c.copies.Len()), StoreCount: uint64(c.stores.Len()), FenceCount: uint64(c.fences.Len()), MarkerCount: uint64(c.markers.Len()),
		RestoreId: c.restoreID, IsFinishingRestore: c.IsFinishingRestore, RestoreCursor: []byte(c.RestoreCursor),
		IsMigrating: c.IsMigrating, MigrationCursor: []byte(c.MigrationCursor), LastRestoreId: c.lastRestoreID,
		MoveCount: uint64(c.moves.records.Len()),
	}
	if record.SizeVT() == 0 {
		return nil
	}
	return record
}

// WriteSnapshot writes each record after those that it refers to.
func (c *volumeCatalog) WriteSnapshot(writer *table.Writer) {
	for _, vs := range c.stores.Ascend(0) {
		writer.WriteMessage(vs.VolumeStoreRecord)
	}
	for _, v := range c.volumes.Ascend(0) {
		writer.WriteMessage(v.VolumeRecord)
	}
	for _, stored := range c.copies.All() {
		writer.WriteMessage(stored.CopyRecord)
	}
	for _, instance := range c.instances.All() {
		writer.WriteMessage(instance)
	}
	for _, fence := range c.fences.All() {
		writer.WriteMessage(fence)
	}
	for _, marker := range c.markers.All() {
		writer.WriteMessage(marker)
	}
	for _, move := range c.moves.records.All() {
		writer.WriteMessage(move)
	}
}

// readRecords reads count records of kind, and passes those for which isValid holds to write.
func readRecords[R any, P interface {
	*R
	api.Message
}](reader *table.Reader, kind string, count uint64, isValid func(P) bool, write func(P)) {
	for index := uint64(0); index < count && reader.Err() == nil; index++ {
		record := P(new(R))
		if reader.ReadMessage(record); reader.Err() == nil && isValid(record) {
			write(record)
		} else {
			reader.Fail(fmt.Errorf("%s record %d is repeated, or refers to a missing record", kind, index))
		}
	}
}

// ReadCatalog reads as many records as fleet, which may be nil, says. The workers and their tasks have been read.
func (st *Store) ReadCatalog(reader *table.Reader, fleet *statepb.VolumeFleetRecord) {
	c := &st.Catalog
	c.copySequence, c.restoreID, c.IsFinishingRestore, c.IsMigrating = fleet.GetCopySequence(), fleet.GetRestoreId(), fleet.GetIsFinishingRestore(), fleet.GetIsMigrating()
	c.RestoreCursor, c.MigrationCursor, c.lastRestoreID = string(fleet.GetRestoreCursor()), string(fleet.GetMigrationCursor()), fleet.GetLastRestoreId()
	readRecords(reader, "store", fleet.GetStoreCount(), st.isValidStore, st.WriteStore)
	readRecords(reader, "volume", fleet.GetVolumeCount(), func(v *statepb.VolumeRecord) bool {
		return v.Id != 0 && v.Id < 1<<volumeIDBits && c.GetVolume(v.Id) == nil && v.Definition != nil && c.FindVolume(v.Definition.Name) == nil
	}, func(v *statepb.VolumeRecord) { st.WriteVolume(v) })
	readRecords(reader, "copy", fleet.GetCopyCount(), func(record *statepb.CopyRecord) bool {
		return record.Id != 0 && c.GetCopy(record.Id) == nil && c.GetStore(record.StoreId) != nil && isKnownQueue(record.OrderQueue) &&
			!slices.ContainsFunc(record.Claims, func(claim *statepb.CopyClaim) bool { return !isWellFormedMarker(claim.GetMarker()) })
	}, st.WriteCopy)
	readRecords(reader, "instance", fleet.GetInstanceCount(), c.isValidInstance, st.storeInstance)
	readRecords(reader, "fence", fleet.GetFenceCount(), func(fence *statepb.VolumeFenceRecord) bool { return len(fence.Writers) > 0 }, st.WriteFence)
	readRecords(reader, "marker", fleet.GetMarkerCount(), func(reported *statepb.ReportedMarkerRecord) bool {
		return isWellFormedMarker(reported.Marker) && c.GetStore(reported.StoreId) != nil
	}, st.WriteReportedMarker)
	readRecords(reader, "move", fleet.GetMoveCount(), st.isValidMove, st.WriteMove)
	if reader.Err() == nil && fleet != nil {
		reader.Fail(st.checkTaskMounts())
	}
}

// isWellFormedMarker reports whether marker has the parts that the state machine indexes without a check. A snapshot may hold
// markers that isValidMarker would not accept from a worker.
func isWellFormedMarker(marker *statepb.CopyMarker) bool {
	return len(marker.GetVolumes()) > 0 && !slices.ContainsFunc(marker.Volumes, func(marked *statepb.MarkedVolume) bool {
		return marked.GetDefinition() == nil || len(marked.Numbers) == 0 || slices.Max(marked.Numbers) > spec.MaxInstanceNumber
	})
}

func (st *Store) isValidStore(record *statepb.VolumeStoreRecord) bool {
	index, hasWorker := st.WorkersByKey.Get(string(record.WorkerKey))
	isNew := record.Id != 0 && record.Id < 1<<storeIDBits && st.Catalog.GetStore(record.Id) == nil && st.Catalog.FindStore(record.Key) == nil
	if IsNewerStore(record) {
		return isNew && len(record.Key) == 0 && st.Catalog.FindNewerStore(record.WorkerName) == nil
	}
	return isNew && len(record.WorkerKey) > 0 && (record.IsDetached || hasWorker && st.Workers.Get(index).StoreID == 0)
}

func (c *volumeCatalog) isValidInstance(instance *statepb.InstanceRecord) bool {
	for id := range ListCopyIDs(instance) {
		if c.GetCopy(id) == nil {
			return false
		}
	}
	return c.GetVolume(GetVolumeID(instance.Key)) != nil && c.GetInstance(instance.Key) == nil
}

// checkTaskMounts checks that the volume of each mount of an assigned task exists.
func (st *Store) checkTaskMounts() error {
	for _, w := range st.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			for _, mount := range t.Volumes.ListMounts() {
				if st.Catalog.GetVolume(GetVolumeID(mount.InstanceKey)) == nil && !t.IsStopping() {
					return fmt.Errorf("task %d mounts a missing volume", t.ID)
				}
			}
		}
	}
	return nil
}
