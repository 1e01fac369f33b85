package query

import (
	"github.com/quorate/quorate/internal/wire/statepb"
)

// NeedsVolumeUpdate reports whether update would change the state.
func (q *Reader) NeedsVolumeUpdate(update *statepb.VolumeUpdate) bool {
	return q.store.NeedsVolumeUpdate(update)
}

// GetTaskStoreKey returns the key of the store that the worker of the task with taskID has, if that task has volumes. It is nil
// for other tasks, and until the worker has reported a store.
func (q *Reader) GetTaskStoreKey(taskID uint64) []byte {
	if t := q.store.FindTask(taskID); t != nil && t.Volumes != nil {
		if vs := q.store.Catalog.GetStore(q.store.GetWorkerOf(taskID).StoreID); vs != nil {
			return vs.Key
		}
	}
	return nil
}

// RequiresStoreAgent reports whether an agent of release 0.5.0 or later has stated its architecture and its store for the worker with index.
func (q *Reader) RequiresStoreAgent(index uint32) bool {
	w := q.store.Workers.Get(index)
	return w != nil && w.StoreStatus != nil && w.Spec.GetArchitecture() != ""
}

// HasOverwrittenCopy is store.Store.HasOverwrittenCopy. The worker with index must have a store.
func (q *Reader) HasOverwrittenCopy(index uint32) bool { return q.store.HasOverwrittenCopy(index) }

// MayMoveUseCopyID is store.Store.MayMoveUseCopyID.
func (q *Reader) MayMoveUseCopyID(id uint64) bool { return q.store.MayMoveUseCopyID(id) }
