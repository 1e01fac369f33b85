package witness

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// LiveTasks holds the IDs of the tasks that have a process, according to the statuses on one stream of a removed worker.
type LiveTasks map[uint64]struct{}

// RecordStatusOfRemovedWorker applies status to liveTasks. If the worker with key has then acted on its final assignment, and has no
// process, the reports say so for as long as a fence waits for that.
func (w *Witness) RecordStatusOfRemovedWorker(key certificate.PublicKey, liveTasks LiveTasks, status *workerpb.WorkerStatus) error {
	if taskCount := len(liveTasks) + len(status.GetStatusUpdates()); taskCount > maxWorkerTasks {
		return fmt.Errorf("worker reports %d tasks, limit %d", taskCount, maxWorkerTasks)
	}
	for _, statusUpdate := range status.GetStatusUpdates() {
		liveTasks.applyStatusUpdate(statusUpdate)
	}
	if status.GetChangeCounter() == math.MaxUint64 && len(liveTasks) == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.stoppedWorkers[key] = struct{}{}
	}
	return nil
}

func (l LiveTasks) applyStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	if statusUpdate.Started && !statusUpdate.Exited {
		l[statusUpdate.TaskId] = struct{}{}
	} else {
		delete(l, statusUpdate.TaskId)
	}
}

// recordStopsOfRejoinedWorkers counts a removed worker as stopped once a new agent with its name has no process of a deleted task.
// An agent adopts the processes on its machine before it sends its first status.
func (w *Witness) recordStopsOfRejoinedWorkers(workers *query.Reader) {
	isDeleted := func(taskID uint64) bool { return !workers.HasTask(taskID) }
	for removedKey, rejoined := range workers.GetRejoinedWorkers() {
		key, rejoinedKey := certificate.PublicKey([]byte(removedKey)), certificate.PublicKey(rejoined.GetKey())
		w.rejoinedKeys[key] = rejoinedKey
		o := w.observations[rejoinedKey]
		if o != nil && o.liveTasks != nil && !o.lastSeenAt.IsZero() && !o.condition.LacksEngine &&
			!slices.ContainsFunc(slices.Collect(maps.Keys(o.liveTasks)), isDeleted) {
			w.stoppedWorkers[key] = struct{}{}
		}
	}
	// The new worker may have been removed too.
	for key, rejoinedKey := range w.rejoinedKeys {
		if _, hasStopped := w.stoppedWorkers[rejoinedKey]; hasStopped {
			w.stoppedWorkers[key] = struct{}{}
		}
	}
}

// listStopConditions forgets the stopped workers for which no fence waits, and returns the conditions of the others. They are sorted, so
// that managers select the same ones, and leave half of a report's conditions to the other workers.
func (w *Witness) listStopConditions(workers *query.Reader) (conditions []*statepb.WorkerCondition) {
	if w.recordStopsOfRejoinedWorkers(workers); len(w.stoppedWorkers)+len(w.rejoinedKeys) == 0 {
		return nil
	}
	isFenced := workers.GetFencedWorkerKeys()
	maps.DeleteFunc(w.rejoinedKeys, func(key, _ certificate.PublicKey) bool { return !isFenced[string(key[:])] })
	maps.DeleteFunc(w.stoppedWorkers, func(key certificate.PublicKey, _ struct{}) bool {
		// The scanned state may precede the removal.
		_, isEnrolled := workers.FindWorkerByKey(key)
		return !isEnrolled && !isFenced[string(key[:])]
	})
	for key := range w.stoppedWorkers {
		if isFenced[string(key[:])] {
			conditions = append(conditions, &statepb.WorkerCondition{WorkerKey: key[:], HasStopped: true})
		}
	}
	slices.SortFunc(conditions, func(left, right *statepb.WorkerCondition) int { return bytes.Compare(left.WorkerKey, right.WorkerKey) })
	return conditions[:min(len(conditions), statepb.MaxReportConditions/2)]
}
