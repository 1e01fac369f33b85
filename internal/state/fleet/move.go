package fleet

import (
	"slices"

	"github.com/quorate/quorate/internal/state/spec"
)

// Drains and rebalances move a task by starting its replacement first. A move counts against the service's
// disruption budget until the replacement is ready.

func (s *service) canMove() bool {
	return s.movingCount < spec.GetDisruptionBudget(s.config.spec, s.replicas)
}

// moveDisplacedTasks begins as many moves off draining workers as the disruption budget allows.
func (f *Fleet) moveDisplacedTasks(s *service) {
	for s.canMove() && f.hasBudget() {
		number, displaced := s.findFirstSlot(phaseDisplaced)
		if displaced == nil {
			return
		}
		next := displaced.demote(displaced.cause)
		next.moving = true
		f.writeSlot(s, number, next)
	}
	f.deferSlots(s, phaseDisplaced)
}

// advanceRebalance visits the slots in order, and moves each task for which a strictly better worker exists.
// It pauses after a turn that moved tasks, and ends after a pass that moved none.
func (f *Fleet) advanceRebalance(s *service) {
	if s.scan.cause == nil || s.rollout.isActive() || f.clockMs < s.scan.resumeClockMs {
		return
	}
	for s.canMove() && f.hasBudget() {
		index, current := s.slots.Seek(s.scan.cursor)
		switch {
		case current != nil:
			s.scan.cursor = index + 1
			f.rebalanceSlot(s, index+1, current)
		case s.scan.moved && s.movingCount > 0:
			// The next pass must not see the load of this pass's predecessors.
			return
		case s.scan.moved && s.scan.remainingPasses > 1:
			s.scan.cursor, s.scan.moved = 0, false
			s.scan.remainingPasses--
		default:
			s.scan = scan{resumeClockMs: s.scan.resumeClockMs}
			return
		}
	}
}

func (f *Fleet) rebalanceSlot(s *service, number uint32, current *slot) {
	f.block.spent += slotWriteCost
	// The replacement of a task that cannot become ready would hold the disruption budget for good.
	r, t := s.getSlotRevision(current), f.findTask(current.taskID)
	if current.phase != phaseSteady || !t.template.runsLike(r.template) || !t.isReady() && !f.isLevel1() {
		return
	}
	source := f.workers.Get(getWorkerIndex(current.taskID))
	s.taskCounts.Add(source.index, -1)
	targets := f.newTargetSelector(s, r)
	target, found := targets.peek()
	improves := found && slices.Compare(
		append(targets.listCountsAround(target), f.workers.Get(target).assignedCount),
		append(targets.listCountsAround(source.index), source.assignedCount-1)) < 0
	s.taskCounts.Add(source.index, 1)
	f.block.spent, f.block.searchCost = f.block.spent+f.block.searchCost, 0
	if improves && !source.down {
		next := current.demote(s.scan.cause)
		next.moving = true
		f.startTask(s, number, *next, target)
		s.scan.moved, s.scan.resumeClockMs = true, f.clockMs+rebalanceIntervalMs
	}
}
