package query

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// describeTask is Store.DescribeTask with the reason for which the task stays on a worker that is draining or down.
func (q *Reader) describeTask(t *store.Task, info *api.TaskInfo) *api.TaskInfo {
	q.store.DescribeTask(t, info)
	if reason := q.scheduler.ExplainPinnedTask(t); t.Volumes != nil && info.Message != "" && reason != "" {
		info.Message += "; " + reason
	} else {
		info.Message = cmp.Or(info.Message, reason)
	}
	for _, mount := range t.Volumes.ListMounts() {
		// A stopping task can outlast its volume.
		if q.store.Catalog.GetVolume(store.GetVolumeID(mount.InstanceKey)) != nil {
			info.VolumeInstances = append(info.VolumeInstances, q.store.Catalog.FormatInstanceName(mount.InstanceKey))
		}
	}
	return info
}

// countPinnedTasks returns the number of tasks that stay on w because of their data, although it is draining or down.
func (q *Reader) countPinnedTasks(w *store.Worker) uint32 {
	if w.KeepsTasks() || !q.store.HasVolumeUsers() {
		return 0
	}
	return w.CountTasks(q.scheduler.IsPinnedTask)
}

// explainPinnedTasks describes the tasks of countPinnedTasks if w has no other replicated ones, and otherwise returns
// "".
func (q *Reader) explainPinnedTasks(w *store.Worker, scope spec.Scope) string {
	count := q.countPinnedTasks(w)
	if count == 0 || count < w.CountTasks(func(t *store.Task) bool { return !t.IsStopping() && !t.Template.Global }) {
		return ""
	}
	summary := fmt.Sprintf("tasks that stay because of their volumes: %d", count)
	for t := range w.Tasks.All() {
		if q.scheduler.IsPinnedTask(t) && scope.Covers(t.Template.ServiceName) {
			return fmt.Sprintf("%s; %s.%d: %s", summary, t.Template.ServiceName, t.Slot,
				q.scheduler.ExplainPinnedTask(t))
		}
	}
	return summary
}

// countTasksAwaitingData returns FleetSummary.tasks_awaiting_data.
func (q *Reader) countTasksAwaitingData() (count uint64) {
	if q.store.IsBelowLevel3() {
		return 0
	}
	if q.store.HasVolumeUsers() {
		for index := range q.store.WorkerSets.All.All() {
			// CountTasksAwaitingData covers the tasks of down workers.
			if !q.store.WorkerSets.Schedulable.Has(index) && !q.store.IsWorkerDown(index) {
				count += uint64(q.countPinnedTasks(q.store.Workers.Get(index)))
			}
		}
	}
	return count + uint64(q.store.CountTasksAwaitingData())
}
