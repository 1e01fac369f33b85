package store

import (
	"slices"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// Most of the time of a decision is spent waiting for memory: a task leads to its worker, template, service and slot, and
// each is a cache miss that the next one depends on. When a block names many tasks or services, these functions prefetch
// one link of all their chains at a time, so that the processor overlaps the misses. They affect no result.

// PrefetchStatusUpdates loads what a status update reads of each task with one of at most PrefetchBatchSize ids. They
// may be unknown.
func (st *Store) PrefetchStatusUpdates(ids []uint64) {
	// The last two reports of a start find a task that no longer changes.
	st.prefetchTasks(ids, func(t *Task) bool { return !t.Healthy || t.IsStopping() })
}

// PrefetchTaskRecords prepares FindTask for at most PrefetchBatchSize ids.
func (st *Store) PrefetchTaskRecords(ids []uint64) { st.prefetchTaskRecords(ids) }

// PrefetchTasks prepares a scan of the tasks of w, and a write of one.
func (w *Worker) PrefetchTasks() {
	w.Tasks.records.PrefetchAll()
	w.Tasks.records.PrefetchAppend()
	prefetch.Object(w.workerDetails)
}

// PrefetchWorkerTasks loads what a change of each of the first tasks of w reads.
func (st *Store) PrefetchWorkerTasks(w *Worker) {
	w.PrefetchTasks()
	ids := make([]uint64, 0, PrefetchBatchSize)
	for index := range min(w.Tasks.Len(), PrefetchBatchSize) {
		ids = append(ids, w.Tasks.Get(index).ID)
	}
	st.prefetchTasks(ids, func(*Task) bool { return true })
}

// PrefetchTurns loads what the reconciliation of each service with one of at most PrefetchBatchSize indexes reads, as far
// as that does not depend on the scheduler.
func (st *Store) PrefetchTurns(indexes []uint32) {
	services := st.prefetchServices(indexes, make([]*Service, 0, PrefetchBatchSize))
	for _, s := range services {
		first, _ := s.predictSlots()
		s.Slots.PrefetchPage(first)
		prefetch.Object(s.GetRolloutPolicy())
		prefetch.Object(s.Config.Spec.GetPlacement())
		prefetch.Slice(s.Config.Placement.Constraints)
		prefetch.Slice(s.Config.Placement.Spread)
		prefetch.Object(s.Config.Template.Spec)
	}
	for _, s := range services {
		first, count := s.predictSlots()
		for index := range count {
			s.Slots.PrefetchEntry(first + index)
		}
		for _, earlier := range s.Config.Retained {
			prefetch.Object(earlier)
		}
	}
	ids := make([]uint64, 0, 4*PrefetchBatchSize)
	for _, s := range services {
		first, count := s.predictSlots()
		for index := range count {
			if sl := s.Slots.Get(first + index); sl != nil && s.Rollout.IsActive() {
				ids = append(ids, sl.TaskID)
			}
		}
	}
	st.prefetchReplacements(ids)
}

// rolloutLookahead is the number of slots that PrefetchRollout loads.
const rolloutLookahead = 8

// PrefetchRollout precedes each step of the cursor of s. In a large batch, some calls load the tasks of the next slots.
func (st *Store) PrefetchRollout(s *Service) {
	if s.Rollout.Cursor%rolloutLookahead != 0 || s.Rollout.BatchRemaining < rolloutLookahead {
		return
	}
	ids := make([]uint64, 0, rolloutLookahead)
	for offset := range uint32(rolloutLookahead) {
		if sl := s.Slots.Get(uint32(s.Rollout.Cursor) + 1 + offset); sl != nil {
			ids = append(ids, sl.TaskID)
		}
	}
	st.prefetchReplacements(ids)
}

// prefetchReplacements loads what a rollout reads of the tasks with ids.
func (st *Store) prefetchReplacements(ids []uint64) {
	// With slices.Chunk, ids would escape to the heap.
	for start := 0; start < len(ids); start += PrefetchBatchSize {
		st.prefetchTasks(ids[start:min(start+PrefetchBatchSize, len(ids))], func(*Task) bool { return true })
	}
	for _, id := range ids {
		if w := st.GetWorkerOf(id); w != nil {
			prefetch.Slice(w.Terms)
		}
	}
}

// predictSlots returns the indexes of the slots that the next turn of s probably reads first.
func (s *Service) predictSlots() (first, count uint32) {
	r := &s.Rollout
	if !r.IsActive() || r.Stage == StageMonitoring {
		return uint32(s.Slots.Len()), uint32(CountIf(s.GetMissingCount() > 0))
	}
	if r.Stage == StageScanning {
		first = uint32(r.Cursor)
	}
	if r.BatchRemaining > 0 {
		return first, min(r.BatchRemaining, rolloutLookahead) + 1
	}
	if s.IsBatchUnfinished() {
		return first, 1
	}
	// A rollout also reads the slot after its batch.
	return first, min(spec.GetBatchSize(s.GetRolloutPolicy()), rolloutLookahead) + 1
}

// prefetchTaskRecords loads the worker and the probable record of each of at most PrefetchBatchSize ids. Both may be nil.
func (st *Store) prefetchTaskRecords(ids []uint64) (workers [PrefetchBatchSize]*Worker, tasks [PrefetchBatchSize]*Task) {
	for _, id := range ids {
		st.Workers.Prefetch(GetWorkerIndex(id))
	}
	for index, id := range ids {
		workers[index] = st.GetWorkerOf(id)
		prefetch.Object(workers[index])
	}
	for index, w := range workers[:len(ids)] {
		if w == nil || w.Tasks.Len() > maxScannedTasks {
			continue
		}
		if candidate := w.Tasks.findCandidate(ids[index], w.Tasks.Len()); candidate >= 0 {
			tasks[index] = w.Tasks.Get(candidate)
			prefetch.Object(tasks[index])
		}
	}
	return workers, tasks
}

// prefetchTasks loads the tasks with ids, and what a write reads of those for which mayChange is true.
func (st *Store) prefetchTasks(ids []uint64, mayChange func(*Task) bool) {
	workers, tasks := st.prefetchTaskRecords(ids)
	changing := tasks[:0]
	for index, t := range tasks[:len(ids)] {
		if t != nil && mayChange(t) {
			changing = append(changing, t)
			prefetch.Object(t.Template)
			prefetch.Object(workers[index].workerDetails)
			workers[index].Tasks.records.PrefetchAppend()
			st.WorkerSets.PrefetchTaskCounts(workers[index].Index / bitmap.WordSize)
			st.Services.Prefetch(t.serviceIndex)
		}
	}
	var services [PrefetchBatchSize]*Service
	for index, t := range changing {
		services[index] = st.Services.Get(t.serviceIndex)
		prefetch.Object(services[index])
	}
	for index, t := range changing {
		services[index].prefetchLinks()
		if t.Template.hasEndpoint {
			prefetch.Object(t.Template.Spec)
			prefetch.Slice(t.Template.attachments)
		}
		if t.IsStopping() {
			services[index].Stopped.PrefetchAppend()
		}
	}
	for index, t := range changing {
		services[index].Slots.PrefetchPage(t.Slot - 1)
		services[index].prefetchSecondLinks()
		if t.Template.hasEndpoint {
			prefetch.Object(t.Template.Spec.GetContainer())
			prefetch.Slice(t.Template.Spec.GetNetworks())
		}
	}
	for index, t := range changing {
		services[index].Slots.PrefetchEntry(t.Slot - 1)
		if retained := services[index].Config.Retained; len(retained) > 0 {
			prefetch.Object(&retained[0].Number)
		}
	}
}

// PrefetchSlotTasks loads what DescribeTask reads for the PrefetchBatchSize slots of s from firstNumber on.
func (st *Store) PrefetchSlotTasks(s *Service, firstNumber uint32) {
	ids := make([]uint64, 0, PrefetchBatchSize)
	for offset := range uint32(PrefetchBatchSize) {
		if sl := s.GetSlot(firstNumber + offset); sl != nil && sl.TaskID != 0 {
			ids = append(ids, sl.TaskID)
		}
	}
	workers, _ := st.prefetchTaskRecords(ids)
	for _, w := range workers[:len(ids)] {
		if w != nil {
			prefetch.Object(&w.Name)
		}
	}
}

// PrefetchSlots loads at most PrefetchBatchSize slots with their services. They may be unknown.
func (st *Store) PrefetchSlots(slots []SlotReference) {
	indexes := make([]uint32, 0, PrefetchBatchSize)
	for _, slot := range slots {
		indexes = append(indexes, slot.ServiceIndex)
	}
	services := st.prefetchServices(indexes, make([]*Service, 0, PrefetchBatchSize))
	if len(services) < len(slots) {
		return
	}
	for index, s := range services {
		s.Slots.PrefetchPage(slots[index].Number - 1)
	}
	for index, s := range services {
		s.Slots.PrefetchEntry(slots[index].Number - 1)
	}
}

// PrefetchServices loads what a command reads of each service with one of at most PrefetchBatchSize names.
// They may be unknown.
func (st *Store) PrefetchServices(names []string) {
	indexes := make([]uint32, 0, PrefetchBatchSize)
	for _, name := range names {
		indexes = append(indexes, st.nameHints.getHint(name).Load())
	}
	st.prefetchServices(indexes, make([]*Service, 0, PrefetchBatchSize))
}

// prefetchServices loads the services with indexes and their current revisions, and appends those that exist to services.
func (st *Store) prefetchServices(indexes []uint32, services []*Service) []*Service {
	for _, index := range indexes {
		st.Services.Prefetch(index)
	}
	for _, index := range indexes {
		if s := st.Services.Get(index); s != nil {
			services = append(services, s)
			prefetch.Object(s)
		}
	}
	for _, s := range services {
		s.prefetchLinks()
		prefetch.String(s.name)
		s.TaskCounts.Prefetch()
	}
	for _, s := range services {
		s.prefetchSecondLinks()
	}
	for _, s := range services {
		prefetch.Object(s.Config.Template)
		prefetch.Object(s.Config.Spec)
	}
	return services
}

// prefetchLinks prefetches what s points to, and most changes read.
func (s *Service) prefetchLinks() {
	prefetch.Object(s.Config)
	prefetch.Object(s.Rollout.Cause)
	prefetch.Slice(s.publication.endpoints)
	for _, set := range s.listSets() {
		set.Prefetch()
	}
	s.Slots.PrefetchRoot()
}

// prefetchSecondLinks prefetches what the objects of prefetchLinks point to.
func (s *Service) prefetchSecondLinks() {
	prefetch.Object(s.Config.ParsedRevision)
	prefetch.Slice(s.Config.Retained)
	for _, set := range s.listSets() {
		set.PrefetchKeys()
	}
	if len(s.publication.endpoints) > 0 {
		prefetch.Slice(s.publication.endpoints[0].attachments)
	}
}

func (s *Service) listSets() [4]*table.Set {
	return [...]*table.Set{&s.UnsteadySlots, &s.UnreadySlots, &s.RevisedSlots, &s.StoppingTasks}
}

// prefetchAssignments loads what the assignments of the workers with at most PrefetchBatchSize indexes consist of.
func prefetchAssignments(all *table.DenseArray[Worker], indexes []uint32) {
	for _, index := range indexes {
		all.Prefetch(index)
	}
	workers := make([]*Worker, 0, PrefetchBatchSize)
	for _, index := range indexes {
		if w := all.Get(index); w != nil {
			workers = append(workers, w)
			prefetch.Object(w)
		}
	}
	// The caches would not hold the templates of dense workers.
	workers = slices.DeleteFunc(workers, func(w *Worker) bool { return w.Tasks.Len() > maxScannedTasks })
	for _, w := range workers {
		w.Tasks.records.PrefetchAll()
		prefetch.Object(w.workerDetails)
	}
	for _, w := range workers {
		prefetch.Object(w.Spec)
		for t := range w.Tasks.All() {
			prefetch.Object(&t.Template.Hash)
		}
	}
	for _, w := range workers {
		prefetch.Slice(w.Spec.GetKey())
	}
}

// prefetchPaths loads the paths from t, a subtree of height, to the leaves at no more than PrefetchBatchSize indexes.
func (t *merkleTree) prefetchPaths(height uint32, indexes []uint32) {
	var nodes [PrefetchBatchSize]*merkleTree
	for position := range indexes {
		nodes[position] = t
	}
	for ; height > 0; height-- {
		for position, index := range indexes {
			children := nodes[position].getChildren()
			prefetch.Object(children)
			nodes[position] = &children[index>>(height-1)&1]
		}
	}
}

// prefetchRevisions loads the specs of c, which SetConfig measures.
func (c *ServiceConfig) prefetchRevisions() {
	for _, stored := range c.Revisions {
		prefetch.Object(stored)
	}
	for _, stored := range c.Revisions {
		prefetch.Object(stored.GetSpec())
	}
	for _, stored := range c.Revisions {
		prefetch.Object(stored.GetSpec().GetTask())
		prefetch.Object(stored.GetSpec().GetUpdate())
		prefetch.Object(stored.GetSpec().GetRestart())
		prefetch.Object(stored.GetSpec().GetPlacement())
	}
}
