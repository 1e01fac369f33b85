package fleet

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// stoppedTasks names the newest tasks of a service that exited after they were told to stop, so that a reader finds
// their logs. It follows from hashed writes of tasks, and is not hashed itself. Its slices are immutable.
type stoppedTasks struct {
	ids   []uint64
	slots []uint32
}

func appendBounded[T any](items []T, item T) []T {
	return slices.Concat(items[max(0, len(items)+1-maxStoppedTasks):], []T{item})
}

func (f *Fleet) recordStoppedTask(t *task) {
	if !f.isLevel1() {
		stopped := &f.editServiceOf(t).stopped
		stopped.ids, stopped.slots = appendBounded(stopped.ids, t.id), appendBounded(stopped.slots, t.getPublicSlot())
	}
}

// addStoppedTask omits a task whose worker is down or has been removed, because its log cannot be read.
func (p *pageBuilder) addStoppedTask(s *service, position uint64) {
	id := s.stopped.ids[position]
	if w := p.workers.Get(getWorkerIndex(id)); w != nil && !w.down {
		addItem(p, &p.result.Tasks, &api.TaskInfo{
			Id: id, Service: s.getName(), Slot: s.stopped.slots[position], Worker: w.spec.GetName(), State: api.TaskState_TASK_STATE_SHUTDOWN,
		})
	}
}

func (p *pageBuilder) hasStoppedTask(s *service, position uint64) bool {
	return p.query.GetIncludeStoppedTasks() && position < uint64(min(len(s.stopped.ids), len(s.stopped.slots)))
}
