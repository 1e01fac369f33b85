package store

import (
	"iter"
)

// Readiness says why the task of a slot is not ready. It is derived from the slot and its tasks. A scale-down removes
// slots in the order of these values.
type Readiness uint8

// The values of Readiness.
const (
	// ReadinessReady means that the task is ready, on a worker that is up. Such a slot is not in Service.UnreadySlots.
	ReadinessReady Readiness = iota
	ReadinessFinished
	ReadinessDelayed
	// ReadinessUnassigned means that the slot is vacant or unplaced.
	ReadinessUnassigned
	readinessAwaitingExit
	ReadinessStarting
	// ReadinessUnknown means that the task was ready when its worker went down, and the worker is not evicted yet.
	ReadinessUnknown

	// ReadinessCovered is a flag for a slot whose predecessor is ready, on a worker that is up.
	ReadinessCovered Readiness = 8
)

// MakeIndexKey returns a key of service.UnreadySlots or, with ReadinessReady, of Service.RevisedSlots.
func MakeIndexKey(class Readiness, revision uint64, number uint32) uint64 {
	return (uint64(class)<<slotOrderBits|revision)<<SlotNumberBits | uint64(number)
}

// GetKeyReadiness returns the readiness in a key of MakeIndexKey.
func GetKeyReadiness(key uint64) Readiness { return Readiness(key >> (slotOrderBits + SlotNumberBits)) }

// GetKeyRevision returns the revision number in a key of MakeIndexKey.
func GetKeyRevision(key uint64) uint64 { return key >> SlotNumberBits % (1 << slotOrderBits) }

// IsServing reports whether t, which may be nil, is assigned and ready on a worker that is up.
func (t *Task) IsServing() bool { return t != nil && !t.IsStopping() && !t.Lost && t.IsReady() }

func (st *Store) getReadiness(sl *Slot) Readiness {
	class := phaseDefinitions[sl.Phase].readiness
	if sl.TaskID != 0 {
		switch t := st.FindTask(sl.TaskID); {
		case t == nil || t.IsStopping() || t.IsServing():
			// The task of a slot is missing or stopping only between two writes of one change.
			return ReadinessReady
		case t.IsReady():
			class = ReadinessUnknown
		default:
			class = ReadinessStarting
		}
	}
	if sl.PredecessorID != 0 && st.FindTask(sl.PredecessorID).IsServing() {
		class |= ReadinessCovered
	}
	return class
}

// getUnreadyKey returns the key of sl in Service.UnreadySlots, or 0 if sl is nil or ready.
func (st *Store) getUnreadyKey(number uint32, sl *Slot) uint64 {
	if sl != nil {
		if class := st.getReadiness(sl); class != ReadinessReady {
			return MakeIndexKey(class, sl.Revision, number)
		}
	}
	return 0
}

// FindUnreadySlot returns the number of the first slot that has class and revision r, or 0.
func (s *Service) FindUnreadySlot(class Readiness, r *ParsedRevision) uint32 {
	key, found := s.UnreadySlots.Seek(MakeIndexKey(class, s.Config.GetLowestNumber(r), 0))
	if !found || GetKeyReadiness(key) != class || GetKeyRevision(key) > r.Number {
		return 0
	}
	return GetSlotNumber(key)
}

// ListUnavailableSlots iterates over the numbers of the slots without a serving task: by readiness, and then from the
// newest revision and the highest number down.
func (s *Service) ListUnavailableSlots() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		first, found := s.UnreadySlots.Min()
		for class := GetKeyReadiness(first); found && class <= ReadinessUnknown; class++ {
			for key := range s.UnreadySlots.Descend(MakeIndexKey(class+1, 0, 0) - 1) {
				if GetKeyReadiness(key) != class {
					break
				}
				if !yield(GetSlotNumber(key)) {
					return
				}
			}
		}
	}
}
