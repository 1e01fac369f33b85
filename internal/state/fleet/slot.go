package fleet

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
)

// phase is the state of a slot. Snapshots store these values.
type phase uint8

const (
	// phaseFinished: the task has exited, and the restart policy starts no other.
	phaseFinished phase = iota + 1
	// phaseDelayed: the task has exited, and the next one waits for the restart timer.
	phaseDelayed
	// phaseUnplaced: the task of a global service does not fit on the slot's worker.
	phaseUnplaced
	// phaseVacant: the slot needs a task now.
	phaseVacant
	// phaseAwaitingExit: a stop-first update has stopped the predecessor, and cannot use its worker again.
	phaseAwaitingExit
	// phaseDisplaced: the task is on a draining worker, and waits for the disruption budget.
	phaseDisplaced
	// phaseStarting: a predecessor or a rollout waits for the task to become ready.
	phaseStarting
	// phaseSteady: the task is assigned, and nothing waits for it.
	phaseSteady
)

// slot is an immutable record of one replica. It has at most two assigned tasks: its task and a predecessor.
type slot struct {
	// taskID is 0 in the phases before phaseDisplaced.
	taskID uint64
	// predecessorID is the task that stays assigned until taskID is ready or, in phaseAwaitingExit, the stopping one.
	predecessorID uint64
	// lastTask is the task that the next one replaces, while taskID is 0. writeSlot maintains it.
	lastTask *taskLocation
	// cause is why the slot needs another task.
	cause   *api.Cause
	restart *restartState
	// revision selects the spec of the slot's tasks. Only a rollout changes that spec.
	revision uint64
	// rollout is the number of the rollout whose batch waits for the slot, or 0.
	rollout uint32
	phase   phase
	// moving is set while the slot counts against the disruption budget.
	moving bool
	// exempt is set while the slot has no task for a reason other than an update, such as an eviction. A rollout does
	// not wait for such a slot if it fits on no worker.
	exempt bool
}

// settle returns the slot in the phase of an assigned task that may stay on its worker.
func (sl slot) settle() *slot {
	sl.phase, sl.cause = phaseSteady, nil
	if sl.predecessorID != 0 || sl.rollout != 0 {
		sl.phase = phaseStarting
	}
	return &sl
}

// vacate returns the slot without its task, which the caller has stopped.
func (sl slot) vacate(cause *api.Cause) *slot {
	sl.taskID, sl.phase, sl.cause = 0, phaseVacant, cause
	return &sl
}

// demote returns the slot with its task as the predecessor of one that is yet to be placed.
func (sl slot) demote(cause *api.Cause) *slot {
	sl.predecessorID = sl.taskID
	return sl.vacate(cause)
}

// canReinstate reports whether a slot has no task, and a predecessor that may stay on its worker.
func (f *Fleet) canReinstate(sl *slot) bool {
	if sl.taskID != 0 || sl.predecessorID == 0 || sl.phase == phaseAwaitingExit {
		return false
	}
	w := f.workers.Get(getWorkerIndex(sl.predecessorID))
	return f.mayKeepTasks(w) && !f.isExcluded(w, f.findTask(sl.predecessorID))
}

// reinstate returns the slot with its predecessor as its task again.
func (f *Fleet) reinstate(sl *slot) *slot {
	return slot{taskID: sl.predecessorID, revision: f.findTask(sl.predecessorID).revision}.settle()
}

// makeSlotKey returns the key of a slot in service.unsteadySlots. Within a phase, delayed slots are sorted by
// their timer, and otherwise the direct effects of commands come first.
func makeSlotKey(number uint32, sl *slot) uint64 {
	order := uint64(countIf(!isDirect(sl.cause)))
	if sl.phase == phaseDelayed {
		order = uint64(sl.restart.dueClockMs)
	}
	return makePhaseKey(sl.phase) | order<<slotNumberBits | uint64(number)
}

func makePhaseKey(p phase) uint64     { return uint64(p) << (slotOrderBits + slotNumberBits) }
func getSlotNumber(key uint64) uint32 { return uint32(key % (1 << slotNumberBits)) }

// getSlot returns the slot with number, or nil.
func (s *service) getSlot(number uint32) *slot { return s.slots.Get(number - 1) }

// findFirstSlot returns the first slot in a phase other than phaseSteady, or a nil slot.
func (s *service) findFirstSlot(p phase) (number uint32, first *slot) {
	if s.phaseCounts[p] == 0 {
		return 0, nil
	}
	key, _, _ := s.unsteadySlots.Seek(makePhaseKey(p))
	return getSlotNumber(key), s.getSlot(getSlotNumber(key))
}

// writeSlot stores a slot, or deletes it if next is nil, and updates everything derived from slots.
func (f *Fleet) writeSlot(s *service, number uint32, next *slot) {
	var before, after slot
	if next != nil && f.isLevel1() {
		next.revision, next.exempt = 0, false
	}
	previous := s.getSlot(number)
	s.replaceUnreadyKey(f.getUnreadyKey(number, previous), f.getUnreadyKey(number, next))
	if previous != nil {
		before = *previous
		s.indexSlot(number, previous, -1)
	}
	if next != nil {
		if next.taskID != 0 || f.isLevel1() {
			next.lastTask = nil
		} else if last := f.locateNewestTask(previous); last.id != 0 {
			next.lastTask = new(last)
		}
		after = *next
		s.indexSlot(number, next, 1)
	}
	if before.taskID != after.taskID && before.taskID != 0 {
		s.taskCounts.Add(getWorkerIndex(before.taskID), -1)
	}
	if before.taskID != after.taskID && after.taskID != 0 {
		s.taskCounts.Add(getWorkerIndex(after.taskID), 1)
	}
	s.slots.Set(number-1, next)
	f.block.spent += slotWriteCost
	f.logSlot(s.id, number, &after)
}

func (s *service) indexSlot(number uint32, sl *slot, delta int) {
	s.phaseCounts[sl.phase] += uint32(delta)
	s.movingCount += uint32(delta * countIf(sl.moving))
	s.failedCount += uint32(delta * countIf(sl.phase == phaseFinished && sl.restart.failed))
	if s.rollout.waitsFor(sl) {
		s.rollout.batch.add(sl, delta)
	}
	if sl.phase != phaseSteady {
		indexKey(&s.unsteadySlots, makeSlotKey(number, sl), delta)
	}
	if s.isRevised(sl) {
		indexKey(&s.revisedSlots, makeIndexKey(readinessReady, sl.revision, number), delta)
	}
}

// isRevised reports whether an unfinished rollout has given the slot its revision.
func (s *service) isRevised(sl *slot) bool {
	return len(s.config.retained) > 0 && sl.revision > s.config.retained[0].revision
}

// indexKey adds key to a set if delta is positive, and deletes it if delta is negative.
func indexKey(set *table.Map[uint64, struct{}], key uint64, delta int) {
	if delta > 0 {
		set.Set(key, struct{}{})
	} else if delta < 0 {
		set.Delete(key)
	}
}

// removeSlot stops the tasks of a slot and deletes it.
func (f *Fleet) removeSlot(s *service, number uint32, cause *api.Cause, reason api.EndReason) {
	sl := s.getSlot(number)
	f.stopTask(sl.taskID, cause, reason)
	f.stopTask(sl.predecessorID, cause, reason)
	f.writeSlot(s, number, nil)
}

func (f *Fleet) removeSlotAndSchedule(s *service, number uint32, cause *api.Cause) {
	f.removeSlot(s, number, cause, reasonOfWorker)
	f.scheduleService(s, cause)
}

// deferSlots changes the direct causes of the slots in a phase, which have to wait, to continuations.
func (f *Fleet) deferSlots(s *service, p phase) {
	for f.hasBudget() {
		number, first := s.findFirstSlot(p)
		if first == nil || !isDirect(first.cause) {
			return
		}
		next := *first
		next.cause = deferCause(next.cause)
		f.writeSlot(s, number, &next)
	}
}

// releaseAwaitingSlot makes the slot vacant that waits for the exit of a stopping task, if there is one.
func (f *Fleet) releaseAwaitingSlot(t *task) {
	s, w := f.findService(t.template.serviceID), f.workers.Get(getWorkerIndex(t.id))
	if s.phaseCounts[phaseAwaitingExit] == 0 {
		return
	}
	sl := s.getSlot(t.slot)
	if sl == nil || sl.phase != phaseAwaitingExit || sl.predecessorID != t.id {
		return
	}
	next := slot{revision: sl.revision, rollout: sl.rollout, exempt: sl.exempt || w.isGivenUp()}.vacate(sl.cause)
	// t may never have started, because an earlier task of the slot is still stopping.
	for _, earlier := range w.tasks {
		if earlier.isStopping() && earlier.slot == t.slot && earlier.template.serviceID == s.id && !w.isGivenUp() && !f.isLevel1() {
			next.phase, next.predecessorID = phaseAwaitingExit, earlier.id
		}
	}
	s = f.editServiceOf(t)
	f.writeSlot(s, t.slot, next)
	f.enqueueService(s)
}

// dropPredecessor records that the predecessor of a slot has left its assignment.
func (f *Fleet) dropPredecessor(s *service, number uint32) {
	next := *s.getSlot(number)
	next.predecessorID, next.moving = 0, false
	if next.phase == phaseStarting {
		next = *next.settle()
	}
	f.writeSlot(s, number, &next)
}
