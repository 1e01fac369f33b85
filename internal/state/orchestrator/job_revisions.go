package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// Only the completion of all replicas proves the revision of a job, and the return to a revision runs it again.

// isProvedByCompletion reports whether a running task shows nothing about the current revision of s.
func (c *revisionController) isProvedByCompletion(s *store.Service) bool {
	return !c.store.IsBelowLevel6() && s.Config.Spec.GetJob()
}

// evaluateJobRevision is evaluateRevision for a job.
func evaluateJobRevision(s *store.Service) api.RevisionOutcome {
	isSlotRevisionCurrent := len(s.Config.Retained) == 0 || s.Rollout.IsActive() && s.Rollout.Stage == store.StageMonitoring
	hasCompleted := !s.HasFixedSlotTarget() && isSlotRevisionCurrent && s.HasOnlyFinishedSlots() && s.FailedCount == 0 && s.GetCompletedCount() > 0
	hasFailedRun := slices.ContainsFunc(s.Job.GetStatus().GetRuns(), func(run *api.JobRun) bool {
		return run.Revision == s.Config.Number && getRunOutcome(run) == api.RevisionOutcome_REVISION_OUTCOME_FAILED
	})
	switch {
	case !s.Rollout.IsPaused() && (s.Proven || hasCompleted):
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	case s.Rollout.IsPaused() || s.LastFailure != "" || hasFailedRun || repeatsFailedRevision(s.Config):
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	}
	return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
}

// getRunOutcome returns what run shows about its revision.
func getRunOutcome(run *api.JobRun) api.RevisionOutcome {
	switch run.State {
	case api.JobRunState_JOB_RUN_STATE_SUCCEEDED:
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	case api.JobRunState_JOB_RUN_STATE_FAILED, api.JobRunState_JOB_RUN_STATE_TIMED_OUT:
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	}
	return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
}

// recordRunOutcome gives the outcome of run, which has ended, to its revision if a deploy has replaced that meanwhile.
func (c *revisionController) recordRunOutcome(s *store.Service, run *api.JobRun) {
	earlier, outcome := s.Config.Revisions[:len(s.Config.Revisions)-1], getRunOutcome(run)
	index := slices.IndexFunc(earlier, func(stored *api.Revision) bool { return stored.Revision == run.Revision })
	if !c.isProvedByCompletion(s) || index < 0 || outcome == api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN ||
		earlier[index].Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
		return
	}
	next, stored := *s.Config, earlier[index].CloneVT()
	stored.Outcome, next.Revisions = outcome, slices.Clone(next.Revisions)
	next.Revisions[index] = stored
	c.store.SetConfig(s, &next)
}

// checkJobFallback refuses an automatic rollback of s that would run the job of fallback again.
func checkJobFallback(s *store.Service, fallback *api.Revision) error {
	if !fallback.GetSpec().GetJob() {
		return nil
	}
	return stable.Errorf("the job would run again; `quorate service rollback --to-revision %d %s` does that", fallback.GetRevision(), s.GetName())
}

// checkJobRollback rejects a rollback of s that names no revision, if its target is a job that must run at most once.
func (o *Orchestrator) checkJobRollback(s *store.Service, operation *api.RollbackService, target *api.Revision) error {
	next := target.GetSpec()
	if o.store.IsBelowLevel6() || operation.GetRevision() != 0 || !next.GetJob() || next.GetSchedule() != nil ||
		next.GetRestart().GetCondition() != api.RestartCondition_RESTART_CONDITION_NONE || spec.EqualsExceptSecretVersions(next.Task, s.Config.Spec.Task) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has the restart condition none in revision %d, and %s",
		s.GetName(), target.GetRevision(), checkJobFallback(s, target).Error())
}

// checkJobConversion rejects a spec next that makes a job of a container that existing, which may be nil, has started as a server.
// Such a container may lack the init that records its exit, so a restart of the engine could hide its completion.
func (o *Orchestrator) checkJobConversion(existing *store.Service, next *api.ServiceSpec) error {
	if existing == nil || !next.GetJob() || o.store.IsBelowLevel6() {
		return nil
	}
	for r := range existing.Config.ListSlotRevisions() {
		assignedCount, _ := o.store.CountTasksOf(existing, r)
		if !r.Spec.GetJob() && r.Template.IsContainer && assignedCount > 0 && spec.EqualsExceptSecretVersions(r.Spec.Task, next.Task) {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has containers that were not started as a job, so their completion could be lost; "+
				"wait for them, scale it to 0, or change its task in the same deploy, which replaces them", existing.GetName())
		}
	}
	return nil
}
