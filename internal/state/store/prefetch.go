package store

import (
	"bytes"
	"slices"
)

// Most of the time of a decision is spent waiting for memory: a task leads to its worker, template, service and slot, and
// each is a cache miss that the next one depends on. When a block names many tasks or services, these functions read one
// link of all their chains at a time, so that the processor overlaps the misses. They affect no result.
//
// Go has no prefetch instruction. The values that are read go into a sum, so that the compiler keeps the reads.

// PrefetchTasks loads what a change of each task with one of at most PrefetchBatchSize ids reads. They may be unknown.
func (st *Store) PrefetchTasks(ids []uint64) {
	var sum uint64
	var workers [PrefetchBatchSize]*Worker
	for index, id := range ids {
		workers[index] = st.Workers.Get(GetWorkerIndex(id))
	}
	for _, w := range workers[:len(ids)] {
		if w != nil {
			sum += uint64(w.Index) + uint64(len(w.Tasks)) + uint64(w.fingerprints[0]) + w.owner
		}
	}
	for _, w := range workers[:len(ids)] {
		if w != nil && len(w.Tasks) > 0 {
			sum += uint64(CountIf(w.Tasks[0] == w.Tasks[len(w.Tasks)-1]))
		}
	}
	tasks := make([]*Task, 0, PrefetchBatchSize)
	for index, w := range workers[:len(ids)] {
		if w == nil || len(w.Tasks) > len(w.fingerprints) {
			continue
		}
		if position := bytes.LastIndexByte(w.fingerprints[:len(w.Tasks)], getFingerprint(ids[index])); position >= 0 {
			tasks = append(tasks, w.Tasks[position])
		}
	}
	for _, t := range tasks {
		sum += t.ID + uint64(t.Address)
	}
	// The last two reports of a start find a task that no longer changes.
	tasks = slices.DeleteFunc(tasks, func(t *Task) bool { return t.Healthy && !t.IsStopping() })
	for _, t := range tasks {
		sum += t.Template.ServiceID + uint64(len(t.Template.Ports))
	}
	services := make([]*Service, 0, PrefetchBatchSize)
	for _, t := range tasks {
		services = append(services, st.Services.Get(GetServiceIndex(t.Template.ServiceID)))
	}
	st.prefetchServiceBatch(services)
	slots := make([]*Slot, 0, PrefetchBatchSize)
	for index, s := range services {
		slots = append(slots, s.GetSlot(tasks[index].Slot))
	}
	for _, sl := range slots {
		if sl != nil {
			sum += sl.TaskID + uint64(sl.Phase)
		}
	}
	st.Block.prefetchSum += sum
}

// PrefetchServices loads what a command reads of each service with one of at most PrefetchBatchSize names.
// They may be unknown.
func (st *Store) PrefetchServices(names []string) {
	indexes := make([]uint32, 0, PrefetchBatchSize)
	for _, name := range names {
		indexes = append(indexes, st.nameHints.getHint(name).Load())
	}
	services := make([]*Service, 0, PrefetchBatchSize)
	for _, index := range indexes {
		if s := st.Services.Get(index); s != nil {
			services = append(services, s)
		}
	}
	st.prefetchServiceBatch(services)
	var sum uint64
	for _, s := range services {
		sum += uint64(readFirstByte(s.name)) + s.Config.Number + uint64(s.Slots.Len()) + uint64(s.TaskCounts.Get(0))
	}
	for _, s := range services {
		r := s.Config.ParsedRevision
		sum += r.Template.ServiceID + uint64(len(r.Template.Ports)) + uint64(r.Spec.GetMaxDisruptions())
		sum += uint64(CountIf(r.Spec.GetPlacement() == nil))
	}
	st.Block.prefetchSum += sum
}

// prefetchServiceBatch reads a field in each cache line of the services, which EditService copies, and then what they
// point to.
func (st *Store) prefetchServiceBatch(services []*Service) {
	var sum uint64
	for _, s := range services {
		sum += s.ID + uint64(len(s.Resizes)) + s.Rollout.Cursor + uint64(s.Rollout.Batch.Total) + s.QueuePosition
		sum += uint64(len(s.LastFailure)) + uint64(s.UnsteadySlots.Len()) + uint64(s.RevisedSlots.Len()) + uint64(len(s.Uses))
		sum += uint64(s.FailedCount) + uint64(s.footprint.replicas) + s.owner
	}
	for _, s := range services {
		sum += uint64(len(s.Config.Retained))
		if len(s.Uses) > 0 {
			sum += uint64(s.Uses[0].assigned)
		}
	}
	st.Block.prefetchSum += sum
}

func readFirstByte(text string) byte {
	if text == "" {
		return 0
	}
	return text[0]
}
