package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wait"
)

// workerSet holds the indexes of workers whose assignment has changed since the last push.
type workerSet struct {
	mutex   sync.Mutex
	indexes map[uint32]struct{}
}

func (s *workerSet) add(indexes ...uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range indexes {
		if s.indexes == nil {
			s.indexes = map[uint32]struct{}{}
		}
		s.indexes[index] = struct{}{}
	}
}

func (s *workerSet) drain() []uint32 {
	s.mutex.Lock()
	indexes := s.indexes
	s.indexes = nil
	s.mutex.Unlock()
	return slices.Collect(maps.Keys(indexes))
}

// orderWindow counts the streams whose last order is unacknowledged.
type orderWindow struct {
	streamCount atomic.Int64
	released    wait.Signal
}

// update counts or releases worker. The caller holds its orderMutex.
func (o *orderWindow) update(worker *workerStream) {
	wasInWindow := worker.isInWindow
	worker.isInWindow = !worker.isClosed && worker.acknowledgedChangeCounter < worker.sentChangeCounter
	switch {
	case worker.isInWindow && !wasInWindow:
		o.streamCount.Add(1)
	case wasInWindow && !worker.isInWindow:
		o.streamCount.Add(-1)
		o.released.Notify()
	}
}

// remove releases a stream that has ended.
func (o *orderWindow) remove(worker *workerStream) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	worker.isClosed = true
	o.update(worker)
}

// waitForCapacity returns how many more streams fit the window of a fleet of workerCount, or 0 if ctx ends first.
func (o *orderWindow) waitForCapacity(ctx context.Context, workerCount int) int {
	for {
		if free := max(minOrderWindow, workerCount/orderWindowDivisor) - int(o.streamCount.Load()); free > 0 {
			return free
		}
		if !o.released.Wait(ctx) {
			return 0
		}
	}
}

// waitForBatch is waitForCapacity with a floor on the rate. Workers without a lease acknowledge nothing, and must
// not stop the pushes to all others.
func (o *orderWindow) waitForBatch(ctx context.Context, workerCount int) int {
	ctx, cancel := context.WithTimeout(ctx, stalledWindowTimeout)
	defer cancel()
	return cmp.Or(o.waitForCapacity(ctx, workerCount), stalledWindowBatch)
}

// runOrderLoop pushes changed assignments, as fast as the workers acknowledge them. If it falls behind, a worker gets
// only its newest one.
func (m *Manager) runOrderLoop(ctx context.Context) {
	for m.orderSignal.Wait(ctx) {
		if !m.history.getLatest().isAnswerable() {
			continue
		}
		for pending := m.changedWorkers.drain(); len(pending) > 0 && ctx.Err() == nil; {
			count := min(len(pending), m.orderWindow.waitForBatch(ctx, m.workers.count()))
			processChunks(pending[:count], func(indexes []uint32) {
				for _, index := range indexes {
					if worker := m.workers.find(index); worker != nil {
						m.pushOrder(worker)
					}
				}
			})
			pending = pending[count:]
		}
	}
}

// pushOrder sends the latest assignment, unless the stream has already carried it.
//
// At most two pushed orders are unacknowledged. Each is a complete assignment, so on a saturated link the changes
// coalesce here. Without that bound they queue in the network, and the heartbeat replies behind them miss the lease.
func (m *Manager) pushOrder(worker *workerStream) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	committed := m.history.getLatest()
	if !worker.canReceiveOrder(committed) {
		return
	}
	if worker.sentSpecs != nil && committed.state.Fleet().GetChangeCounter(worker.index) == worker.sentChangeCounter {
		return
	}
	if worker.isOrderHeld = worker.acknowledgedChangeCounter < worker.previousChangeCounter; worker.isOrderHeld {
		return
	}
	response := &api.WorkerResponse{}
	// The tasks of a stream's first order are mostly running already.
	if worker.sentSpecs != nil {
		response.Shares = m.openSharesOfNewTasks(worker, committed)
	}
	response.Order = worker.buildOrder(committed)
	worker.stream.Send(response)
	m.orderWindow.update(worker)
	m.metrics.orders.Inc()
}

// acknowledgeOrder records that worker has acted on changeCounter, and queues a push that was held.
func (m *Manager) acknowledgeOrder(worker *workerStream, changeCounter uint64) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	worker.acknowledgedChangeCounter = max(worker.acknowledgedChangeCounter, changeCounter)
	m.orderWindow.update(worker)
	if worker.isOrderHeld {
		worker.isOrderHeld = false
		m.changedWorkers.add(worker.index)
		m.orderSignal.Notify()
	}
}

// canReceiveOrder reports whether committed is of the stream's epoch and still has the worker at its index.
func (w *workerStream) canReceiveOrder(committed *committedState) bool {
	return committed.isAnswerable() && committed.checkpoint.Epoch == w.epoch && w.isMemberOf(committed.state)
}

// isMemberOf reports whether cluster has the worker's key at its index.
func (w *workerStream) isMemberOf(cluster *state.State) bool {
	index, found := cluster.Fleet().FindWorkerByKey(w.stream.PeerKey())
	return found && index == w.index
}

// buildOrder returns the worker's order in committed. The caller holds orderMutex until it has sent the order.
func (w *workerStream) buildOrder(committed *committedState) *api.Order {
	assignment, encoded, path := committed.state.Fleet().GetAssignment(w.index)
	order := &api.Order{Assignment: encoded, Path: path, Certificate: committed.certificate}
	specs := make([]certificate.Hash, len(assignment.Tasks))
	for index, task := range assignment.Tasks {
		specs[index] = certificate.Hash(task.SpecHash)
		w.lastTaskID = max(w.lastTaskID, task.Id)
	}
	slices.SortFunc(specs, compareHashes)
	specs = slices.Compact(specs)
	for index := range specs {
		if _, isSent := slices.BinarySearchFunc(w.sentSpecs, specs[index], compareHashes); !isSent {
			order.Specs = append(order.Specs, committed.state.Fleet().GetTaskSpec(specs[index][:]))
		}
	}
	if assignment.ChangeCounter != w.sentChangeCounter {
		w.previousChangeCounter = w.sentChangeCounter
	}
	w.sentSpecs, w.sentChangeCounter = specs, assignment.ChangeCounter
	return order
}

func compareHashes(left, right certificate.Hash) int { return slices.Compare(left[:], right[:]) }
