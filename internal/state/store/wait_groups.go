package store

import (
	"encoding/binary"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// A blocked service is in no queue. It waits in the group of all services with the same requirements, until a
// worker that meets them changes. Only the group's first service is then queued, and each service that leaves the
// group queues the next, so freed capacity wakes no more services than it can hold, plus one.

// waitGroup is an immutable set of blocked services whose tasks fit on the same workers.
type waitGroup struct {
	// waitEntry has the revision of any present or past member.
	waitEntry
	// members maps service IDs to indexes, so the oldest service is first.
	members table.Map[uint64, uint32]
}

// waitKeyDemandBytes is the size of the demand at the start of a key.
const waitKeyDemandBytes = 12

// makeWaitKey encodes all that decides whether a task fits on a worker. Keys sort by CPU demand.
// A service with several revisions gets groups of its own, because it may be woken for one that it does not need, and
// would then not queue the next member.
func (st *Store) makeWaitKey(r *ParsedRevision, hasSeveralRevisions bool) string {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, 64), r.Template.Demand.CPUMillis)
	key = binary.BigEndian.AppendUint32(key, r.Template.Demand.MemoryMiB)
	key = binary.BigEndian.AppendUint32(key, r.Template.Demand.SpecKiB)
	if r.Spec.GetPlacement().GetMaxReplicasPerWorker() != 0 || hasSeveralRevisions {
		return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key, 0), r.Template.ServiceID), r.Number))
	}
	for _, constraint := range r.Placement.Constraints {
		// A key without the runtime is a simulated task's, so that the keys sort as they did before there were runtimes.
		if constraint.Term != spec.ContainerTerm || !constraint.Negated {
			key = append(append(key, '\n', byte(CountIf(constraint.Negated))), constraint.Term...)
		}
	}
	for _, port := range r.Template.Ports {
		key = append(append(key, '\n'), port...)
	}
	return string(st.getRules().appendWorkerRequirements(key, r))
}

// appendWorkerRequirements appends what a task of r needs of a worker beyond CPU, memory, labels and ports, and its priority.
func (currentRules) appendWorkerRequirements(key []byte, r *ParsedRevision) []byte {
	key = appendBlockingScope(key, r.Template)
	if class := r.Template.class; class.HasVolumes {
		key = append(append(key, "\nvolumes"...), byte(CountIf(class.IsPinned)))
	}
	if r.Template.GPUCount > 0 {
		key = append(append(key, "\ngpus"...), byte(r.Template.GPUCount))
	}
	if rank := getRank(r.Spec); rank != RankNormal {
		// Each priority has its own first member, so that freed capacity wakes the highest.
		key = append(append(key, "\npriority"...), byte(rank))
	}
	if r.Template.Spec.HasSecretFiles() {
		key = append(key, secretFilesRequirement...)
	}
	return key
}

const secretFilesRequirement = "\nsecret files"

// appendBlockingScope appends the scope of the worker problems that keep a task of template from starting.
func appendBlockingScope(key []byte, template *Template) []byte {
	if !template.IsContainer {
		return key
	}
	return append(key, '\n', byte(spec.GetBlockingScope(template.Spec)))
}

// SetBlocked adds a service to the wait groups of its revisions, or takes it out of them.
func (st *Store) SetBlocked(s *Service, blocked bool) {
	if s.Blocked == blocked {
		return
	}
	s.Blocked = blocked
	for r := range s.Config.ListSlotRevisions() {
		st.updateWaitGroup(s, r)
	}
}

// updateWaitGroup adds a blocked service to the group of r, or takes another one out and queues the next member.
func (st *Store) updateWaitGroup(s *Service, r *ParsedRevision) {
	key := st.makeWaitKey(r, len(s.Config.Retained) > 0)
	next := &waitGroup{waitEntry: waitEntry{revision: r, demand: r.Template.Demand}}
	group, found := st.WaitGroups.Get(key)
	if found {
		next.members = group.members.Fork()
	}
	if s.Blocked {
		next.members.Set(s.ID, s.GetIndex())
	} else {
		next.members.Delete(s.ID)
	}
	if next.members.Len() == 0 {
		st.WaitGroups.Delete(key)
		st.Satisfiable.Delete(key)
		return
	}
	_, next.firstMember, _ = next.members.Min()
	st.WaitGroups.Set(key, next)
	if !found {
		st.matchWorkers(key, next)
	} else if st.Satisfiable.Has(key) {
		st.Satisfiable.Set(key, next.waitEntry)
	}
	if !s.Blocked {
		st.wakeService(next.firstMember)
	}
}

// matchWorkers updates Store.Satisfiable for a new wait group.
func (st *Store) matchWorkers(key string, group *waitGroup) {
	var arena bitmap.Arena
	admitted, demand := st.WorkerSets.FilterByConstraints(&arena, st.WorkerSets.All, group.revision), group.demand
	for capacity, members := range st.WorkerSets.byCapacity.Ascend(uint64(demand.CPUMillis) << 32) {
		if uint32(capacity) >= demand.MemoryMiB && len(arena.Intersect(admitted, members)) > 0 {
			st.Satisfiable.Set(key, group.waitEntry)
			return
		}
	}
}

// MatchWaitGroups updates Store.Satisfiable for a worker that is new or has new labels.
func (st *Store) MatchWaitGroups(w *Worker) {
	const groupsPerCostUnit = 4
	st.Block.Cost += st.WaitGroups.Len() / groupsPerCostUnit
	for key, group := range st.WaitGroups.All() {
		if w.CouldRun(group.revision) && !st.Satisfiable.Has(key) {
			st.Satisfiable.Set(key, group.waitEntry)
		}
	}
}

// CouldRun reports whether a task of r would fit on w if w were empty.
func (w *Worker) CouldRun(r *ParsedRevision) bool {
	return w.GetCapacity().Covers(r.Template.Demand) && r.Placement.Admits(w.Terms)
}

// MarkFreed notes that a task that did not fit on w may fit now.
func (st *Store) MarkFreed(w *Worker) {
	if st.WaitGroups.Len() > 0 || len(st.GlobalServices) > 0 || st.Volumes.waiters.Len() > 0 {
		st.Block.FreedWorkers = append(st.Block.FreedWorkers, w.Index)
	}
}
