package store

import (
	"math/bits"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// FilterByTerm returns the workers that have term or, if negated, that lack it.
func (ws *workerSets) FilterByTerm(arena *bitmap.Arena, workers bitmap.Set, term string, negated bool) bitmap.Set {
	members, _ := ws.ByTerm.Get(term)
	if negated && len(members) == 0 {
		return workers
	}
	if negated {
		return arena.Subtract(workers, members)
	}
	return arena.Intersect(workers, members)
}

func (ws *workerSets) FilterByConstraints(arena *bitmap.Arena, workers bitmap.Set, r *ParsedRevision) bitmap.Set {
	for _, constraint := range r.Placement.Constraints {
		workers = ws.FilterByTerm(arena, workers, constraint.Term, constraint.Negated)
	}
	return workers
}

// FilterByResources clears, in place, the workers that lack the CPU or the memory of demand.
func (ws *workerSets) FilterByResources(workers bitmap.Set, demand Resources) {
	for position, word := range workers {
		chunk := ws.loads.Get(word.Index)
		for rest := word.Bits; rest != 0; rest &= rest - 1 {
			if bit := bits.TrailingZeros64(rest) % bitmap.WordSize; chunk.freeCPU[bit] < demand.CPUMillis || chunk.freeMemory[bit] < demand.MemoryMiB {
				word.Bits &^= 1 << bit
			}
		}
		workers[position] = word
	}
}

func (ws *workerSets) CountContainerWorkers() int {
	workers, _ := ws.ByTerm.Get(spec.ContainerTerm)
	return workers.Count()
}

// GetCapacity returns the sums of the capacities of all workers.
func (ws *workerSets) GetCapacity() (cpuMillis, memoryMiB int64) {
	return ws.totalCPUMillis, ws.totalMemoryMiB
}

// WorkerSets indexes the workers as bitmaps, so that the scheduler filters and ranks 64 of them at a time. It is derived.
type workerSets struct {
	All, Schedulable bitmap.Set
	// Unreconciled holds the workers that have a ReconcileCause.
	Unreconciled bitmap.Set
	// ByTerm holds the workers that have each spec.Term: an attribute, an attribute's value, or a reserved host port.
	ByTerm table.Map[string, bitmap.Set]
	// byCapacity is keyed by CPU millis in the high 32 bits, and MiB of memory in the low ones.
	byCapacity                     table.Map[uint64, bitmap.Set]
	loads                          table.Array[loadChunk]
	totalCPUMillis, totalMemoryMiB int64

	// owner marks the load chunks that this version has copied, and may therefore write.
	owner uint64
	// isExclusive is set while no other version shares the sets.
	isExclusive bool
}

func (ws *workerSets) fork(owner uint64) workerSets {
	fork := *ws
	fork.owner, fork.ByTerm, fork.byCapacity, fork.loads = owner, ws.ByTerm.Fork(), ws.byCapacity.Fork(), ws.loads.Fork()
	return fork
}

func (ws *workerSets) indexStatus(w *Worker) {
	ws.All = ws.updateSet(ws.All, w.Index, w.Spec != nil)
	ws.Schedulable = ws.updateSet(ws.Schedulable, w.Index, w.IsSchedulable())
	ws.Unreconciled = ws.updateSet(ws.Unreconciled, w.Index, w.ReconcileCause != nil)
}

func (ws *workerSets) indexTerm(term spec.Term, index uint32, present bool) {
	indexMember(ws, &ws.ByTerm, term, index, present)
}

// GetTaskCounts returns the numbers of assigned tasks of the workers in the bitmap word with wordIndex.
func (ws *workerSets) GetTaskCounts(wordIndex uint32) bitmap.Planes {
	chunk := ws.loads.Get(wordIndex)
	return chunk.taskCounts[:chunk.planeCount]
}

// loadChunk holds what the scheduler compares, for the workers of one bitmap word. It is derived.
type loadChunk struct {
	owner      uint64
	taskCounts [loadPlaneCount]uint64
	// planeCount is at least the number of planes of TaskCounts that are not zero.
	planeCount          int
	freeCPU, freeMemory [bitmap.WordSize]uint32
}

// indexSpec adds w to the sets of its terms and of its capacity, or deletes it from them.
func (ws *workerSets) indexSpec(w *Worker, present bool) {
	for _, term := range w.Terms {
		ws.indexTerm(term, w.Index, present)
	}
	sign := int64(2*CountIf(present) - 1)
	ws.totalCPUMillis += sign * int64(w.Spec.GetCpuMillis())
	ws.totalMemoryMiB += sign * int64(w.Spec.GetMemoryMib())
	indexMember(ws, &ws.byCapacity, uint64(w.Spec.GetCpuMillis())<<32|uint64(w.Spec.GetMemoryMib()), w.Index, present)
}

// updateSet is bitmap.Set.With, without a copy while isExclusive is set.
func (ws *workerSets) updateSet(set bitmap.Set, index uint32, present bool) bitmap.Set {
	if present && ws.isExclusive {
		return set.AddInPlace(index)
	}
	return set.With(index, present)
}

// indexMember adds a worker to the set under key, or deletes it. Empty sets are not stored.
func indexMember[K table.Key](ws *workerSets, sets *table.Map[K, bitmap.Set], key K, index uint32, present bool) {
	members, _ := sets.Get(key)
	if members = ws.updateSet(members, index, present); len(members) == 0 {
		sets.Delete(key)
	} else {
		sets.Set(key, members)
	}
}

// PublishLoad copies a worker's task count and free resources to its loadChunk.
func (ws *workerSets) PublishLoad(w *Worker) {
	chunk := ws.loads.Get(w.Index / bitmap.WordSize)
	if chunk == nil || chunk.owner != ws.owner {
		clone := new(loadChunk)
		if chunk != nil {
			*clone = *chunk
		}
		chunk, clone.owner = clone, ws.owner
		ws.loads.Set(w.Index/bitmap.WordSize, chunk)
	}
	position := w.Index % bitmap.WordSize
	chunk.planeCount = max(chunk.planeCount, bits.Len32(w.AssignedCount))
	bitmap.Planes(chunk.taskCounts[:chunk.planeCount]).Set(position, w.AssignedCount)
	chunk.freeCPU[position], chunk.freeMemory[position] = w.Free.CPUMillis, w.Free.MemoryMiB
}
