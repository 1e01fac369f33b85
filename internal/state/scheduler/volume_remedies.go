package scheduler

import "github.com/quorate/quorate/internal/state/store"

// CanMoveWithData reports whether the kind and the state of the instance with key allow a move with data. A message then names that
// move before any remedy that gives up the data.
func (sc *Scheduler) CanMoveWithData(key uint64) bool {
	c := &sc.store.Catalog
	instance := c.GetInstance(key)
	if instance.GetCopyId() == 0 || store.GetInstanceNumber(key) == 0 || store.IsLost(instance) || store.IsCreating(instance) {
		return false
	}
	return IsCopyable(c.GetVolume(store.GetVolumeID(key)).Definition) && sc.store.GetCopyWorker(c.GetCopy(instance.CopyId)) != nil
}
