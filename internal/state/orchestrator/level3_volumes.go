package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// migrateLevel3Volumes makes the claims of feature level 4. Level 3 has locations for only some of them: it omits global
// services, shared volumes, mounts after the eighth and tasks whose start is not confirmed.
func (o *Orchestrator) migrateLevel3Volumes() {
	o.store.MigrateLevel3Locations()
	var tasks []*store.Task
	for _, w := range o.store.Workers.Ascend(0) {
		tasks = slices.AppendSeq(tasks, w.Tasks.All())
	}
	// An assigned task precedes the stopping ones of its slot.
	slices.SortStableFunc(tasks, func(left, right *store.Task) int {
		return store.CountIf(left.IsStopping()) - store.CountIf(right.IsStopping())
	})
	for _, t := range tasks {
		if !t.Held && !t.DataDiscarded {
			o.addMissingClaims(t.Template, t.Slot, o.store.GetWorkerOf(t.ID))
		}
		if t.Started {
			o.tasks.recordVolumes(t)
		}
		if t.IsStopping() || !t.IsReady() {
			next := *t
			next.UpdatedClockMs = o.store.ClockMs
			o.store.WriteTask(t, &next)
		}
	}
	for _, s := range o.store.Services.Ascend(0) {
		for index, sl := s.Slots.Seek(0); sl != nil && s.HasVolumes(); index, sl = s.Slots.Seek(index + 1) {
			if sl.TaskID == 0 && sl.PredecessorID == 0 {
				o.migrateLevel3EmptySlot(s, index+1, sl)
			}
		}
		if s.IsGlobal() && !s.Removed && s.Config.Template.Data.IsPinned() {
			o.migrateLevel3AbsentSlots(s)
		}
	}
	o.store.MigrateLevel3Takeovers()
	o.store.Block.HasAffinityChange = true
}

// migrateLevel3AbsentSlots claims the volumes of a global service on the admitted workers that have no slot of it. A drain or an
// eviction may have deleted one, and level 3 has no record of that.
func (o *Orchestrator) migrateLevel3AbsentSlots(s *store.Service) {
	for index, w := range o.store.Workers.Ascend(0) {
		if w.Spec != nil && s.GetSlot(index+1) == nil && s.Config.Placement.Admits(w.Terms) {
			o.addMissingClaims(s.Config.Template, index+1, w)
		}
	}
}

// addMissingClaims claims on w each volume of template on which the slot with number has no claim.
func (o *Orchestrator) addMissingClaims(template *store.Template, number uint32, w *store.Worker) {
	s := o.store.FindService(template.ServiceID)
	for index := range template.Data.Mounts {
		mount := &template.Data.Mounts[index]
		previous := o.store.FindClaim(mount.GetID(number), template.GetOwner(), number)
		// Level 3 lets a new service leave the location of its name on a removed worker.
		if previous == nil || (previous.ServiceId < s.ID && (previous.IsOn(w) || o.store.FindClaimedWorker(previous) == nil)) {
			next := o.store.DraftClaim(template, number, mount, w)
			next.IsJob, next.IsReleased = s.Config.Spec.GetJob(), s.GetSlot(number) == nil
			o.store.WriteClaim(next)
		}
	}
}

// migrateLevel3EmptySlot claims the volumes of a slot between two tasks, and keeps its delay after a forced removal.
func (o *Orchestrator) migrateLevel3EmptySlot(s *store.Service, number uint32, sl *store.Slot) {
	template := s.GetSlotRevision(sl).Template
	lastWorker := o.store.LocateNewestTask(sl).Worker
	hasClaims := len(o.store.ListSlotClaims(template.GetOwner(), number)) > 0
	if w, err := o.store.FindWorkerByName(lastWorker); err == nil && (s.IsGlobal() || hasClaims) {
		if affinity := o.scheduler.FindVolumeAffinity(s.GetSlotRevision(sl), number); affinity.Permits(w) {
			o.addMissingClaims(template, number, w)
		}
	}
	// The claim on a shared volume keeps the slot's number, and needs only the name of a worker, which may have been removed.
	last := store.NewDetachedWorker(store.WorkerStatus{Spec: &api.WorkerSpec{Name: lastWorker}})
	for index := range template.Data.Mounts {
		mount := &template.Data.Mounts[index]
		if !mount.IsShared || lastWorker == "" {
			continue
		}
		if o.store.FindClaim(mount.GetID(number), template.GetOwner(), number) == nil {
			o.store.WriteClaim(o.store.DraftClaim(template, number, mount, last))
		}
		// Only delaySuccessor delays a slot that has had no exit.
		if sl.Phase == store.PhaseDelayed && sl.Restart.ConsecutiveExits == 0 {
			o.store.FenceVolume(template, number, mount, last, sl.Restart.DueClockMs)
		}
	}
}
