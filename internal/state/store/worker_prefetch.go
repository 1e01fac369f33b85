package store

import "github.com/quorate/quorate/internal/state/prefetch"

// prefetchStepWorkers is the number of workers that a pass over the fleet visits while a prefetch completes.
const prefetchStepWorkers = 4

// PrefetchStatusesAfter prepares the reading of the statuses and specs of the workers that follow index. A pass over the fleet
// calls it for each worker. Each step reads what the previous one has prefetched.
func (st *Store) PrefetchStatusesAfter(index uint32) {
	st.Workers.Prefetch(index + 4*prefetchStepWorkers)
	if w := st.Workers.Get(index + 3*prefetchStepWorkers); w != nil {
		prefetch.Object(&w.workerDetails)
	}
	if w := st.Workers.Get(index + 2*prefetchStepWorkers); w != nil {
		prefetch.Object(w.workerDetails)
	}
	if w := st.Workers.Get(index + prefetchStepWorkers); w != nil {
		prefetch.Object(w.Spec)
	}
}
