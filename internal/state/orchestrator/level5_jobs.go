package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// evaluateRevision judges a job like a server.
func (c level5RevisionRules) evaluateRevision(s *store.Service) api.RevisionOutcome {
	return c.evaluateServerRevision(s)
}

// endChangedRun lets a run continue through any scale or update.
func (level5OrchestratorRules) endChangedRun(*store.Service) {}

// recordInterruption counts the loss of a label only in the reconciliation that follows it.
func (c level5ReplicaRules) recordInterruption(s *store.Service, w *store.Worker) {
	sl := s.GetSlot(w.Index + 1)
	if isUncompleted(sl) && (s.Config.Placement.Admits(w.Terms) || w.Relabeled && !s.GetSlotRevision(sl).Placement.Admits(w.Terms)) {
		s.InterruptedReplicas++
	}
}

// findInstantAfterChange keeps any due instant, from which applyDueInstants then searches the new calendar.
func (c level5RevisionRules) findInstantAfterChange(s *store.Service, schedule *api.JobSchedule) int64 {
	if dueAtMs := s.Job.Status.NextRunAtMs; dueAtMs <= c.store.TimeMs {
		return dueAtMs
	}
	return c.findFirstInstant(schedule)
}
