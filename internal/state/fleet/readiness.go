package fleet

import "iter"

// readiness says why the task of a slot is not ready. It is derived from the slot and its tasks. A scale-down removes
// slots in the order of these values.
type readiness uint8

const (
	// readinessReady: the task is ready, on a worker that is up. Such a slot is not in service.unreadySlots.
	readinessReady readiness = iota
	readinessFinished
	readinessDelayed
	// readinessUnassigned: the slot is vacant or unplaced.
	readinessUnassigned
	readinessAwaitingExit
	readinessStarting
	// readinessUnknown: the task was ready when its worker went down, and the worker is not evicted yet.
	readinessUnknown

	// readinessCovered is a flag for a slot whose predecessor is ready, on a worker that is up.
	readinessCovered readiness = 8
)

var readinessOfPhase = [phaseSteady + 1]readiness{
	phaseFinished: readinessFinished, phaseDelayed: readinessDelayed, phaseUnplaced: readinessUnassigned,
	phaseVacant: readinessUnassigned, phaseAwaitingExit: readinessAwaitingExit,
}

// makeIndexKey returns a key of service.unreadySlots or, with readinessReady, of service.revisedSlots.
func makeIndexKey(class readiness, revision uint64, number uint32) uint64 {
	return (uint64(class)<<slotOrderBits|revision)<<slotNumberBits | uint64(number)
}

func getKeyReadiness(key uint64) readiness { return readiness(key >> (slotOrderBits + slotNumberBits)) }
func getKeyRevision(key uint64) uint64     { return key >> slotNumberBits % (1 << slotOrderBits) }

// isServing reports whether t, which may be nil, is assigned and ready on a worker that is up.
func (t *task) isServing() bool { return t != nil && !t.isStopping() && !t.lost && t.isReady() }

func (f *Fleet) getReadiness(sl *slot) readiness {
	class := readinessOfPhase[sl.phase]
	if sl.taskID != 0 {
		switch t := f.findTask(sl.taskID); {
		case t == nil || t.isStopping() || t.isServing():
			// The task of a slot is missing or stopping only between two writes of one change.
			return readinessReady
		case t.isReady():
			class = readinessUnknown
		default:
			class = readinessStarting
		}
	}
	if sl.predecessorID != 0 && f.findTask(sl.predecessorID).isServing() {
		class |= readinessCovered
	}
	return class
}

// getUnreadyKey returns the key of sl in service.unreadySlots, or 0 if sl is nil or ready.
func (f *Fleet) getUnreadyKey(number uint32, sl *slot) uint64 {
	if sl != nil {
		if class := f.getReadiness(sl); class != readinessReady {
			return makeIndexKey(class, sl.revision, number)
		}
	}
	return 0
}

func (s *service) replaceUnreadyKey(previous, next uint64) {
	if previous != next && previous != 0 {
		s.unreadySlots.Delete(previous)
	}
	if previous != next && next != 0 {
		s.unreadySlots.Set(next, struct{}{})
	}
}

// findUnreadySlot returns the number of the first slot that has class and revision r, or 0.
func (s *service) findUnreadySlot(class readiness, r *parsedRevision) uint32 {
	key, _, found := s.unreadySlots.Seek(makeIndexKey(class, s.config.getLowestNumber(r), 0))
	if !found || getKeyReadiness(key) != class || getKeyRevision(key) > r.revision {
		return 0
	}
	return getSlotNumber(key)
}

// listUnavailableSlots iterates over the numbers of the slots without a serving task: by readiness, and then from the
// newest revision and the highest number down.
func (s *service) listUnavailableSlots() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		first, _, found := s.unreadySlots.Min()
		for class := getKeyReadiness(first); found && class <= readinessUnknown; class++ {
			for key := range s.unreadySlots.Descend(makeIndexKey(class+1, 0, 0) - 1) {
				if getKeyReadiness(key) != class {
					break
				}
				if !yield(getSlotNumber(key)) {
					return
				}
			}
		}
	}
}
