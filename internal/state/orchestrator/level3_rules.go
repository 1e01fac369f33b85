package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file has the rules in which feature level 3 differs from level 4. See rules.go.

type level3OrchestratorRules struct{ level4OrchestratorRules }

// normalizeService returns errors that can quote the value of a variable.
func (level3OrchestratorRules) normalizeService(requested *api.ServiceSpec) (*api.ServiceSpec, error) {
	return spec.NormalizeServiceAtLevel4(requested)
}

func (level3OrchestratorRules) keepStatedSecrets(_, _ *api.ServiceSpec, newest SecretResolver) SecretResolver {
	return newest
}

func (level3OrchestratorRules) addReplicasToRollout(*store.Service, uint32) {}

func (level3OrchestratorRules) confirmReplicaCount(*store.Service) {}

func (level3OrchestratorRules) findFallbackToRestore(*store.Service, *api.ServiceSpec) *api.Revision {
	return nil
}

// applySecretVersion treats registry credentials like any other secret.
func (o level3OrchestratorRules) applySecretVersion(s *store.Service, next *api.ServiceSpec, name string, cause *api.Cause) {
	o.updateSpec(s, next, cause)
	o.warnOfDeferredRotation(s, name)
}

func (level3OrchestratorRules) rollEarlierCredentials(*store.Service, string, uint64, []byte, *api.Cause) (cost int) {
	return 0
}

func (level3OrchestratorRules) preferTargetCredentials(
	_ *store.Service, _, _ *api.ServiceSpec, _ []*statepb.SecretVersion, secrets SecretResolver,
) SecretResolver {
	return secrets
}

// planRestart delays the restart of a writer of shared data after a restore. The old cluster may have replaced t after the
// backup, and that task runs until its worker has joined this cluster.
func (o level3OrchestratorRules) planRestart(s *store.Service, t *store.Task, previous *store.RestartState, exitCode int32) (*store.RestartState, store.Phase) {
	next, phase := o.level4OrchestratorRules.planRestart(s, t, previous, exitCode)
	if phase == store.PhaseDelayed && o.store.IsInRestoreGrace() && o.store.UsesData(t) && t.Template.Data.WritesShared {
		next.DueClockMs = max(next.DueClockMs, o.store.Recovery.EndClockMs)
	}
	return next, phase
}

func (level3OrchestratorRules) hasEndedInEviction(*store.Service, store.Slot) bool { return false }

type level3RevisionRules struct{ level4RevisionRules }

// changesEligibleWorkers ignores a change between simulated tasks and containers.
func (level3RevisionRules) changesEligibleWorkers(previous *store.ServiceConfig, nextSpec *api.ServiceSpec) bool {
	return !store.RestrictsEqually(nextSpec, previous.Spec)
}

// evaluateRevision ignores an earlier success while a rollout is active.
func (c level3RevisionRules) evaluateRevision(s *store.Service) api.RevisionOutcome {
	return c.deriveOutcome(s)
}

func (level3RevisionRules) awaitsProvingExit(*store.Service, *store.Task) bool { return false }

// recordProof proves nothing. It still marks the service as written, as the release does at the stop of a task.
func (c level3RevisionRules) recordProof(t *store.Task) { c.store.EditServiceOf(t) }

// planFirstBatch does not monitor the first batch of a rollback.
func (c level3RevisionRules) planFirstBatch(s *store.Service, previous *api.ServiceSpec, followsFailure bool) {
	if s.Rollout.IsRollingBack() {
		s.Rollout.Replicas = s.Replicas
	} else {
		c.level4RevisionRules.planFirstBatch(s, previous, followsFailure)
	}
}

type level3TaskRules struct{ level4TaskRules }

// isOverdue also counts an outage of the managers.
func (c level3TaskRules) isOverdue(t *store.Task) bool {
	return c.store.TimeMs-t.UpdatedAtMs > c.getTimeoutMs(t)
}

func (level3TaskRules) chargeVolumeCheck(*store.Template, uint32) {}

type level3RolloutRules struct{ level5RolloutRules }

func (level3RolloutRules) awaitsNewSlots(*store.Service) bool { return false }

func (level3RolloutRules) mustSuspendRollout(*store.Service) bool { return false }

func (level3RolloutRules) checkFallback(*store.Service, *api.Revision) error { return nil }

func (level3RolloutRules) reinstateCompliantPredecessors(*store.Service) {}

func (level3RolloutRules) stopUnreplacedPredecessor(*store.Task) {}

func (level3RolloutRules) movesAsInDrain(*store.Service, *store.Task) bool { return false }

// gainsNothingByStop takes the worker of t for empty if that has another task of s.
func (c level3RolloutRules) gainsNothingByStop(s *store.Service, t *store.Task) bool {
	if s.IsGlobal() {
		return false
	}
	w, r := c.store.GetWorkerOf(t.ID), s.Config.ParsedRevision
	// Several tasks of the service may have to stop before one successor fits.
	mayMakeRoom := w.IsSchedulable() && w.CouldRun(r) &&
		w.CountTasks(func(other *store.Task) bool { return other.Template.ServiceID == s.ID && other.Slot != t.Slot }) > 0
	return !mayMakeRoom || c.scheduler.FindVolumeAffinity(r, t.Slot).IsRestricted
}

type level3ReplicaRules struct{ level4ReplicaRules }

// mustRemoveFinishedSlot also removes a completed slot whose worker has lost a label.
func (level3ReplicaRules) mustRemoveFinishedSlot(s *store.Service, _ store.Slot, w *store.Worker) bool {
	return !s.Config.Placement.Admits(w.Terms)
}

func (c level3ReplicaRules) mustRemoveVacantSlot(_ *store.Service, w *store.Worker) bool {
	return c.scheduler.ReleasesGlobalSlots(w)
}

func (level3ReplicaRules) keepsEvictedSlot(*store.Service, store.Slot, *store.Worker) bool {
	return false
}

// canPlaceGlobalSlot ignores the room in place of the predecessor.
func (c level3ReplicaRules) canPlaceGlobalSlot(s *store.Service, sl store.Slot, w *store.Worker) bool {
	return c.scheduler.AcceptsInSlot(w, s.GetGlobalSlotRevision(c.store, &sl, w), w.Index+1)
}

func (level3ReplicaRules) recordInterruption(*store.Service, *store.Worker) {}

func (level3ReplicaRules) recordWorkerRemoval(*store.Worker) {}

// placeRestrictedSlots has no budget.
func (c level3ReplicaRules) placeRestrictedSlots(s *store.Service, r *store.ParsedRevision) {
	if c.store.ClassifyData(r.Template).IsStateful() {
		for number := range iterateVacantSlots(s, r) {
			c.placeRestrictedSlot(s, number, *s.GetSlot(number))
		}
	}
}

func (level3ReplicaRules) planReservation(*store.Service, uint32, store.Slot) *statepb.ReservationRecord {
	return nil
}

// scanWaiters checks the slots of every awaited worker at once, if Block.HasAffinityChange is set. A slot is indexed by one
// worker, but its affinity also depends on other workers, on other services and on the locations.
func (c level3ReplicaRules) scanWaiters() {
	if !c.store.Block.HasAffinityChange {
		return
	}
	c.store.Block.HasAffinityChange = false
	for _, index := range c.store.Volumes.ListAwaitedWorkers() {
		c.wakeRestrictedSlots(index)
	}
}

// level3WorkerRules counts the time without a quorum of reports toward evictions.
type level3WorkerRules struct{ level4WorkerRules }

func (level3WorkerRules) applyReportLag(int64) {}

func (level3WorkerRules) applyQuorumTimeStep(int64) {}

// recordCommandCause names the last command, unless an eviction waits for its reconciliation.
func (level3WorkerRules) recordCommandCause(w *store.Worker, next *store.WorkerStatus, cause *api.Cause) {
	if !w.Evicted || w.ReconcileCause == nil {
		next.ReconcileCause = cause
	}
}
