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

func (f *Fleet) filterByConstraints(arena *wordArena, workers bitmap.Set, c *config) bitmap.Set {
	for _, constraint := range c.placement.Constraints {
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

// findShortage checks whether a task of c fits on w. The ports of a stopping task of the same service in
// slotNumber are no conflict, because the worker waits for its exit. slotNumber is 0 to make no such exception.
func (w *worker) findShortage(c *config, slotNumber uint32) shortage {
	requested, limit := c.template, c.spec.GetPlacement().GetMaxReplicasPerWorker()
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
	case limit != 0 && w.countAssignedTasks(requested.serviceID) >= limit:
		return shortageReplicaLimit
	case len(w.tasks) >= MaxWorkerTasks || w.free.specKiB < requested.demand.specKiB:
		return shortageTaskLimit
	}
	return shortageNone
}

func (w *worker) hasRoomFor(c *config, slotNumber uint32) bool {
	return w.findShortage(c, slotNumber) == shortageNone
}

// acceptsInSlot reports whether a slot that is tied to w may start a task of c there. A paused worker still
// updates and restarts its global tasks, which have nowhere else to go.
func (w *worker) acceptsInSlot(c *config, slotNumber uint32) bool {
	return (w.isSchedulable() || c.template.global && w.keepsTasks()) && c.placement.Admits(w.terms) && w.hasRoomFor(c, slotNumber)
}

func (w *worker) countAssignedTasks(serviceID uint64) (count uint32) {
	for _, t := range w.tasks {
		count += uint32(countIf(t.template.serviceID == serviceID && !t.isStopping()))
	}
	return count
}
