package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// assignmentRecorder keeps genuine assignment updates, also while the faulty manager is honest, as material for later
// behaviors.
type assignmentRecorder struct {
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
	// assignment updates holds distinct assignments, oldest first. It is never empty.
	assignmentUpdates []*workerpb.AssignmentUpdate
	// specs are those of recent assignment updates.
	specs      [][]byte
	selectedAt time.Time
}

func (w *workerRecord) getNewestAssignment() *workerpb.AssignmentUpdate {
	return w.assignmentUpdates[len(w.assignmentUpdates)-1]
}

func (r *assignmentRecorder) recordAssignment(s *stream, update *workerpb.AssignmentUpdate) {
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
	if len(worker.assignmentUpdates) == 0 || !slices.Equal(worker.getNewestAssignment().Assignment, update.Assignment) {
		worker.assignmentUpdates = appendBounded(worker.assignmentUpdates, maxRecordedAssignments, update)
		worker.specs = appendBounded(worker.specs, maxRecordedSpecs, update.Specs...)
	}
}

// appendBounded returns the last limit elements of list and additions, without modifying list.
func appendBounded[T any](list []T, limit int, additions ...T) []T {
	list = append(slices.Clip(list), additions...)
	return list[max(0, len(list)-limit):]
}

func (r *assignmentRecorder) removeStream(s *stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.byKey[s.PeerKey()]; worker != nil && worker.stream == s {
		worker.stream = nil
	}
}

func (r *assignmentRecorder) findWorker(key certificate.PublicKey) (workerRecord, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if worker := r.byKey[key]; worker != nil {
		return *worker, true
	}
	return workerRecord{}, false
}

func (r *assignmentRecorder) listNewestAssignments() []*workerpb.AssignmentUpdate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	assignmentUpdates := make([]*workerpb.AssignmentUpdate, len(r.workers))
	for index, worker := range r.workers {
		assignmentUpdates[index] = worker.getNewestAssignment()
	}
	return assignmentUpdates
}

// selectWorkers visits the next assignmentsPerTick workers, and returns the connected ones that it has not returned
// within interval.
func (r *assignmentRecorder) selectWorkers(now time.Time, interval time.Duration) []workerRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var selected []workerRecord
	for range min(assignmentsPerTick, len(r.workers)) {
		r.cursor = (r.cursor + 1) % len(r.workers)
		if worker := r.workers[r.cursor]; worker.stream != nil && now.Sub(worker.selectedAt) >= interval {
			worker.selectedAt = now
			selected = append(selected, *worker)
		}
	}
	return selected
}
