package fleet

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
func (w *worker) appendTask(t *task) {
	if position := len(w.tasks); position < len(w.fingerprints) {
		w.fingerprints[position] = getFingerprint(t.id)
	}
	w.tasks = append(w.tasks, t)
}

// deleteTask removes the task with id, which exists, from w.tasks.
func (w *worker) deleteTask(id uint64) {
	const last = maxFingerprintedTasks - 1
	position := w.findTaskPosition(id)
	if w.tasks = slices.Delete(w.tasks, position, position+1); position > last {
		return
	}
	copy(w.fingerprints[position:], w.fingerprints[position+1:])
	if w.fingerprints[last] = 0; len(w.tasks) > last {
		w.fingerprints[last] = getFingerprint(w.tasks[last].id)
	}
}

// findTaskPosition returns the index of the task with id in w.tasks, or -1.
func (w *worker) findTaskPosition(id uint64) int {
	if len(w.tasks) > len(w.fingerprints) {
		if position, found := w.seekTask(id); found {
			return position
		}
		return -1
	}
	for end := len(w.tasks); ; {
		if end = bytes.LastIndexByte(w.fingerprints[:end], getFingerprint(id)); end < 0 || w.tasks[end].id == id {
			return end
		}
	}
}

// seekTask returns the index of the first task in w.tasks whose ID is at least id, and whether it is equal.
func (w *worker) seekTask(id uint64) (position int, found bool) {
	return slices.BinarySearchFunc(w.tasks, id, func(t *task, id uint64) int { return cmp.Compare(t.id, id) })
}
