package fleet

import (
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/fleet/bitmap"
)

// wordArena allocates the temporary sets of one search.
type wordArena struct{ words bitmap.Set }

func (a *wordArena) build(appendWords func(bitmap.Set) bitmap.Set) bitmap.Set {
	start := len(a.words)
	a.words = appendWords(a.words)
	return slices.Clip(a.words[start:])
}

func (a *wordArena) intersect(x, y bitmap.Set) bitmap.Set {
	return a.build(func(words bitmap.Set) bitmap.Set { return bitmap.AppendIntersection(words, x, y) })
}

func (a *wordArena) subtract(x, y bitmap.Set) bitmap.Set {
	return a.build(func(words bitmap.Set) bitmap.Set { return bitmap.AppendDifference(words, x, y) })
}

// filterByTerm returns the workers that have term or, if negated, that lack it.
func (f *Fleet) filterByTerm(arena *wordArena, workers bitmap.Set, term string, negated bool) bitmap.Set {
	members, _ := f.workersByTerm.Get(term)
	if negated && len(members) == 0 {
		return workers
	}
	if negated {
		return arena.subtract(workers, members)
	}
	return arena.intersect(workers, members)
}

func (f *Fleet) filterByConstraints(arena *wordArena, workers bitmap.Set, r *parsedRevision) bitmap.Set {
	for _, constraint := range r.placement.Constraints {
		workers = f.filterByTerm(arena, workers, constraint.Term, constraint.Negated)
	}
	return workers
}

// filterByResources clears, in place, the workers that lack the CPU or the memory of demand.
func (f *Fleet) filterByResources(workers bitmap.Set, demand resources) {
	for position, word := range workers {
		chunk := f.loads.Get(word.Index)
		for rest := word.Bits; rest != 0; rest &= rest - 1 {
			if bit := bits.TrailingZeros64(rest) % bitmap.WordSize; chunk.freeCPU[bit] < demand.cpuMillis || chunk.freeMemory[bit] < demand.memoryMiB {
				word.Bits &^= 1 << bit
			}
		}
		workers[position] = word
	}
}

// shortage is the first limit of a worker that one more task would exceed.
type shortage uint8

const (
	shortageNone shortage = iota
	shortageCPU
	shortageMemory
	shortagePort
	shortageReplicaLimit
	shortageTaskLimit
	shortageKindCount
)

// findShortage checks whether a task of r fits on w. A stopping task holds its ports and counts as a replica, unless
// it is of the same service and in slotNumber: the worker waits for its exit. slotNumber is 0 to make no such exception.
func (f *Fleet) findShortage(w *worker, r *parsedRevision, slotNumber uint32) shortage {
	requested, limit := r.template, r.spec.GetPlacement().GetMaxReplicasPerWorker()
	isReplaced := func(t *task) bool {
		return t.isStopping() && t.slot == slotNumber && t.template.serviceID == requested.serviceID
	}
	isReplica := func(t *task) bool {
		return t.template.serviceID == requested.serviceID && !w.isHeldBesidePredecessor(t) &&
			(!t.isStopping() || !isReplaced(t) && !f.isLevel1() && !w.hasWaitingSuccessor(t))
	}
	switch {
	case w.free.cpuMillis < requested.demand.cpuMillis:
		return shortageCPU
	case w.free.memoryMiB < requested.demand.memoryMiB:
		return shortageMemory
	case slices.ContainsFunc(requested.ports, func(port string) bool { return w.usesPort(port, isReplaced) }):
		return shortagePort
	case limit != 0 && w.countTasks(isReplica) >= limit:
		return shortageReplicaLimit
	case len(w.tasks) >= MaxWorkerTasks || w.free.specKiB < requested.demand.specKiB:
		return shortageTaskLimit
	}
	return shortageNone
}

// hasWaitingSuccessor reports whether the next task of the same slot on w is assigned, and waits for the exit of stopping.
func (w *worker) hasWaitingSuccessor(stopping *task) bool {
	position := slices.IndexFunc(w.tasks, func(t *task) bool {
		return t.slot == stopping.slot && t.template.serviceID == stopping.template.serviceID && t.id > stopping.id
	})
	return position >= 0 && !w.tasks[position].started && !w.tasks[position].isStopping()
}

func (f *Fleet) hasRoom(w *worker, r *parsedRevision, slotNumber uint32) bool {
	return f.findShortage(w, r, slotNumber) == shortageNone
}

// acceptsInSlot reports whether a slot that is tied to w may start a task of r there. A paused or draining worker still
// updates and restarts the global tasks that it has, which have nowhere else to go.
func (f *Fleet) acceptsInSlot(w *worker, r *parsedRevision, slotNumber uint32) bool {
	return (w.isSchedulable() || r.template.global && !w.down && !w.lacksLease && !f.releasesGlobalSlots(w)) &&
		r.placement.Admits(w.terms) && f.hasRoom(w, r, slotNumber)
}

func (w *worker) countTasks(selects func(*task) bool) (count uint32) {
	for _, t := range w.tasks {
		count += uint32(countIf(selects(t)))
	}
	return count
}

func (w *worker) countAssignedTasks(serviceID uint64) uint32 {
	return w.countTasks(func(t *task) bool { return t.template.serviceID == serviceID && !t.isStopping() && !t.held })
}
