package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file has the rules in which feature level 4 differs from level 5, apart from volumes and deadlines. See rules.go.

type level4OrchestratorRules struct{ level5OrchestratorRules }

func (level4OrchestratorRules) normalizeService(requested *api.ServiceSpec) (*api.ServiceSpec, error) {
	next, err := spec.NormalizeServiceAtLevel4(requested)
	if err != nil {
		return nil, spec.HideVariableValues(requested, err)
	}
	return next, nil
}

// recordCountChange records nothing, so a rollback never undoes a change of only the replica count.
func (level4OrchestratorRules) recordCountChange(*store.Service, uint32, bool) {}

func (level4OrchestratorRules) offerAlternateCredentials(*api.TaskSpec, ...*api.SecretReference) {}

// hasCommandBehindBatch is false, so the rollout always precedes moves and placements.
func (level4OrchestratorRules) hasCommandBehindBatch(*store.Service) bool { return false }

type level4RevisionRules struct{ level5RevisionRules }

func (c level4RevisionRules) makeRevision(number uint64, _ *store.Service, nextSpec *api.ServiceSpec, _ *api.Cause) *api.Revision {
	return &api.Revision{Revision: number, Spec: nextSpec, CreatedAtMs: c.store.TimeMs}
}

// retryUnplacedSlots makes all unplaced slots of a replicated service vacant, without a budget.
func (c level4RevisionRules) retryUnplacedSlots(s *store.Service) {
	for !s.IsGlobal() && s.PhaseCounts[store.PhaseUnplaced] > 0 {
		number, sl := s.FindFirstSlot(store.PhaseUnplaced)
		c.store.WriteSlot(s, number, sl.Vacate(sl.Cause))
		c.store.Queues.Enqueue(s)
	}
}

type level4TaskRules struct{ level5TaskRules }

// isPlacementUpdate ignores the revision of the successor.
func (c level4TaskRules) isPlacementUpdate(s *store.Service, predecessor *store.Task, _ *store.ParsedRevision) bool {
	return c.currentTaskRules.isPlacementUpdate(s, predecessor, s.Config.ParsedRevision)
}

func (level4TaskRules) mayMoveBack(*store.Service) bool { return false }

// level4ReplicaRules gives free resources to the service that is reconciled first, whether or not it is global.
type level4ReplicaRules struct{ level5ReplicaRules }

func (level4ReplicaRules) awaitsGlobalScan(*store.Service) bool { return false }

func (level4ReplicaRules) reserveForGlobalSlot(_ *store.Service, sl store.Slot, _ *store.Worker) *statepb.ReservationRecord {
	return sl.Reservation
}

// keepsEvictedSlot keeps only a task that may complete during the eviction.
func (c level4ReplicaRules) keepsEvictedSlot(s *store.Service, sl store.Slot, w *store.Worker) bool {
	return s.Config.Spec.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY && c.currentReplicaRules.keepsEvictedSlot(s, sl, w)
}

type level4WorkerRules struct{ level5WorkerRules }

func (c level4WorkerRules) makeUpStatus(w *store.Worker) store.WorkerStatus {
	next := c.currentWorkerRules.makeUpStatus(w)
	next.ReturnClockMs = 0
	return next
}

// requestPeerScan reads all workers at once.
func (c level4WorkerRules) requestPeerScan(returning *store.Worker) {
	var peers []*store.Worker
	for _, w := range c.store.Workers.Ascend(0) {
		distanceMs := w.EvictionClockMs - returning.EvictionClockMs
		if w.Down && w != returning && !w.IsDraining() && max(distanceMs, -distanceMs) <= store.EvictionDelayMs {
			peers = append(peers, w)
		}
	}
	c.protectPeers(peers, returning.Spec.GetName())
}
