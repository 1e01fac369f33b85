package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A service counts the replicas that evictions have taken from each region, and later moves at most that many back. Its own
// timer starts each attempt, so the return of a worker visits no service, and all the work belongs to the backlog.

const (
	// returnDelayMs is how long a worker must have been up before a replica moves back to it. It is also the time between
	// attempts that find no worker, so the first attempt after a return is never later than the end of that delay.
	returnDelayMs = 300_000
	// returnCooldownMs is the time after a move in which no newly lost replica of the service moves back.
	returnCooldownMs = 3_600_000
	// maxRegionLosses is the number of regions whose losses a service keeps. It does not move back to a further one.
	maxRegionLosses = 64
	// maxReturnSources is the number of workers without a movable task that one attempt passes over.
	maxReturnSources = 8
)

// mayMoveBack reports whether s moves replicas without a command. A move of any other service would interrupt a replica.
func (c currentTaskRules) mayMoveBack(s *store.Service) bool {
	return !s.Removed && !s.IsGlobal() && spec.HasAutoRebalance(s.Config.Spec) && !s.Config.Spec.GetJob() &&
		!s.Config.Spec.GetUpdate().GetStopFirst() && !c.store.MountsVolumes(s)
}

// isReplacedAfterEviction reports whether an eviction has given the slot of t, which is ending, to a task on another worker. The
// worker of t may have returned since.
func (c *taskController) isReplacedAfterEviction(t *store.Task) bool {
	sl := c.store.FindService(t.Template.ServiceID).GetSlot(t.Slot)
	if sl == nil || !sl.HasEvictedPredecessor || sl.PredecessorID != t.ID {
		return false
	}
	successor := c.store.FindTask(sl.TaskID)
	return successor != nil && !successor.IsStopping() && store.GetWorkerIndex(successor.ID) != store.GetWorkerIndex(t.ID)
}

// recordRegionLoss counts t, which has just ended after an eviction.
func (c *taskController) recordRegionLoss(t *store.Task) {
	s, region := c.store.EditServiceOf(t), c.store.GetWorkerOf(t.ID).Spec.GetRegion()
	if region == "" || !c.rules.mayMoveBack(s) {
		return
	}
	losses := s.RegionLosses.GetEntries()
	loss := &statepb.RegionLoss{Region: region, ReplicaCount: 1, DueClockMs: max(c.store.ClockMs+returnDelayMs, s.RegionLosses.GetCooldownEndClockMs())}
	index := slices.IndexFunc(losses, func(earlier *statepb.RegionLoss) bool { return earlier.GetRegion() == region })
	if index >= 0 {
		loss.ReplicaCount = min(losses[index].GetReplicaCount()+1, s.Replicas)
	} else if index = len(losses); index == maxRegionLosses {
		return
	}
	writeRegionLoss(c.store, s, index, loss)
	c.store.Queues.Enqueue(s)
}

// writeRegionLoss replaces or appends the entry at index, or deletes it if loss has no replicas.
func writeRegionLoss(st *store.Store, s *store.Service, index int, loss *statepb.RegionLoss) {
	previous := s.RegionLosses.GetEntries()
	next := &statepb.RegionLossList{Entries: slices.Clone(previous[:index]), CooldownEndClockMs: s.RegionLosses.GetCooldownEndClockMs()}
	if loss.GetReplicaCount() > 0 {
		next.Entries = append(next.Entries, loss)
	}
	next.Entries = append(next.Entries, previous[min(index+1, len(previous)):]...)
	s.RegionLosses = next
	st.Block.Cost += 1 + len(previous)/4
}

// findNextRegionLoss returns the entry that is due first, or nil.
func findNextRegionLoss(s *store.Service) (index int, next *statepb.RegionLoss) {
	for candidateIndex, loss := range s.RegionLosses.GetEntries() {
		if next == nil || loss.GetDueClockMs() < next.GetDueClockMs() {
			index, next = candidateIndex, loss
		}
	}
	return index, next
}

// getReturnWakeTime returns when s next tries to move a replica back, or 0.
func getReturnWakeTime(s *store.Service) int64 {
	_, loss := findNextRegionLoss(s)
	return loss.GetDueClockMs()
}

// advanceRegionReturns moves replicas back as far as the disruption budget allows. The end of a move queues the service again.
func (c *replicaController) advanceRegionReturns(s *store.Service) {
	for s.RegionLosses != nil && canMove(s) && c.work.hasBudget() {
		index, loss := findNextRegionLoss(s)
		if loss == nil || loss.GetDueClockMs() > c.store.ClockMs {
			return
		}
		next := loss.CloneVT()
		c.attemptReturn(s, next)
		if writeRegionLoss(c.store, s, index, next); next.GetHasMoved() && next.GetReplicaCount() > 0 && !canMove(s) {
			// As in a rebalance, at most one disruption budget moves in each interval. The entry is not shared yet.
			next.DueClockMs = c.store.ClockMs + rebalanceIntervalMs
		}
		c.store.Block.Cost, c.store.Block.SearchCost = c.store.Block.Cost+c.store.Block.SearchCost, 0
	}
}

// attemptReturn moves one replica to the region of loss, or postpones loss, or clears its count.
func (c *replicaController) attemptReturn(s *store.Service, loss *statepb.RegionLoss) {
	region, fullest := c.scheduler.MeasureRegion(s, loss.GetRegion()), c.scheduler.FindFullestRegion(s)
	if !c.tasks.rules.mayMoveBack(s) || fullest.TaskCount < region.TaskCount+2 {
		loss.ReplicaCount = 0
		return
	}
	loss.DueClockMs = c.store.ClockMs + returnDelayMs
	if s.Rollout.IsActive() || s.Rollout.IsPaused() || s.Scan.Cause != nil {
		return
	}
	t := c.findMovableTask(s, fullest)
	if t == nil {
		if s.MovingCount > 0 {
			loss.DueClockMs = c.store.ClockMs + rebalanceIntervalMs
		}
		return
	}
	current := s.GetSlot(t.Slot)
	index, improves := c.findBetterWorker(s, c.store.GetWorkerOf(t.ID), func() *scheduler.Selector {
		return c.scheduler.NewTargetSelector(s, s.GetSlotRevision(current)).Restrict(region.Workers)
	})
	if !improves {
		if c.scheduler.IsSchedulable(region) {
			// No further worker of the region can return.
			loss.ReplicaCount = 0
		}
		return
	}
	target := c.store.Workers.Get(index)
	if loss.DueClockMs = target.ReturnClockMs + returnDelayMs; loss.GetDueClockMs() > c.store.ClockMs {
		return
	}
	if !loss.GetHasMoved() {
		c.tasks.effects.emitEvent("service.auto-rebalance", s.GetName(),
			stable.Sprintf("moving at most %d replicas back to region %s", loss.GetReplicaCount(), loss.GetRegion()))
	}
	next := current.Demote(&api.Cause{Kind: api.CauseKind_CAUSE_KIND_REGION_RETURN, Worker: target.Spec.GetName()})
	next.Moving = true
	c.rollouts.startSuccessor(s, t.Slot, *next, index)
	loss.ReplicaCount, loss.DueClockMs, loss.HasMoved = loss.GetReplicaCount()-1, c.store.ClockMs, true
	s.RegionLosses = &statepb.RegionLossList{Entries: s.RegionLosses.GetEntries(), CooldownEndClockMs: c.store.ClockMs + returnCooldownMs}
}

// findMovableTask returns a ready, current task of s on the active worker of region from which a scale-down would take one, or nil.
func (c *replicaController) findMovableTask(s *store.Service, region scheduler.Region) *store.Task {
	var excluded []uint32
	for len(excluded) <= maxReturnSources {
		index, found := c.scheduler.NewRemovalSelector(s).Restrict(region.Workers).Restrict(c.store.WorkerSets.Schedulable).Exclude(excluded).Peek()
		if !found {
			break
		}
		tasks := &c.store.Workers.Get(index).Tasks
		c.store.Block.Cost += store.SlotWriteCost + tasks.Len()*slotReadCost
		for t := range tasks.Backward() {
			if t.Template.ServiceID != s.ID || t.IsStopping() || !t.IsReady() || !t.Template.RunsLike(s.Config.Template) {
				continue
			}
			if sl := s.GetSlot(t.Slot); sl.TaskID == t.ID && sl.Phase == store.PhaseSteady && t.Template.RunsLike(s.GetSlotRevision(sl).Template) &&
				c.tasks.mayStopForMove(s, t, store.StopForRebalance) {
				return t
			}
		}
		excluded = append(excluded, index)
	}
	return nil
}
