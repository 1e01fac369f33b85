package scheduler

import (
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// volumePlacement restricts slots by their data, under the rules of one feature level. Its methods write no record, and
// also run for queries. The exported methods of Scheduler with the same names describe them.
type volumePlacement interface {
	findVolumeAffinity(r *store.ParsedRevision, number uint32) Affinity
	findAffinity(r *store.ParsedRevision, number uint32) Affinity
	// getNextRevision returns the revision whose affinity explains the unplaced slot with number.
	getNextRevision(s *store.Service, number uint32) *store.ParsedRevision
	// explainAffinity says why its data keeps the slot with number unplaced.
	explainAffinity(s *store.Service, number uint32) string
	explainPinnedTask(t *store.Task) string
}

// getVolumePlacement is the only function of this package that selects the volume rules of a feature level.
func (sc *Scheduler) getVolumePlacement() volumePlacement {
	if sc.store.IsBelowLevel5() {
		return level4Placement{sc}
	}
	return objectPlacement{sc}
}

// FindVolumeAffinity returns the restriction by the location of the local volumes that r mounts in the slot with number.
// The number 0 stands for any slot.
func (sc *Scheduler) FindVolumeAffinity(r *store.ParsedRevision, number uint32) Affinity {
	return sc.getVolumePlacement().findVolumeAffinity(r, number)
}

// FindAffinity is FindVolumeAffinity, and also makes the slot wait for the tasks that may still write its volumes.
func (sc *Scheduler) FindAffinity(r *store.ParsedRevision, number uint32) Affinity {
	return sc.getVolumePlacement().findAffinity(r, number)
}

// ExplainAffinity says what the volumes of the slot with number make its next task wait for.
func (sc *Scheduler) ExplainAffinity(s *store.Service, number uint32) string {
	return sc.getVolumePlacement().explainAffinity(s, number)
}

// ExplainPinnedTask says why the assigned task t stays on a worker that is draining or down, or returns "" if its data
// is no reason for that.
func (sc *Scheduler) ExplainPinnedTask(t *store.Task) string {
	return sc.getVolumePlacement().explainPinnedTask(t)
}

// Affinity is the restriction that a slot's data puts on the worker of its next task. The zero value is none.
type Affinity struct {
	// IsRestricted is set if no worker but Worker may get the task. If Worker is nil, none may.
	IsRestricted bool
	Worker       *store.Worker
	// Blocker is a task of the slot that may still be running. No other task may start before its exit is confirmed.
	Blocker *store.Task

	// From feature level 5, these name what the orchestrator can do to end the restriction.

	// NeedsPlacement is set if an instance of the slot needs a store: see PlanPlacement.
	NeedsPlacement bool
	// NeedsCurrentRevision is set if the slot's earlier revision may no longer write its volumes.
	NeedsCurrentRevision bool
	// IsSuspended is set while a move with data keeps the slot stopped.
	IsSuspended bool
	// Preempted holds assigned tasks that must stop.
	Preempted []*store.Task

	// instance is a local instance of the slot on the store of Worker, from feature level 5.
	instance *statepb.InstanceRecord

	// volume is the local volume that restricts the slot, if one does. workerName is where it is, and otherName is a
	// second worker that has a local volume of the slot.
	volume, workerName, otherName string
	// isAmbiguous is set if both workers have a copy of volume, and isOtherSlot if Blocker belongs to another slot.
	isAmbiguous, isOtherSlot bool
	// delayReason is set while no worker may get the task, whatever the tasks do.
	delayReason string
}

// AwaitsOthers reports whether the slot waits for something that the stop of its own task does not end.
func (a Affinity) AwaitsOthers() bool { return a.isOtherSlot || a.delayReason != "" }

// GetAwaitedWorker returns the Slot.AwaitedWorker of a slot that a cannot place.
func (a *Affinity) GetAwaitedWorker() uint32 {
	switch {
	case a.Blocker != nil:
		return store.GetWorkerIndex(a.Blocker.ID)
	case a.Worker != nil:
		return a.Worker.Index
	}
	return store.NoWorker
}

// Permits reports whether the slot's next task may be assigned to w.
func (a *Affinity) Permits(w *store.Worker) bool {
	return !a.IsRestricted || (a.Blocker == nil && a.Worker != nil && a.Worker.Index == w.Index)
}

// ExplainRefusal says why w, which is nil if it has been removed, does not take a task of r in the slot with number.
func (sc *Scheduler) ExplainRefusal(w *store.Worker, r *store.ParsedRevision, number uint32) string {
	switch {
	case w == nil:
		return "has been removed"
	case w.Down:
		return "is down"
	case !w.IsOperable():
		return "cannot start tasks"
	case w.IsDraining():
		return "is draining"
	}
	for _, constraint := range r.Placement.Constraints {
		if placement := (spec.Placement{Constraints: []spec.Constraint{constraint}}); !placement.Admits(w.Terms) {
			return "does not satisfy the constraint " + spec.Quote(constraint.Expression)
		}
	}
	switch kind := sc.FindShortage(w, r, number); {
	case kind == ShortageNone:
		return "is paused"
	case kind != ShortageStore:
		return "has no room: " + shortageDescriptions[kind]
	case w.StoreStatus == nil:
		return "has not reported its volume store; to keep the data, upgrade its agent if that is of an earlier release"
	}
	return "cannot use its volume store; to keep the data, correct the problem that 'quorate node ls' describes"
}

// IsPinnedTask reports whether t is assigned to a worker that is draining or down, and stays there because of its data.
func (sc *Scheduler) IsPinnedTask(t *store.Task) bool {
	w := sc.store.GetWorkerOf(t.ID)
	return !t.IsStopping() && sc.store.UsesData(t) && (w.Down || (w.IsDraining() && sc.store.IsSlotPinned(t.Template, t.Slot)))
}
