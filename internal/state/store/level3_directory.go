package store

import (
	"cmp"
	"io"
	"iter"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
)

// The raise to feature level 3 skips the tasks of a worker that has another runtime by then. They keep their endpoints of
// level 2 until they change, and no record says so, whereas the load of a snapshot publishes every task at its level.

// maxCombinedCandidates limits the subsets that MatchLevel3Directory tries to 4,096.
const maxCombinedCandidates = 12

// maxTasksInWorkerSets limits the total size of the sets of listTaskSetsByWorker.
const maxTasksInWorkerSets = 1 << 20

// RepublishDirectory publishes every task, service and route as the load of a snapshot would. It follows the raise to
// feature level 4.
func (st *Store) RepublishDirectory() {
	for index, s := st.Services.Seek(0); s != nil; index, s = st.Services.Seek(index + 1) {
		if len(s.publication.endpoints) > 0 {
			p := &st.EditService(index).publication
			p.endpoints, p.pending = nil, nil
		}
	}
	for _, w := range st.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			if t.Template.hasEndpoint {
				st.publishEndpoint(st.EditServiceOf(t), t, t)
			}
		}
	}
	st.publishAllRoutes()
	st.republishNames()
	st.ReleasePreviousRange()
}

// MatchLevel3Directory returns a copy of st, which was loaded from a snapshot, with the assignments root expectedRoot. It
// searches for the tasks that the raise to feature level 3 has skipped, and returns nil if no choice leads to that root.
func (st *Store) MatchLevel3Directory(expectedRoot certificate.Hash) *Store {
	if st.FeatureLevel != 3 {
		return nil
	}
	for skipped := range st.listSkippedTaskSets() {
		trial := st.Fork()
		for _, t := range skipped {
			s := trial.EditServiceOf(t)
			trial.publishEndpoint(s, t, nil)
			trial.FeatureLevel = 2
			trial.publishEndpoint(s, t, t)
			trial.FeatureLevel = st.FeatureLevel
		}
		var jobs parallel.Group
		trial.SealBlock(&jobs, io.Discard)
		jobs.Wait()
		if trial.Trees.AssignmentsRoot() == expectedRoot {
			return trial
		}
	}
	return nil
}

// listSkippedTaskSets iterates over the sets of tasks that the raise may have skipped, the likeliest first: those that
// have been unchanged for longest on workers without the container runtime. A worker that has returned to that runtime
// may still have stopping ones.
func (st *Store) listSkippedTaskSets() iter.Seq[[]*Task] {
	var unpublished, stopping []*Task
	for _, w := range st.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			switch {
			case !t.Template.hasEndpoint || t.Address == 0:
			case !runsContainers(w.Spec):
				unpublished = append(unpublished, t)
			case t.IsStopping():
				stopping = append(stopping, t)
			}
		}
	}
	for _, tasks := range [][]*Task{unpublished, stopping} {
		slices.SortStableFunc(tasks, func(left, right *Task) int { return cmp.Compare(left.UpdatedAtMs, right.UpdatedAtMs) })
	}
	return func(yield func([]*Task) bool) {
		for count := len(unpublished); count > 0; count-- {
			if !yield(unpublished[:count]) {
				return
			}
		}
		candidates := slices.Concat(unpublished, stopping)
		candidates = candidates[:min(len(candidates), maxCombinedCandidates)]
		for mask := 1; mask < 1<<len(candidates); mask++ {
			var subset []*Task
			for index, t := range candidates {
				if mask>>index&1 == 1 {
					subset = append(subset, t)
				}
			}
			if !yield(subset) {
				return
			}
		}
		for count := len(stopping); count > 0; count-- {
			// Tasks that changed in one block count together, which bounds the trials during a large scale-down.
			isBoundary := count == len(stopping) || stopping[count].UpdatedAtMs != stopping[count-1].UpdatedAtMs
			if isBoundary && !yield(slices.Concat(unpublished, stopping[:count])) {
				return
			}
		}
		listTaskSetsByWorker(slices.Concat(unpublished, stopping))(yield)
	}
}

// listTaskSetsByWorker iterates, for each time at which one of candidates last changed, over the subsets of the workers,
// and yields their candidates from up to that time. The raise has skipped whole workers.
func listTaskSetsByWorker(candidates []*Task) iter.Seq[[]*Task] {
	slices.SortStableFunc(candidates, func(left, right *Task) int { return cmp.Compare(left.UpdatedAtMs, right.UpdatedAtMs) })
	return func(yield func([]*Task) bool) {
		var workers []uint32
		remainingTasks := maxTasksInWorkerSets
		for index, newest := range candidates {
			if worker := GetWorkerIndex(newest.ID); !slices.Contains(workers, worker) {
				workers = append(workers, worker)
			}
			if index+1 < len(candidates) && candidates[index+1].UpdatedAtMs == newest.UpdatedAtMs {
				continue
			}
			for mask := 1; len(workers) <= maxCombinedCandidates && mask < 1<<len(workers); mask++ {
				subset := slices.DeleteFunc(slices.Clone(candidates[:index+1]), func(t *Task) bool {
					return mask>>slices.Index(workers, GetWorkerIndex(t.ID))&1 == 0
				})
				if remainingTasks -= len(subset); remainingTasks < 0 || !yield(subset) {
					return
				}
			}
		}
	}
}
