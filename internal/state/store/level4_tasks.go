package store

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// Below feature level 5, a job's task is moved like any other, a stopping task reserves no CPU or memory, and only a slot with
// local volumes keeps its resources through a restart. Each function here is the one place that selects such a rule.

// IsJobTask reports whether the rules for jobs apply to t. A held task has done no work.
func (st *Store) IsJobTask(t *Task) bool {
	return st.Totals.jobCount > 0 && !t.Held && st.IsJob(st.FindService(t.Template.ServiceID))
}

// RunsJobAtMostOnce reports whether s is a job that starts no second task in a slot, whatever has happened to the first.
func (st *Store) RunsJobAtMostOnce(s *Service) bool {
	return st.IsJob(s) && s.Config.Spec.GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_NONE
}

// IsJob reports whether the rules for jobs apply to s.
func (st *Store) IsJob(s *Service) bool { return s.isJob && !st.IsBelowLevel5() }

// reservesForStoppingTasks reports whether a task keeps its CPU and memory until its exit is confirmed.
func (st *Store) reservesForStoppingTasks() bool { return !st.IsBelowLevel5() }

// ReservesForRestartOf reports whether the slot of t, which has exited, keeps the resources of t for its next task.
func (st *Store) ReservesForRestartOf(t *Task) bool {
	return !t.Held && (!st.IsBelowLevel5() || st.ClassifyData(t.Template).IsPinned && !st.IsBelowLevel4())
}

// releasesRestartReservation reports whether a slot of s that changes from previous to next gives up its reservation, because
// the scheduler may now choose any worker.
func (st *Store) releasesRestartReservation(s *Service, previous, next *Slot) bool {
	endsDelay := previous != nil && previous.Phase == PhaseDelayed && next.Phase != PhaseDelayed
	return endsDelay && !st.IsBelowLevel5() && !s.IsGlobal() && !st.ClassifyData(s.GetSlotRevision(next).Template).IsPinned
}

// MigrateLevel4Reservations reserves the resources of the stopping tasks. It follows every raise, and has no effect
// below feature level 5 or when it is repeated.
func (st *Store) MigrateLevel4Reservations() {
	for index := range st.WorkerSets.All.All() {
		w := st.Workers.Get(index)
		if w.Tasks.Len() == int(w.AssignedCount) || !st.reservesForStoppingTasks() {
			continue
		}
		var total Resources
		tasks := w.Tasks.Collect()
		for position, t := range tasks {
			isOfSlot := func(other *Task) bool {
				return other.Slot == t.Slot && other.Template.ServiceID == t.Template.ServiceID
			}
			if !slices.ContainsFunc(tasks[:position], isOfSlot) {
				total.subtract(w.getStoppingDemand(t.Template.ServiceID, t.Slot), -1)
			}
		}
		st.replaceStoppingDemand(st.EditWorker(index), w.stoppingDemand, total)
	}
}
