package store

import (
	"math/bits"
)

// A task has its GPUs from its assignment until its exit is confirmed. Two tasks share an index only if they are of one slot and
// the worker never runs them together: the earlier one is stopping, or the later one is held.

// GetUsedGPUMask returns the GPUs of all tasks on w.
func (w *Worker) GetUsedGPUMask() uint64 { return w.usedGPUMask }

// updateGPUMask follows the addition or the deletion of t.
func (w *Worker) updateGPUMask(t *Task) {
	if t.GPUMask == 0 {
		return
	}
	w.usedGPUMask = 0
	for other := range w.Tasks.All() {
		w.usedGPUMask |= other.GPUMask
	}
}

// listGPUs returns the GPUs on w that a new task of a slot cannot have, and those that it may take over from the slot's earlier
// tasks. slotNumber is 0 for a task that waits for none.
func (w *Worker) listGPUs(serviceID uint64, slotNumber uint32, isHeld bool) (used, inherited uint64) {
	if slotNumber == 0 || w.usedGPUMask == 0 {
		return w.usedGPUMask, 0
	}
	for t := range w.Tasks.All() {
		if t.GPUMask != 0 && t.Slot == slotNumber && t.Template.ServiceID == serviceID && (t.IsStopping() || isHeld) {
			inherited |= t.GPUMask
		} else {
			used |= t.GPUMask
		}
	}
	return used, inherited &^ used
}

// CountFreeGPUs returns the number of GPUs that a new task of a slot may use on w. It is negative if more are reserved than exist.
func (w *Worker) CountFreeGPUs(serviceID uint64, slotNumber uint32) int {
	used, _ := w.listGPUs(serviceID, slotNumber, false)
	count := int(w.Spec.GetGpus()) - bits.OnesCount64(used) - int(w.claimedGPUs)
	for _, reservation := range w.Reservations {
		count -= int(reservation.GetGpus())
	}
	return count
}

// AllocateGPUs returns the mask of the new task t, for which its worker has room. It prefers the GPUs of the slot's earlier tasks,
// and then the lowest indexes.
func (st *Store) AllocateGPUs(t *Task) (mask uint64) {
	w := st.GetWorkerOf(t.ID)
	used, inherited := w.listGPUs(t.Template.ServiceID, t.Slot, t.Held)
	st.Block.SearchCost += w.Tasks.Len() / RowsPerScanCost
	existing := uint64(1)<<w.Spec.GetGpus() - 1
	for _, candidates := range [...]uint64{inherited, existing &^ used &^ inherited} {
		for ; candidates != 0 && bits.OnesCount64(mask) < int(t.Template.GPUCount); candidates &= candidates - 1 {
			mask |= candidates & -candidates
		}
	}
	return mask
}
