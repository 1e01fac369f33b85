package orchestrator

import (
	"slices"
	"sync"

	"github.com/quorate/quorate/internal/state/store"
)

// Effects is what a block changed.
type Effects struct {
	// ChangedWorkers lists, in order, the indexes whose assignment changed, added and removed workers included.
	ChangedWorkers []uint32
	TaskChanges    []TaskChange
	Events         []Event
}

// Event is something that the fleet did by itself, such as rollout.paused or worker.down.
type Event struct {
	Action, Target, Message string
	// Owner is the operator that has deployed the service named Target, if there is one.
	Owner string
	// ReportingWorker is the name of the worker whose condition or volume update has caused the event, if one has.
	ReportingWorker string
}

// effectRecorder collects the task changes and the events of the current block.
type effectRecorder struct {
	store       *store.Store
	events      []Event
	taskChanges []TaskChange
	// changeBuffer is the pooled memory of taskChanges, or nil.
	changeBuffer *[]TaskChange
}

func (e *effectRecorder) emitEvent(action, target, message string) {
	e.events = append(e.events, Event{Action: action, Target: target, Message: message, Owner: getDeployer(e.store.LookUpService(target))})
}

var changeBufferPool = sync.Pool{New: func() any { return new([]TaskChange) }}

// takeTaskChanges returns a copy of the block's task changes, and returns their buffer to the pool.
func (e *effectRecorder) takeTaskChanges() []TaskChange {
	buffered := e.taskChanges
	changes := slices.Clone(buffered)
	if e.changeBuffer != nil {
		clear(buffered)
		*e.changeBuffer = buffered[:0]
		changeBufferPool.Put(e.changeBuffer)
	}
	return changes
}
