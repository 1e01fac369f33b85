package orchestrator

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// level4Rules is the volumeRules of feature levels 1 to 4, which never change. docs/internals/volume-claims.md describes them.
type level4Rules struct{ *Orchestrator }

func (o level4Rules) checkDeploy(existing *store.Service, next *api.ServiceSpec, _ uint32, operation *api.DeployService) error {
	if o.store.IsBelowLevel4() {
		return nil
	}
	var previous *api.ServiceSpec
	if existing != nil {
		previous = existing.Config.Spec
	}
	isEdit := operation.GetExpectedVersion() != 0 || operation.GetExpectedRevision() != 0
	return rejection.WrapInvalid(spec.CheckVolumeChanges(previous, next, isEdit))
}

func (level4Rules) checkScale(*store.Service, uint32) error { return nil }

func (o level4Rules) measureRollback(s *store.Service, target *api.ServiceSpec) int {
	return o.store.MeasureTransferCheck(s, target)
}

func (o level4Rules) checkRollback(s *store.Service, target *api.ServiceSpec, isAutomatic bool) error {
	err := o.store.CheckVolumeTransfers(s, target)
	if err != nil && !isAutomatic {
		return errors.New(err.Error() + "; remove that service or its mount first")
	}
	return err
}

func (o level4Rules) recordCreation(s *store.Service, cause *api.Cause) {
	if s.HasVolumes() && !o.store.IsBelowLevel4() {
		s.CreationCommandID, s.PredecessorServiceID = cause.GetCommandId(), o.store.FindPredecessorService(s.Config.Template)
	}
}

func (level4Rules) recordDesiredState(*store.Service, *api.Cause) {}

func (o level4Rules) recordRemoval(s *store.Service) { o.store.RecordServiceRemoval(s) }

func (level4Rules) recordAutomaticRollback(*store.Service, *store.ParsedRevision, uint32) {}

func (level4Rules) admitChanges(*store.Store, []ServiceChange, spec.Scope) error { return nil }

func (level4Rules) reconcileWorker(*store.Worker) {}

func (level4Rules) recordStoreStatus(*store.Worker) {}

func (level4Rules) prepareSlot(*store.Service, *store.ParsedRevision, uint32, store.Slot) bool {
	return false
}

func (level4Rules) canPrepareSlot(*store.Service, *store.ParsedRevision, uint32) bool { return false }

func (o level4Rules) addSlotWithFollowers(s *store.Service, r *store.ParsedRevision) (hasSearched, isAdded bool) {
	followers := o.replicas.listFollowers(s, r)
	return len(followers) > 0, len(followers) > 0 && o.replicas.addSlotWithFollowers(s, r, followers)
}

func (o level4Rules) orderForeground(services []foregroundService) []foregroundService {
	return o.orderByVolumeConstraints(services)
}

func (o level4Rules) finishTurn(s *store.Service) { o.rollouts.breakRolloutDeadlock(s) }

func (o level4Rules) endsDeadlock(s *store.Service, taskID uint64) bool {
	return o.rollouts.endsDeadlock(s, taskID)
}

func (o level4Rules) getWakeTime(s *store.Service) int64 {
	if mayAwaitVolume(s) && !o.store.IsBelowLevel4() {
		return o.store.ClockMs + deadlockCheckIntervalMs
	}
	return 0
}

func (level4Rules) hasWork() bool { return false }

func (o level4Rules) prepareTask(t *store.Task, _ *store.ParsedRevision) { o.tasks.setVolumeMasks(t) }

func (o level4Rules) recordRelease(s *store.Service, t *store.Task) { o.tasks.claimVolumes(s, t) }

func (o level4Rules) recordRun(t *store.Task) { o.tasks.recordVolumes(t) }

func (o level4Rules) recordExit(t *store.Task) { o.tasks.withdrawClaims(t) }

func (o level4Rules) removeWorkerTasks(w *store.Worker, isForced bool, cause *api.Cause) {
	if !isForced {
		// The operator's statement also covers an earlier worker with this name.
		o.scheduleFenceExpiry(o.store.ListIndefiniteFences(w.Spec.GetName()))
	}
	var writers []*store.Task
	for _, t := range w.Tasks.Collect() {
		switch {
		case o.store.IsBelowLevel4():
			// The task may have run without a confirmed start.
			o.tasks.recordVolumes(t)
		case !w.Down:
			o.tasks.fenceVolumes(t)
			o.tasks.fenceVolumesIndefinitely(t)
		case isForced:
			o.tasks.fenceVolumesIndefinitely(t)
		}
		o.tasks.deleteTaskOfRemovedWorker(t, cause)
		if o.store.IsBelowLevel4() && !w.Down && o.store.UsesData(t) && t.Template.Data.WritesShared {
			writers = append(writers, t)
		}
	}
	for _, t := range writers {
		o.tasks.delaySuccessor(t, cause)
	}
}

func (o level4Rules) confirmWorkerStop(workerKey []byte) {
	o.scheduleFenceExpiry(o.store.ListIndefiniteFencesByKey(workerKey))
}

func (o level4Rules) beginRestore() {
	if !o.store.IsBelowLevel4() {
		o.retainProvisionalClaims()
		o.stopUnstartedWriters()
	}
}

// hasNumberedSlots reports whether the slots of s are told apart by their volumes: local ones, or a shared one for each slot or worker.
func (o level4Rules) hasNumberedSlots(s *store.Service) bool {
	st := o.store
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

// selectNewSlot returns the number of the next slot that s adds. A service with local volumes adds and removes slots at
// the high end, so that the replicas that stay in a scale-down are the oldest, and a scale-up returns to the same
// volumes.
func (o level4Rules) selectNewSlot(s *store.Service) uint32 {
	// A service that has dropped its mounts for a while keeps the number of its first slot.
	if o.hasNumberedSlots(s) || (s.Slots.Len() == 0 && o.store.CountClaims() > 0) {
		next := findHighestSlot(s) + 1
		located := o.store.Volumes.SeekLocatedSlot(s.GetName(), next)
		if !o.store.IsBelowLevel4() {
			located = o.store.SeekClaimedSlot(o.findNumberingRevision(s), next)
		}
		if next = cmp.Or(located, next); next < 1<<store.SlotNumberBits {
			return next
		}
	}
	return s.Slots.FindFreeIndex() + 1
}

// findNumberingRevision returns the revision whose volumes select the number of a new slot of s. For a first slot without
// volumes that is the newest revision with further mounts, which a rollback may restore.
func (o level4Rules) findNumberingRevision(s *store.Service) *store.ParsedRevision {
	r := s.GetNewSlotRevision(o.store)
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
	restart := &store.RestartState{DueClockMs: c.store.ClockMs + c.store.GetMaxStopMs(t.Template.Spec) + removalMarginMs}
	c.store.WriteSlot(s, t.Slot,
		&store.Slot{Phase: store.PhaseDelayed, Cause: store.DeferCause(cause), Restart: restart, Revision: sl.Revision})
	c.store.Queues.Enqueue(s)
}

// advance ends the waits of volumes whose time has come.
func (o level4Rules) advance() {
	if o.store.IsBelowLevel4() {
		return
	}
	o.store.ExpireFences()
	if endClockMs := o.store.Recovery.EndClockMs; o.work.previousClockMs < endClockMs && endClockMs <= o.store.ClockMs {
		o.store.Block.HasAffinityChange = true
	}
}

// retainProvisionalClaims keeps the claims of each task that had not started at the time of the backup from being withdrawn,
// because the old cluster may have run it. They stay unconfirmed, because the volumes may not exist.
func (o level4Rules) retainProvisionalClaims() {
	var unstarted []*store.Task
	for _, w := range o.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			if len(t.Template.Data.Mounts) > 0 && !t.Started && !t.IsStopping() {
				unstarted = append(unstarted, t)
			}
		}
	}
	for _, t := range unstarted {
		for _, claim := range o.tasks.listTaskClaims(t) {
			if claim.ProvisionalTaskId == t.ID {
				next := claim.Clone()
				next.ProvisionalTaskId = 0
				o.store.WriteClaim(next)
				o.tasks.relocateReaders(t, t.Template.Data.FindMount(claim.Volume, t.Slot))
			}
		}
	}
}

// stopUnstartedWriters makes the slots wait for the grace period whose task writes a shared volume, and had not started at the
// time of the backup. The old cluster may have replaced such a task, and its worker would start it beside the replacement.
func (o level4Rules) stopUnstartedWriters() {
	var writers []*store.Task
	for _, w := range o.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			if t.Template.Data.WritesShared && !t.Started && !t.Held && !t.IsStopping() {
				writers = append(writers, t)
			}
		}
	}
	for _, t := range writers {
		cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: o.store.GetWorkerOf(t.ID).Spec.GetName()}
		o.tasks.stopTaskImmediately(t, cause, reasonCanceled)
	}
}

// maxImmediateVolumeReads bounds each of Block.CheapCheckReadCount and Block.ExpensiveCheckReadCount, apart from the last check.
const maxImmediateVolumeReads = 4096

// reserveVolumeCheck reports whether the block may check the slot with number outside a turn of its service, and charges that check.
// Otherwise it requests a scan, which checks all unplaced slots.
// Cheap checks have their own budget, so that the services that share a volume with hundreds of others do not delay the rest.
func (o level4Rules) reserveVolumeCheck(template *store.Template, number uint32) bool {
	readCount := o.store.CountAdditionalOwners(template, number)
	if readCount == 0 || o.store.IsBelowLevel4() {
		return true
	}
	spentCount := &o.store.Block.CheapCheckReadCount
	if readCount > maxCheapVolumeReads {
		spentCount = &o.store.Block.ExpensiveCheckReadCount
	}
	if *spentCount >= maxImmediateVolumeReads {
		o.store.Volumes.Scan.IsRequested = true
		return false
	}
	*spentCount += readCount
	return true
}
