package store

import (
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/table"
)

// A snapshot, or a scan of the fleet, reads every record once, so nearly every pointer that it follows is a cache miss. These iterators
// overlap the misses of a batch of records, one link at a time.

// listBatchSize is the number of workers or services whose records fit in the second-level cache together.
const listBatchSize = 16

// ListPrefetchedWorkers iterates over the workers in order, each after loading what its snapshot records consist of.
func (st *Store) ListPrefetchedWorkers() iter.Seq[*Worker] {
	return listInBatches(&st.Workers, prefetchWorkerRecords)
}

// ListPrefetchedServices is ListPrefetchedWorkers for the services.
func (st *Store) ListPrefetchedServices() iter.Seq[*Service] {
	return listInBatches(&st.Services, prefetchServiceRecords)
}

// ListWorkersWithStatus iterates over the workers in order, each after loading what NeedsCondition reads.
func (st *Store) ListWorkersWithStatus() iter.Seq[*Worker] {
	return listInBatches(&st.Workers, prefetchWorkerStatuses)
}

func listInBatches[T any](all *table.DenseArray[T], prefetchBatch func([]*T)) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		batch, remainingCount := make([]*T, 0, listBatchSize), all.Len()
		for _, record := range all.Ascend(0) {
			batch, remainingCount = append(batch, record), remainingCount-1
			if len(batch) < listBatchSize && remainingCount > 0 {
				continue
			}
			prefetchBatch(batch)
			for _, record := range batch {
				if !yield(record) {
					return
				}
			}
			batch = batch[:0]
		}
	}
}

func prefetchWorkerStatuses(workers []*Worker) {
	for _, w := range workers {
		prefetch.Object(&w.workerDetails)
	}
	for _, w := range workers {
		prefetch.Object(w.workerDetails)
	}
	for _, w := range workers {
		prefetch.Object(w.Spec)
		prefetch.Object(w.Tunnel)
		prefetch.Object(w.StoreStatus)
	}
	for _, w := range workers {
		prefetch.String(w.Spec.GetAddress())
		prefetch.Slice(w.Tunnel.GetPublicKey())
		prefetch.Slice(w.StoreStatus.GetKey())
	}
}

func prefetchWorkerRecords(workers []*Worker) {
	for _, w := range workers {
		prefetch.Object(w)
	}
	for _, w := range workers {
		w.Tasks.records.PrefetchAll()
		prefetch.Object(w.workerDetails)
	}
	for _, w := range workers {
		prefetch.Object(w.Spec)
		for index := range min(w.Tasks.Len(), PrefetchBatchSize) {
			t := w.Tasks.Get(index)
			prefetch.Object(&t.Template.ServiceID)
			prefetch.Object(&t.Template.Hash)
			prefetch.Object(t.Cause)
		}
	}
	for _, w := range workers {
		prefetch.String(w.Spec.GetName())
		prefetch.Slice(w.Spec.GetKey())
		prefetch.Slice(w.Spec.GetLabels())
		for index := range min(w.Tasks.Len(), PrefetchBatchSize) {
			prefetch.Slice(w.Tasks.Get(index).Cause.GetCommandId())
		}
	}
}

func prefetchServiceRecords(services []*Service) {
	for _, s := range services {
		prefetch.Object(s)
	}
	for _, s := range services {
		s.prefetchLinks()
		prefetch.Object(s.Rollout.Cause)
		prefetch.Slice(s.CreationCommandID)
	}
	for _, s := range services {
		prefetch.Slice(s.Config.Revisions)
		s.Slots.PrefetchPage(0)
	}
	prefetchRevisions(services, func(revision *api.Revision) { prefetch.Object(revision) })
	prefetchRevisions(services, func(revision *api.Revision) { prefetch.Object(revision.GetSpec()) })
	prefetchRevisions(services, func(revision *api.Revision) {
		prefetch.Object(revision.GetSpec().GetTask())
		prefetch.Object(revision.GetSpec().GetPlacement())
		prefetch.String(revision.GetSpec().GetName())
	})
}

func prefetchRevisions(services []*Service, prefetchRevision func(*api.Revision)) {
	for _, s := range services {
		for _, revision := range s.Config.Revisions {
			prefetchRevision(revision)
		}
	}
}
