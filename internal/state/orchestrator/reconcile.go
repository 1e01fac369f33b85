package orchestrator

import (
	"math"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// Reconciliation has two classes. The services that a block's commands changed are its foreground, and share one
// budget. What they leave undone joins the backlog, a persistent round-robin queue with a budget of its own, as do
// the services that status updates, timers and evictions changed.

func (o *Orchestrator) reconcileServices() {
	o.store.Block.Cost, o.store.Block.SearchCost = 0, 0
	available := o.work.budget
	fullShares := min(o.work.commandCount, available.fullShareCount)
	allowance := fullShares*available.perCommand + (o.work.commandCount-fullShares)*available.perFurtherCommand
	if o.store.Priorities.HasPreemptors() {
		// The commands of this block must not take freed resources from pending replicas of a higher priority.
		o.workers.wakeWaiters()
	}
	o.reconcileForeground(available.foreground + allowance)

	limit, roundCount := available.idleBacklog*o.rules.getBacklogFactor(), math.MaxInt
	if o.rules.updateBusyPeriod() {
		limit, roundCount = min(available.idleBacklog, available.busyBacklog+allowance), busyRoundCount
	}
	o.reconcileBacklog(max(limit, o.store.Block.Cost+available.busyBacklog), roundCount)
	o.reconcileCheapBacklog()
}

// getBacklogFactor lets the blocks of a large fleet without commands grow, so that each assignment update carries more
// changes.
func (o currentOrchestratorRules) getBacklogFactor() int {
	return min(max(o.store.Workers.Len()/workersPerBacklogFactor, 1), maxBacklogFactor)
}

// updateBusyPeriod reports whether this block or a recent one had a command.
func (o currentOrchestratorRules) updateBusyPeriod() bool {
	if o.work.commandCount > 0 {
		o.store.BusyUntilClockMs = o.store.ClockMs + busyPeriodMs
	}
	return o.store.ClockMs < o.store.BusyUntilClockMs
}

// reconcileForeground gives the foreground services turns in rounds, with a quantum that doubles, so that small
// commands finish first whatever their position in the block. A service that is behind gets only the short turns:
// otherwise each drain of one of its workers would spend the whole foreground budget on its earlier work.
func (o *Orchestrator) reconcileForeground(limit int) {
	remaining := o.orderByPriority(o.volumes.orderForeground(o.work.foregroundServices))
	for quantum := o.work.budget.firstQuantum; len(remaining) > 0; quantum *= 2 {
		unfinished := remaining[:0]
		for position, changed := range remaining {
			if position%store.PrefetchBatchSize == 0 && o.store.Block.Cost < limit {
				o.prefetchForeground(remaining[position:])
			}
			if s := o.store.EditService(changed.index); o.store.Block.Cost >= limit || changed.isBehind && quantum > o.work.budget.backlogQuantum {
				o.store.Queues.Enqueue(s)
			} else if !o.reconcileService(s, min(o.store.Block.Cost+quantum, limit)) {
				unfinished = append(unfinished, changed)
			}
		}
		remaining = unfinished
	}
}

// reconcileBacklog gives each queued service at most roundCount turns.
func (o *Orchestrator) reconcileBacklog(limit, roundCount int) {
	for o.workers.wakeWaiters(); o.store.Queues.Backlog.Len() > 0 && o.store.Block.Cost < limit && roundCount > 0; o.workers.wakeWaiters() {
		roundCount--
		for turn, count := 0, o.store.Queues.Backlog.Len(); turn < count && o.store.Block.Cost < limit; turn++ {
			if turn%store.PrefetchBatchSize == 0 {
				o.prefetchBacklog()
			}
			_, index, _ := o.store.Queues.Backlog.Min()
			o.reconcileQueuedService(index)
		}
	}
}

func (o *Orchestrator) reconcileQueuedService(index uint32) {
	if s := o.store.EditService(index); !o.reconcileService(s, o.store.Block.Cost+o.work.budget.backlogQuantum) {
		o.store.Queues.Enqueue(s)
	}
}

// reconcileService runs the steps of a service until block.spent reaches limit, and reports whether all finished.
// Each step does nothing without budget, so no step runs before the earlier ones have finished.
func (o *Orchestrator) reconcileService(s *store.Service, limit int) (finished bool) {
	o.store.Queues.Dequeue(s)
	if o.store.IsAwaitingStatus() && dependsOnStatus(s) {
		o.postponeTurn(s)
		return true
	}
	o.work.limit, o.store.Block.VolumeReadCost = limit, o.store.Block.Cost
	if s.Job != nil {
		o.advanceJob(s)
	}
	switch {
	case s.Removed:
		o.replicas.removeExcessSlots(s)
	case s.IsGlobal():
		o.replicas.scanWorkers(s)
		o.rollouts.advanceRollout(s)
		o.replicas.releaseDueRestarts(s)
		o.replicas.fillGlobalSlots(s)
	default:
		o.replicas.removeExcessSlots(s)
		if o.rules.hasCommandBehindBatch(s) {
			// A batch can take many turns, and must not delay a drain or a new replica until it is full.
			o.replicas.moveDisplacedTasks(s)
			o.replicas.fillSlots(s)
		}
		o.rollouts.advanceRollout(s)
		o.replicas.moveDisplacedTasks(s)
		o.replicas.releaseDueRestarts(s)
		o.replicas.fillSlots(s)
		o.replicas.wakeDisplacedTasks(s)
		o.replicas.advanceRebalance(s)
		o.replicas.advanceRegionReturns(s)
	}
	o.tasks.updateOfflineRestarts(s)
	o.volumes.finishTurn(s)
	if finished = o.work.hasBudget(); finished {
		if o.store.Queues.SetTimer(s, o.computeWakeTime(s)); s.Quota != nil {
			o.finishQuotaTurn(s)
		}
	}
	o.work.chargeVolumeReads()
	o.store.Block.Cost += serviceVisitCost + o.store.Block.SearchCost
	o.store.Block.SearchCost = 0
	return finished
}

// hasCommandBehindBatch reports whether s is filling a batch while a command waits for a move or a placement.
//
// Only such work may precede the rollout, because it ends. fillSlots also resets Service.Blocked, and a rollout that never
// saw that flag would repeat a canceled hold without end.
func (o currentOrchestratorRules) hasCommandBehindBatch(s *store.Service) bool {
	if !s.Rollout.IsActive() || s.Rollout.Stage != store.StageScanning {
		return false
	}
	if o.store.ClockMs >= s.Rollout.ProgressClockMs+spec.GetProgressDeadlineMs(s.GetRolloutPolicy()) {
		// The rollout may fail in this turn, and restore a spec with fewer replicas or disruptions.
		return false
	}
	for _, phase := range [...]store.Phase{store.PhaseDisplaced, store.PhaseVacant} {
		if _, first := s.FindFirstSlot(phase); first != nil && store.IsDirect(first.Cause) {
			return true
		}
	}
	return s.GetMissingCount() > 0 && store.IsDirect(s.Resizes[0].Cause)
}

// computeWakeTime returns the earliest future time at which a step of the service is due, or 0.
func (o *Orchestrator) computeWakeTime(s *store.Service) (wakeClockMs int64) {
	dueTimes := [6]int64{o.rollouts.rules.getRolloutWakeTime(s), 4: getReturnWakeTime(s), 5: s.Job.GetDeadlineClockMs()}
	if s.Scan.Cause != nil {
		dueTimes[1] = s.Scan.ResumeClockMs
	}
	if _, first := s.FindFirstSlot(store.PhaseDelayed); first != nil {
		dueTimes[2] = first.Restart.DueClockMs
	}
	dueTimes[3] = o.volumes.getWakeTime(s)
	for _, dueClockMs := range dueTimes {
		if dueClockMs > o.store.ClockMs && (wakeClockMs == 0 || dueClockMs < wakeClockMs) {
			wakeClockMs = dueClockMs
		}
	}
	return wakeClockMs
}

func (o *Orchestrator) fireTimers() {
	for range o.work.budget.timerCount {
		index, found := o.store.Queues.FindDueTimer(o.store.ClockMs)
		if !found {
			return
		}
		s := o.store.EditService(index)
		o.store.Queues.SetTimer(s, 0)
		o.store.Queues.Enqueue(s)
	}
}
