package manager

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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

// runOrderLoop pushes changed assignments. If it falls behind, a worker gets only its newest one.
func (m *Manager) runOrderLoop(ctx context.Context) {
	for m.orderSignal.wait(ctx) {
		if !m.history.getLatest().isAnswerable() {
			continue
		}
		processChunks(m.changedWorkers.drain(), func(indexes []uint32) {
			for _, index := range indexes {
				if worker := m.workers.find(index); worker != nil {
					m.pushOrder(worker)
				}
			}
		})
	}
}

// pushOrder sends the latest assignment, unless the stream has already carried it.
func (m *Manager) pushOrder(worker *workerStream) {
	worker.orderMutex.Lock()
	defer worker.orderMutex.Unlock()
	committed := m.history.getLatest()
	if !worker.canReceiveOrder(committed) {
		return
	}
	changeCounter := committed.state.Fleet().GetChangeCounter(worker.index)
	if worker.sentSpecs != nil && changeCounter == worker.sentChangeCounter {
		return
	}
	response := &api.WorkerResponse{}
	if worker.sendsHints {
		response.HintedChangeCounter = changeCounter
		m.metrics.hints.Inc()
	} else {
		response.Order = worker.buildOrder(committed)
		m.metrics.orders.Inc()
	}
	worker.stream.Send(response)
	m.metrics.pushedBytes.Add(float64(response.SizeVT()))
}

func (m *Manager) setPushMode(worker *workerStream, mode api.PushMode) {
	sendsHints := mode == api.PushMode_PUSH_MODE_HINTS
	worker.orderMutex.Lock()
	worker.sendsHints = sendsHints
	worker.orderMutex.Unlock()
	if !sendsHints {
		m.pushOrder(worker)
	}
}

// canReceiveOrder reports whether committed is of the stream's epoch and still has the worker at its index.
func (w *workerStream) canReceiveOrder(committed *committedState) bool {
	if !committed.isAnswerable() || committed.checkpoint.Epoch != w.epoch {
		return false
	}
	index, found := committed.state.Fleet().FindWorkerByKey(w.stream.PeerKey())
	return found && index == w.index
}

// buildOrder returns the worker's order in committed. The caller holds orderMutex until it has sent the order.
func (w *workerStream) buildOrder(committed *committedState) *api.Order {
	assignment, encoded, path := committed.state.Fleet().GetAssignment(w.index)
	order := &api.Order{Assignment: encoded, Path: path, Certificate: committed.certificate}
	specs := make([]certificate.Hash, len(assignment.Tasks))
	for index, task := range assignment.Tasks {
		specs[index] = certificate.Hash(task.SpecHash)
	}
	slices.SortFunc(specs, compareHashes)
	specs = slices.Compact(specs)
	for index := range specs {
		if _, isSent := slices.BinarySearchFunc(w.sentSpecs, specs[index], compareHashes); !isSent {
			order.Specs = append(order.Specs, committed.state.Fleet().GetTaskSpec(specs[index][:]))
		}
	}
	w.sentSpecs, w.sentChangeCounter = specs, assignment.ChangeCounter
	return order
}

func compareHashes(left, right certificate.Hash) int { return slices.Compare(left[:], right[:]) }
