package manager

import (
	"bytes"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/workerpb"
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

// drain empties the set, and returns its indexes in the random order of map iteration.
func (s *workerSet) drain() []uint32 {
	s.mutex.Lock()
	indexes := s.indexes
	s.indexes = nil
	s.mutex.Unlock()
	return slices.Collect(maps.Keys(indexes))
}

// runOrderLoop pushes changed assignments, as fast as the link carries them. If it falls behind, a worker gets only its
// newest one. Each manager takes the workers in another random order, so the four share a backlog.
func (m *Manager) runOrderLoop(ctx context.Context) {
	for m.orderSignal.Wait(ctx) {
		if !m.history.getLatest().isAnswerable() {
			continue
		}
		pending := m.changedWorkers.drain()
		for len(pending) > 0 && ctx.Err() == nil {
			m.pacer.Admit(ctx, func() { pending = m.pushWithinWindow(pending) })
		}
	}
}

// pushWithinWindow pushes to the workers with indexes until the pacer's window is full, and returns the rest.
func (m *Manager) pushWithinWindow(indexes []uint32) []uint32 {
	var takenCount atomic.Int64
	pushOrders := func() {
		for m.pacer.GetFreeBytes() > 0 {
			position := int(takenCount.Add(1)) - 1
			if position >= len(indexes) {
				return
			}
			if worker := m.workers.find(indexes[position]); worker != nil {
				m.pushOrder(worker)
			}
		}
	}
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)-1, 2*len(indexes)/parallelThreshold, m.pacer.GetFreeBytes()/freeBytesPerOrderGoroutine) {
		group.Go(pushOrders)
	}
	pushOrders()
	group.Wait()
	return indexes[min(int(takenCount.Load()), len(indexes)):]
}

// pushOrder sends the latest assignment, unless the stream has already carried it or the worker already runs it.
// At most two pushed orders are unacknowledged, so that changes coalesce for a worker that is slow or has no lease.
func (m *Manager) pushOrder(worker *workerStream) (isSent bool) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	committed := m.history.getLatest()
	if !worker.canReceiveOrder(committed) {
		return false
	}
	changeCounter := committed.state.Fleet().GetChangeCounter(worker.index)
	if worker.sentSpecs != nil && changeCounter == worker.sentChangeCounter {
		return false
	}
	if worker.startedChangeCounter != 0 && changeCounter <= worker.startedChangeCounter {
		m.metrics.skippedOrders.Inc()
		return false
	}
	if worker.isOrderHeld = worker.acknowledgedChangeCounter < worker.previousChangeCounter; worker.isOrderHeld {
		return false
	}
	m.sendOrder(worker, committed, &workerpb.WorkerResponse{})
	m.metrics.orders.Inc()
	return true
}

// answerAssignmentRead performs the read wait, and then waits for the pacer. Meanwhile a newer read of the same worker
// replaces heartbeat, so a worker has one position in the pacer's queue, and gets the answer that is valid longest.
func (m *Manager) answerAssignmentRead(ctx context.Context, worker *workerStream, heartbeat *workerpb.Heartbeat) {
	// After a reconfiguration, the whole fleet reads before the new epoch's first commit. A retry would come much later.
	if !m.replica.GetStatus().Ready {
		if worker.earlyRead.Swap(heartbeat) != nil {
			return
		}
		m.statusChanged.WaitUntil(ctx, func() bool { return m.replica.GetStatus().Ready })
		heartbeat = worker.earlyRead.Swap(nil)
	}
	if _, err := m.waitForRead(ctx); err != nil || worker.queuedRead.Swap(heartbeat) != nil {
		return
	}
	if !m.pacer.Admit(ctx, func() { m.sendReadAnswer(worker, worker.queuedRead.Swap(nil)) }) {
		worker.queuedRead.Store(nil)
	}
}

func (m *Manager) sendReadAnswer(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	// The latest state is loaded under the lock, so that orders on a stream never go back.
	committed := m.history.getLatest()
	if reply := m.confirmLease(worker, heartbeat); reply != nil && worker.canReceiveOrder(committed) {
		if !worker.supportsDeltasAndProbes.Load() {
			worker.sentSpecs = nil
		}
		m.sendOrder(worker, committed, &workerpb.WorkerResponse{
			Heartbeat: reply, StartedTaskIds: committed.state.Fleet().ListStartedTasks(worker.index, worker.lastStartedTaskID),
		})
		m.metrics.assignmentReads.Inc()
	}
}

// sendOrder adds the worker's order in committed to response, and sends it. The caller holds orderMutex.
func (m *Manager) sendOrder(worker *workerStream, committed *committedState, response *workerpb.WorkerResponse) {
	// The tasks of a stream's first order are mostly running already.
	if worker.sentSpecs != nil {
		response.Shares = m.openSharesOfNewTasks(worker, committed)
	}
	response.AssignmentUpdate = worker.buildOrder(committed)
	if worker.supportsDeltasAndProbes.Load() {
		worker.deltaBase.Compress(response)
		response.Probe = m.pacer.RecordSend(worker.index, response.SizeVT())
	}
	worker.stream.Send(response)
	m.metrics.orderBytes.Add(float64(response.SizeVT()))
}

// acknowledgeOrder records which assignment worker has acted on, and queues a push that was held.
func (m *Manager) acknowledgeOrder(worker *workerStream, status *workerpb.WorkerStatus) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	worker.acknowledgedChangeCounter = max(worker.acknowledgedChangeCounter, status.ChangeCounter)
	worker.lastStartedTaskID = max(worker.lastStartedTaskID, status.LastStartedTaskId)
	worker.lastTaskID = max(worker.lastTaskID, status.LastStartedTaskId)
	if status.HasStartedAll {
		worker.startedChangeCounter = status.ChangeCounter
	}
	if worker.isOrderHeld {
		worker.isOrderHeld = false
		m.queuePush(worker)
	}
}

// queueRequestedPush queues a push that waits for no acknowledgement. A worker neither acts on nor acknowledges an
// order that heartbeat replies have superseded, so a held push would never be released.
func (m *Manager) queueRequestedPush(worker *workerStream) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	worker.previousChangeCounter = 0
	m.queuePush(worker)
}

func (m *Manager) queuePush(worker *workerStream) {
	m.changedWorkers.add(worker.index)
	m.orderSignal.Notify()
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
func (w *workerStream) buildOrder(committed *committedState) *workerpb.AssignmentUpdate {
	order, specs := &workerpb.AssignmentUpdate{Certificate: committed.certificate}, make([]certificate.Hash, 0, typicalWorkerTasks)
	order.Assignment, order.Path = committed.state.Fleet().EncodeAssignment(w.index, func(assignment *workerpb.Assignment) {
		for _, task := range assignment.Tasks {
			if hash := certificate.Hash(task.SpecHash); task.Id > w.lastStartedTaskID || w.hasSentSpec(hash) {
				specs = append(specs, hash)
			}
			w.lastTaskID = max(w.lastTaskID, task.Id)
		}
		if assignment.ChangeCounter != w.sentChangeCounter {
			w.previousChangeCounter, w.sentChangeCounter = w.sentChangeCounter, assignment.ChangeCounter
		}
	})
	slices.SortFunc(specs, compareHashes)
	specs = slices.Compact(specs)
	for index, hash := range specs {
		if !w.hasSentSpec(hash) {
			order.Specs = append(order.Specs, committed.state.Fleet().GetTaskSpec(specs[index][:]))
		}
	}
	if w.sentSpecs == nil {
		w.sentSpecs = []certificate.Hash{}
	}
	w.sentSpecs = append(w.sentSpecs[:0], specs...)
	return order
}

func (w *workerStream) hasSentSpec(hash certificate.Hash) bool {
	_, found := slices.BinarySearchFunc(w.sentSpecs, hash, compareHashes)
	return found
}

func compareHashes(left, right certificate.Hash) int { return bytes.Compare(left[:], right[:]) }
