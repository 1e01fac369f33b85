package store

import (
	"iter"

	"github.com/quorate/quorate/internal/state/table"
)

// SlotTable holds the slots of a service by index. Nearly all slots are steady, and have only a task and a revision.
// Those take 16 bytes without pointers, and a read expands them into a new Slot. So the address of a steady slot means
// nothing, whereas any other one keeps its address until it is written.
type SlotTable struct {
	table.SplitArray[steadySlot, Slot]
}

// steadySlot is a Slot in PhaseSteady whose other fields are zero.
type steadySlot struct{ taskID, revision uint64 }

type slotEntry = table.SplitEntry[steadySlot, Slot]

// packSlot returns the entry for a copy of sl.
func packSlot(sl *Slot) slotEntry {
	if *sl == (Slot{TaskID: sl.TaskID, Revision: sl.Revision, Phase: PhaseSteady}) {
		return slotEntry{Compact: steadySlot{sl.TaskID, sl.Revision}}
	}
	return slotEntry{Full: new(*sl)}
}

// unpackSlot reverses packSlot. It writes a steady slot to buffer, and must be the only writer of that.
func unpackSlot(entry slotEntry, buffer *Slot) *Slot {
	if entry.Full != nil {
		return entry.Full
	}
	buffer.TaskID, buffer.Revision, buffer.Phase = entry.Compact.taskID, entry.Compact.revision, PhaseSteady
	return buffer
}

func (t *SlotTable) load(index uint32, buffer *Slot) *Slot {
	entry, found := t.SplitArray.Get(index)
	if !found {
		return nil
	}
	return unpackSlot(entry, buffer)
}

// Get returns the slot at index, or nil. It is small enough to be inlined, so the new Slot is on the caller's stack.
func (t *SlotTable) Get(index uint32) *Slot { return t.load(index, new(Slot)) }

func (t *SlotTable) loadNext(first uint32, buffer *Slot) (index uint32, sl *Slot) {
	index, found := t.SplitArray.Seek(first)
	if !found {
		return 0, nil
	}
	return index, t.load(index, buffer)
}

// Seek returns the first slot whose index is at least first, or a nil slot.
func (t *SlotTable) Seek(first uint32) (uint32, *Slot) { return t.loadNext(first, new(Slot)) }

// Ascend iterates in order over the slots whose index is at least first. Each is valid until the next one. The table must
// not be written meanwhile.
func (t *SlotTable) Ascend(first uint32) iter.Seq2[uint32, *Slot] {
	return func(yield func(uint32, *Slot) bool) {
		var buffer Slot
		for index, entry := range t.SplitArray.Ascend(first) {
			if !yield(index, unpackSlot(entry, &buffer)) {
				return
			}
		}
	}
}
