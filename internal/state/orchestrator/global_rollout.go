package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// An evicted worker cannot try a revision. Its global task therefore keeps running until another task has proved the revision, or
// the worker has returned and the rollout takes its slot in a batch.

// isRevisionUntried reports whether no task of the unfinished update of s has been ready.
func isRevisionUntried(s *store.Service) bool {
	return len(s.Config.Retained) > 0 && !s.Proven && !s.Rollout.HasReadyTask && s.GetUpdatedCount() == 0
}

// followsEvictedWorkers reports whether the rules of this file apply to s. A job has its own.
func followsEvictedWorkers(st *store.Store, s *store.Service) bool {
	return s.IsGlobal() && !s.Config.Spec.GetJob() && !st.IsBelowLevel6()
}

// keepsOutdatedEvictedTasks reports whether the evicted slots of s keep their tasks, although those are outdated.
func keepsOutdatedEvictedTasks(st *store.Store, s *store.Service) bool {
	return followsEvictedWorkers(st, s) && (s.Rollout.Canaries != 0 || isRevisionUntried(s))
}

// awaitsEvictedWorkers reports whether the update of a global service has slots left on evicted workers, or has lost there all
// slots that it took. In the second case, a worker that returns starts the fallback, which resumes the rollout.
func awaitsEvictedWorkers(st *store.Store, s *store.Service) bool {
	hasLostBatch := s.Slots.Len() == 0 && s.Rollout.ReplacedTasks && s.FindRetainedFallback(st) != nil
	return followsEvictedWorkers(st, s) && (s.EvictedSlotCount > 0 || hasLostBatch)
}

// revisitReturnedSlot follows the return of the evicted worker of the slot with number.
func (c *replicaController) revisitReturnedSlot(s *store.Service, number uint32, cause *api.Cause) {
	if followsEvictedWorkers(c.store, s) && (s.IsRolloutSuspended() || c.tasks.isOutdated(s, s.GetSlot(number).TaskID)) {
		c.tasks.revisions.rules.revisitSlot(s, number, cause)
	}
}
