package query

import "github.com/quorate/quorate/internal/state/store"

// ListRunningTasksByWorker returns the IDs of the current tasks of the service name that have started, by the index of
// their worker. It omits the workers that are down.
func (q *Reader) ListRunningTasksByWorker(name string) map[uint32][]uint64 {
	taskIDs := map[uint32][]uint64{}
	index, found := q.store.ServicesByName.Get(name)
	if !found {
		return taskIDs
	}
	for _, sl := range q.store.Services.Get(index).Slots.Ascend(0) {
		workerIndex := store.GetWorkerIndex(sl.TaskID)
		if sl.TaskID != 0 && q.store.FindTask(sl.TaskID).Started && !q.store.IsWorkerDown(workerIndex) {
			taskIDs[workerIndex] = append(taskIDs[workerIndex], sl.TaskID)
		}
	}
	return taskIDs
}
