package component

import (
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// workersPerSamplePeriod keeps the size of the history proportional to the fleet: with n times as many workers, each
// records every nth task.
const workersPerSamplePeriod = 1000

// removalRecorder writes to the history when a worker's view stops sending connections to a task.
type removalRecorder struct {
	record func(history.WorkerEvent)
	// A task is sampled if its ID plus worker is a multiple of samplePeriod.
	worker, samplePeriod uint64
}

// recordRemovals ignores the selections that next lacks, because the worker has stopped using those.
func (r *removalRecorder) recordRemovals(previous, next discovery.View) {
	var taskIDs []uint64
	for selection, content := range next {
		taskIDs = r.appendRemovals(taskIDs, selection, previous[selection], content)
	}
	if len(taskIDs) > 0 {
		r.record(history.WorkerEvent{RemovedEndpoints: taskIDs})
	}
}

// listServingTasks returns the sampled tasks to which view sends connections.
func (r *removalRecorder) listServingTasks(view discovery.View) (taskIDs []uint64) {
	for selection, content := range view {
		taskIDs = r.appendRemovals(taskIDs, selection, content, nil)
	}
	return taskIDs
}

// appendRemovals appends the sampled tasks that serve in previous and not in next, two contents of selection.
func (r *removalRecorder) appendRemovals(taskIDs []uint64, selection directory.Selection, previous, next *directory.Node) []uint64 {
	var visitLevel func(previous, next *directory.Node, levelCount int)
	visitLevel = func(previous, next *directory.Node, levelCount int) {
		directory.VisitChangedLeaves(previous, next, func(previousLeaf, nextLeaf *directory.Node) {
			switch {
			case previousLeaf == nil:
			case levelCount > 1 && nextLeaf == nil:
				visitLevel(previousLeaf.Nested, nil, levelCount-1)
			case levelCount > 1:
				visitLevel(previousLeaf.Nested, nextLeaf.Nested, levelCount-1)
			default:
				if id := directory.DecodeID(previousLeaf.Key); (id+r.worker)%r.samplePeriod == 0 && isServing(previousLeaf) && !isServing(nextLeaf) {
					taskIDs = append(taskIDs, id)
				}
			}
		})
	}
	// The content of a name has services and their endpoints, and that of a network also names.
	if selection.IsNetwork() && selection.Name != "" {
		visitLevel(previous, next, 2)
	} else if selection.IsNetwork() {
		visitLevel(previous, next, 3)
	}
	return taskIDs
}

func isServing(leaf *directory.Node) bool {
	var endpoint workerpb.DirectoryEndpoint
	return leaf != nil && endpoint.UnmarshalVT(leaf.Value) == nil && !endpoint.IsFallback
}

// listServingTasks returns the sampled tasks to which the current view sends connections.
func (c *endpointConsumer) listServingTasks() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.removals.listServingTasks(c.view)
}
