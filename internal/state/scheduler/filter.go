package scheduler

import (
	"github.com/quorate/quorate/internal/state/store"
)

// Shortage is the first limit of a worker that one more task would exceed.
type Shortage uint8

// The limits, in the order in which FindShortage checks them.
const (
	ShortageNone Shortage = iota
	ShortageCPU
	ShortageMemory
	ShortagePort
	ShortageReplicaLimit
	ShortageTaskLimit
	ShortageAddress
	ShortageProblem
	ShortageStore
	ShortageGPU
	shortageKindCount
)

// FindShortage checks whether a task of r fits on w. A stopping task holds its resources and counts as a replica, unless
// it is of the same service and in slotNumber: the worker waits for its exit. slotNumber is 0 to make no such exception.
func (sc *Scheduler) FindShortage(w *store.Worker, r *store.ParsedRevision, slotNumber uint32) Shortage {
	requested, limit := r.Template, r.Spec.GetPlacement().GetMaxReplicasPerWorker()
	w = w.CopyWithoutReservation(requested.ServiceID, slotNumber)
	switch free := w.GetFreeForSlot(requested.ServiceID, slotNumber); {
	case w.HasReservedPort(requested.Ports):
		return ShortagePort
	case free.CPUMillis < requested.Demand.CPUMillis:
		return ShortageCPU
	case free.MemoryMiB < requested.Demand.MemoryMiB:
		return ShortageMemory
	case sc.store.HasPortConflict(w, requested, slotNumber):
		return ShortagePort
	case limit != 0 && sc.countReplicasOn(w, requested.ServiceID, slotNumber) >= limit:
		return ShortageReplicaLimit
	case w.Tasks.Len() >= store.MaxWorkerTasks || w.Free.SpecKiB < requested.Demand.SpecKiB:
		return ShortageTaskLimit
	case w.Tasks.Len() >= store.HostNumberCount && store.NeedsAddress(requested.Spec) && !sc.store.IsBelowLevel3():
		return ShortageAddress
	case w.IsBlockedByProblem(requested) || sc.store.AwaitsRuntimeApproval(w):
		return ShortageProblem
	case sc.store.LacksStoreFor(w, requested):
		return ShortageStore
	case requested.GPUCount > 0 && w.CountFreeGPUs(requested.ServiceID, slotNumber) < int(requested.GPUCount):
		return ShortageGPU
	}
	return ShortageNone
}

// countReplicasOn counts the tasks of a service on w that may run at the same time, without the stopping ones of
// replacedSlot. A held task counts once with its predecessor, and so does a task that waits for its predecessor's exit.
func (sc *Scheduler) countReplicasOn(w *store.Worker, serviceID uint64, replacedSlot uint32) (count uint32) {
	hasStopping, hasHeld := false, false
	for t := range w.Tasks.All() {
		if t.Template.ServiceID == serviceID {
			count, hasStopping, hasHeld = count+1, hasStopping || t.IsStopping(), hasHeld || t.Held
		}
	}
	if !hasStopping && !hasHeld {
		return count
	}
	hasUnheldContainer, hasWaitingSuccessor := map[uint32]bool{}, map[uint32]bool{}
	for t := range w.Tasks.All() {
		if hasHeld && t.Template.ServiceID == serviceID && !t.Held && !t.IsStopping() && t.Template.IsContainer {
			hasUnheldContainer[t.Slot] = true
		}
	}
	for t := range w.Tasks.Backward() {
		if t.Template.ServiceID == serviceID {
			count -= uint32(store.CountIf(t.Held && hasUnheldContainer[t.Slot] ||
				t.IsStopping() && (t.Slot == replacedSlot || sc.store.IsLevel1() || hasWaitingSuccessor[t.Slot])))
			hasWaitingSuccessor[t.Slot] = !t.Started && !t.IsStopping()
		}
	}
	return count
}

// ExplainShortage describes the result of FindShortage, or returns "" if there is none.
func (sc *Scheduler) ExplainShortage(w *store.Worker, r *store.ParsedRevision, slotNumber uint32) string {
	return shortageDescriptions[sc.FindShortage(w, r, slotNumber)]
}

// HasRoom reports whether FindShortage finds none.
func (sc *Scheduler) HasRoom(w *store.Worker, r *store.ParsedRevision, slotNumber uint32) bool {
	return sc.FindShortage(w, r, slotNumber) == ShortageNone
}

// AcceptsInSlot reports whether a slot that is tied to w may start a task of r there. A paused or draining worker still
// updates and restarts the global tasks that it has, which have nowhere else to go. A paused one does the same for the
// tasks whose local volumes it has, and so does a draining one while a move copies those. A guaranteed reservation holds whatever
// the availability and the labels of w.
func (sc *Scheduler) AcceptsInSlot(w *store.Worker, r *store.ParsedRevision, slotNumber uint32) bool {
	affinity := sc.FindVolumeAffinity(r, slotNumber)
	if r.Template.Global {
		// A global slot has no other check of its volumes.
		affinity = sc.FindAffinity(r, slotNumber)
	}
	if guaranteed := w.CopyForGuaranteedSlot(r.Template, slotNumber); guaranteed != nil && affinity.IsRestricted {
		return w.CanAct() && affinity.Permits(w) && sc.HasRoom(guaranteed, r, slotNumber)
	}
	isOwnTask := (r.Template.Global && !sc.ReleasesGlobalSlots(w)) || (affinity.IsRestricted && (!w.IsDraining() || sc.isAwaitingMove(r, affinity)))
	isAvailable := w.IsSchedulable() || (isOwnTask && w.CanAct())
	return isAvailable && affinity.Permits(w) && r.Placement.Admits(w.Terms) && sc.HasRoom(w, r, slotNumber)
}

// ReleasesGlobalSlots reports whether the global tasks of w must stop. On a draining worker they serve the other tasks,
// as a log shipper does, until the last of those has exited.
func (sc *Scheduler) ReleasesGlobalSlots(w *store.Worker) bool {
	return w.Evicted || w.IsDraining() && (sc.store.IsLevel1() || !w.Tasks.ContainsFunc(func(t *store.Task) bool { return !t.Template.Global }))
}
