package fleet

import "github.com/quorate/quorate/api"

// taskTally counts tasks by state.
type taskTally struct {
	assigned, running, starting int32
	// stopping includes lostStopping, and so does lost.
	stopping, lost, lostStopping int32
}

// tallyTask returns the contribution of t, which may be nil.
func tallyTask(t *task) taskTally {
	switch {
	case t == nil:
		return taskTally{}
	case t.isStopping() && t.lost:
		return taskTally{stopping: 1, lost: 1, lostStopping: 1}
	case t.isStopping():
		return taskTally{stopping: 1}
	case t.lost:
		return taskTally{assigned: 1, lost: 1}
	case t.isReady():
		return taskTally{assigned: 1, running: 1}
	default:
		return taskTally{assigned: 1, starting: 1}
	}
}

// replace subtracts the contribution previous, and adds next.
func (sum *taskTally) replace(previous, next taskTally) {
	sum.assigned += next.assigned - previous.assigned
	sum.running += next.running - previous.running
	sum.starting += next.starting - previous.starting
	sum.stopping += next.stopping - previous.stopping
	sum.lost += next.lost - previous.lost
	sum.lostStopping += next.lostStopping - previous.lostStopping
}

// serviceTally counts the replicas and the states of services.
type serviceTally struct {
	desiredTasks, pendingTasks, restartingTasks, failedTasks uint32
	unfinished, degraded, paused                             uint32
}

func tallyService(s *service) serviceTally {
	return serviceTally{
		desiredTasks: s.getDesiredCount(), pendingTasks: s.getPendingCount(),
		restartingTasks: s.phaseCounts[phaseDelayed], failedTasks: s.failedCount,
		unfinished: uint32(countIf(s.isUnfinished())), paused: uint32(countIf(s.rollout.isPaused())),
		degraded: uint32(countIf(!s.removed && uint32(s.tasks.running)+s.getCompletedCount() < s.getDesiredCount())),
	}
}

// replace subtracts the contribution previous, and adds next.
func (sum *serviceTally) replace(previous, next serviceTally) {
	sum.desiredTasks += next.desiredTasks - previous.desiredTasks
	sum.pendingTasks += next.pendingTasks - previous.pendingTasks
	sum.restartingTasks += next.restartingTasks - previous.restartingTasks
	sum.failedTasks += next.failedTasks - previous.failedTasks
	sum.unfinished += next.unfinished - previous.unfinished
	sum.degraded += next.degraded - previous.degraded
	sum.paused += next.paused - previous.paused
}

// getDesiredCount returns the number of tasks that the service should run.
func (s *service) getDesiredCount() uint32 {
	if s.isGlobal() {
		return uint32(s.slots.Len())
	}
	return s.replicas
}

// getMissingCount returns the number of replicas that have no slot yet.
func (s *service) getMissingCount() uint32 {
	return s.replicas - min(s.replicas, uint32(s.slots.Len()))
}

// getPendingCount returns the number of tasks that fit on no worker.
func (s *service) getPendingCount() uint32 {
	if s.blocked {
		return s.getMissingCount() + s.phaseCounts[phaseVacant]
	}
	return s.phaseCounts[phaseUnplaced]
}

// getCompletedCount returns the number of slots whose task exited with code 0, and is not restarted.
func (s *service) getCompletedCount() uint32 { return s.phaseCounts[phaseFinished] - s.failedCount }

// getUpdatedCount returns the number of running tasks that have the current task spec.
func (s *service) getUpdatedCount() (count uint32) {
	for _, use := range s.uses {
		count += uint32(use.running * countIf(use.template.runsLike(s.config.template)))
	}
	return count
}

// getStoppingCount leaves out the tasks on down workers, whose exit nothing can confirm.
func (f *Fleet) getStoppingCount(tasks taskTally) uint32 {
	if f.isLevel1() {
		return uint32(tasks.stopping)
	}
	return uint32(tasks.stopping - tasks.lostStopping)
}

// addTaskCounts fills in the counts of summary that are sums over the services.
func (f *Fleet) addTaskCounts(summary *api.FleetSummary) *api.FleetSummary {
	tasks, services := f.totals.tasks, f.totals.services
	summary.RunningTasks, summary.StartingTasks = uint64(tasks.running), uint64(tasks.starting)
	summary.StoppingTasks, summary.LostTasks = uint64(f.getStoppingCount(tasks)), uint64(tasks.lost)
	summary.DesiredTasks, summary.PendingTasks = uint64(services.desiredTasks), uint64(services.pendingTasks)
	summary.RestartingTasks, summary.FailedTasks = uint64(services.restartingTasks), uint64(services.failedTasks)
	summary.DegradedServices, summary.PausedRollouts = uint64(services.degraded), uint64(services.paused)
	return summary
}
