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

// RemovedWorker is what one stream of a removed worker has carried.
type RemovedWorker struct {
	key           certificate.PublicKey
	liveTasks     liveTasks
	changeCounter uint64
}

// NewRemovedWorker returns the state of a new stream of the removed worker with key.
func NewRemovedWorker(key certificate.PublicKey) *RemovedWorker {
	return &RemovedWorker{key: key}
}

// RecordStatusOfRemovedWorker applies status, which may be nil, to removed. If the worker has then acted on its final assignment, and has no
// process, the reports say so for as long as a fence waits for that. storeKey is the key that the stream has proved, or nil.
func (w *Witness) RecordStatusOfRemovedWorker(removed *RemovedWorker, status *workerpb.WorkerStatus, storeKey []byte) error {
	if taskCount := removed.liveTasks.count() + len(status.GetStatusUpdates()); taskCount > maxWorkerTasks {
		return fmt.Errorf("worker reports %d tasks, limit %d", taskCount, maxWorkerTasks)
	}
	for _, statusUpdate := range status.GetStatusUpdates() {
		removed.liveTasks.applyStatusUpdate(statusUpdate)
	}
	if status != nil {
		removed.changeCounter = status.ChangeCounter
	}
	if removed.changeCounter == math.MaxUint64 && removed.liveTasks.count() == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if len(storeKey) > 0 || w.stoppedWorkers[removed.key] == nil {
			w.stoppedWorkers[removed.key] = storeKey
		}
	}
	return nil
}

// recordStopsOfRejoinedWorkers counts a removed worker as stopped once a new agent with its name has no process of a deleted task.
// An agent adopts the processes on its machine before it sends its first status.
func (w *Witness) recordStopsOfRejoinedWorkers(workers *query.Reader) {
	isDeleted := func(taskID uint64) bool { return !workers.HasTask(taskID) }
	for removedKey, rejoined := range workers.GetRejoinedWorkers() {
		key, rejoinedKey := certificate.PublicKey([]byte(removedKey)), certificate.PublicKey(rejoined.GetKey())
		w.rejoinedKeys[key] = rejoinedKey
		o := w.observations[rejoinedKey]
		if o != nil && o.hasStatus && !o.lastSeenAt.IsZero() && !o.condition.LacksEngine &&
			!slices.ContainsFunc(o.liveTasks.listIDs(), isDeleted) {
			w.stoppedWorkers[key] = nil
		}
	}
	// The new worker may have been removed too.
	for key, rejoinedKey := range w.rejoinedKeys {
		if _, hasStopped := w.stoppedWorkers[rejoinedKey]; hasStopped {
			w.stoppedWorkers[key] = nil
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
	maps.DeleteFunc(w.stoppedWorkers, func(key certificate.PublicKey, _ []byte) bool {
		// The scanned state may precede the removal.
		_, isEnrolled := workers.FindWorkerByKey(key)
		return !isEnrolled && !isFenced[string(key[:])]
	})
	for key, storeKey := range w.stoppedWorkers {
		// An agent without the fence's store may run on a copy of the data directory, on another machine.
		if expected := workers.GetFenceStoreKey(key); isFenced[string(key[:])] && (len(expected) == 0 || bytes.Equal(storeKey, expected)) {
			conditions = append(conditions, &statepb.WorkerCondition{WorkerKey: key[:], HasStopped: true})
		}
	}
	slices.SortFunc(conditions, func(left, right *statepb.WorkerCondition) int { return bytes.Compare(left.WorkerKey, right.WorkerKey) })
	return conditions[:min(len(conditions), statepb.MaxReportConditions/2)]
}
