package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	// level1BusyBlockCount is the number of blocks, from one with a command on, in which the backlog gets the smaller budget.
	level1BusyBlockCount = 8
	// level1MaxVersion stands for the versions of the services that were removed at feature level 1, which kept no record.
	level1MaxVersion = 1_000_000_000
)

// isLevel1 reports whether the cluster is still at feature level 1, at which every decision and every record must
// equal that of the first release.
func (f *Fleet) isLevel1() bool { return f.featureLevel <= 1 }

// RaiseFeatureLevel activates level for the rest of the block and all later ones. It runs between BeginBlock and EndBlock.
func (f *Fleet) RaiseFeatureLevel(level uint32) {
	wasLevel1 := f.isLevel1()
	if f.featureLevel = level; !wasLevel1 || f.isLevel1() {
		return
	}
	f.level1BusyBlocks = 0
	if f.serviceSequence > uint64(f.servicesByName.Len()) {
		f.removedServiceVersion = level1MaxVersion
	}
	for index := range f.allWorkers.All() {
		if w := f.workers.Get(index); slices.ContainsFunc(w.tasks, func(t *task) bool { return t.lost != w.down }) {
			next := w.workerStatus
			next.reviewCause = cmp.Or(w.reviewCause, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.spec.GetName()})
			f.setWorkerStatus(f.editWorker(index), next)
		}
	}
	for _, index := range f.servicesByName.All() {
		if s := f.services.Get(index); s.phaseCounts[phaseFinished] > 0 || s.rollout.isActive() || s.rollout.isPaused() {
			f.migrateLevel1Service(f.editService(index))
		}
	}
}

// migrateLevel1Service derives what feature level 1 did not record: the revision of each slot during an unfinished
// rollout, and whether each finished task has failed.
func (f *Fleet) migrateLevel1Service(s *service) {
	if r := &s.rollout; r.isActive() {
		r.replicas, r.hasReadyTask = s.replicas, s.getUpdatedCount() > 0
		switch r.stage {
		case stageRepairing:
			r.cursor = 0
		case stageMonitoring:
			r.batchRemaining = 0
		}
		f.enqueueService(s)
	}
	if fallback := s.config.fallback; fallback != nil {
		next := *s.config
		next.retained = []*parsedRevision{parseRevision(s.id, fallback)}
		s.rollout.placementChanged = s.rollout.placementChanged || !restrictsEqually(fallback.GetSpec(), next.spec)
		f.setConfig(s, &next)
		f.enqueueService(s)
	}
	for index, sl := s.slots.Seek(0); sl != nil; index, sl = s.slots.Seek(index + 1) {
		next := *sl
		if s.rollout.waitsFor(sl) || sl.taskID != 0 && !f.isOutdated(s, sl.taskID) || sl.taskID == 0 && sl.restart != nil && sl.restart.exitRollout == s.rollout.number {
			next.revision = s.config.revision
		}
		if sl.phase == phaseFinished {
			next.restart = new(*sl.restart)
			next.restart.failed = s.lastFailure != ""
			for _, exit := range s.exits {
				if exit.GetSlot() == index+1 {
					next.restart.failed = exit.GetExitCode() != 0
				}
			}
		}
		f.writeSlot(s, index+1, &next)
	}
}

// countLevel1BusyBlock is updateBusyPeriod at feature level 1, which counts blocks instead of time.
func (f *Fleet) countLevel1BusyBlock() bool {
	if f.block.commandCount > 0 {
		f.level1BusyBlocks = level1BusyBlockCount
	}
	if f.level1BusyBlocks == 0 {
		return false
	}
	f.level1BusyBlocks--
	return true
}
