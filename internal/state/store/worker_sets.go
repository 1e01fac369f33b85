package store

import (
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
	// Suspected holds the workers whose problem has IsSuspected.
	Suspected bitmap.Set
	// Unreconciled holds the workers that have a ReconcileCause.
	Unreconciled bitmap.Set
	// ByTerm holds the workers that have each spec.Term: an attribute, an attribute's value, or a reserved host port.
	ByTerm table.Map[string, bitmap.Set]
	// byCapacity is keyed by CPU millis in the high 32 bits, and MiB of memory in the low ones.
	byCapacity                     table.Map[uint64, bitmap.Set]
	totalCPUMillis, totalMemoryMiB int64
	// byTunnelKey maps the public key of each tunnel to the index of its worker.
	byTunnelKey table.Map[string, uint32]
	// outdatedAgentCount is the number of workers with HasOutdatedAgent.
	outdatedAgentCount int

	workerLoads

	// isExclusive is set while no other version shares the sets.
	isExclusive bool
	// isBatching is set during BatchStatusChanges, and each of the others once that has copied its set.
	isBatching, ownsSchedulable, ownsUnreconciled bool
}

func (ws *workerSets) fork() workerSets {
	fork := *ws
	fork.ByTerm, fork.byCapacity, fork.workerLoads = ws.ByTerm.Fork(), ws.byCapacity.Fork(), ws.workerLoads.fork()
	fork.byTunnelKey = ws.byTunnelKey.Fork()
	return fork
}

// BatchStatusChanges calls change, which may change the status of many workers. The sets are written in place
// meanwhile, so it must neither fork the store nor search for workers: a bitmap.Arena remembers sets by their addresses.
func (ws *workerSets) BatchStatusChanges(change func()) {
	ws.isBatching = true
	change()
	ws.isBatching, ws.ownsSchedulable, ws.ownsUnreconciled = false, false, false
}

// indexStatus follows each change of the status of w, which was previous.
func (ws *workerSets) indexStatus(w *Worker, previous *WorkerStatus) {
	if previous.Tunnel != w.Tunnel && previous.Tunnel != nil {
		ws.byTunnelKey.Delete(string(previous.Tunnel.PublicKey))
	}
	if previous.Tunnel != w.Tunnel && w.Tunnel != nil {
		ws.byTunnelKey.Set(string(w.Tunnel.PublicKey), w.Index)
	}
	ws.outdatedAgentCount += CountIf(w.HasOutdatedAgent()) - CountIf(previous.HasOutdatedAgent())
	ws.All = ws.updateSet(ws.All, w.Index, w.Spec != nil)
	if ws.Schedulable.Has(w.Index) != w.IsSchedulable() {
		ws.toggleSchedulable(w.Index)
	}
	ws.Schedulable = ws.updateStatusSet(ws.Schedulable, &ws.ownsSchedulable, w.Index, w.IsSchedulable())
	ws.Suspected = ws.updateSet(ws.Suspected, w.Index, w.Problem.GetIsSuspected())
	ws.Unreconciled = ws.updateStatusSet(ws.Unreconciled, &ws.ownsUnreconciled, w.Index, w.ReconcileCause != nil)
}

func (ws *workerSets) indexTerm(term spec.Term, index uint32, present bool) {
	indexMember(ws, &ws.ByTerm, term, index, present)
}

// shareTerms replaces each term by the equal string of other workers, if there is one, which is more likely to be cached.
func (ws *workerSets) shareTerms(terms []spec.Term) {
	for index, term := range terms {
		if shared, _, _ := ws.ByTerm.Seek(term); shared == term {
			terms[index] = shared
		}
	}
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

// updateStatusSet is updateSet, which copies set only for the first change of a batch.
func (ws *workerSets) updateStatusSet(set bitmap.Set, isOwned *bool, index uint32, present bool) bitmap.Set {
	switch {
	case !ws.isBatching:
		return ws.updateSet(set, index, present)
	case set.Has(index) == present:
		return set
	case !*isOwned:
		*isOwned = true
		return set.With(index, present)
	case present:
		return set.AddInPlace(index)
	}
	return set.RemoveInPlace(index)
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
