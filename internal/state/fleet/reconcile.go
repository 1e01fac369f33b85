package fleet

import (
	"math"

	"github.com/quorate/quorate/api"
)

// Reconciliation has two classes. The services that a block's commands changed are its foreground, and share one
// budget. What they leave undone joins the backlog, a persistent round-robin queue with a budget of its own, as do
// the services that status updates, timers and evictions changed.

// foregroundService is a service that a command of this block changed.
type foregroundService struct {
	index uint32
	// isBehind is set if an earlier block left the service in the backlog.
	isBehind bool
}

func (f *Fleet) hasBudget() bool { return f.block.spent < f.block.limit }

// endTurn makes the remaining steps of a service wait for its next turn.
func (f *Fleet) endTurn() { f.block.limit = f.block.spent }

// scheduleService has a service reconciled: in the foreground if cause is a command, or else from the backlog.
func (f *Fleet) scheduleService(s *service, cause *api.Cause) {
	if !isDirect(cause) {
		f.enqueueService(s)
	} else if !s.foreground {
		s.foreground = true
		isBehind := s.queuePosition != 0 && s.queuePosition <= f.block.initialQueueSequence
		f.block.foregroundServices = append(f.block.foregroundServices, foregroundService{s.getIndex(), isBehind})
	}
}

// enqueueService appends a service to the backlog, unless it is there already.
func (f *Fleet) enqueueService(s *service) {
	if s.queuePosition == 0 {
		f.queueSequence++
		s.queuePosition = f.queueSequence
		f.backlog.Set(s.queuePosition, s.getIndex())
	}
}

func (f *Fleet) dequeueService(s *service) {
	if s.queuePosition != 0 {
		f.backlog.Delete(s.queuePosition)
		s.queuePosition = 0
	}
}

func (f *Fleet) reconcileServices() {
	f.block.spent, f.block.searchCost = 0, 0
	available := f.block.budget
	fullShares := min(f.block.commandCount, available.fullShareCount)
	allowance := fullShares*available.perCommand + (f.block.commandCount-fullShares)*available.perFurtherCommand
	f.reconcileForeground(available.foreground + allowance)

	limit, roundCount := available.idleBacklog*f.getBacklogFactor(), math.MaxInt
	if f.updateBusyPeriod() {
		limit, roundCount = min(available.idleBacklog, available.busyBacklog+allowance), busyRoundCount
	}
	f.reconcileBacklog(max(limit, f.block.spent+available.busyBacklog), roundCount)
}

// getBacklogFactor lets the blocks of a large fleet without commands grow, so that each order carries more changes.
func (f *Fleet) getBacklogFactor() int {
	if f.isLevel1() {
		return 1
	}
	return min(max(f.workers.Len()/workersPerBacklogFactor, 1), maxBacklogFactor)
}

// updateBusyPeriod reports whether this block or a recent one had a command.
func (f *Fleet) updateBusyPeriod() bool {
	if f.isLevel1() {
		return f.countLevel1BusyBlock()
	}
	if f.block.commandCount > 0 {
		f.busyUntilClockMs = f.clockMs + busyPeriodMs
	}
	return f.clockMs < f.busyUntilClockMs
}

// reconcileForeground gives the foreground services turns in rounds, with a quantum that doubles, so that small
// commands finish first whatever their position in the block. A service that is behind gets only the short turns:
// otherwise each drain of one of its workers would spend the whole foreground budget on its earlier work.
func (f *Fleet) reconcileForeground(limit int) {
	remaining := f.block.foregroundServices
	for quantum := f.block.budget.firstQuantum; len(remaining) > 0; quantum *= 2 {
		unfinished := remaining[:0]
		for _, changed := range remaining {
			if s := f.editService(changed.index); f.block.spent >= limit || changed.isBehind && quantum > f.block.budget.backlogQuantum {
				f.enqueueService(s)
			} else if !f.reconcileService(s, min(f.block.spent+quantum, limit)) {
				unfinished = append(unfinished, changed)
			}
		}
		remaining = unfinished
	}
}

// reconcileBacklog gives each queued service at most roundCount turns.
func (f *Fleet) reconcileBacklog(limit, roundCount int) {
	for f.wakeWaiters(); f.backlog.Len() > 0 && f.block.spent < limit && roundCount > 0; f.wakeWaiters() {
		roundCount--
		for count := f.backlog.Len(); count > 0 && f.block.spent < limit; count-- {
			_, index, _ := f.backlog.Min()
			if s := f.editService(index); !f.reconcileService(s, f.block.spent+f.block.budget.backlogQuantum) {
				f.enqueueService(s)
			}
		}
	}
}

// reconcileService runs the steps of a service until block.spent reaches limit, and reports whether all finished.
// Each step does nothing without budget, so no step runs before the earlier ones have finished.
func (f *Fleet) reconcileService(s *service, limit int) (finished bool) {
	f.dequeueService(s)
	f.block.limit = limit
	switch {
	case s.removed:
		f.removeExcessSlots(s)
	case s.isGlobal():
		f.scanWorkers(s)
		f.advanceRollout(s)
		f.releaseDueRestarts(s)
		f.fillGlobalSlots(s)
	default:
		f.removeExcessSlots(s)
		f.advanceRollout(s)
		f.moveDisplacedTasks(s)
		f.releaseDueRestarts(s)
		f.fillSlots(s)
		f.advanceRebalance(s)
	}
	if finished = f.hasBudget(); finished {
		f.setTimer(s, f.computeWakeTime(s))
	}
	f.block.spent += serviceVisitCost + f.block.searchCost
	f.block.searchCost = 0
	return finished
}

// computeWakeTime returns the earliest future time at which a step of the service is due, or 0.
func (f *Fleet) computeWakeTime(s *service) (wakeClockMs int64) {
	dueTimes := [3]int64{f.getRolloutWakeTime(s)}
	if s.scan.cause != nil {
		dueTimes[1] = s.scan.resumeClockMs
	}
	if _, first := s.findFirstSlot(phaseDelayed); first != nil {
		dueTimes[2] = first.restart.dueClockMs
	}
	for _, dueClockMs := range dueTimes {
		if dueClockMs > f.clockMs && (wakeClockMs == 0 || dueClockMs < wakeClockMs) {
			wakeClockMs = dueClockMs
		}
	}
	return wakeClockMs
}

// setTimer sets the one timer of a service, or cancels it if wakeClockMs is 0.
func (f *Fleet) setTimer(s *service, wakeClockMs int64) {
	if wakeClockMs == s.wakeClockMs {
		return
	}
	if s.wakeClockMs != 0 {
		f.timers.Delete(uint64(s.wakeClockMs)<<serviceIndexBits | uint64(s.getIndex()))
	}
	if s.wakeClockMs = wakeClockMs; wakeClockMs != 0 {
		f.timers.Set(uint64(wakeClockMs)<<serviceIndexBits|uint64(s.getIndex()), struct{}{})
	}
}

func (f *Fleet) findDueTimer() (serviceIndex uint32, found bool) {
	key, _, found := f.timers.Min()
	return getServiceIndex(key), found && int64(key>>serviceIndexBits) <= f.clockMs
}

func (f *Fleet) fireTimers() {
	for range f.block.budget.timerCount {
		index, found := f.findDueTimer()
		if !found {
			return
		}
		s := f.editService(index)
		f.setTimer(s, 0)
		f.enqueueService(s)
	}
}
