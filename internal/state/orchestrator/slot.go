package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// canReinstate reports whether a slot has no task, and a predecessor that may stay on its worker.
func (o *Orchestrator) canReinstate(sl *store.Slot) bool {
	if sl.TaskID != 0 || sl.PredecessorID == 0 || sl.Phase == store.PhaseAwaitingExit {
		return false
	}
	w := o.store.Workers.Get(store.GetWorkerIndex(sl.PredecessorID))
	return o.mayKeepTasks(w) && !o.isExcluded(w, o.store.FindTask(sl.PredecessorID))
}

// reinstate returns the slot with its predecessor as its task again.
func (o *Orchestrator) reinstate(sl *store.Slot) *store.Slot {
	return store.Slot{TaskID: sl.PredecessorID, Revision: o.store.FindTask(sl.PredecessorID).Revision}.Settle()
}

// removeSlot stops the tasks of a slot and deletes it.
func (o *Orchestrator) removeSlot(s *store.Service, number uint32, cause *api.Cause, reason api.EndReason) {
	sl := s.GetSlot(number)
	o.stopTask(sl.TaskID, cause, reason)
	o.stopTask(sl.PredecessorID, cause, reason)
	o.store.WriteSlot(s, number, nil)
}

func (o *Orchestrator) removeSlotAndSchedule(s *store.Service, number uint32, cause *api.Cause) {
	o.removeSlot(s, number, cause, reasonOfWorker)
	o.scheduleService(s, cause)
}

// deferSlots changes the direct causes of the slots in a phase, which have to wait, to continuations.
func (o *Orchestrator) deferSlots(s *store.Service, p store.Phase) {
	for o.hasBudget() {
		number, first := s.FindFirstSlot(p)
		if first == nil || !store.IsDirect(first.Cause) {
			return
		}
		next := *first
		next.Cause = store.DeferCause(next.Cause)
		o.store.WriteSlot(s, number, &next)
	}
}

// releaseAwaitingSlot makes the slot vacant that waits for the exit of a stopping task, if there is one.
func (o *Orchestrator) releaseAwaitingSlot(t *store.Task) {
	s, w := o.store.FindService(t.Template.ServiceID), o.store.Workers.Get(store.GetWorkerIndex(t.ID))
	if s.PhaseCounts[store.PhaseAwaitingExit] == 0 {
		return
	}
	sl := s.GetSlot(t.Slot)
	if sl == nil || sl.Phase != store.PhaseAwaitingExit || sl.PredecessorID != t.ID {
		return
	}
	next := store.Slot{Revision: sl.Revision, Rollout: sl.Rollout, Exempt: sl.Exempt || w.IsEvictedOrInoperable()}.Vacate(sl.Cause)
	// t may never have started, because an earlier task of the slot is still stopping.
	for _, earlier := range w.Tasks {
		if earlier.IsStopping() && earlier.Slot == t.Slot && earlier.Template.ServiceID == s.ID && !w.IsEvictedOrInoperable() && !o.store.IsLevel1() {
			next.Phase, next.PredecessorID = store.PhaseAwaitingExit, earlier.ID
		}
	}
	s = o.store.EditServiceOf(t)
	o.store.WriteSlot(s, t.Slot, next)
	o.store.Queues.Enqueue(s)
}

// dropPredecessor records that the predecessor of a slot has left its assignment.
func (o *Orchestrator) dropPredecessor(s *store.Service, number uint32) {
	next := *s.GetSlot(number)
	next.PredecessorID, next.Moving = 0, false
	if next.Phase == store.PhaseStarting {
		next = *next.Settle()
	}
	o.store.WriteSlot(s, number, &next)
}

// startTask assigns a task of the slot's revision to a worker, and makes it the task of next, which it stores.
func (o *Orchestrator) startTask(s *store.Service, number uint32, next store.Slot, workerIndex uint32) {
	o.store.TaskSequence++
	r := s.GetSlotRevision(&next)
	t := &store.Task{
		ID: o.store.TaskSequence<<store.WorkerIndexBits | uint64(workerIndex), Template: r.Template, Cause: next.Cause,
		Revision: r.Number, UpdatedAtMs: o.store.TimeMs, Slot: number, Rollout: next.Rollout,
		Address: o.store.AllocateAddress(workerIndex, r.Template.Spec),
		Held:    o.holdsSuccessor(s, next.PredecessorID, r),
	}
	o.store.WriteTask(nil, t)
	o.recordStart(t, o.store.LocateNewestTask(s.GetSlot(number)))
	next.TaskID, next.Revision, next.Exempt = t.ID, r.Number, false
	o.store.WriteSlot(s, number, next.Settle())
	if r != s.Config.ParsedRevision {
		o.revisitSlot(s, number, t.Cause)
	}
}

// stopTask takes a task out of its assignment. It ignores ID 0 and a task that is already stopping.
func (o *Orchestrator) stopTask(id uint64, cause *api.Cause, reason api.EndReason) {
	t := o.store.FindTask(id)
	if t == nil || t.IsStopping() {
		return
	}
	w := o.store.EditWorker(store.GetWorkerIndex(id))
	o.store.MarkAssignmentChanged(w)
	next := *t
	next.RemovedAt, next.Cause, next.UpdatedAtMs = w.ChangeCounter, cause, o.store.TimeMs
	next.Lost = t.Lost || !w.IsOperable()
	o.store.WriteTask(t, &next)
	o.recordEnd(t, cause, reason)
}

// deleteStoppedTask deletes a stopping task, and releases the slot that waited for its exit.
func (o *Orchestrator) deleteStoppedTask(id uint64) {
	t := o.store.FindTask(id)
	o.store.WriteTask(t, nil)
	o.releaseAwaitingSlot(t)
}
