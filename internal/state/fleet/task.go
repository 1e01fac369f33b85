package fleet

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// task is an immutable record of a task whose exit is not confirmed. A change stores a new record.
type task struct {
	// id is a sequence number followed by the worker's index, so finding a task needs no table of tasks.
	id       uint64
	template *template
	// cause is why the task was started or, once it is stopping, why it was stopped.
	cause    *api.Cause
	revision uint64
	// removedAt is the change counter of the first assignment that omits the task, or 0.
	removedAt      uint64
	updatedAtMs    int64
	runningClockMs int64
	slot           uint32
	// rollout is the number of the rollout that started the task, or 0.
	rollout uint32
	// address is that of workerpb.AssignedTask.
	address          uint32
	started, healthy bool
	// lost is set while the task's worker is down, from the review that follows each change. A stopping task is also
	// lost while its worker lacks a lease, without which it stops nothing.
	lost bool
	// held is set while the worker may only prepare the task.
	held bool
}

func getWorkerIndex(taskID uint64) uint32 { return uint32(taskID % MaxWorkers) }

func (t *task) isStopping() bool { return t.removedAt != 0 }

// isReady reports whether the task has started and, if it has a health check, passed it. Only the worker knows whether
// a container's image has one.
func (t *task) isReady() bool {
	return t.healthy || t.started && t.template.spec.GetHealthCheck() == nil && !t.template.spec.IsContainer()
}

// getPublicSlot returns the slot number that workers and operators see.
func (t *task) getPublicSlot() uint32 {
	if t.template.global {
		return 0
	}
	return t.slot
}

// findTask returns the task with id, or nil.
func (f *Fleet) findTask(id uint64) *task {
	if w := f.workers.Get(getWorkerIndex(id)); w != nil {
		if position := w.findTaskPosition(id); position >= 0 {
			return w.tasks[position]
		}
	}
	return nil
}

func (f *Fleet) editServiceOf(t *task) *service {
	return f.editService(getServiceIndex(t.template.serviceID))
}

// writeTask replaces previous by next, either of which may be nil, and updates everything derived from tasks.
func (f *Fleet) writeTask(previous, next *task) {
	subject := previous
	if next != nil {
		subject = next
	}
	w, s := f.editWorker(getWorkerIndex(subject.id)), f.editServiceOf(subject)
	holder := s.getSlot(subject.slot)
	if holder != nil && holder.taskID != subject.id && holder.predecessorID != subject.id {
		holder = nil
	}
	unreadyKey, sharedDemand := f.getUnreadyKey(subject.slot, holder), w.getSharedDemand(subject)
	switch {
	case previous == nil:
		w.appendTask(next)
	case next == nil:
		w.deleteTask(subject.id)
	default:
		w.tasks[w.findTaskPosition(subject.id)] = next
	}

	s.replaceUnreadyKey(unreadyKey, f.getUnreadyKey(subject.slot, holder))
	before, after := tallyTask(previous), tallyTask(next)
	s.tasks.replace(before, after)
	f.totals.tasks.replace(before, after)
	if before.assigned+after.assigned > 0 {
		f.countTemplateUse(s, subject.template, int(after.assigned-before.assigned), int(after.running-before.running))
	}
	indexKey(&s.stoppingTasks, subject.id, int(after.stopping-before.stopping))
	if added := int(after.assigned - before.assigned); added != 0 {
		w.assignedCount += uint32(added)
		w.reserved.subtract(sharedDemand, -1)
		w.reserved.subtract(w.getSharedDemand(subject), 1)
		w.reserveResources(subject.template.demand, added)
		f.publishLoad(w)
		f.markAssignmentChanged(w)
	}
	// A host port stays reserved until the exit is confirmed.
	if previous == nil || next == nil {
		for _, port := range subject.template.ports {
			indexMember(f, &f.workersByTerm, port, w.index, next != nil || w.usesPort(port, nil))
		}
	}
	if next == nil || after.assigned < before.assigned {
		f.markFreed(w)
	}
	s.updateEndpoint(subject.id, next)
	f.logTask(subject.id, next)
}

// usesPort reports whether a task on the worker, other than those that ignore selects, reserves port.
func (w *worker) usesPort(port string, ignore func(*task) bool) bool {
	return slices.ContainsFunc(w.tasks, func(t *task) bool {
		return slices.Contains(t.template.ports, port) && (ignore == nil || !ignore(t))
	})
}

// startTask assigns a task of the slot's revision to a worker, and makes it the task of next, which it stores.
func (f *Fleet) startTask(s *service, number uint32, next slot, workerIndex uint32) {
	f.taskSequence++
	r := s.getSlotRevision(&next)
	t := &task{
		id: f.taskSequence<<workerIndexBits | uint64(workerIndex), template: r.template, cause: next.cause,
		revision: r.revision, updatedAtMs: f.timeMs, slot: number, rollout: next.rollout,
		address: f.allocateAddress(workerIndex, r.template.spec),
		held:    f.holdsSuccessor(s, next.predecessorID, r),
	}
	f.writeTask(nil, t)
	f.recordStart(t, f.locateNewestTask(s.getSlot(number)))
	next.taskID, next.revision, next.exempt = t.id, r.revision, false
	f.writeSlot(s, number, next.settle())
	if r != s.config.parsedRevision {
		f.revisitSlot(s, number, t.cause)
	}
}

// stopTask takes a task out of its assignment. It ignores ID 0 and a task that is already stopping.
func (f *Fleet) stopTask(id uint64, cause *api.Cause, reason api.EndReason) {
	t := f.findTask(id)
	if t == nil || t.isStopping() {
		return
	}
	w := f.editWorker(getWorkerIndex(id))
	f.markAssignmentChanged(w)
	next := *t
	next.removedAt, next.cause, next.updatedAtMs = w.changeCounter, cause, f.timeMs
	next.lost = t.lost || !w.canAct()
	f.writeTask(t, &next)
	f.recordEnd(t, cause, reason)
}

// forgetTask deletes a stopping task, and releases the slot that waited for its exit.
func (f *Fleet) forgetTask(id uint64) {
	t := f.findTask(id)
	f.writeTask(t, nil)
	f.releaseAwaitingSlot(t)
}

// TaskProgress is what the state has confirmed about a task.
type TaskProgress struct {
	WorkerIndex                      uint32
	Held, Started, Healthy, Stopping bool
}

// GetTaskProgress finds a task. found is false once its exit is confirmed or its worker is removed.
func (f *Fleet) GetTaskProgress(taskID uint64) (progress TaskProgress, found bool) {
	t := f.findTask(taskID)
	if t == nil {
		return TaskProgress{}, false
	}
	return TaskProgress{WorkerIndex: getWorkerIndex(taskID), Held: t.held && !t.isStopping(), Started: t.started, Healthy: t.healthy, Stopping: t.isStopping()}, true
}
