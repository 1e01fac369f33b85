package orchestrator

import (
	"cmp"
	"iter"
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
)

// Two rules protect data, and scheduler.Affinity states both for one slot:
//
//   - A slot that has used a local volume gets tasks only on the worker that has it.
//   - A task that writes a local or shared mount starts only when no other task of its slot can be running, nor one of a
//     service that passes the volume on.
//
// A slot that these rules keep from starting a task is unplaced, and waits for one worker. Each start of a stateful
// task passes through placeRestrictedSlot or endHold, or else checks the affinity itself.

// isExclusive reports whether a task of template may not run beside another task of its slot.
func isExclusive(st *store.Store, template *store.Template) bool {
	return st.ClassifyData(template).IsExclusive && !st.IsBelowLevel3()
}

// isPinned reports whether t cannot leave its worker without losing data.
func isPinned(st *store.Store, t *store.Task) bool {
	return st.UsesData(t) && st.IsSlotPinned(t.Template, t.Slot)
}

// findHighestSlot returns the highest slot number of s, or 0.
func findHighestSlot(s *store.Service) uint32 { return s.FindSlotBelow(math.MaxUint32) }

// placeRestrictedSlot gives a vacant slot a task or makes it unplaced, if its data restricts it. It reports whether it
// did.
func (c *replicaController) placeRestrictedSlot(s *store.Service, number uint32, next store.Slot) bool {
	if next.Reservation != nil {
		affinity := c.scheduler.FindVolumeAffinity(s.GetSlotRevision(&next), number)
		if w := affinity.Worker; !affinity.IsSuspended && (w == nil || w.Index != next.Reservation.GetWorkerIndex()) {
			// An update has dropped the volumes, or they have moved. The caller visits the slot again.
			c.store.DropReservation(s, number)
			c.store.Queues.Enqueue(s)
			return true
		}
	}
	if c.volumes.prepareSlot(s, s.GetSlotRevision(&next), number, next) {
		return true
	}
	affinity := c.scheduler.FindAffinity(s.GetSlotRevision(&next), number)
	if !affinity.IsRestricted {
		return false
	}
	if w := c.findRestrictedWorker(s, number, &next); w != nil {
		c.tasks.startTask(s, number, next, w.Index)
		return true
	}
	next.Phase, next.Cause = store.PhaseUnplaced, store.DeferCause(next.Cause)
	next.AwaitedWorker, next.Reservation = affinity.GetAwaitedWorker(), cmp.Or(next.Reservation, c.rules.planReservation(s, number, next))
	c.tasks.rules.chargeVolumeCheck(s.GetSlotRevision(&next).Template, number)
	c.store.WriteSlot(s, number, &next)
	if next.Exempt && s.Rollout.WaitsFor(&next) {
		c.store.Queues.Enqueue(s)
	}
	return true
}

// placeRestrictedSlots is placeRestrictedSlot for all vacant slots of r, when another one fits on no worker.
func (c currentReplicaRules) placeRestrictedSlots(s *store.Service, r *store.ParsedRevision) {
	if !c.store.ClassifyData(r.Template).IsStateful() {
		return
	}
	for number := range iterateVacantSlots(s, r) {
		// A turn ends only after progress, because the next one starts at the first vacant slot again.
		if c.placeRestrictedSlot(s, number, *s.GetSlot(number)) && !c.work.hasBudget() {
			return
		}
	}
}

// iterateVacantSlots yields the numbers of the vacant slots of r. The caller may write slots meanwhile.
func iterateVacantSlots(s *store.Service, r *store.ParsedRevision) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		end := store.MakePhaseKey(store.PhaseVacant + 1)
		for key, found := s.UnsteadySlots.Seek(store.MakePhaseKey(store.PhaseVacant)); found && key < end; key, found = s.UnsteadySlots.Seek(key + 1) {
			if number := store.GetSlotNumber(key); s.GetSlotRevision(s.GetSlot(number)) == r && !yield(number) {
				return
			}
		}
	}
}

// findRestrictedWorker returns the one worker that the data of a slot permits, if that worker takes the slot's next
// task.
func (c *replicaController) findRestrictedWorker(s *store.Service, number uint32, sl *store.Slot) *store.Worker {
	r := s.GetSlotRevision(sl)
	affinity := c.scheduler.FindAffinity(r, number)
	w := affinity.Worker
	if w == nil || !affinity.Permits(w) {
		return nil
	}
	if c.scheduler.AcceptsInSlot(w, r, number) || c.rollouts.findWorkerToHoldOn(s, sl.PredecessorID, r) == w {
		return w
	}
	return nil
}

// wakeRestrictedSlots makes the unplaced slots vacant that need not wait for the worker with index any longer.
func (c *replicaController) wakeRestrictedSlots(index uint32) {
	for _, waiter := range c.store.Volumes.ListWaiters(index) {
		if c.reserveWakeupCheck(c.store.Services.Get(waiter.ServiceIndex), waiter.Number) {
			c.wakeRestrictedSlot(waiter, index)
		}
	}
}

func (c *replicaController) wakeRestrictedSlot(waiter store.SlotReference, index uint32) {
	s := c.store.Services.Get(waiter.ServiceIndex)
	sl := s.GetSlot(waiter.Number)
	affinity := c.scheduler.FindAffinity(s.GetSlotRevision(sl), waiter.Number)
	awaitsWorker := affinity.IsRestricted && affinity.GetAwaitedWorker() == index
	canPrepare := c.volumes.canPrepareSlot(s, s.GetSlotRevision(sl), waiter.Number)
	if canPrepare || !awaitsWorker || c.findRestrictedWorker(s, waiter.Number, sl) != nil || c.rules.planReservation(s, waiter.Number, *sl) != nil {
		s = c.store.EditService(waiter.ServiceIndex)
		c.store.WriteSlot(s, waiter.Number, sl.Vacate(sl.Cause))
		c.store.Queues.Enqueue(s)
	}
}

// retryUnplacedSlots has the unplaced slots of s checked again, because their revisions may have changed. That scan has a budget.
func (c currentRevisionRules) retryUnplacedSlots(s *store.Service) {
	c.store.Block.HasAffinityChange = c.store.Block.HasAffinityChange || s.PhaseCounts[store.PhaseUnplaced] > 0
}

// MoveTask restarts a slot that has local volumes on another worker, with the volumes that it finds or creates there.
func (o *Orchestrator) MoveTask(commandID certificate.Hash, operation *api.MoveTask) error {
	return o.volumes.moveTask(commandID, operation, MoveAuthority{})
}

// MoveTaskAs is MoveTask for a signer with authority.
func (o *Orchestrator) MoveTaskAs(commandID certificate.Hash, operation *api.MoveTask, authority MoveAuthority) error {
	return o.volumes.moveTask(commandID, operation, authority)
}

// MoveTaskAndAdoptVolumes is MoveTask for an administrator, whose task may use volumes that no worker has created.
func (o *Orchestrator) MoveTaskAndAdoptVolumes(commandID certificate.Hash, operation *api.MoveTask) error {
	return o.volumes.moveTask(commandID, operation, MoveAuthority{MayAdopt: true})
}
