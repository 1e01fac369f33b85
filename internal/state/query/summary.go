package query

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// getStoppingCount leaves out the tasks on down workers, whose exit nothing can confirm.
func (q *Reader) getStoppingCount(tasks store.TaskTally) uint32 {
	if q.store.IsLevel1() {
		return uint32(tasks.Stopping)
	}
	return uint32(tasks.Stopping - tasks.LostStopping)
}

// addTaskCounts fills in the counts of summary that are sums over the services.
func (q *Reader) addTaskCounts(summary *api.FleetSummary) *api.FleetSummary {
	tasks, services := q.store.Totals.Tasks, q.store.Totals.Services
	summary.RunningTasks, summary.StartingTasks = uint64(tasks.Running), uint64(tasks.Starting)
	summary.StoppingTasks, summary.LostTasks = uint64(q.getStoppingCount(tasks)), uint64(tasks.Lost)
	summary.DesiredTasks, summary.PendingTasks = uint64(services.DesiredTasks), uint64(services.PendingTasks)
	summary.RestartingTasks, summary.FailedTasks = uint64(services.RestartingTasks), uint64(services.FailedTasks)
	summary.DegradedServices, summary.PausedRollouts = uint64(services.Degraded), uint64(services.Paused)
	return summary
}

// Summarize returns the counts of services, workers and tasks.
func (q *Reader) Summarize() *api.FleetSummary {
	_, timerDue := q.store.Queues.FindDueTimer(q.store.ClockMs)
	unfinished := int(q.store.Totals.Services.Unfinished) + q.store.WorkerSets.Unreconciled.Count() + store.CountIf(timerDue || q.store.Volumes.Scan.IsPending())
	unfinished += store.CountIf(q.store.Catalog.IsMigrating || q.store.Catalog.IsFinishingRestore)
	if !q.store.AreEvictionsPaused() {
		unfinished += q.store.EvictionQueue.Len()
	}
	return q.addTaskCounts(&api.FleetSummary{
		Services:       uint64(q.store.ServicesByName.Len()),
		Workers:        uint64(q.store.Workers.Len()),
		DownWorkers:    uint64(q.store.Totals.DownWorkers),
		UnfinishedWork: uint64(unfinished),

		ContainerWorkers:  uint64(q.store.WorkerSets.CountContainerWorkers()),
		TasksAwaitingData: q.countTasksAwaitingData(),
		Volumes:           uint64(q.store.Catalog.CountVolumes()), LostVolumeInstances: uint64(q.store.Catalog.CountLostInstances()),
	})
}
