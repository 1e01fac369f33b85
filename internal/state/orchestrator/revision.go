package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// hasSlotsOf reports whether a slot, or a predecessor that a slot may reinstate, has a revision other than the oldest.
func hasSlotsOf(s *store.Service, r *store.ParsedRevision) bool {
	key, _, found := s.RevisedSlots.Seek(store.MakeIndexKey(0, s.Config.GetLowestNumber(r), 0))
	return found && store.GetKeyRevision(key) <= r.Number || s.FindTemplateUse(r.Template) >= 0
}

// listRetainedRevisions returns config.retained for a new revision that replaces tasks.
func listRetainedRevisions(s *store.Service) []*store.ParsedRevision {
	retained := append(slices.Clone(s.Config.Retained), s.Config.ParsedRevision)
	oldest := retained[0]
	retained = slices.DeleteFunc(retained, func(r *store.ParsedRevision) bool { return r != oldest && !hasSlotsOf(s, r) })
	if len(retained) > maxRetainedRevisions {
		return slices.Delete(retained, 1, 2)
	}
	return retained
}

// addRevision makes nextSpec the current spec. If that replaces tasks, the caller starts a rollout.
func (o *Orchestrator) addRevision(s *store.Service, nextSpec *api.ServiceSpec, isRollback bool, cause *api.Cause) {
	previous := s.Config
	if s.IsGlobal() && (!store.RestrictsEqually(nextSpec, previous.Spec) || s.PhaseCounts[store.PhaseUnplaced] > 0) {
		s.Scan = store.Scan{Cause: cause}
	}
	added := &api.Revision{Revision: previous.Number + 1, Spec: nextSpec, CreatedAtMs: o.store.TimeMs}
	kept := previous.Revisions[max(0, len(previous.Revisions)+1-maxRevisions):]
	next := *previous
	next.ParsedRevision, next.Revisions = store.ParseRevision(s.ID, added), append(slices.Clip(kept), added)
	if o.store.IsLevel1() {
		next.Fallback, s.LastFailure = selectLevel1Fallback(s, nextSpec, isRollback), ""
		o.store.SetConfig(s, &next)
		return
	}
	replaced := &api.Revision{
		Revision: previous.Number, Spec: previous.Spec, CreatedAtMs: kept[len(kept)-1].GetCreatedAtMs(), Outcome: o.evaluateRevision(s),
	}
	next.Revisions[len(kept)-1] = replaced
	if store.ReplacesTasks(previous.Spec, nextSpec) {
		if replaced.Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			next.Fallback = replaced
		}
		if nextSpec.GetTask().IsContainer() && !next.Fallback.GetSpec().GetTask().IsContainer() {
			// A stand-in never replaces a container.
			next.Fallback = nil
		}
		next.Retained, s.Proven, s.LastFailure, s.FailureEvent = listRetainedRevisions(s), false, "", store.FailureEvent{}
	}
	o.store.SetConfig(s, &next)
}

// evaluateRevision returns the outcome of the current revision so far.
func (o *Orchestrator) evaluateRevision(s *store.Service) api.RevisionOutcome {
	switch {
	case s.Rollout.IsPaused() || s.Rollout.IsActive() && (s.LastFailure != "" || repeatsFailedRevision(s.Config)):
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	case s.Rollout.IsActive():
		return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
	case s.Proven || s.GetCompletedCount() > 0 || s.LastFailure == "" && s.GetUpdatedCount() > 0 || o.hasWorkingTask(s):
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	case s.LastFailure != "":
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	}
	return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
}

// repeatsFailedRevision reports whether the previous revision failed, and has the same tasks as the current one.
func repeatsFailedRevision(c *store.ServiceConfig) bool {
	previous := c.Revisions[max(0, len(c.Revisions)-2)]
	return previous.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_FAILED && !store.ReplacesTasks(previous.GetSpec(), c.Spec)
}

// hasWorkingTask samples the first slots for a ready task of the current spec that is not in a crash loop.
func (o *Orchestrator) hasWorkingTask(s *store.Service) bool {
	remaining := maxSampledSlots
	for _, sl := range s.Slots.Ascend(0) {
		// After a rollout in which most tasks failed, being ready is not enough.
		isSuspect := s.Config.Fallback != nil || sl.Restart != nil && sl.Restart.ConsecutiveExits > 1
		for _, t := range [...]*store.Task{o.store.FindTask(sl.TaskID), o.store.FindTask(sl.PredecessorID)} {
			if t != nil && t.IsReady() && t.Template.RunsLike(s.Config.Template) && (!isSuspect || o.provesRevision(s, t)) {
				return true
			}
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return false
}

// provesRevision reports whether t has the current task spec, and has been ready for longer than in a crash loop.
func (o *Orchestrator) provesRevision(s *store.Service, t *store.Task) bool {
	return t.Template.RunsLike(s.Config.Template) && t.IsReady() &&
		o.store.ClockMs-t.RunningClockMs >= max(backoffResetMs, spec.GetMonitorMs(s.Config.Spec.GetUpdate()))
}
