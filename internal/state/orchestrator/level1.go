package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// selectRules gives each controller the rules of the store's feature level. A type of level 1 embeds the controller whose
// methods it replaces, and its comments say how that level differs.
func (o *Orchestrator) selectRules() {
	if o.store.IsLevel1() {
		o.rules, o.workers.rules, o.replicas.rules = level1Operations{o}, level1Workers{&o.workers}, level1Replicas{&o.replicas}
		o.rollouts.rules, o.tasks.rules, o.revisions.rules = level1Rollouts{&o.rollouts}, level1Tasks{&o.tasks}, level1Revisions{&o.revisions}
		return
	}
	o.rules, o.workers.rules, o.replicas.rules = o, &o.workers, &o.replicas
	o.rollouts.rules, o.tasks.rules, o.revisions.rules = &o.rollouts, &o.tasks, &o.revisions
}

// level1MaxVersion stands for the versions of the services that were removed at feature level 1, which kept no record.
const level1MaxVersion = 1_000_000_000

// migrateLevel1 adapts the records to level 2 if the store has just left feature level 1.
func (o *Orchestrator) migrateLevel1(previousLevel uint32) {
	if previousLevel > 1 || o.store.IsLevel1() {
		return
	}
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
