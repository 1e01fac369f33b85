package query

// PrefetchStatusesAfter prepares a pass over the fleet for the workers that follow index.
func (q *Reader) PrefetchStatusesAfter(index uint32) { q.store.PrefetchStatusesAfter(index) }
