package fleet

import (
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/bitmap"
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
	switch {
	case w.free.cpuMillis < requested.demand.cpuMillis:
		return shortageCPU
	case w.free.memoryMiB < requested.demand.memoryMiB:
		return shortageMemory
	case slices.ContainsFunc(requested.ports, func(port string) bool { return w.usesPort(port, isReplaced) }):
		return shortagePort
	case limit != 0 && f.countReplicasOn(w, requested.serviceID, slotNumber) >= limit:
		return shortageReplicaLimit
	case len(w.tasks) >= MaxWorkerTasks || w.free.specKiB < requested.demand.specKiB:
		return shortageTaskLimit
	}
	return shortageNone
}

// countReplicasOn counts the tasks of a service on w that may run at the same time, without the stopping ones of
// replacedSlot. A held task counts once with its predecessor, and so does a task that waits for its predecessor's exit.
func (f *Fleet) countReplicasOn(w *worker, serviceID uint64, replacedSlot uint32) (count uint32) {
	hasStopping, hasHeld := false, false
	for _, t := range w.tasks {
		if t.template.serviceID == serviceID {
			count, hasStopping, hasHeld = count+1, hasStopping || t.isStopping(), hasHeld || t.held
		}
	}
	if !hasStopping && !hasHeld {
		return count
	}
	hasUnheldContainer, hasWaitingSuccessor := map[uint32]bool{}, map[uint32]bool{}
	for _, t := range w.tasks {
		if hasHeld && t.template.serviceID == serviceID && !t.held && !t.isStopping() && t.template.spec.IsContainer() {
			hasUnheldContainer[t.slot] = true
		}
	}
	for _, t := range slices.Backward(w.tasks) {
		if t.template.serviceID == serviceID {
			count -= uint32(countIf(t.held && hasUnheldContainer[t.slot] ||
				t.isStopping() && (t.slot == replacedSlot || f.isLevel1() || hasWaitingSuccessor[t.slot])))
			hasWaitingSuccessor[t.slot] = !t.started && !t.isStopping()
		}
	}
	return count
}

func (f *Fleet) hasRoom(w *worker, r *parsedRevision, slotNumber uint32) bool {
	return f.findShortage(w, r, slotNumber) == shortageNone
}

// acceptsInSlot reports whether a slot that is tied to w may start a task of r there. A paused or draining worker still
// updates and restarts the global tasks that it has, which have nowhere else to go.
func (f *Fleet) acceptsInSlot(w *worker, r *parsedRevision, slotNumber uint32) bool {
	return (w.isSchedulable() || r.template.global && !w.down && w.canAct() && !f.releasesGlobalSlots(w)) &&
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
