package orchestrator

import (
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/store"
)

// prefetchForeground prepares the turns of the first services.
func (o *Orchestrator) prefetchForeground(services []foregroundService) {
	indexes := make([]uint32, 0, store.PrefetchBatchSize)
	for _, changed := range services[:min(len(services), cap(indexes))] {
		indexes = append(indexes, changed.index)
	}
	o.store.PrefetchTurns(indexes)
}

// prefetchBacklog prepares the turns of the first services of the backlog.
func (o *Orchestrator) prefetchBacklog() {
	indexes := make([]uint32, min(o.store.Queues.Backlog.Len(), store.PrefetchBatchSize), store.PrefetchBatchSize)
	for position := range indexes {
		_, indexes[position], _ = o.store.Queues.Backlog.GetAt(position)
	}
	o.store.PrefetchTurns(indexes)
}

// PrefetchEvents loads what FillEvent and the encoding of its result read of at most store.PrefetchBatchSize changes.
func PrefetchEvents(changes []TaskChange) {
	for index := range changes {
		c := &changes[index]
		prefetch.Object(c.task)
		prefetch.Object(c.origin)
		prefetch.String(c.Service)
		prefetch.String(c.Worker)
	}
	for index := range changes {
		if c := &changes[index]; !c.Start {
			prefetch.Object(&c.task.Template.Spec)
			prefetch.Slice(c.origin.GetCommandId())
		}
	}
	for index := range changes {
		if c := &changes[index]; !c.Start {
			prefetch.Object(c.task.Template.Spec)
		}
	}
	for index := range changes {
		if c := &changes[index]; !c.Start {
			prefetch.String(c.task.Template.Spec.GetImage())
		}
	}
}
