package state

import (
	"iter"
	"slices"
	"sync"
)

// groupedUpdates indexes the status updates of a block's reports by task. It has no pointers, and keeps its memory.
type groupedUpdates struct {
	// taskIDs is sorted.
	taskIDs []uint64
	// firstUpdates maps a task's ID to the position in updates of its first status update.
	firstUpdates map[uint64]int32
	updates      []updateLocation
}

// updateLocation is a status update's index in a report, and the position of the task's next one, or -1.
type updateLocation struct{ reportIndex, index, next int32 }

var groupedUpdatesPool = sync.Pool{New: func() any { return &groupedUpdates{firstUpdates: map[uint64]int32{}} }}

func (g *groupedUpdates) groupByTask(reports []Report) {
	const maxReusedTaskCount = 1024
	// Clearing a map takes as long as its largest size, so a large block must not slow down all later ones.
	if len(g.taskIDs) > maxReusedTaskCount {
		g.firstUpdates = map[uint64]int32{}
	}
	clear(g.firstUpdates)
	g.taskIDs, g.updates = g.taskIDs[:0], g.updates[:0]
	for reportIndex, report := range slices.Backward(reports) {
		for index, update := range slices.Backward(report.Body.StatusUpdates) {
			next, found := g.firstUpdates[update.GetTaskId()]
			if !found {
				next, g.taskIDs = -1, append(g.taskIDs, update.GetTaskId())
			}
			g.firstUpdates[update.GetTaskId()] = int32(len(g.updates))
			g.updates = append(g.updates, updateLocation{int32(reportIndex), int32(index), next})
		}
	}
	slices.Sort(g.taskIDs)
}

// listUpdates iterates over the status updates of one of taskIDs, in the order of the block.
func (g *groupedUpdates) listUpdates(taskID uint64) iter.Seq[updateLocation] {
	return func(yield func(updateLocation) bool) {
		position := g.firstUpdates[taskID]
		for position >= 0 && yield(g.updates[position]) {
			position = g.updates[position].next
		}
	}
}
