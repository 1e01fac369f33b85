package fleet

import (
	"encoding/binary"
	"slices"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// A blocked service is in no queue. It waits in the group of all services with the same requirements, until a
// worker that meets them changes. Only the group's first service is then queued, and each service that leaves the
// group queues the next, so freed capacity wakes no more services than it can hold, plus one.

// waitGroup is an immutable set of blocked services whose tasks fit on the same workers.
type waitGroup struct {
	// revision is that of any present or past member.
	revision *parsedRevision
	// members maps service IDs to indexes, so the oldest service is first.
	members table.Map[uint64, uint32]
}

// makeWaitKey encodes all that decides whether a task fits on a worker. Keys sort by CPU demand.
// A service with several revisions gets groups of its own, because it may be woken for one that it does not need, and
// would then not queue the next member.
func makeWaitKey(r *parsedRevision, hasSeveralRevisions bool) string {
	key := binary.BigEndian.AppendUint32(nil, r.template.demand.cpuMillis)
	key = binary.BigEndian.AppendUint32(key, r.template.demand.memoryMiB)
	key = binary.BigEndian.AppendUint32(key, r.template.demand.specKiB)
	if r.spec.GetPlacement().GetMaxReplicasPerWorker() != 0 || hasSeveralRevisions {
		return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key, 0), r.template.serviceID), r.revision))
	}
	for _, constraint := range r.placement.Constraints {
		// A key without the runtime is a stand-in's, so that the keys sort as they did before there were runtimes.
		if constraint.Term != spec.ContainerTerm || !constraint.Negated {
			key = append(append(key, '\n', byte(countIf(constraint.Negated))), constraint.Term...)
		}
	}
	for _, port := range r.template.ports {
		key = append(append(key, '\n'), port...)
	}
	return string(key)
}

// setBlocked adds a service to the wait groups of its revisions, or takes it out of them.
func (f *Fleet) setBlocked(s *service, blocked bool) {
	if s.blocked == blocked {
		return
	}
	s.blocked = blocked
	for r := range s.config.listSlotRevisions() {
		f.updateWaitGroup(s, r)
	}
}

// updateWaitGroup adds a blocked service to the group of r, or takes another one out and queues the next member.
func (f *Fleet) updateWaitGroup(s *service, r *parsedRevision) {
	key, next := makeWaitKey(r, len(s.config.retained) > 0), &waitGroup{revision: r}
	if group, found := f.waitGroups.Get(key); found {
		next.members = group.members.Fork()
	} else {
		f.matchWorkers(key, r)
	}
	if s.blocked {
		next.members.Set(s.id, s.getIndex())
	} else {
		next.members.Delete(s.id)
		f.wakeFirstMember(next)
	}
	if next.members.Len() == 0 {
		f.waitGroups.Delete(key)
		f.satisfiable.Delete(key)
	} else {
		f.waitGroups.Set(key, next)
	}
}

func (f *Fleet) wakeFirstMember(group *waitGroup) {
	if _, index, found := group.members.Min(); found && f.services.Get(index).queuePosition == 0 {
		f.enqueueService(f.editService(index))
	}
}

// matchWorkers updates Fleet.satisfiable and Fleet.contended for a new wait group.
func (f *Fleet) matchWorkers(key string, r *parsedRevision) {
	var arena wordArena
	admitted, demand := f.filterByConstraints(&arena, f.allWorkers, r), r.template.demand
	for capacity, members := range f.workersByCapacity.Ascend(uint64(demand.cpuMillis) << 32) {
		if uint32(capacity) < demand.memoryMiB {
			continue
		}
		if usable := arena.intersect(admitted, members); len(usable) > 0 {
			f.satisfiable.Set(key, r)
			f.contended = f.contended.Union(usable)
		}
	}
}

// matchWaitGroups updates Fleet.satisfiable and Fleet.contended for a worker that is new or has new labels.
func (f *Fleet) matchWaitGroups(w *worker) {
	const groupsPerCostUnit = 4
	f.block.spent += f.waitGroups.Len() / groupsPerCostUnit
	for key, group := range f.waitGroups.All() {
		if w.couldRun(group.revision) {
			f.contended = f.contended.With(w.index, true)
			if !f.satisfiable.Has(key) {
				f.satisfiable.Set(key, group.revision)
			}
		}
	}
}

// couldRun reports whether a task of r would fit on w if w were empty.
func (w *worker) couldRun(r *parsedRevision) bool {
	return w.getCapacity().covers(r.template.demand) && r.placement.Admits(w.terms)
}

// markFreed notes that a task that did not fit on w may fit now.
func (f *Fleet) markFreed(w *worker) {
	if f.waitGroups.Len() > 0 || len(f.globalServices) > 0 {
		f.block.freedWorkers = append(f.block.freedWorkers, w.index)
	}
}

// wakeWaiters queues the blocked services that fit on a worker that was freed since the last call.
func (f *Fleet) wakeWaiters() {
	f.finishDrains()
	slices.Sort(f.block.freedWorkers)
	for _, index := range slices.Compact(f.block.freedWorkers) {
		w := f.workers.Get(index)
		// A review frees its worker again.
		if w == nil || w.reviewCause != nil {
			continue
		}
		f.wakeGlobalSlots(w)
		if w.isSchedulable() && f.contended.Has(index) {
			f.contended = f.contended.With(index, f.wakeGroups(w))
		}
	}
	f.block.freedWorkers = f.block.freedWorkers[:0]
}

// wakeGroups wakes the groups whose task fits on w, and reports whether the task of any would fit if w were empty.
func (f *Fleet) wakeGroups(w *worker) (contended bool) {
	for key, r := range f.satisfiable.All() {
		demand := r.template.demand
		if demand.cpuMillis > w.spec.GetCpuMillis() || contended && demand.cpuMillis > w.free.cpuMillis {
			break
		}
		if contended && !w.free.covers(demand) || !w.couldRun(r) {
			continue
		}
		if contended = true; f.hasRoom(w, r, 0) {
			group, _ := f.waitGroups.Get(key)
			f.wakeFirstMember(group)
		}
	}
	return contended
}
