package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/state/table"
)

// TaskList holds the tasks of one worker, sorted by ID, stopping ones included. The records are in one buffer that
// versions share, so a version of the list is only its entries, which have no pointers.
type TaskList struct {
	records table.Buffer[Task]
	// entries refers to inlineEntries if that has room.
	entries       []taskEntry
	inlineEntries [inlineTaskCount]taskEntry
	// heldCount is the number of tasks that are held.
	heldCount uint16
	// retainedSpecKiB is the size of the specs that the records of deleted tasks may keep alive, rounded down for each.
	retainedSpecKiB uint16
}

// taskEntry locates a task in TaskList.records. With the fingerprints, a search by ID or by slot reads few other tasks.
type taskEntry struct {
	position                     uint16
	fingerprint, slotFingerprint uint8
}

func getFingerprint(taskID uint64) uint8 { return hashToByte(taskID) }

func getSlotFingerprint(serviceIndex, slotNumber uint32) uint8 {
	return hashToByte(uint64(serviceIndex)<<SlotNumberBits ^ uint64(slotNumber))
}

func hashToByte(value uint64) uint8 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint8(value * goldenRatio >> 56)
}

// Len returns the number of tasks.
func (l *TaskList) Len() int { return len(l.entries) }

// Get returns the task that has index tasks before it.
func (l *TaskList) Get(index int) *Task { return l.records.Get(int(l.entries[index].position)) }

// All iterates over the tasks. The list must not be written meanwhile.
func (l *TaskList) All() iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		for index := range l.entries {
			if !yield(l.Get(index)) {
				return
			}
		}
	}
}

// ListInSlot is All for the tasks of one slot of the existing service with serviceID.
func (l *TaskList) ListInSlot(serviceID uint64, slotNumber uint32) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		slotFingerprint := getSlotFingerprint(GetServiceIndex(serviceID), slotNumber)
		for index := l.findSlotCandidate(slotFingerprint, 0); index < l.Len(); index = l.findSlotCandidate(slotFingerprint, index+1) {
			if t := l.Get(index); t.Slot == slotNumber && t.BelongsTo(serviceID) && !yield(t) {
				return
			}
		}
	}
}

// findSlotCandidate returns the lowest index from first on whose entry has slotFingerprint, or Len. Inlined into an
// iterator, its loop would keep its variables in memory.
//
//go:noinline
func (l *TaskList) findSlotCandidate(slotFingerprint uint8, first int) int {
	entries := l.entries[first:]
	for offset := range entries {
		if entries[offset].slotFingerprint == slotFingerprint {
			return first + offset
		}
	}
	return l.Len()
}

// Backward is All in reverse order.
func (l *TaskList) Backward() iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		for index := len(l.entries) - 1; index >= 0; index-- {
			if !yield(l.Get(index)) {
				return
			}
		}
	}
}

// Collect returns the tasks in a slice that later writes do not change.
func (l *TaskList) Collect() []*Task { return slices.AppendSeq(make([]*Task, 0, l.Len()), l.All()) }

// ContainsFunc reports whether selects is true for a task.
func (l *TaskList) ContainsFunc(selects func(*Task) bool) bool {
	for t := range l.All() {
		if selects(t) {
			return true
		}
	}
	return false
}

// Seek returns the index of the first task whose ID is at least id, and whether it is equal.
func (l *TaskList) Seek(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.entries, id, func(entry taskEntry, id uint64) int {
		return cmp.Compare(l.records.Get(int(entry.position)).ID, id)
	})
}

// findCandidate returns the highest index below end whose task has the fingerprint of id, or -1. It reads no task.
func (l *TaskList) findCandidate(id uint64, end int) int {
	entries, fingerprint := l.entries[:end], getFingerprint(id)
	index := len(entries) - 1
	for index >= 0 && entries[index].fingerprint != fingerprint {
		index--
	}
	return index
}

// findIndex returns the index of the task with id, or -1.
func (l *TaskList) findIndex(id uint64) int {
	if l.Len() > maxScannedTasks {
		if index, found := l.Seek(id); found {
			return index
		}
		return -1
	}
	index := l.findCandidate(id, l.Len())
	for index >= 0 && l.Get(index).ID != id {
		index = l.findCandidate(id, index)
	}
	return index
}

// detach gives a copy of a list its own entries.
func (l *TaskList) detach() {
	if len(l.entries) <= len(l.inlineEntries) {
		l.entries = append(l.inlineEntries[:0], l.entries...)
	} else {
		l.entries = append(make([]taskEntry, 0, len(l.entries)+1), l.entries...)
	}
}

// compact moves the tasks to a new buffer, without the records that they have replaced.
func (l *TaskList) compact() {
	l.records, l.retainedSpecKiB = table.NewBuffer(l.Len(), l.Get), 0
	for index := range l.entries {
		l.entries[index].position = uint16(index)
	}
}

// Reserve gives an empty list room for taskCount tasks.
func (l *TaskList) Reserve(taskCount int) {
	l.records, l.entries = table.NewEmptyBuffer[Task](taskCount), slices.Grow(l.inlineEntries[:0], taskCount)
}

// put stores a copy of t at index, which is Len for a task with the highest ID, and returns the copy.
func (l *TaskList) put(index int, t *Task) *Task {
	if !l.records.TryAppend(t) {
		l.compact()
		l.records.TryAppend(t)
	}
	entry := taskEntry{position: uint16(l.records.Len() - 1), fingerprint: getFingerprint(t.ID), slotFingerprint: getSlotFingerprint(t.serviceIndex, t.Slot)}
	if index == l.Len() {
		l.entries = append(l.entries, entry)
	} else {
		l.heldCount -= uint16(CountIf(l.Get(index).Held))
		l.entries[index] = entry
	}
	l.heldCount += uint16(CountIf(t.Held))
	return l.Get(index)
}

// remove deletes the task with id, which exists, and returns it.
func (l *TaskList) remove(id uint64) *Task {
	index := l.findIndex(id)
	deleted := l.Get(index)
	l.entries = slices.Delete(l.entries, index, index+1)
	l.heldCount -= uint16(CountIf(deleted.Held))
	// No quota counts these specs any more, so they may take only 1 KiB for each remaining task.
	retainedSpecKiB := int(l.retainedSpecKiB) + len(deleted.Template.Encoded)/1024
	if retainedSpecKiB > l.Len() || l.records.IsSparse(l.Len()) {
		l.compact()
	} else {
		l.retainedSpecKiB = uint16(retainedSpecKiB)
	}
	return deleted
}

// deleteTask removes the task with id, which exists, from w, and returns it.
func (w *Worker) deleteTask(id uint64) *Task {
	deleted := w.Tasks.remove(id)
	w.updateGPUMask(deleted)
	return deleted
}

// CountAssignedTasks returns the number of tasks of a service on w that are neither stopping nor held.
func (w *Worker) CountAssignedTasks(serviceID uint64) uint32 {
	return w.CountTasks(func(t *Task) bool { return t.BelongsTo(serviceID) && !t.IsStopping() && !t.Held })
}

// CountTasks returns the number of tasks on w for which selects is true.
func (w *Worker) CountTasks(selects func(*Task) bool) (count uint32) {
	for t := range w.Tasks.All() {
		count += uint32(CountIf(selects(t)))
	}
	return count
}

// findInSlot returns the assigned container on w in the slot of t that is held, or the one that is not. It may be nil.
// It skips a standby task, which has no predecessor and reserves its whole demand.
func (w *Worker) findInSlot(t *Task, held bool) *Task {
	for other := range w.Tasks.ListInSlot(t.Template.ServiceID, t.Slot) {
		if other.Held == held && !other.IsStopping() && !other.IsStandby() && other.Template.IsContainer {
			return other
		}
	}
	return nil
}

// getSharedDemand returns what a held task and its predecessor in the slot of t would reserve twice on w. They never run
// together, so a hold takes no room from other tasks.
func (w *Worker) getSharedDemand(t *Task) Resources {
	if w.Tasks.heldCount == 0 || !t.Template.IsContainer {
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
	remaining.Tasks.detach()
	remaining.omittedTask = remaining.deleteTask(id)
	remaining.ReserveResources(remaining.omittedTask.Template.Demand, -1)
	return &remaining
}
