package witness

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// liveTasks holds the IDs of the tasks that have a process, according to the statuses on one stream. The zero value is empty.
type liveTasks struct {
	// listed holds up to maxListedLiveTasks of the IDs, and overflow the others. A slice takes a third of the memory of a
	// map, in one object without pointers.
	listed   []uint64
	overflow map[uint64]struct{}
}

func (l *liveTasks) count() int { return len(l.listed) + len(l.overflow) }

func (l *liveTasks) has(taskID uint64) bool {
	_, found := l.overflow[taskID]
	return found || slices.Contains(l.listed, taskID)
}

func (l *liveTasks) listIDs() []uint64 {
	return slices.AppendSeq(slices.Clone(l.listed), maps.Keys(l.overflow))
}

func (l *liveTasks) applyStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	switch taskID := statusUpdate.TaskId; {
	case !statusUpdate.Started || statusUpdate.Exited:
		delete(l.overflow, taskID)
		if index := slices.Index(l.listed, taskID); index >= 0 {
			l.listed = slices.Delete(l.listed, index, index+1)
		}
	case l.has(taskID):
	case len(l.listed) < maxListedLiveTasks:
		l.listed = append(l.listed, taskID)
	case l.overflow == nil:
		l.overflow = map[uint64]struct{}{taskID: {}}
	default:
		l.overflow[taskID] = struct{}{}
	}
}

// AreTasksLive reports whether each of taskIDs has started and not exited, according to the worker with key.
func (w *Witness) AreTasksLive(key certificate.PublicKey, taskIDs []uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	observed := w.observations[key]
	return observed != nil && !slices.ContainsFunc(taskIDs, func(id uint64) bool { return !observed.liveTasks.has(id) })
}
