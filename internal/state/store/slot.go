package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Slot is an immutable record of one replica. It has at most two assigned tasks: its task and a predecessor.
type Slot struct {
	// TaskID is 0 in the phases before PhaseDisplaced.
	TaskID uint64
	// PredecessorID is the task that stays assigned until TaskID is ready or, in PhaseAwaitingExit, the stopping one.
	PredecessorID uint64
	// AwaitedTaskID is set while TaskID is held and prepared. It is the stopping task whose exit releases TaskID.
	AwaitedTaskID uint64
	// lastTask is the task that the next one replaces, while TaskID is 0. WriteSlot maintains it.
	lastTask *TaskLocation
	// Cause is why the slot needs another task.
	Cause   *api.Cause
	Restart *RestartState
	// Reservation is set only while the slot waits for a restart, or for its next task on the only worker that it can use.
	Reservation *statepb.ReservationRecord
	// Revision selects the spec of the slot's tasks. Only a rollout changes that spec.
	Revision uint64
	// Rollout is the number of the rollout whose batch waits for the slot, or 0.
	Rollout uint32
	// AwaitedWorker is, in PhaseUnplaced of a replicated service, the index of the worker that has the slot's data or its
	// previous task, or NoWorker.
	AwaitedWorker uint32
	Phase         Phase
	// Moving is set while the slot counts against the disruption budget.
	Moving bool
	// Exempt is set while the slot has no task for a reason other than an update, such as an eviction. A rollout does
	// not wait for such a slot if it fits on no worker.
	Exempt bool
	// These are the fields of statepb.SlotRecord. WriteSlot maintains them.
	HasEvictedPredecessor, HasSecondTask bool
}

// Settle returns the slot in the phase of an assigned task that may stay on its worker.
func (sl Slot) Settle() *Slot {
	sl.Phase, sl.Cause = PhaseSteady, nil
	if sl.PredecessorID != 0 || sl.Rollout != 0 || sl.AwaitedTaskID != 0 || sl.Moving {
		sl.Phase = PhaseStarting
	}
	return &sl
}

// Vacate returns the slot without its task, which the caller has stopped.
func (sl Slot) Vacate(cause *api.Cause) *Slot {
	sl.TaskID, sl.Phase, sl.Cause = 0, PhaseVacant, cause
	if sl.AwaitedTaskID != 0 {
		sl.Phase, sl.PredecessorID, sl.AwaitedTaskID = PhaseAwaitingExit, sl.AwaitedTaskID, 0
	}
	return &sl
}

// Demote returns the slot with its task as the predecessor of one that is yet to be placed.
func (sl Slot) Demote(cause *api.Cause) *Slot {
	sl.PredecessorID = sl.TaskID
	return sl.Vacate(cause)
}

// getUnsteadyKey returns the key of sl in Service.UnsteadySlots, or 0 if sl is nil or steady. Within a phase, delayed slots
// are sorted by their timer, and otherwise the direct effects of commands come first.
func getUnsteadyKey(number uint32, sl *Slot) uint64 {
	if sl == nil || sl.Phase == PhaseSteady {
		return 0
	}
	order := uint64(CountIf(!IsDirect(sl.Cause)))
	if sl.Phase == PhaseDelayed {
		order = uint64(sl.Restart.DueClockMs)
	}
	return MakePhaseKey(sl.Phase) | order<<SlotNumberBits | uint64(number)
}

// MakePhaseKey returns the lowest key of a slot in phase p in Service.UnsteadySlots.
func MakePhaseKey(p Phase) uint64 { return uint64(p) << (slotOrderBits + SlotNumberBits) }

// GetSlotNumber returns the slot number in a key of any index of slots.
func GetSlotNumber(key uint64) uint32 { return uint32(key % (1 << SlotNumberBits)) }

// GetSlot returns the slot with number, or nil.
func (s *Service) GetSlot(number uint32) *Slot { return s.Slots.load(number-1, new(Slot)) }

// FindFirstSlot returns the first slot in a phase other than PhaseSteady, or a nil slot.
func (s *Service) FindFirstSlot(p Phase) (number uint32, first *Slot) {
	if s.PhaseCounts[p] == 0 {
		return 0, nil
	}
	key, _ := s.UnsteadySlots.Seek(MakePhaseKey(p))
	entry, _ := s.Slots.SplitArray.Get(GetSlotNumber(key) - 1)
	return GetSlotNumber(key), entry.Full
}

// WriteSlot stores a copy of next, or deletes the slot if next is nil, and updates everything derived from slots.
func (st *Store) WriteSlot(s *Service, number uint32, next *Slot) {
	var before, after Slot
	previous := s.GetSlot(number)
	if next != nil {
		st.normalizeSlot(s, previous, next)
	}
	s.UnreadySlots.Replace(st.getUnreadyKey(number, previous), st.getUnreadyKey(number, next))
	s.UnsteadySlots.Replace(getUnsteadyKey(number, previous), getUnsteadyKey(number, next))
	s.RevisedSlots.Replace(s.getRevisedKey(number, previous), s.getRevisedKey(number, next))
	if previous != nil {
		before = *previous
		st.countSlot(s, number, previous, -1)
	}
	if next != nil {
		after = *next
		st.countSlot(s, number, next, 1)
	}
	s.moveTaskCount(before.TaskID, after.TaskID)
	if before.Reservation != after.Reservation {
		st.indexReservation(SlotReservation{before.Reservation, s.ID, number}, false)
		st.indexReservation(SlotReservation{after.Reservation, s.ID, number}, true)
	}
	var entry slotEntry
	if next == nil {
		s.Slots.Delete(number - 1)
	} else {
		entry = packSlot(next)
		s.Slots.Set(number-1, entry)
	}
	st.getVolumeModel().noteSlotWrite(s, number, summarizeSlot(previous), summarizeSlot(next))
	st.Block.Cost += SlotWriteCost
	if next == nil {
		st.Log.logSlotDeletion(s.ID, number)
	} else {
		st.Log.logSlot(s.ID, number, entry)
	}
}

// slotSummary is what a volumeModel reads of a slot. A pointer that is passed to an interface method escapes to the heap.
type slotSummary struct {
	exists, isFinished bool
	revision           uint64
}

// summarizeSlot accepts nil.
func summarizeSlot(sl *Slot) slotSummary {
	if sl == nil {
		return slotSummary{}
	}
	return slotSummary{exists: true, isFinished: sl.Phase == PhaseFinished, revision: sl.Revision}
}

// normalizeSlot sets the fields of next that follow from its others, and from previous, which may be nil.
func (st *Store) normalizeSlot(s *Service, previous, next *Slot) {
	if next.TaskID != 0 {
		next.lastTask = nil
	} else if last := st.LocateNewestTask(previous); last.ID != 0 {
		next.lastTask = new(last)
	}
	if next.Phase != PhaseUnplaced {
		next.AwaitedWorker = 0
	}
	if next.TaskID != 0 || next.PredecessorID != 0 || next.Phase == PhaseFinished || st.releasesRestartReservation(s, previous, next) {
		next.Reservation = nil
	}
	if st.IsLevel1() {
		next.Revision, next.Exempt, next.lastTask = 0, false, nil
	}
	if next.PredecessorID == 0 || next.Phase == PhaseAwaitingExit {
		next.HasEvictedPredecessor, next.HasSecondTask = false, false
	} else if !st.IsBelowLevel6() && !st.isLoading() {
		st.updatePredecessorFlags(previous, next)
	}
}

// updatePredecessorFlags is normalizeSlot for a slot whose predecessor is assigned. The flags outlast the exit of the slot's task,
// and the return of the predecessor's worker.
func (st *Store) updatePredecessorFlags(previous, next *Slot) {
	hasSamePredecessor, w := previous != nil && previous.PredecessorID == next.PredecessorID, st.GetWorkerOf(next.PredecessorID)
	next.HasEvictedPredecessor = hasSamePredecessor && previous.HasEvictedPredecessor || w.Evicted && !w.IsDraining()
	if t := st.FindTask(next.TaskID); t != nil {
		next.HasSecondTask = !t.Held
	} else {
		next.HasSecondTask = hasSamePredecessor && previous.HasSecondTask
	}
}

func (st *Store) countSlot(s *Service, number uint32, sl *Slot, delta int) {
	st.Volumes.indexWaiter(s, number, sl, delta)
	if sl.Phase == PhaseVacant && sl.PredecessorID != 0 {
		st.VacantPredecessors.Add(GetWorkerIndex(sl.PredecessorID), delta)
	}
	s.PhaseCounts[sl.Phase] += uint32(delta)
	s.MovingCount += uint32(delta * CountIf(sl.Moving))
	s.secondTaskCount += uint32(delta * CountIf(sl.HasSecondTask && sl.countsTowardQuota()))
	s.EvictedSlotCount += uint32(delta * CountIf(sl.IsEvicted()))
	s.FailedCount += uint32(delta * CountIf(sl.Phase == PhaseFinished && sl.Restart.Failed))
	if s.Rollout.WaitsFor(sl) {
		s.Rollout.Batch.add(sl, delta)
	}
}

// moveTaskCount updates s.TaskCounts for a slot whose task changes. Either ID may be 0.
func (s *Service) moveTaskCount(previousTaskID, nextTaskID uint64) {
	if previousTaskID != 0 && nextTaskID != 0 && GetWorkerIndex(previousTaskID) == GetWorkerIndex(nextTaskID) {
		return
	}
	if previousTaskID != 0 {
		s.TaskCounts.Add(GetWorkerIndex(previousTaskID), -1)
	}
	if nextTaskID != 0 {
		s.TaskCounts.Add(GetWorkerIndex(nextTaskID), 1)
	}
}

// getRevisedKey returns the key of sl in Service.RevisedSlots, or 0 if sl is nil or not revised.
func (s *Service) getRevisedKey(number uint32, sl *Slot) uint64 {
	if sl == nil || !s.IsRevised(sl) {
		return 0
	}
	return MakeIndexKey(ReadinessReady, sl.Revision, number)
}

// IsRevised reports whether an unfinished rollout has given the slot its revision.
func (s *Service) IsRevised(sl *Slot) bool {
	return len(s.Config.Retained) > 0 && sl.Revision > s.Config.Retained[0].Number
}

// indexKey adds key to a set if delta is positive, and deletes it if delta is negative.
func indexKey(set *table.Set, key uint64, delta int) {
	if delta > 0 {
		set.Add(key)
	} else if delta < 0 {
		set.Delete(key)
	}
}

// RestartState is the immutable history of a slot's exits.
type RestartState struct {
	DueClockMs       int64
	WindowClockMs    int64
	WindowAttempts   uint32
	ConsecutiveExits uint32
	// ExitRollout is the service's rollout number at the newest exit, or 0 if that task was outdated or may not be retried.
	ExitRollout uint32
	// Failed is set if the newest exit had a code other than 0.
	Failed bool
	// FailedWorkers holds the workers of the newest consecutive failures after the first. The next task avoids them if
	// it can: a worker on which every task fails is the least loaded, and would otherwise get each restart.
	FailedWorkers []uint32
}

// FindSlotBelow returns the highest slot number of s that is less than limit, or 0.
func (s *Service) FindSlotBelow(limit uint32) (number uint32) {
	for bit := uint32(1) << (SlotNumberBits - 1); bit > 0; bit >>= 1 {
		if index, sl := s.Slots.Seek(number + bit - 1); sl != nil && index+1 < limit {
			number += bit
		}
	}
	return number
}
