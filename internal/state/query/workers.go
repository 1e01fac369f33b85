package query

import (
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// GetWorkerValues returns what commands set of a worker. workerSpec is nil if the worker does not exist.
func (q *Reader) GetWorkerValues(name string) (workerSpec *api.WorkerSpec, availability api.Availability) {
	index, found := q.FindWorkerByName(name)
	if !found {
		return nil, 0
	}
	w := q.store.Workers.Get(index)
	return w.Spec, w.Availability
}

// FindWorkerByKey returns the index of the worker with key.
func (q *Reader) FindWorkerByKey(key certificate.PublicKey) (index uint32, found bool) {
	return q.store.WorkersByKey.Get(string(key[:]))
}

// FindWorkerByName returns the index of the worker with name.
func (q *Reader) FindWorkerByName(name string) (index uint32, found bool) {
	return q.store.WorkersByName.Get(name)
}

// GetWorkerSpec returns the spec of a worker, which must not be modified, or nil if no worker has index.
func (q *Reader) GetWorkerSpec(index uint32) *api.WorkerSpec {
	if w := q.store.Workers.Get(index); w != nil {
		return w.Spec
	}
	return nil
}

// ListWorkers iterates over all workers in index order.
func (q *Reader) ListWorkers() iter.Seq2[uint32, *api.WorkerSpec] {
	return func(yield func(uint32, *api.WorkerSpec) bool) {
		for w := range q.store.ListWorkersWithStatus() {
			if !yield(w.Index, w.Spec) {
				return
			}
		}
	}
}

// CountWorkers returns the number of workers.
func (q *Reader) CountWorkers() int { return q.store.Workers.Len() }

// IsWorkerDown reports whether a worker has index and is down.
func (q *Reader) IsWorkerDown(index uint32) bool { return q.store.IsWorkerDown(index) }

// IsRemovedWorker reports whether key belonged to a worker that has been removed.
func (q *Reader) IsRemovedWorker(key certificate.PublicKey) bool {
	return q.store.Trees.IsRemovedWorker(key)
}

// GetFencedWorkerKeys returns the keys of the removed workers for whose stop a volume waits. There are none below feature level 4.
func (q *Reader) GetFencedWorkerKeys() map[string]bool { return q.store.GetFencedWorkerKeys() }

// GetRejoinedWorkers maps each key of GetFencedWorkerKeys to the new worker that can confirm the stop instead, if there is one.
func (q *Reader) GetRejoinedWorkers() map[string]*api.WorkerSpec { return q.store.GetRejoinedWorkers() }

// HasTask reports whether the task with taskID is assigned or stopping.
func (q *Reader) HasTask(taskID uint64) bool { return q.store.FindTask(taskID) != nil }

// NeedsCondition reports whether condition would change the worker with index.
func (q *Reader) NeedsCondition(index uint32, condition *statepb.WorkerCondition) bool {
	return q.store.NeedsCondition(index, condition)
}

// GetNetwork returns the settings of the service networks. It is nil below feature level 3.
func (q *Reader) GetNetwork() *api.NetworkSettings { return q.store.Network }
