package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// exclusionKey identifies a service whose constraints no longer admit a worker on which it has a task.
type exclusionKey struct {
	workerIndex uint32
	serviceID   uint64
}

// exclusion names the command of the current block that has changed the worker's labels to that effect. cause is nil for a
// command that has admitted the worker again.
type exclusion struct {
	exclusionKey
	cause *api.Cause
}

// recordExclusions notes for which tasks of w a command, which gives w the spec next, changes whether their constraints hold.
func (q *workQueue) recordExclusions(w *store.Worker, next *api.WorkerSpec, cause *api.Cause) {
	if next == w.Spec || len(w.Tasks) == 0 {
		return
	}
	terms := spec.ListWorkerTerms(next)
	for _, t := range w.Tasks {
		key, placement := exclusionKey{w.Index, t.Template.ServiceID}, &q.store.FindService(t.Template.ServiceID).Config.Placement
		switch isAdmitted := placement.Admits(terms); {
		case isAdmitted == placement.Admits(w.Terms):
		case isAdmitted:
			q.exclusions = append(q.exclusions, exclusion{key, nil})
		default:
			q.exclusions = append(q.exclusions, exclusion{key, cause})
		}
	}
}

// indexExclusions follows the last command of a block.
func (q *workQueue) indexExclusions() {
	if len(q.exclusions) > 0 {
		q.exclusionCauses = map[exclusionKey]*api.Cause{}
	}
	for _, recorded := range q.exclusions {
		q.exclusionCauses[recorded.exclusionKey] = recorded.cause
	}
}

// getExclusionCause returns the command of this block that has excluded s from w, or else workerCause.
func (q *workQueue) getExclusionCause(w *store.Worker, s *store.Service, workerCause *api.Cause) *api.Cause {
	return cmp.Or(q.exclusionCauses[exclusionKey{w.Index, s.ID}], workerCause)
}
