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

// makeSlotKey returns the key of a slot in Service.UnsteadySlots. Within a phase, delayed slots are sorted by
// their timer, and otherwise the direct effects of commands come first.
func makeSlotKey(number uint32, sl *Slot) uint64 {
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
func (s *Service) GetSlot(number uint32) *Slot { return s.Slots.Get(number - 1) }

// FindFirstSlot returns the first slot in a phase other than PhaseSteady, or a nil slot.
func (s *Service) FindFirstSlot(p Phase) (number uint32, first *Slot) {
	if s.PhaseCounts[p] == 0 {
		return 0, nil
	}
	key, _ := s.UnsteadySlots.Seek(MakePhaseKey(p))
	return GetSlotNumber(key), s.GetSlot(GetSlotNumber(key))
}

// WriteSlot stores a slot, or deletes it if next is nil, and updates everything derived from slots.
func (st *Store) WriteSlot(s *Service, number uint32, next *Slot) {
	var before, after Slot
	if next != nil && st.IsLevel1() {
		next.Revision, next.Exempt = 0, false
	}
	previous := s.GetSlot(number)
	s.replaceUnreadyKey(st.getUnreadyKey(number, previous), st.getUnreadyKey(number, next))
	if previous != nil {
		before = *previous
		s.indexSlot(number, previous, -1)
		st.Volumes.indexWaiter(s, number, previous, -1)
	}
	if next != nil {
		if next.TaskID != 0 || st.IsLevel1() {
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
		after = *next
		s.indexSlot(number, next, 1)
		st.Volumes.indexWaiter(s, number, next, 1)
	}
	if before.TaskID != after.TaskID && before.TaskID != 0 {
		s.TaskCounts.Add(GetWorkerIndex(before.TaskID), -1)
	}
	if before.TaskID != after.TaskID && after.TaskID != 0 {
		s.TaskCounts.Add(GetWorkerIndex(after.TaskID), 1)
	}
	if before.Reservation != after.Reservation {
		st.indexReservation(SlotReservation{before.Reservation, s.ID, number}, false)
		st.indexReservation(SlotReservation{after.Reservation, s.ID, number}, true)
	}
	s.Slots.Set(number-1, next)
	st.getVolumeModel().noteSlotWrite(s, number, previous, next)
	st.Block.Cost += SlotWriteCost
	st.Log.logSlot(s.ID, number, next)
}

func (s *Service) indexSlot(number uint32, sl *Slot, delta int) {
	s.PhaseCounts[sl.Phase] += uint32(delta)
	s.MovingCount += uint32(delta * CountIf(sl.Moving))
	s.EvictedSlotCount += uint32(delta * CountIf(sl.IsEvicted()))
	s.FailedCount += uint32(delta * CountIf(sl.Phase == PhaseFinished && sl.Restart.Failed))
	if s.Rollout.WaitsFor(sl) {
		s.Rollout.Batch.add(sl, delta)
	}
	if sl.Phase != PhaseSteady {
		indexKey(&s.UnsteadySlots, makeSlotKey(number, sl), delta)
	}
	if s.IsRevised(sl) {
		indexKey(&s.RevisedSlots, MakeIndexKey(ReadinessReady, sl.Revision, number), delta)
	}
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
