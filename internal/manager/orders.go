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

// runPushLoop pushes changed assignments, as fast as the link carries them. If it falls behind, a worker gets only its
// newest one. Each manager takes the workers in another random order, so the four share a backlog.
func (m *Manager) runPushLoop(ctx context.Context) {
	for m.pushSignal.Wait(ctx) {
		if !m.history.getLatest().canServeReads() {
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
	pushAssignments := func() {
		for m.pacer.GetFreeBytes() > 0 {
			position := int(takenCount.Add(1)) - 1
			if position >= len(indexes) {
				return
			}
			if worker := m.workers.find(indexes[position]); worker != nil {
				m.pushAssignment(worker)
			}
		}
	}
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)-1, 2*len(indexes)/parallelThreshold, m.pacer.GetFreeBytes()/freeBytesPerPushGoroutine) {
		group.Go(pushAssignments)
	}
	pushAssignments()
	group.Wait()
	return indexes[min(int(takenCount.Load()), len(indexes)):]
}

// pushAssignment sends the latest assignment, unless the stream has already carried it or the worker already runs it.
// At most two pushed assignment updates are unacknowledged, so that changes coalesce for a worker that is slow or has
// no lease.
func (m *Manager) pushAssignment(worker *workerStream) (isSent bool) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	committed := m.history.getLatest()
	if !worker.canReceiveAssignment(committed) {
		return false
	}
	changeCounter := committed.state.Fleet().GetChangeCounter(worker.index)
	if worker.sentSpecs != nil && changeCounter == worker.sentChangeCounter {
		return false
	}
	if worker.startedChangeCounter != 0 && changeCounter <= worker.startedChangeCounter {
		m.metrics.skippedAssignments.Inc()
		return false
	}
	if worker.isPushHeld = worker.acknowledgedChangeCounter < worker.previousChangeCounter; worker.isPushHeld {
		return false
	}
	m.sendAssignmentUpdate(worker, committed, &workerpb.WorkerResponse{})
	m.metrics.assignmentUpdates.Inc()
	return true
}

// serveAssignmentRead performs the read wait, and then waits for the pacer. Meanwhile a newer read of the same worker
// replaces heartbeat, so a worker has one position in the pacer's queue, and gets the answer that is valid longest.
func (m *Manager) serveAssignmentRead(ctx context.Context, worker *workerStream, heartbeat *workerpb.Heartbeat) {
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
	if !m.pacer.Admit(ctx, func() { m.sendReadResponse(worker, worker.queuedRead.Swap(nil)) }) {
		worker.queuedRead.Store(nil)
	}
}

func (m *Manager) sendReadResponse(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	// The latest state is loaded under the lock, so that assignment updates on a stream never go back.
	committed := m.history.getLatest()
	if reply := m.confirmLease(worker, heartbeat); reply != nil && worker.canReceiveAssignment(committed) {
		if !worker.supportsDeltasAndProbes.Load() {
			worker.sentSpecs = nil
		}
		m.sendAssignmentUpdate(worker, committed, &workerpb.WorkerResponse{
			Heartbeat: reply, StartedTaskIds: committed.state.Fleet().ListStartedTasks(worker.index, worker.lastStartedTaskID),
		})
		m.metrics.assignmentReads.Inc()
	}
}

// sendAssignmentUpdate adds the worker's assignment update in committed to response, and sends it. The caller holds
// sendMutex.
func (m *Manager) sendAssignmentUpdate(worker *workerStream, committed *committedState, response *workerpb.WorkerResponse) {
	// The tasks of a stream's first assignment update are mostly running already.
	if worker.sentSpecs != nil {
		response.Shares = m.openSharesOfNewTasks(worker, committed)
	}
	response.AssignmentUpdate = worker.buildAssignmentUpdate(committed)
	if worker.supportsDeltasAndProbes.Load() {
		worker.deltaBase.Compress(response)
		response.Probe = m.pacer.RecordSend(worker.index, response.SizeVT())
	}
	worker.stream.Send(response)
	m.metrics.assignmentBytes.Add(float64(response.SizeVT()))
}

// acknowledgeAssignment records which assignment worker has acted on, and queues a push that was held.
func (m *Manager) acknowledgeAssignment(worker *workerStream, status *workerpb.WorkerStatus) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	worker.acknowledgedChangeCounter = max(worker.acknowledgedChangeCounter, status.ChangeCounter)
	worker.lastStartedTaskID = max(worker.lastStartedTaskID, status.LastStartedTaskId)
	worker.lastTaskID = max(worker.lastTaskID, status.LastStartedTaskId)
	if status.HasStartedAll {
		worker.startedChangeCounter = status.ChangeCounter
	}
	if worker.isPushHeld {
		worker.isPushHeld = false
		m.queuePush(worker)
	}
}

// queueRequestedPush queues a push that waits for no acknowledgement. A worker neither acts on nor acknowledges an
// assignment update that heartbeat replies have superseded, so a held push would never be released.
func (m *Manager) queueRequestedPush(worker *workerStream) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	worker.previousChangeCounter = 0
	m.queuePush(worker)
}

func (m *Manager) queuePush(worker *workerStream) {
	m.changedWorkers.add(worker.index)
	m.pushSignal.Notify()
}

// canReceiveAssignment reports whether committed is of the stream's epoch and still has the worker at its index.
func (w *workerStream) canReceiveAssignment(committed *committedState) bool {
	return committed.canServeReads() && committed.checkpoint.Epoch == w.epoch && w.isMemberOf(committed.state)
}

// isMemberOf reports whether cluster has the worker's key at its index.
func (w *workerStream) isMemberOf(cluster *state.State) bool {
	index, found := cluster.Fleet().FindWorkerByKey(w.stream.PeerKey())
	return found && index == w.index
}

// buildAssignmentUpdate returns the worker's assignment update in committed. The caller holds sendMutex until it has
// sent the assignment update.
func (w *workerStream) buildAssignmentUpdate(committed *committedState) *workerpb.AssignmentUpdate {
	update, specs := &workerpb.AssignmentUpdate{Certificate: committed.certificate}, make([]certificate.Hash, 0, typicalWorkerTasks)
	update.Assignment, update.Path = committed.state.Fleet().EncodeAssignment(w.index, func(assignment *workerpb.Assignment) {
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
			update.Specs = append(update.Specs, committed.state.Fleet().GetTaskSpec(specs[index][:]))
		}
	}
	if w.sentSpecs == nil {
		w.sentSpecs = []certificate.Hash{}
	}
	w.sentSpecs = append(w.sentSpecs[:0], specs...)
	return update
}

func (w *workerStream) hasSentSpec(hash certificate.Hash) bool {
	_, found := slices.BinarySearchFunc(w.sentSpecs, hash, compareHashes)
	return found
}

func compareHashes(left, right certificate.Hash) int { return bytes.Compare(left[:], right[:]) }
