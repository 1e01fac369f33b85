package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// This file and level1_rollout.go have the rules in which feature level 1 differs from level 2. See rules.go.

// level1BusyBlockCount is the number of blocks, from one with a command on, in which the backlog gets the smaller budget.
const level1BusyBlockCount = 8

type level1OrchestratorRules struct{ level2OrchestratorRules }

func (level1OrchestratorRules) normalizeService(requested *api.ServiceSpec) (*api.ServiceSpec, error) {
	return spec.NormalizeServiceAtLevel1(requested)
}

// updateFallbackReplicas records nothing, so a rollback keeps the replica count.
func (level1OrchestratorRules) updateFallbackReplicas(*store.Service, *api.ServiceSpec, uint32) {}

// selectRollbackTarget defaults to the previous revision, and selects the newest secret versions.
func (level1OrchestratorRules) selectRollbackTarget(
	s *store.Service, number uint64, _ *api.ServiceSpec, newest SecretResolver,
) (*api.Revision, SecretResolver, error) {
	target, err := s.FindRollbackTarget(cmp.Or(number, s.Config.Number-1))
	return target, newest, err
}

// planRestart forgets the earlier exits of a slot whose task is outdated, and records neither failures nor their workers.
func (o level1OrchestratorRules) planRestart(s *store.Service, t *store.Task, previous *store.RestartState, exitCode int32) (*store.RestartState, store.Phase) {
	if !t.Template.RunsLike(s.Config.Template) {
		previous = nil
	}
	next, phase := o.level2OrchestratorRules.planRestart(s, t, previous, exitCode)
	next.Failed, next.FailedWorkers = false, nil
	return next, phase
}

func (level1OrchestratorRules) hasDoneSuccessorsWork(*store.Service, *store.Task) bool { return false }

func (level1OrchestratorRules) finishExit(_ *store.Task, next store.Slot, _ bool, _ string) store.Slot {
	return next
}

func (level1OrchestratorRules) revertSlot(*store.Service, uint32, *api.Cause) {}

func (level1OrchestratorRules) recordStoppedTask(*store.Task) {}

func (level1OrchestratorRules) getBacklogFactor() int { return 1 }

// updateBusyPeriod counts blocks instead of time.
func (o level1OrchestratorRules) updateBusyPeriod() bool {
	if o.work.commandCount > 0 {
		o.store.Level1BusyBlocks = level1BusyBlockCount
	}
	if o.store.Level1BusyBlocks == 0 {
		return false
	}
	o.store.Level1BusyBlocks--
	return true
}

// level1RevisionRules records neither the outcome of a revision nor the revisions of slots.
type level1RevisionRules struct{ level2RevisionRules }

// replaceConfig selects the fallback without regard to whether it ever worked.
func (c level1RevisionRules) replaceConfig(s *store.Service, next *store.ServiceConfig, isRollback bool, _ *api.Cause) {
	switch previous := s.Config; {
	case isRollback:
		next.Fallback = nil
	case previous.Fallback == nil && (store.ReplacesTasks(previous.Spec, next.Spec) || s.Rollout.IsPaused()):
		next.Fallback = previous.Revisions[len(previous.Revisions)-1]
	}
	s.LastFailure = ""
	c.store.SetConfig(s, next)
}

func (level1RevisionRules) preserveOutcome(*store.Service) {}

func (level1RevisionRules) planFirstBatch(*store.Service, *api.ServiceSpec, bool) {}

func (c level1RevisionRules) recordProgress(s *store.Service, sl store.Slot, _ bool) {
	c.level2RevisionRules.recordProgress(s, sl, false)
}

type level1TaskRules struct{ level2TaskRules }

// findStoppingTask finds none, so a slot waits only for its last task.
func (level1TaskRules) findStoppingTask(*store.Worker, *store.Service, uint32) (id uint64) { return 0 }

// isExcluded is false, so a task whose worker has lost a label stops at once.
func (level1TaskRules) isExcluded(*store.Worker, *store.Task) bool { return false }

// completeSlot does not wait for the return of a worker that is down.
func (c level1TaskRules) completeSlot(s *store.Service, t *store.Task) { c.finishReplacement(s, t) }

type level1ReplicaRules struct{ level2ReplicaRules }

func (level1ReplicaRules) findUnavailableSlot(*store.Service) (number, canaryNumber uint32) {
	return 0, 0
}

func (level1ReplicaRules) canRebalanceTask(*store.Task) bool { return true }

// mustRemoveFinishedSlot treats a finished slot like any other.
func (c level1ReplicaRules) mustRemoveFinishedSlot(s *store.Service, _ store.Slot, w *store.Worker) bool {
	return !s.Config.Placement.Admits(w.Terms) || c.scheduler.ReleasesGlobalSlots(w)
}

func (level1ReplicaRules) mustRemoveVacantSlot(*store.Service, *store.Worker) bool { return false }

// level1WorkerRules does nothing about a worker that is down until its eviction, and has no recovery periods.
type level1WorkerRules struct{ level2WorkerRules }

func (c level1WorkerRules) makeDownStatus(w *store.Worker) store.WorkerStatus {
	next := c.level2WorkerRules.makeDownStatus(w)
	next.ReconcileCause = w.ReconcileCause
	return next
}

func (level1WorkerRules) beginRecovery() {}

func (level1WorkerRules) beginRestoreRecovery() {}

func (level1WorkerRules) requestPeerScan(*store.Worker) {}

func (level1WorkerRules) updateLostFlag(_ *store.Worker, t *store.Task) *store.Task { return t }

// reconcileTask first makes t lost if its worker is evicted.
func (c level1WorkerRules) reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	if t.Lost != w.Evicted {
		c.tasks.setLostFlag(t, w.Evicted)
	}
	c.level2WorkerRules.reconcileTask(w, t, cause)
}

func (level1WorkerRules) canMoveAtOnce(*store.Service, *store.Worker, *store.Task) bool { return false }

// shouldReinstate never reinstates an outdated predecessor.
func (c level1WorkerRules) shouldReinstate(s *store.Service, sl store.Slot) bool {
	return c.tasks.canReinstate(&sl) && !c.tasks.isOutdated(s, sl.PredecessorID)
}
