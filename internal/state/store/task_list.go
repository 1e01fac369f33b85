package store

import (
	"bytes"
	"cmp"
	"slices"
)

// taskFingerprints holds one byte of the ID of each of a worker's first tasks. Reading a task's ID is a cache miss,
// and with the fingerprints a lookup usually reads only the task that it returns.
type taskFingerprints [maxFingerprintedTasks]byte

func getFingerprint(taskID uint64) byte {
	const goldenRatio = 0x9e3779b97f4a7c15
	return byte(taskID * goldenRatio >> 56)
}

// appendTask adds t, which has the highest ID, to w.tasks.
func (w *Worker) appendTask(t *Task) {
	if position := len(w.Tasks); position < len(w.fingerprints) {
		w.fingerprints[position] = getFingerprint(t.ID)
	}
	w.Tasks = append(w.Tasks, t)
	w.updateGPUMask(t)
}

// deleteTask removes the task with id, which exists, from w.tasks.
func (w *Worker) deleteTask(id uint64) {
	const last = maxFingerprintedTasks - 1
	position := w.findTaskPosition(id)
	deleted := w.Tasks[position]
	w.Tasks = slices.Delete(w.Tasks, position, position+1)
	if w.updateGPUMask(deleted); position > last {
		return
	}
	copy(w.fingerprints[position:], w.fingerprints[position+1:])
	if w.fingerprints[last] = 0; len(w.Tasks) > last {
		w.fingerprints[last] = getFingerprint(w.Tasks[last].ID)
	}
}

// findTaskPosition returns the index of the task with id in w.tasks, or -1.
func (w *Worker) findTaskPosition(id uint64) int {
	if len(w.Tasks) > len(w.fingerprints) {
		if position, found := w.SeekTask(id); found {
			return position
		}
		return -1
	}
	for end := len(w.Tasks); ; {
		if end = bytes.LastIndexByte(w.fingerprints[:end], getFingerprint(id)); end < 0 || w.Tasks[end].ID == id {
			return end
		}
	}
}

// SeekTask returns the index of the first task in w.tasks whose ID is at least id, and whether it is equal.
func (w *Worker) SeekTask(id uint64) (position int, found bool) {
	return slices.BinarySearchFunc(w.Tasks, id, func(t *Task, id uint64) int { return cmp.Compare(t.ID, id) })
}

// CountTasks returns the number of tasks on w for which selects is true.
func (w *Worker) CountTasks(selects func(*Task) bool) (count uint32) {
	for _, t := range w.Tasks {
		count += uint32(CountIf(selects(t)))
	}
	return count
}

// CountAssignedTasks returns the number of tasks of a service on w that are neither stopping nor held.
func (w *Worker) CountAssignedTasks(serviceID uint64) uint32 {
	return w.CountTasks(func(t *Task) bool { return t.Template.ServiceID == serviceID && !t.IsStopping() && !t.Held })
}

// findInSlot returns the assigned container on w in the slot of t that is held, or the one that is not. It may be nil.
func (w *Worker) findInSlot(t *Task, held bool) *Task {
	for _, other := range w.Tasks {
		if other.Slot == t.Slot && other.Template.ServiceID == t.Template.ServiceID && other.Held == held && !other.IsStopping() &&
			other.Template.IsContainer {
			return other
		}
	}
	return nil
}

// getSharedDemand returns what a held task and its predecessor in the slot of t would reserve twice on w. They never run
// together, so a hold takes no room from other tasks.
func (w *Worker) getSharedDemand(t *Task) Resources {
	if !t.Template.IsContainer {
		return Resources{}
	}
	held, predecessor := w.findInSlot(t, true), w.findInSlot(t, false)
	if held == nil || predecessor == nil {
		return Resources{}
	}
	first, second := held.Template.Demand, predecessor.Template.Demand
	return Resources{CPUMillis: min(first.CPUMillis, second.CPUMillis), MemoryMiB: min(first.MemoryMiB, second.MemoryMiB)}
}

// CopyWithoutTask returns a worker for checks of its capacity.
func (w *Worker) CopyWithoutTask(id uint64) *Worker {
	remaining := *w
	remaining.Tasks = slices.Clone(w.Tasks)
	remaining.deleteTask(id)
	remaining.omittedTask = w.Tasks[w.findTaskPosition(id)]
	remaining.ReserveResources(remaining.omittedTask.Template.Demand, -1)
	return &remaining
}
