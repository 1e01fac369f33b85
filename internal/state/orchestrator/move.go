package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// Drains and rebalances move a task by starting its replacement first, unless taskController.mustStopFirst says
// otherwise. A move counts against the service's disruption budget until the replacement is ready.

func canMove(s *store.Service) bool {
	return s.MovingCount < spec.GetDisruptionBudget(s.Config.Spec, s.Replicas)
}

// moveDisplacedTasks begins as many moves off draining workers as the disruption budget allows.
func (c *replicaController) moveDisplacedTasks(s *store.Service) {
	for canMove(s) && c.work.hasBudget() {
		number, displaced := c.findMovableSlot(s)
		if displaced == nil {
			break
		}
		if t := c.store.FindTask(displaced.TaskID); c.tasks.mayFinishJob(t) {
			// The move was planned before the rules for jobs applied to t.
			c.tasks.reconcileJob(c.store.GetWorkerOf(t.ID), t, displaced.Cause)
			if s.GetSlot(number) == displaced {
				c.store.WriteSlot(s, number, displaced.Settle())
			}
			continue
		}
		next := displaced.Demote(displaced.Cause)
		next.Moving = true
		c.store.WriteSlot(s, number, next)
	}
	c.tasks.deferSlots(s, store.PhaseDisplaced)
}

// findMovableSlot returns a displaced slot whose move may begin, or a nil slot. If the first is the last ready one, any other may.
func (c *replicaController) findMovableSlot(s *store.Service) (number uint32, displaced *store.Slot) {
	if s.PhaseCounts[store.PhaseDisplaced] == 0 {
		return 0, nil
	}
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseDisplaced)) {
		number = store.GetSlotNumber(key)
		if displaced = s.GetSlot(number); displaced.Phase != store.PhaseDisplaced {
			break
		}
		if c.tasks.mayStopForMove(s, c.store.FindTask(displaced.TaskID), store.StopForDrain) {
			return number, displaced
		}
	}
	return 0, nil
}

// mayStopForMove reports whether a drain or a rebalance may replace t now, in the order that the revision of its slot requires.
func (c *taskController) mayStopForMove(s *store.Service, t *store.Task, purpose store.StopPurpose) bool {
	request := store.StopRequest{Purpose: purpose, StartsFirst: !c.mustStopFirst(s, s.GetSlotRevision(s.GetSlot(t.Slot)).Template)}
	return c.store.FindStopObstacle(s, t, request) == store.NoStopObstacle
}

// wakeDisplacedTasks queues s if its last ready task has waited for a replica that this turn has left waiting for its volumes.
func (c *replicaController) wakeDisplacedTasks(s *store.Service) {
	if s.PhaseCounts[store.PhaseDisplaced] == 0 || c.store.IsBelowLevel6() || !canMove(s) {
		return
	}
	if _, displaced := c.findMovableSlot(s); displaced != nil {
		c.store.Queues.Enqueue(s)
	}
}

// advanceRebalance visits the slots in order, and moves each task for which a strictly better worker exists.
// It pauses after a turn that moved tasks, and ends after a pass that moved none.
func (c *replicaController) advanceRebalance(s *store.Service) {
	if s.Scan.Cause == nil || s.Rollout.IsActive() && !s.Rollout.AwaitsOperator() || c.store.ClockMs < s.Scan.ResumeClockMs || c.tasks.awaitsQuota(s) {
		return
	}
	for canMove(s) && c.work.hasBudget() {
		index, current := s.Slots.Seek(s.Scan.Cursor)
		switch {
		case current != nil:
			s.Scan.Cursor = index + 1
			c.rebalanceSlot(s, index+1, current)
		case s.Scan.Moved && s.MovingCount > 0:
			// The next pass must not see the load of this pass's predecessors.
			return
		case s.Scan.Moved && s.Scan.RemainingPasses > 1:
			s.Scan.Cursor, s.Scan.Moved = 0, false
			s.Scan.RemainingPasses--
		default:
			s.Scan = store.Scan{ResumeClockMs: s.Scan.ResumeClockMs}
			return
		}
	}
}

func (c *replicaController) rebalanceSlot(s *store.Service, number uint32, current *store.Slot) {
	c.store.Block.Cost += store.SlotWriteCost
	r, t := s.GetSlotRevision(current), c.store.FindTask(current.TaskID)
	if current.Phase != store.PhaseSteady || !t.Template.RunsLike(r.Template) || !c.rules.canRebalanceTask(t) {
		return
	}
	source := c.store.GetWorkerOf(current.TaskID)
	target, improves := c.findBetterWorker(s, source, func() *scheduler.Selector { return c.scheduler.NewTargetSelector(s, r) })
	c.store.Block.Cost, c.store.Block.SearchCost = c.store.Block.Cost+c.store.Block.SearchCost, 0
	if improves && !source.Down && (source.IsOperable() || !c.store.UsesData(t)) {
		next := current.Demote(s.Scan.Cause)
		next.Moving = true
		c.rollouts.startSuccessor(s, number, *next, target)
		s.Scan.Moved, s.Scan.ResumeClockMs = true, c.store.ClockMs+rebalanceIntervalMs
	}
}

// canRebalanceTask reports whether t may move to a better worker. The replacement of a task that cannot become ready would
// hold the disruption budget for good.
func (c currentReplicaRules) canRebalanceTask(t *store.Task) bool {
	return t.IsReady() && !isPinned(c.store, t) && c.tasks.mayStopForMove(c.store.FindService(t.Template.ServiceID), t, store.StopForRebalance)
}

// findBetterWorker returns the best target of a selector that is created as if a task of s had left source, and whether it is
// strictly better than source.
func (c *replicaController) findBetterWorker(s *store.Service, source *store.Worker, createSelector func() *scheduler.Selector) (target uint32, improves bool) {
	s.TaskCounts.Add(source.Index, -1)
	defer s.TaskCounts.Add(source.Index, 1)
	targets := createSelector()
	target, found := targets.Peek()
	return target, found && slices.Compare(
		append(targets.ListCountsAround(target), c.store.Workers.Get(target).AssignedCount),
		append(targets.ListCountsAround(source.Index), source.AssignedCount-1)) < 0
}
