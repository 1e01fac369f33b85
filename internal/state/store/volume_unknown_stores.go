package store

import (
	"strings"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file finds the stores whose content the cluster does not know. A new, empty instance could hide their data.

// indexUnknownStore updates the indexes for the write of next. previous may be nil.
func (c *volumeCatalog) indexUnknownStore(previous, next *statepb.VolumeStoreRecord) {
	countAbsent := func(vs *statepb.VolumeStoreRecord) int {
		return CountIf(vs.GetIsAbsent() && !vs.GetIsDetached() || IsNewerStore(vs))
	}
	countKeyless := func(vs *statepb.VolumeStoreRecord) int {
		return CountIf(len(vs.GetWorkerKey()) > 0 && len(vs.GetKey()) == 0)
	}
	indexKey(&c.absentStores, uint64(next.Id), countAbsent(next)-countAbsent(previous))
	indexKey(&c.keylessStores, uint64(next.Id), countKeyless(next)-countKeyless(previous))
	if IsNewerStore(previous) {
		c.newerStores.Delete(previous.WorkerName)
	}
	if IsNewerStore(next) {
		c.newerStores.Set(next.WorkerName, next.Id)
	}
}

// IsNewerStore reports whether record stands for the store of a worker that is newer than the backup and has missed the restore.
// The cluster knows only the name of that worker.
func IsNewerStore(record *statepb.VolumeStoreRecord) bool {
	return record.GetIsAbsent() && record.GetIsDetached() && len(record.GetWorkerKey()) == 0
}

// FindNewerStore returns the store of the worker with workerName for which IsNewerStore holds, or nil.
func (c *volumeCatalog) FindNewerStore(workerName string) *VolumeStore {
	id, _ := c.newerStores.Get(workerName)
	return c.GetStore(id)
}

// FindAbsentStore returns a store that has missed a restore and whose worker is not removed, or nil. It may have any instance that
// the cluster lacks.
func (c *volumeCatalog) FindAbsentStore() *VolumeStore {
	id, _ := c.absentStores.Min()
	return c.GetStore(uint32(id))
}

// FindRenamedInstance returns an instance of v whose data w may have under the name of an earlier worker, or nil. The cluster cannot
// recognize a store without a key, and the agent finds its volumes only by their expanded names. It adds the number of stores
// that it has read to readCount.
func (c *volumeCatalog) FindRenamedInstance(v *VolumeObject, w *Worker, readCount *int) *statepb.InstanceRecord {
	if !strings.Contains(v.Definition.Source, workerPlaceholder) {
		return nil
	}
	var found *statepb.InstanceRecord
	for id := range c.keylessStores.Ascend(0) {
		*readCount++
		instance := c.FindInstanceOn(v, uint32(id))
		if instance != nil && c.GetStore(uint32(id)).WorkerName == w.Spec.GetName() {
			// The creation finds that volume, and an administrator adopts it.
			return nil
		}
		if found == nil {
			found = instance
		}
	}
	return found
}
