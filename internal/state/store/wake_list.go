package store

import "github.com/quorate/quorate/internal/state/bitmap"

// WakeList holds the wait groups whose demand the free resources of some freed workers may cover. No budget bounds the
// comparison of each such worker with each group, so the groups are first narrowed down for all workers together.
type WakeList struct {
	store *Store
	// groups is sorted by CPU demand.
	groups []waitEntry
	// admissions is indexed by class, and holds what is known about the current worker.
	admissions []admission
	// workers holds the freed workers that are schedulable.
	workers bitmap.Set
	// portFilters is indexed by class.
	portFilters []portFilter
	arena       bitmap.Arena
}

// portFilter holds the freed workers on which the host ports of a class are free, once isKnown is set.
type portFilter struct {
	isKnown bool
	workers bitmap.Set
}

// waitEntry is what a search needs of a wait group. Store.Satisfiable holds it by value, which saves a cache miss.
type waitEntry struct {
	revision *ParsedRevision
	demand   Resources
	// firstMember is the index of the group's oldest service.
	firstMember uint32
	// class is set in a WakeList. It is equal for groups that differ only in their demand.
	class int
}

type admission struct{ isKnown, isAdmitted bool }

// NewWakeList returns the list for the workers with indexes. It is valid until a wait group or a worker changes.
func (st *Store) NewWakeList(indexes []uint32) WakeList {
	list := WakeList{store: st}
	if st.Satisfiable.Len() == 0 || len(indexes) == 0 {
		return list
	}
	var most Resources
	for _, index := range indexes {
		if w := st.Workers.Get(index); w != nil && w.IsSchedulable() {
			list.workers = list.workers.AddInPlace(index)
			most = Resources{
				max(most.CPUMillis, w.Free.CPUMillis), max(most.MemoryMiB, w.Free.MemoryMiB), max(most.SpecKiB, w.Free.SpecKiB),
			}
		}
	}
	classes := map[string]int{}
	for key, group := range st.Satisfiable.All() {
		if group.demand.CPUMillis > most.CPUMillis {
			break
		}
		if !most.Covers(group.demand) {
			continue
		}
		class, isKnown := classes[key[waitKeyDemandBytes:]]
		if !isKnown {
			class = len(classes)
			classes[key[waitKeyDemandBytes:]] = class
		}
		group.class = class
		list.groups = append(list.groups, group)
	}
	list.admissions, list.portFilters = make([]admission, len(classes)), make([]portFilter, len(classes))
	return list
}

// WakeGroups appends to the backlog the oldest service of each group whose task fits on w. hasRoom checks the limits
// other than resources and constraints.
func (l *WakeList) WakeGroups(w *Worker, hasRoom func(*ParsedRevision) bool) {
	clear(l.admissions)
	// A group that is awake needs no comparison with further workers.
	asleep := l.groups[:0]
	for _, group := range l.groups {
		if !w.Free.Covers(group.demand) || !l.isAdmitted(w, group) || !l.hasFreePorts(w, group) || !hasRoom(group.revision) {
			asleep = append(asleep, group)
			continue
		}
		l.store.wakeService(group.firstMember)
	}
	l.groups = asleep
}

func (l *WakeList) isAdmitted(w *Worker, group waitEntry) bool {
	known := &l.admissions[group.class]
	if !known.isKnown {
		*known = admission{isKnown: true, isAdmitted: group.revision.Placement.Admits(w.Terms)}
	}
	return known.isAdmitted
}

// hasFreePorts reads the index of each host port of a class once, whatever the number of workers.
func (l *WakeList) hasFreePorts(w *Worker, group waitEntry) bool {
	if len(group.revision.Template.Ports) == 0 {
		return true
	}
	filter := &l.portFilters[group.class]
	if !filter.isKnown {
		*filter = portFilter{isKnown: true, workers: l.store.WorkerSets.FilterByHostPorts(&l.arena, l.workers, group.revision.Template)}
	}
	return filter.workers.Has(w.Index)
}

func (st *Store) wakeService(index uint32) {
	if st.Services.Get(index).QueuePosition == 0 {
		st.Queues.Enqueue(st.EditService(index))
	}
}
