package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// orderRecorder keeps genuine orders, also while the faulty manager is honest, as material for later lies.
type orderRecorder struct {
	mutex   sync.Mutex
	workers []*workerRecord
	byKey   map[certificate.PublicKey]*workerRecord
	// cursor is the index in workers at which selectWorkers continues.
	cursor int
}

// workerRecord is what the manager has sent to one worker. Its slices are never modified in place.
type workerRecord struct {
	// stream is nil while the worker is not connected.
	stream *stream
	// orders holds distinct assignments, oldest first. It is never empty.
	orders []*workerpb.AssignmentUpdate
	// specs are those of recent orders.
	specs      [][]byte
	selectedAt time.Time
}

func (w *workerRecord) getNewestOrder() *workerpb.AssignmentUpdate { return w.orders[len(w.orders)-1] }

func (r *orderRecorder) recordOrder(s *stream, order *workerpb.AssignmentUpdate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	worker := r.byKey[s.PeerKey()]
	if worker == nil {
		if r.byKey == nil {
			r.byKey = map[certificate.PublicKey]*workerRecord{}
		}
		worker = &workerRecord{}
		r.byKey[s.PeerKey()], r.workers = worker, append(r.workers, worker)
	}
	worker.stream = s
	if len(worker.orders) == 0 || !slices.Equal(worker.getNewestOrder().Assignment, order.Assignment) {
		worker.orders = appendBounded(worker.orders, maxRecordedOrders, order)
		worker.specs = appendBounded(worker.specs, maxRecordedSpecs, order.Specs...)
	}
}

// appendBounded returns the last limit elements of list and additions, without modifying list.
func appendBounded[T any](list []T, limit int, additions ...T) []T {
	list = append(slices.Clip(list), additions...)
	return list[max(0, len(list)-limit):]
}

func (r *orderRecorder) removeStream(s *stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.byKey[s.PeerKey()]; worker != nil && worker.stream == s {
		worker.stream = nil
	}
}

func (r *orderRecorder) findWorker(key certificate.PublicKey) (workerRecord, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.byKey[key]; worker != nil {
		return *worker, true
	}
	return workerRecord{}, false
}

func (r *orderRecorder) listNewestOrders() []*workerpb.AssignmentUpdate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	orders := make([]*workerpb.AssignmentUpdate, len(r.workers))
	for index, worker := range r.workers {
		orders[index] = worker.getNewestOrder()
	}
	return orders
}

// selectWorkers visits the next ordersPerTick workers, and returns the connected ones that it has not returned
// within interval.
func (r *orderRecorder) selectWorkers(now time.Time, interval time.Duration) []workerRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var selected []workerRecord
	for range min(ordersPerTick, len(r.workers)) {
		r.cursor = (r.cursor + 1) % len(r.workers)
		if worker := r.workers[r.cursor]; worker.stream != nil && now.Sub(worker.selectedAt) >= interval {
			worker.selectedAt = now
			selected = append(selected, *worker)
		}
	}
	return selected
}
