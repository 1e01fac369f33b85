package fleet

import (
	"iter"
	"math/bits"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// worker is a worker with its tasks.
type worker struct {
	index uint32
	workerStatus
	// changeCounter is at least the height of the block that last changed the assignment, so it keeps rising
	// even for a key that is removed and enrolled again.
	changeCounter uint64
	// tasks is sorted by ID, and includes stopping tasks.
	tasks []*task
	// fingerprints is derived from tasks.
	fingerprints taskFingerprints
	// addressCursor is covered by the state hash through the address of the task that advanced it.
	addressCursor uint32

	// Derived.
	terms          []spec.Term
	reserved, free resources
	assignedCount  uint32

	// changedIn identifies the block that last changed the assignment.
	changedIn uint64
	owner     uint64
}

// workerStatus is the part of a worker that commands and failure detection change.
type workerStatus struct {
	spec *api.WorkerSpec
	// reviewCause is set while the tasks have not been checked against the other fields.
	reviewCause *api.Cause
	// drainCause is set while a reviewed worker is draining.
	drainCause   *api.Cause
	availability api.Availability
	down         bool
	// evictionClockMs is the time from which a down worker may be evicted.
	evictionClockMs int64
	// evicted is set once the rate limit has allowed the replacement of a down worker's tasks.
	evicted bool
	// relabeled is set if the worker was added, or its spec has changed, since the last review.
	relabeled bool
	// These are the flags of the last confirmed statepb.WorkerCondition.
	lacksLease, lacksEngine, hasDuplicateAgent bool
}

// loadChunk holds what the scheduler compares, for the workers of one bitmap word. It is derived.
type loadChunk struct {
	owner      uint64
	taskCounts [loadPlaneCount]uint64
	// planeCount is at least the number of planes of taskCounts that are not zero.
	planeCount          int
	freeCPU, freeMemory [bitmap.WordSize]uint32
}

func (w *workerStatus) isDraining() bool {
	return w.availability == api.Availability_AVAILABILITY_DRAIN
}

// canAct reports whether the worker, while it is up, can start and stop tasks.
func (w *workerStatus) canAct() bool { return !w.lacksLease && !w.lacksEngine }

func (w *workerStatus) isSchedulable() bool {
	return w.spec != nil && !w.down && w.canAct() && w.availability == api.Availability_AVAILABILITY_ACTIVE
}

// keepsTasks reports whether tasks that are on the worker may stay there.
func (w *workerStatus) keepsTasks() bool { return !w.down && !w.isDraining() }

// isGivenUp reports whether no slot waits any longer for the worker to start or stop a task.
func (w *workerStatus) isGivenUp() bool { return w.evicted || !w.canAct() }

func (w *workerStatus) awaitsEviction() bool { return w.down && !w.evicted }

// getEvictionKey orders the eviction queue by time, and then by index.
func (w *worker) getEvictionKey() uint64 {
	return uint64(w.evictionClockMs)<<workerIndexBits | uint64(w.index)
}

func (w *workerStatus) getCapacity() resources {
	return resources{w.spec.GetCpuMillis(), w.spec.GetMemoryMib(), maxWorkerSpecKiB}
}

// editWorker returns the writable copy of an existing worker.
func (f *Fleet) editWorker(index uint32) *worker {
	w := f.workers.Get(index)
	if w.owner != f.owner {
		clone := *w
		clone.owner, clone.tasks = f.owner, append(make([]*task, 0, len(w.tasks)+1), w.tasks...)
		w = &clone
		f.workers.Set(index, w)
	}
	return w
}

// insertWorker adds a worker without tasks at a free index.
func (f *Fleet) insertWorker(index uint32, status workerStatus) *worker {
	w := &worker{index: index, free: status.getCapacity(), owner: f.owner}
	f.workers.Set(index, w)
	f.setWorkerStatus(w, status)
	f.publishLoad(w)
	f.markAssignmentChanged(w)
	return w
}

// setWorkerStatus writes the status of a worker and updates the indexes. The zero status deletes the worker.
func (f *Fleet) setWorkerStatus(w *worker, next workerStatus) {
	previousSpec := w.spec
	if next.spec != w.spec {
		f.indexWorkerSpec(w, false)
		w.spec, w.terms = next.spec, spec.ListWorkerTerms(next.spec)
		f.indexWorkerSpec(w, true)
	}
	f.totals.downWorkers += countIf(next.down) - countIf(w.down)
	f.totals.drainedDownWorkers += countIf(next.down && next.isDraining()) - countIf(w.down && w.isDraining())
	if w.awaitsEviction() {
		f.evictionQueue.Delete(w.getEvictionKey())
	}
	if w.workerStatus = next; w.awaitsEviction() {
		f.evictionQueue.Set(w.getEvictionKey(), w.index)
	}
	f.allWorkers = f.updateSet(f.allWorkers, w.index, next.spec != nil)
	f.schedulable = f.updateSet(f.schedulable, w.index, next.isSchedulable())
	f.unreviewed = f.updateSet(f.unreviewed, w.index, next.reviewCause != nil)
	if next.spec == nil {
		f.workers.Set(w.index, nil)
	}
	f.publishRoute(w, previousSpec)
	f.logWorker(w)
}

func (f *Fleet) indexWorkerSpec(w *worker, present bool) {
	if w.spec == nil {
		return
	}
	if name, key := w.spec.GetName(), string(w.spec.GetKey()); present {
		f.workersByName.Set(name, w.index)
		f.workersByKey.Set(key, w.index)
	} else {
		f.workersByName.Delete(name)
		f.workersByKey.Delete(key)
	}
	for _, term := range w.terms {
		indexMember(f, &f.workersByTerm, term, w.index, present)
	}
	sign := int64(2*countIf(present) - 1)
	f.totalCPUMillis += sign * int64(w.spec.GetCpuMillis())
	f.totalMemoryMiB += sign * int64(w.spec.GetMemoryMib())
	indexMember(f, &f.workersByCapacity, uint64(w.spec.GetCpuMillis())<<32|uint64(w.spec.GetMemoryMib()), w.index, present)
}

// updateSet is bitmap.Set.With, without a copy while a snapshot is read: no other version shares the set then.
func (f *Fleet) updateSet(set bitmap.Set, index uint32, present bool) bitmap.Set {
	if present && f.getScratch().isLoading {
		return set.AddInPlace(index)
	}
	return set.With(index, present)
}

// indexMember adds a worker to the set under key, or deletes it. Empty sets are not stored.
func indexMember[K table.Key](f *Fleet, sets *table.Map[K, bitmap.Set], key K, index uint32, present bool) {
	members, _ := sets.Get(key)
	if members = f.updateSet(members, index, present); len(members) == 0 {
		sets.Delete(key)
	} else {
		sets.Set(key, members)
	}
}

// publishLoad copies a worker's task count and free resources to its loadChunk.
func (f *Fleet) publishLoad(w *worker) {
	chunk := f.loads.Get(w.index / bitmap.WordSize)
	if chunk == nil || chunk.owner != f.owner {
		clone := new(loadChunk)
		if chunk != nil {
			*clone = *chunk
		}
		chunk, clone.owner = clone, f.owner
		f.loads.Set(w.index/bitmap.WordSize, chunk)
	}
	position := w.index % bitmap.WordSize
	chunk.planeCount = max(chunk.planeCount, bits.Len32(w.assignedCount))
	chunk.getTaskCounts().Set(position, w.assignedCount)
	chunk.freeCPU[position], chunk.freeMemory[position] = w.free.cpuMillis, w.free.memoryMiB
}

func (c *loadChunk) getTaskCounts() bitmap.Planes { return c.taskCounts[:c.planeCount] }

// markAssignmentChanged raises the change counter, once per block, and charges for hashing the assignment.
func (f *Fleet) markAssignmentChanged(w *worker) {
	if serial := f.getScratch().blockSerial; w.changedIn != serial {
		w.changedIn, w.changeCounter = serial, max(w.changeCounter+1, f.block.height)
		f.block.effects.ChangedWorkers = append(f.block.effects.ChangedWorkers, w.index)
		f.block.searchCost += len(w.tasks) / 2
	}
}

func (f *Fleet) findWorkerByName(name string) (*worker, error) {
	index, found := f.workersByName.Get(name)
	if !found {
		return nil, reject(api.ResultCode_RESULT_CODE_NOT_FOUND, "worker %s does not exist", spec.Quote(name))
	}
	return f.workers.Get(index), nil
}

// FindWorkerByKey returns the index of the worker with key.
func (f *Fleet) FindWorkerByKey(key certificate.PublicKey) (index uint32, found bool) {
	return f.workersByKey.Get(string(key[:]))
}

// FindWorkerByName returns the index of the worker with name.
func (f *Fleet) FindWorkerByName(name string) (index uint32, found bool) {
	return f.workersByName.Get(name)
}

// GetWorkerSpec returns the spec of a worker, which must not be modified, or nil if no worker has index.
func (f *Fleet) GetWorkerSpec(index uint32) *api.WorkerSpec {
	if w := f.workers.Get(index); w != nil {
		return w.spec
	}
	return nil
}

// ListWorkers iterates over all workers in index order.
func (f *Fleet) ListWorkers() iter.Seq2[uint32, *api.WorkerSpec] {
	return func(yield func(uint32, *api.WorkerSpec) bool) {
		for index, w := range f.workers.Ascend(0) {
			if !yield(index, w.spec) {
				return
			}
		}
	}
}

// CountWorkers returns the number of workers.
func (f *Fleet) CountWorkers() int { return f.workers.Len() }

// IsWorkerDown reports whether a worker has index and is down.
func (f *Fleet) IsWorkerDown(index uint32) bool {
	w := f.workers.Get(index)
	return w != nil && w.down
}

// GetChangeCounter returns the change counter of a worker's assignment, or 0 if no worker has index.
func (f *Fleet) GetChangeCounter(index uint32) uint64 {
	if w := f.workers.Get(index); w != nil {
		return w.changeCounter
	}
	return 0
}

// ListStoppingTasks iterates over the IDs of the tasks that have left a worker's assignment and whose exit is not
// confirmed, each with the change counter of the first assignment that omits it.
func (f *Fleet) ListStoppingTasks(index uint32) iter.Seq2[uint64, uint64] {
	return func(yield func(taskID, removedAtChangeCounter uint64) bool) {
		w := f.workers.Get(index)
		if w == nil || int(w.assignedCount) == len(w.tasks) {
			return
		}
		for _, t := range w.tasks {
			if t.isStopping() && !yield(t.id, t.removedAt) {
				return
			}
		}
	}
}
