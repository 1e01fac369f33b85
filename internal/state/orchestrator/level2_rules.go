package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// This file has the rules in which feature level 2 differs from level 3. Level 2 protects no data, and has no timeouts of
// tasks and no encrypted network. See rules.go.

type level2OrchestratorRules struct{ level3OrchestratorRules }

func (level2OrchestratorRules) finishTunnelUpgrade() {}

type level2RevisionRules struct{ level3RevisionRules }

// selectEvictedRevision always selects the oldest revision.
func (level2RevisionRules) selectEvictedRevision([]*api.Revision) int { return 0 }

// revisitSlot also starts a rollout in a removed service, which resumeLevel2Removals cancels.
func (c level2RevisionRules) revisitSlot(s *store.Service, number uint32, cause *api.Cause) {
	c.rewindRollout(s, number, cause)
}

type level2TaskRules struct{ level3TaskRules }

func (level2TaskRules) isPlacementUpdate(*store.Service, *store.Task, *store.ParsedRevision) bool {
	return false
}

func (level2TaskRules) isOverdue(*store.Task) bool { return false }

type level2RolloutRules struct{ level3RolloutRules }

func (level2RolloutRules) hasOutdatedPredecessor(*store.Service, store.Slot) bool { return false }

func (level2RolloutRules) gainsNothingByStop(*store.Service, *store.Task) bool { return false }

func (level2RolloutRules) yieldsToMissingReplicas(*store.Service, store.Slot) bool { return false }

// canHoldOnOtherWorker assumes that every worker has the image of t.
func (c level2RolloutRules) canHoldOnOtherWorker(s *store.Service, t *store.Task) bool {
	return hasNewImage(s.Config.ParsedRevision, t) && c.level3RolloutRules.canHoldOnOtherWorker(s, t)
}

// stopRemotePredecessor also discards t, unless the predecessor has to leave its worker. The slot's next task usually finds
// the image where t was.
func (c level2RolloutRules) stopRemotePredecessor(s *store.Service, t *store.Task, cause *api.Cause) {
	current := s.GetSlot(t.Slot)
	if !c.tasks.canReinstate(current.Vacate(cause)) {
		c.level3RolloutRules.stopRemotePredecessor(s, t, cause)
		return
	}
	c.tasks.stopTask(current.PredecessorID, cause, reasonUpdated)
	c.tasks.stopTask(t.ID, cause, reasonCanceled)
	c.store.WriteSlot(s, t.Slot, &store.Slot{
		Phase: store.PhaseAwaitingExit, PredecessorID: current.PredecessorID, Cause: cause, Revision: current.Revision,
		Rollout: current.Rollout,
	})
}

type level2ReplicaRules struct{ level3ReplicaRules }

func (level2ReplicaRules) placeRestrictedSlots(*store.Service, *store.ParsedRevision) {}

type level2WorkerRules struct{ level3WorkerRules }

func (c level2WorkerRules) makeDownStatus(w *store.Worker) store.WorkerStatus {
	next := c.level3WorkerRules.makeDownStatus(w)
	next.DownAtMs = 0
	return next
}

func (level2WorkerRules) checkTimeouts() {}

func (level2WorkerRules) wakeHolds(*store.Worker) {}
