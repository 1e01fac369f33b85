package fleet

import (
	"encoding/binary"
	"slices"

	"github.com/quorate/quorate/internal/state/fleet/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// A blocked service is in no queue. It waits in the group of all services with the same requirements, until a
// worker that meets them changes. Only the group's first service is then queued, and each service that leaves the
// group queues the next, so freed capacity wakes no more services than it can hold, plus one.

// waitGroup is an immutable set of blocked services whose tasks fit on the same workers.
type waitGroup struct {
	// config is that of any present or past member.
	config *config
	// members maps service IDs to indexes, so the oldest service is first.
	members table.Map[uint64, uint32]
}

// makeWaitKey encodes all that decides whether a task fits on a worker. Keys sort by CPU demand.
func makeWaitKey(c *config) string {
	key := binary.BigEndian.AppendUint32(nil, c.template.demand.cpuMillis)
	key = binary.BigEndian.AppendUint32(key, c.template.demand.memoryMiB)
	key = binary.BigEndian.AppendUint32(key, c.template.demand.specKiB)
	if c.spec.GetPlacement().GetMaxReplicasPerWorker() != 0 {
		return string(binary.BigEndian.AppendUint64(append(key, 0), c.template.serviceID))
	}
	for _, constraint := range c.placement.Constraints {
		// A key without the runtime is a stand-in's, so that the keys sort as they did before there were runtimes.
		if constraint.Term != spec.ContainerTerm || !constraint.Negated {
			key = append(append(key, '\n', byte(countIf(constraint.Negated))), constraint.Term...)
		}
	}
	for _, port := range c.template.ports {
		key = append(append(key, '\n'), port...)
	}
	return string(key)
}

// setBlocked adds a service to its wait group, or takes it out and queues the next member.
func (f *Fleet) setBlocked(s *service, blocked bool) {
	if s.blocked == blocked {
		return
	}
	s.blocked = blocked
	key, next := makeWaitKey(s.config), &waitGroup{config: s.config}
	if group, found := f.waitGroups.Get(key); found {
		next.members = group.members.Fork()
	} else {
		f.matchWorkers(key, s.config)
	}
	if blocked {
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
func (f *Fleet) matchWorkers(key string, c *config) {
	var arena wordArena
	admitted, demand := f.filterByConstraints(&arena, f.allWorkers, c), c.template.demand
	for capacity, members := range f.workersByCapacity.Ascend(uint64(demand.cpuMillis) << 32) {
		if uint32(capacity) < demand.memoryMiB {
			continue
		}
		if usable := arena.intersect(admitted, members); len(usable) > 0 {
			f.satisfiable.Set(key, c)
			f.contended = f.contended.Union(usable)
		}
	}
}

// matchWaitGroups updates Fleet.satisfiable and Fleet.contended for a worker that is new or has new labels.
func (f *Fleet) matchWaitGroups(w *worker) {
	const groupsPerCostUnit = 4
	f.block.spent += f.waitGroups.Len() / groupsPerCostUnit
	for key, group := range f.waitGroups.All() {
		if w.couldRun(group.config) {
			f.contended = f.contended.With(w.index, true)
			if !f.satisfiable.Has(key) {
				f.satisfiable.Set(key, group.config)
			}
		}
	}
}

// couldRun reports whether a task of c would fit on w if w were empty.
func (w *worker) couldRun(c *config) bool {
	return w.getCapacity().covers(c.template.demand) && c.placement.Admits(w.terms)
}

// markFreed notes that a task that did not fit on w may fit now.
func (f *Fleet) markFreed(w *worker) {
	if f.waitGroups.Len() > 0 || len(f.globalServices) > 0 {
		f.block.freedWorkers = append(f.block.freedWorkers, w.index)
	}
}

// wakeWaiters queues the blocked services that fit on a worker that was freed since the last call.
func (f *Fleet) wakeWaiters() {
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
	for key, c := range f.satisfiable.All() {
		demand := c.template.demand
		if demand.cpuMillis > w.spec.GetCpuMillis() || contended && demand.cpuMillis > w.free.cpuMillis {
			break
		}
		if contended && !w.free.covers(demand) || !w.couldRun(c) {
			continue
		}
		if contended = true; w.hasRoomFor(c, 0) {
			group, _ := f.waitGroups.Get(key)
			f.wakeFirstMember(group)
		}
	}
	return contended
}
