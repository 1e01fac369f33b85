package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// RaiseFeatureLevel activates level for the rest of the block and all later ones. It runs between BeginBlock and
// EndBlock.
func (o *Orchestrator) RaiseFeatureLevel(level uint32) {
	// The new level may select other volume rules.
	defer o.connectControllers()
	defer o.store.MigrateLevel4Reservations()
	defer o.store.MigrateLevel5Runs()
	if level >= 6 && o.store.FeatureLevel == 5 {
		defer o.store.MigrateLevel5Deletions()
		defer o.store.DiscardOverwrittenCopies()
	}
	if level >= 5 && o.store.IsBelowLevel5() {
		// The migration to level 5 starts from the records of level 4.
		o.RaiseFeatureLevel(4)
		// The keys of the wait groups change.
		o.store.UnblockServices()
		defer o.beginMigration()
	}
	reachesLevel2, reachesLevel3 := o.store.IsLevel1() && level >= 2, o.store.IsBelowLevel3() && level >= 3
	if level >= 4 && o.store.IsBelowLevel4() {
		// The migration to level 4 starts from the records of level 3.
		o.RaiseFeatureLevel(3)
		// The keys of the wait groups change.
		o.store.UnblockServices()
		o.setFeatureLevel(level)
		o.store.RepublishDirectory()
		o.migrateLevel3Volumes()
		if reachesLevel2 {
			o.restoreLevel1Completions()
		}
		return
	}
	if reachesLevel3 {
		o.store.UnblockServices()
	}
	o.setFeatureLevel(level)
	if reachesLevel2 {
		o.migrateLevel1()
	}
	if reachesLevel3 {
		o.store.MigrateLevel2Directory()
		o.migrateLevel2()
		o.resumeLevel2Removals()
	}
}

// setFeatureLevel precedes the migration to level, which already runs under the rules of that level.
func (o *Orchestrator) setFeatureLevel(level uint32) {
	o.store.FeatureLevel = level
	o.selectRules()
}

// resumeLevel2Removals cancels the rollouts that feature level 2 started in removed services, and resets the replica
// counts that their rollbacks restored.
func (o *Orchestrator) resumeLevel2Removals() {
	var indexes []uint32
	for index, s := range o.store.Services.Ascend(0) {
		if s.Removed && (s.Rollout.IsActive() || s.Replicas > 0) {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		s := o.store.EditService(index)
		o.revisions.setReplicas(s, 0, store.DeferCause(s.Rollout.Cause))
		s.Rollout = store.Rollout{Number: s.Rollout.Number + 1}
		o.store.UpdateFootprint(s, false)
		o.store.Queues.Enqueue(s)
	}
}

// migrateLevel2 pins each slot to the worker that has its data, which feature level 2 did not record.
func (o *Orchestrator) migrateLevel2() {
	for _, index := range o.store.ServicesByName.All() {
		s := o.store.Services.Get(index)
		isStateful := func(r *store.ParsedRevision) bool { return r.Template.Data.IsStateful() }
		if s.IsGlobal() || !slices.ContainsFunc(slices.Collect(s.Config.ListSlotRevisions()), isStateful) {
			continue
		}
		s = o.store.EditService(index)
		for slotIndex, sl := s.Slots.Seek(0); sl != nil; slotIndex, sl = s.Slots.Seek(slotIndex + 1) {
			o.migrateLevel2Slot(s, slotIndex+1, sl)
		}
		o.migrateLevel2RemovedSlots(s)
		o.store.Queues.Enqueue(s)
	}
}

// migrateLevel2RemovedSlots pins the slots that a scale-down has removed to the workers of their last tasks. It omits those
// below a slot that exists: a new service of the same name would take them first, in place of that slot.
func (o *Orchestrator) migrateLevel2RemovedSlots(s *store.Service) {
	highestSlot := findHighestSlot(s)
	// Later calls replace the locations of earlier ones, so the tasks come in the order of their IDs.
	tasks := s.Stopped.List()
	for _, exit := range s.Exits {
		if exit.GetExitCode() >= 0 {
			tasks = append(tasks, store.StoppedTask{ID: exit.GetId(), Slot: exit.GetSlot()})
		}
	}
	for t := range o.store.ListServiceVolumeUsers(s.GetName()) {
		if t.Started {
			tasks = append(tasks, store.StoppedTask{ID: t.ID, Slot: t.Slot})
		}
	}
	slices.SortStableFunc(tasks, func(left, right store.StoppedTask) int { return cmp.Compare(left.ID, right.ID) })
	for _, task := range tasks {
		if w := o.store.GetWorkerOf(task.ID); w != nil && task.Slot > highestSlot {
			o.store.SetVolumeLocations(s.Config.Template, task.Slot, w)
		}
	}
}

// RestoreLevel2Locations completes migrateLevel2RemovedSlots for the tasks that Service.Stopped no longer holds. It runs at level 3, within
// a raise from level 2 to 4. Of events, which are in ascending order, it uses only the last scale-down of each service: a scale-up takes
// the lowest located slots, and those of an earlier one may be outdated.
func (o *Orchestrator) RestoreLevel2Locations(events []*api.Event) {
	lastCommandIDs, revisionsBeforeMounts := map[uint64]string{}, map[uint64][]uint64{}
	for _, event := range slices.Backward(events) {
		s, number := o.store.LookUpService(event.GetTarget()), event.GetTask().GetSlot()
		if s == nil || s.IsGlobal() || !s.Config.Template.Data.IsPinned() || s.Stopped.Len() < store.MaxStoppedTasks ||
			event.GetTimeMs() < s.CreatedAtMs || event.GetTask().GetReason() != api.EndReason_END_REASON_SCALED_DOWN {
			continue
		}
		if _, found := lastCommandIDs[s.ID]; !found {
			lastCommandIDs[s.ID], revisionsBeforeMounts[s.ID] = string(event.GetCommandId()), s.Config.ListRevisionsBeforeMounts()
		}
		if lastCommandIDs[s.ID] != string(event.GetCommandId()) || event.GetTask().GetStartedAtMs() == 0 || number <= findHighestSlot(s) ||
			slices.Contains(revisionsBeforeMounts[s.ID], event.GetTask().GetRevision()) ||
			o.store.Volumes.FindLocation(s.GetName(), number, s.Config.Template.Data.LocalVolumes[0]) != nil {
			continue
		}
		if w, err := o.store.FindWorkerByName(event.GetWorkers()[0]); err == nil {
			o.store.SetVolumeLocations(s.Config.Template, number, w)
		}
	}
}

func (o *Orchestrator) migrateLevel2Slot(s *store.Service, number uint32, sl *store.Slot) {
	t, predecessor := o.store.FindTask(sl.TaskID), o.store.FindTask(sl.PredecessorID)
	if o.store.UsesData(predecessor) && !predecessor.IsStopping() && (t == nil || !t.Held) {
		// The predecessor has the data, and its replacement has never been ready. The move or update starts again.
		cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP,
			Worker: o.store.GetWorkerOf(predecessor.ID).Spec.GetName()}
		if t != nil {
			o.tasks.stopTask(t.ID, cause, reasonCanceled)
		}
		o.store.WriteSlot(s, number, o.tasks.reinstate(sl))
		if o.tasks.isOutdated(s, predecessor.ID) {
			o.revisions.rules.revisitSlot(s, number, cause)
		}
		o.tasks.discardData(o.store.FindTask(sl.TaskID))
		t = predecessor
	}
	for _, user := range [...]*store.Task{t, predecessor} {
		if !o.store.UsesData(user) {
			continue
		}
		if user.Started {
			o.tasks.recordVolumes(user)
		}
		w := o.store.EditWorker(store.GetWorkerIndex(user.ID))
		if next := w.WorkerStatus; next.ReconcileCause == nil {
			next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.Spec.GetName()}
			o.store.SetWorkerStatus(w, next)
		}
	}
	// An earlier task that is still stopping, such as an evicted one, must not take the location back.
	for _, user := range slices.Collect(o.store.ListVolumeUsers(s.GetName(), number)) {
		if t != nil && user.IsStopping() && store.GetWorkerIndex(user.ID) != store.GetWorkerIndex(t.ID) && t.Started {
			o.tasks.discardData(user)
		}
	}
	if t == nil && predecessor == nil {
		if w, err := o.store.FindWorkerByName(o.store.LocateNewestTask(sl).Worker); err == nil {
			o.store.SetVolumeLocations(s.GetSlotRevision(sl).Template, number, w)
		}
	}
}
