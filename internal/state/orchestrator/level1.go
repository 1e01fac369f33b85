package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// level1MaxVersion stands for the versions of the services that were removed at feature level 1, which kept no record.
const level1MaxVersion = 1_000_000_000

// migrateLevel1 adapts the records of feature level 1 to level 2.
func (o *Orchestrator) migrateLevel1() {
	o.store.Level1BusyBlocks = 0
	if o.store.ServiceSequence > uint64(o.store.ServicesByName.Len()) {
		o.store.RemovedServiceVersion = level1MaxVersion
	}
	for index := range o.store.WorkerSets.All.All() {
		if w := o.store.Workers.Get(index); w.Tasks.ContainsFunc(func(t *store.Task) bool { return t.Lost != w.Down }) {
			next := w.WorkerStatus
			next.ReconcileCause = cmp.Or(w.ReconcileCause, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.Spec.GetName()})
			o.store.SetWorkerStatus(o.store.EditWorker(index), next)
		}
	}
	for _, index := range o.store.ServicesByName.All() {
		if s := o.store.Services.Get(index); s.PhaseCounts[store.PhaseFinished] > 0 || s.Rollout.IsActive() || s.Rollout.IsPaused() {
			o.migrateLevel1Service(o.store.EditService(index))
		}
	}
}

// migrateLevel1Service derives what feature level 1 did not record: the revision of each slot during an unfinished
// rollout, and whether each finished task has failed.
func (o *Orchestrator) migrateLevel1Service(s *store.Service) {
	if r := &s.Rollout; r.IsActive() {
		r.Replicas, r.HasReadyTask = s.Replicas, s.GetUpdatedCount() > 0
		switch r.Stage {
		case store.StageRepairing:
			r.Cursor = 0
		case store.StageMonitoring:
			r.BatchRemaining = 0
		}
		o.store.Queues.Enqueue(s)
	}
	if fallback := s.Config.Fallback; fallback != nil {
		next := *s.Config
		next.Retained = []*store.ParsedRevision{store.ParseRevision(s.ID, fallback)}
		s.Rollout.PlacementChanged = s.Rollout.PlacementChanged || !store.RestrictsEqually(fallback.GetSpec(), next.Spec)
		o.store.SetConfig(s, &next)
		o.store.Queues.Enqueue(s)
	}
	for index, sl := s.Slots.Seek(0); sl != nil; index, sl = s.Slots.Seek(index + 1) {
		next := *sl
		if s.Rollout.WaitsFor(sl) || sl.TaskID != 0 && !o.tasks.isOutdated(s, sl.TaskID) ||
			sl.TaskID == 0 && sl.Restart != nil && sl.Restart.ExitRollout == s.Rollout.Number {
			next.Revision = s.Config.Number
		}
		if sl.Phase == store.PhaseFinished {
			next.Restart = new(*sl.Restart)
			next.Restart.Failed = s.LastFailure != ""
			for _, exit := range s.Exits {
				if exit.GetSlot() == index+1 {
					next.Restart.Failed = exit.GetExitCode() != 0
				}
			}
		}
		o.store.WriteSlot(s, index+1, &next)
	}
}

// restoreLevel1Completions follows migrateLevel1 in a raise to feature level 4. It withdraws the failures that
// migrateLevel1Service has assumed, and that the restart policy rules out.
func (o *Orchestrator) restoreLevel1Completions() {
	for _, serviceIndex := range o.store.ServicesByName.All() {
		if o.store.Services.Get(serviceIndex).FailedCount == 0 {
			continue
		}
		s := o.store.EditService(serviceIndex)
		for index, sl := s.Slots.Seek(0); sl != nil; index, sl = s.Slots.Seek(index + 1) {
			hasKnownExit := slices.ContainsFunc(s.Exits, func(exit *api.TaskInfo) bool { return exit.GetSlot() == index+1 })
			if sl.Phase == store.PhaseFinished && !hasKnownExit && wouldRestartFailure(s.Config.Spec.GetRestart(), sl.Restart) {
				next := *sl
				next.Restart = new(*sl.Restart)
				next.Restart.Failed = false
				o.store.WriteSlot(s, index+1, &next)
			}
		}
	}
}

// wouldRestartFailure reports whether policy restarts a failed task of a slot with the given state. If such a slot is
// finished, its task has completed.
func wouldRestartFailure(policy *api.RestartPolicy, state *store.RestartState) bool {
	hasAttempts := policy.GetMaxAttempts() == 0 || state.WindowAttempts < policy.GetMaxAttempts()
	return policy.GetCondition() == api.RestartCondition_RESTART_CONDITION_ON_FAILURE && hasAttempts
}
