package orchestrator

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// Two rules protect data, and scheduler.Affinity states both for one slot:
//
//   - A slot that has used a local volume gets tasks only on the worker that has it.
//   - A task that writes a local or shared mount starts only when no other task of its slot can be running, nor one of a
//     service that passes the volume on. docs/internals/volume-claims.md has the details.
//
// A slot that these rules keep from starting a task is unplaced, and waits for one worker. Each start of a stateful
// task passes through placeRestrictedSlot or endHold, or else checks the affinity itself.

// isExclusive reports whether a task of template may not run beside another task of its slot.
func isExclusive(st *store.Store, template *store.Template) bool {
	return template.Data.IsExclusive && !st.IsBelowLevel3()
}

// isPinned reports whether t cannot leave its worker without losing data.
func isPinned(st *store.Store, t *store.Task) bool {
	return st.UsesData(t) && st.IsSlotPinned(t.Template, t.Slot)
}

// hasPinnedSlots reports whether the slots of s are told apart by their volumes: local ones, or a shared one for each slot or worker.
func hasPinnedSlots(st *store.Store, s *store.Service) bool {
	if st.IsBelowLevel3() || s.IsGlobal() {
		return false
	}
	for r := range s.Config.ListSlotRevisions() {
		differsBySlot := func(mount store.VolumeMount) bool {
			return mount.IsPerSlot || (mount.PinsByWorkerName() && !r.Spec.GetJob())
		}
		if r.Template.Data.IsPinned() || (!st.IsBelowLevel4() && slices.ContainsFunc(r.Template.Data.Mounts, differsBySlot)) {
			return true
		}
	}
	return false
}

// findHighestSlot returns the highest slot number of s, or 0.
func findHighestSlot(s *store.Service) uint32 { return s.FindSlotBelow(math.MaxUint32) }

// selectNewSlot returns the number of the next slot that s adds. A service with local volumes adds and removes slots at
// the high end, so that the replicas that stay in a scale-down are the oldest, and a scale-up returns to the same
// volumes.
func (c *replicaController) selectNewSlot(s *store.Service) uint32 {
	// A service that has dropped its mounts for a while keeps the number of its first slot.
	if hasPinnedSlots(c.store, s) || (s.Slots.Len() == 0 && c.store.CountClaims() > 0) {
		next := findHighestSlot(s) + 1
		located := c.store.Volumes.SeekLocatedSlot(s.GetName(), next)
		if !c.store.IsBelowLevel4() {
			located = c.store.SeekClaimedSlot(c.findNumberingRevision(s), next)
		}
		if next = cmp.Or(located, next); next < 1<<store.SlotNumberBits {
			return next
		}
	}
	return s.Slots.FindFreeIndex() + 1
}

// findNumberingRevision returns the revision whose volumes select the number of a new slot of s. For a first slot without
// volumes that is the newest revision with further mounts, which a rollback may restore.
func (c *replicaController) findNumberingRevision(s *store.Service) *store.ParsedRevision {
	r := s.GetNewSlotRevision(c.store)
	if s.Slots.Len() > 0 || len(r.Template.Data.Mounts) > 0 {
		return r
	}
	for _, revision := range slices.Backward(s.Config.Revisions) {
		if len(revision.GetSpec().GetTask().GetContainer().GetMounts()) > len(r.Template.Spec.GetContainer().GetMounts()) {
			return store.ParseRevision(s.ID, revision)
		}
	}
	return r
}

// placeRestrictedSlot gives a vacant slot a task or makes it unplaced, if its data restricts it. It reports whether it
// did.
func (c *replicaController) placeRestrictedSlot(s *store.Service, number uint32, next store.Slot) bool {
	if next.Reservation != nil {
		if w := c.scheduler.FindVolumeAffinity(s.GetSlotRevision(&next), number).Worker; w == nil || w.Index != next.Reservation.GetWorkerIndex() {
			// An update has dropped the volumes. The caller visits the slot again.
			c.store.DropReservation(s, number)
			c.store.Queues.Enqueue(s)
			return true
		}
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
	next.AwaitedWorker, next.Reservation = affinity.GetAwaitedWorker(), cmp.Or(next.Reservation, c.planReservation(s, number, &next))
	c.tasks.chargeVolumeCheck(s.GetSlotRevision(&next).Template, number)
	c.store.WriteSlot(s, number, &next)
	if next.Exempt && s.Rollout.WaitsFor(&next) {
		c.store.Queues.Enqueue(s)
	}
	return true
}

// placeRestrictedSlots is placeRestrictedSlot for all vacant slots of r, when another one fits on no worker.
func (c *replicaController) placeRestrictedSlots(s *store.Service, r *store.ParsedRevision) {
	if !r.Template.Data.IsStateful() || c.store.IsBelowLevel3() {
		return
	}
	for key := store.MakePhaseKey(store.PhaseVacant); ; key++ {
		var found bool
		key, found = s.UnsteadySlots.Seek(key)
		if !found || key >= store.MakePhaseKey(store.PhaseVacant+1) {
			return
		}
		if number := store.GetSlotNumber(key); s.GetSlotRevision(s.GetSlot(number)) == r {
			// A turn ends only after progress, because the next one starts at the first vacant slot again.
			if c.placeRestrictedSlot(s, number, *s.GetSlot(number)) && !c.work.hasBudget() && !c.store.IsBelowLevel4() {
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
	if !awaitsWorker || c.findRestrictedWorker(s, waiter.Number, sl) != nil || c.planReservation(s, waiter.Number, sl) != nil {
		s = c.store.EditService(waiter.ServiceIndex)
		c.store.WriteSlot(s, waiter.Number, sl.Vacate(sl.Cause))
		c.store.Queues.Enqueue(s)
	}
}

// wakeAllRestrictedSlots is wakeRestrictedSlots for every awaited worker, if Block.HasAffinityChange is set. A slot is
// indexed by one worker, but its affinity also depends on other workers, on other services and on the locations.
func (c *replicaController) wakeAllRestrictedSlots() {
	if !c.store.IsBelowLevel4() {
		c.scanWaiters()
		return
	}
	if !c.store.Block.HasAffinityChange {
		return
	}
	c.store.Block.HasAffinityChange = false
	for _, index := range c.store.Volumes.ListAwaitedWorkers() {
		c.wakeRestrictedSlots(index)
	}
}

// retryUnplacedSlots makes the unplaced slots of a replicated service vacant, because their revisions may have changed.
func retryUnplacedSlots(st *store.Store, s *store.Service) {
	for !s.IsGlobal() && s.PhaseCounts[store.PhaseUnplaced] > 0 {
		number, sl := s.FindFirstSlot(store.PhaseUnplaced)
		st.WriteSlot(s, number, sl.Vacate(sl.Cause))
		st.Queues.Enqueue(s)
	}
}

// recordVolumes records where t, which may have run, has used its volumes. Local ones pin its slot to that worker.
func (c *taskController) recordVolumes(t *store.Task) {
	if !c.store.IsBelowLevel4() && !t.DataDiscarded {
		c.confirmClaims(t)
	}
	if c.store.UsesData(t) && !t.DataDiscarded {
		c.store.SetVolumeLocations(t.Template, t.Slot, c.store.GetWorkerOf(t.ID))
	}
}

// discardData keeps the stopping task t, which may be nil, from pinning its slot.
func (c *taskController) discardData(t *store.Task) {
	if t != nil {
		next := *t
		next.DataDiscarded = true
		c.store.WriteTask(t, &next)
	}
}

// delaySuccessor keeps the slot of t, whose worker is being removed while it is up, from starting a task until that
// worker has had the time to stop t. No status update can confirm the stop, because the worker's key is revoked.
func (c *taskController) delaySuccessor(t *store.Task, cause *api.Cause) {
	s := c.store.EditServiceOf(t)
	sl := s.GetSlot(t.Slot)
	if sl == nil || sl.Phase == store.PhaseFinished || sl.PredecessorID != 0 {
		return
	}
	c.stopTask(sl.TaskID, cause, reasonCanceled)
	restart := &store.RestartState{DueClockMs: c.store.ClockMs + spec.GetMaxStopMs(t.Template.Spec) + removalMarginMs}
	c.store.WriteSlot(s, t.Slot,
		&store.Slot{Phase: store.PhaseDelayed, Cause: store.DeferCause(cause), Restart: restart, Revision: sl.Revision})
	c.store.Queues.Enqueue(s)
}

// MoveTask restarts a slot that has local volumes on another worker, with the volumes that it finds or creates there.
func (o *Orchestrator) MoveTask(commandID certificate.Hash, operation *api.MoveTask) error {
	return o.moveTask(commandID, operation, false)
}

// MoveTaskAndAdoptVolumes is MoveTask for an administrator, whose task may use volumes that no worker has created.
func (o *Orchestrator) MoveTaskAndAdoptVolumes(commandID certificate.Hash, operation *api.MoveTask) error {
	return o.moveTask(commandID, operation, true)
}

func (o *Orchestrator) moveTask(commandID certificate.Hash, operation *api.MoveTask, adoptsVolumes bool) error {
	s, err := o.findReplicatedService(operation.GetService(), "moved")
	if err != nil {
		return err
	}
	number := operation.GetSlot()
	if number == 0 || s.GetSlot(number) == nil {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q has no slot %d", s.GetName(), number)
	}
	r := s.GetSlotRevision(s.GetSlot(number))
	if err := o.checkMovable(r, number); err != nil {
		return err
	}
	target, err := o.selectMoveTarget(s, r, number, operation.GetWorker())
	if err != nil {
		return err
	}

	cause := o.acceptCommand(commandID)
	s = o.store.EditService(s.GetIndex())
	sl := s.GetSlot(number)
	o.tasks.stopTask(sl.TaskID, cause, api.EndReason_END_REASON_MOVED)
	o.tasks.stopTask(sl.PredecessorID, cause, api.EndReason_END_REASON_MOVED)
	next := store.Slot{Revision: sl.Revision, Rollout: sl.Rollout}.Vacate(cause)
	if sl.Phase == store.PhaseFinished {
		next.Phase, next.Restart = sl.Phase, sl.Restart
	}
	o.store.WriteSlot(s, number, next)
	for _, t := range slices.Collect(o.store.ListVolumeUsers(s.GetName(), number)) {
		if o.store.IsBelowLevel4() {
			o.tasks.recordVolumes(t)
		}
		o.tasks.discardData(t)
	}
	if !o.store.IsBelowLevel4() {
		o.moveClaims(s, number, target, adoptsVolumes)
	}
	for other := range s.Config.ListSlotRevisions() {
		o.store.SetVolumeLocations(other.Template, number, target)
	}
	o.work.scheduleService(s, cause)
	return nil
}

// checkMovable rejects the move of a slot that has no local data to give up, or whose task may go on writing shared
// data.
func (o *Orchestrator) checkMovable(r *store.ParsedRevision, number uint32) error {
	name := r.Template.ServiceName
	for t := range o.store.ListVolumeUsers(name, number) {
		if w := o.store.GetWorkerOf(t.ID); w.Down && t.Template.Data.WritesShared {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"task %d may still write a shared volume on worker %q, which is down; if that machine is off, remove it",
				t.ID, w.Spec.GetName())
		}
	}
	if !r.Template.Data.IsPinned() {
		if claim, volumeName := o.store.FindPerWorkerClaim(r.Template, number); claim != nil {
			return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the network volume %s of service %q is named after its worker; "+
				"give the mount the scope shared to let a drain move its tasks, or local to move one slot", volumeName, name)
		}
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
			"service %q has no local volume; a drain or a rebalance moves its tasks", name)
	}
	return nil
}

// selectMoveTarget returns the worker with workerName or, if that is empty, the best one other than the slot's own.
func (o *Orchestrator) selectMoveTarget(s *store.Service, r *store.ParsedRevision, number uint32,
	workerName string) (*store.Worker, error) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	var excluded []uint32
	if own := o.scheduler.FindVolumeAffinity(r, number).Worker; own != nil {
		excluded = append(excluded, own.Index)
	}
	if workerName == "" {
		index, found := o.scheduler.NewTargetSelector(s, r).Exclude(excluded).Peek()
		if !found {
			return nil, rejection.New(conflict, "no other worker can run slot %d of service %q", number, s.GetName())
		}
		return o.store.Workers.Get(index), nil
	}
	w, err := o.store.FindWorkerByName(workerName)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(excluded, w.Index) && o.awaitsVolume(s, number):
		// The operator accepts the volume as it is there now: empty, or filled by hand.
	case slices.Contains(excluded, w.Index):
		return nil, rejection.New(conflict, "the volumes of slot %d of service %q are already on worker %q", number,
			s.GetName(), workerName)
	case !w.IsSchedulable() || !r.Placement.Admits(w.Terms) || !o.scheduler.HasRoom(w, r, number):
		return nil, rejection.New(conflict, "worker %q %s", workerName, o.scheduler.ExplainRefusal(w, r, number))
	}
	return w, nil
}

// awaitsVolume reports whether a move of the slot with number to its own worker can help: no task of it has started, as after
// the loss of a volume.
func (o *Orchestrator) awaitsVolume(s *store.Service, number uint32) bool {
	t := o.store.FindTask(s.GetSlot(number).TaskID)
	return !o.store.IsBelowLevel4() && (t == nil || !t.Started)
}
