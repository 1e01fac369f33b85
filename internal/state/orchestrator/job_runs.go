package orchestrator

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/calendar"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A run waits until the slots and the tasks of the previous one are gone. It then gets new slots, which the other steps of
// reconcileService fill and restart as for any job, and it ends when they have all finished.
//
// JobStatus.next_run_at_ms is replicated, and only ever moves past the cluster time, so no block can start an instant twice.

const (
	// A block queues at most busyJobCount due jobs while commands arrive, and otherwise idleJobCount. Those that the backlog
	// still holds count, down to minJobCount, so that a restart or an eviction never waits behind thousands of jobs.
	busyJobCount, idleJobCount, minJobCount = 4, 128, 2
	// calendarSearchCost is that of calendar.FindNext for a date that is years ahead.
	calendarSearchCost = 8
)

// scheduleCause is shared by all runs, and never modified.
var scheduleCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_SCHEDULE}

// getScheduleTimeMs returns the time up to which instants are due. Like an eviction, a run waits for the reports of three managers.
func (o *Orchestrator) getScheduleTimeMs() int64 {
	if o.store.IsBelowLevel6() {
		return o.store.TimeMs
	}
	return o.store.TimeMs - o.reportLagMs
}

func (o *Orchestrator) findDueJob() (serviceIndex uint32, found bool) {
	serviceIndex, found = o.store.FindDueJob(o.getScheduleTimeMs())
	return serviceIndex, found && !o.store.AreSchedulesAwaitingStatus()
}

func (o *Orchestrator) queueDueJobs() {
	limit := idleJobCount
	if o.work.commandCount > 0 || o.store.ClockMs < o.store.BusyUntilClockMs {
		limit = busyJobCount
	}
	for range max(limit-o.store.Queues.Backlog.Len(), minJobCount) {
		index, found := o.findDueJob()
		if !found {
			return
		}
		s := o.store.EditService(index)
		o.store.Queues.Enqueue(s)
		o.store.IndexJob(s)
	}
}

// advanceJob is the first step of each turn of a service with a job record.
func (o *Orchestrator) advanceJob(s *store.Service) {
	isOverdue := func() bool { return s.Job.DeadlineClockMs != 0 && s.Job.DeadlineClockMs <= o.store.ClockMs }
	if o.rules.endChangedRun(s); s.IsRunFinished() {
		o.finishRun(s)
	} else if s.GetRunState() == api.JobRunState_JOB_RUN_STATE_RUNNING && isOverdue() {
		o.endRun(s, api.JobRunState_JOB_RUN_STATE_TIMED_OUT, describeTimeout(s), scheduleCause)
	} else if deadlineAtMs := s.Job.StartDeadlineAtMs; deadlineAtMs != 0 && deadlineAtMs < o.store.TimeMs {
		o.failLateRun(s)
	}
	if dueAtMs := s.Job.Status.NextRunAtMs; dueAtMs != 0 && dueAtMs <= o.getScheduleTimeMs() && !o.store.IsRestoreTimeUnknown() &&
		!o.store.AreSchedulesAwaitingStatus() {
		o.applyDueInstants(s)
	}
	if !s.IsBetweenRuns() {
		return
	}
	for s.Slots.Len() > 0 && o.work.hasBudget() {
		index, _ := s.Slots.Seek(0)
		o.tasks.removeSlot(s, index+1, s.Job.Cause, api.EndReason_END_REASON_RUN_ENDED)
	}
	if s.Slots.Len() > 0 {
		return
	}
	s.Resizes = nil
	if s.IsRunUnblocked() || s.GetRunState() == api.JobRunState_JOB_RUN_STATE_WAITING && isOverdue() {
		o.startRun(s)
	}
}

// failLateRun ends the active run of s, which has assigned no task by its start deadline.
func (o *Orchestrator) failLateRun(s *store.Service) {
	obstacle, exitDeadlineClockMs := "no task had been assigned", int64(0)
	if s.GetRunState() == api.JobRunState_JOB_RUN_STATE_WAITING {
		obstacle, exitDeadlineClockMs = "the previous run had not stopped", s.Job.DeadlineClockMs
	}
	deadline := stable.FormatDuration(s.Job.StartDeadlineAtMs - s.Job.Status.GetLastRun().ScheduledAtMs)
	o.endRun(s, api.JobRunState_JOB_RUN_STATE_FAILED, "its start deadline of "+deadline+" has passed: "+obstacle, scheduleCause)
	// The next run continues the wait for the exits. See requestRun.
	s.Job.DeadlineClockMs = exitDeadlineClockMs
}

// endChangedRun ends the running run of a job without a schedule before a scale-down or a new task spec stops one of its tasks.
// The tasks that follow belong to that command. Replicas that a scale-up adds belong to the run.
func (o currentOrchestratorRules) endChangedRun(s *store.Service) {
	if s.IsScheduled() || s.GetRunState() != api.JobRunState_JOB_RUN_STATE_RUNNING {
		return
	}
	hasNewWork := !hasSameWork(s.Config.ResolveRevision(s.Job.Status.GetLastRun().Revision), s.Config.ParsedRevision)
	switch {
	case s.Replicas < s.Job.Replicas || hasNewWork && s.HasOnlyFinishedSlots():
		o.finishRun(s)
	case hasNewWork:
		o.endRun(s, api.JobRunState_JOB_RUN_STATE_REPLACED, fmt.Sprintf("revision %d has replaced its tasks", s.Config.Number), store.DeferCause(s.Job.Cause))
	case s.Replicas > s.Job.Replicas:
		editJob(s).Replicas = s.Replicas
	}
}

// applyDueInstants requests one run for the instants up to the cluster time, or records why it does not.
func (o *Orchestrator) applyDueInstants(s *store.Service) {
	schedule, nowMs, oldestMs := s.Config.Spec.GetSchedule(), o.store.TimeMs, s.Job.Status.NextRunAtMs
	deadlineMs := spec.GetStartDeadlineMs(schedule)
	instantMs, searchCount := calendar.FindLast(schedule.Calendar, max(oldestMs, nowMs-deadlineMs, o.store.Jobs.RestoredAtMs+1), nowMs)
	o.store.Block.SearchCost += (searchCount + 1) * calendarSearchCost
	editJob(s).Status.NextRunAtMs = calendar.FindNext(schedule.Calendar, nowMs)

	obstacle := explainRunObstacle(s)
	switch {
	case instantMs == 0 && oldestMs <= o.store.Jobs.RestoredAtMs:
		obstacle = "it was due before the restore, and the old cluster may have run it"
	case instantMs == 0 && oldestMs < nowMs-deadlineMs:
		obstacle = "its start deadline of " + stable.FormatDuration(deadlineMs) + " has passed"
	case instantMs == 0:
		// A deploy has replaced the calendar that had the instant.
		return
	case obstacle == "":
		o.requestRun(s, &api.JobRun{ScheduledAtMs: instantMs}, scheduleCause)
		if !o.store.IsBelowLevel6() {
			s.Job.StartDeadlineAtMs = instantMs + deadlineMs
		}
		return
	}
	s.Job.Status.SkippedCount++
	o.effects.emitEvent("job.skipped", s.GetName(), "a scheduled run does not start: "+obstacle)
}

// explainRunObstacle returns why s cannot have another run now, or "".
func explainRunObstacle(s *store.Service) string {
	last := s.Job.GetStatus().GetLastRun()
	switch {
	case !s.IsGlobal() && s.Replicas == 0:
		return "the job has 0 replicas"
	case !s.IsScheduled() && hasUnfinishedWork(s):
		return "its tasks have not finished"
	case s.IsScheduled() && last.IsActive() && s.Config.Spec.GetSchedule().Overlap == api.OverlapPolicy_OVERLAP_POLICY_FORBID && !isRunSuperseded(s):
		return fmt.Sprintf("run %d is still active, and the overlap policy is forbid; with the policy replace, the next run stops it", last.Number)
	}
	return ""
}

// isRunSuperseded reports whether the active run of s has an earlier revision, and no replica that runs or fits on a worker. The next
// run overlaps with no task of it, and the deploy may have removed the cause.
func isRunSuperseded(s *store.Service) bool {
	pendingCount := s.GetPendingCount()
	return len(s.Config.Retained) > 0 && pendingCount > 0 && pendingCount+s.PhaseCounts[store.PhaseFinished] == s.GetDesiredCount()
}

// requestRun makes run the newest one of s, in the state waiting. It ends the active run, if there is one.
func (o *Orchestrator) requestRun(s *store.Service, run *api.JobRun, cause *api.Cause) {
	last := s.Job.GetStatus().GetLastRun()
	run.Number, run.State = last.GetNumber()+1, api.JobRunState_JOB_RUN_STATE_WAITING
	// A worker that confirms no exit gets the same time as in isOverdue, however many runs wait for it in turn.
	deadlineClockMs := o.store.ClockMs + spec.GetProgressDeadlineMs(s.Config.Spec.GetUpdate()) + o.store.GetMaxStopMs(s.GetNewSlotRevision(o.store).Template.Spec)
	switch {
	case last.GetState() == api.JobRunState_JOB_RUN_STATE_WAITING:
		deadlineClockMs = s.Job.DeadlineClockMs
		fallthrough
	case last.IsActive() && !s.HasOnlyFinishedSlots():
		o.endRun(s, api.JobRunState_JOB_RUN_STATE_REPLACED, fmt.Sprintf("run %d has replaced it", run.Number), cause)
	case last.IsActive():
		o.finishRun(s)
	case s.Job.GetDeadlineClockMs() != 0 && !o.store.IsBelowLevel6():
		deadlineClockMs = s.Job.DeadlineClockMs
	}
	job := editJob(s)
	job.Status.Runs = append(slices.Clip(job.Status.Runs[max(0, len(job.Status.Runs)+1-store.MaxJobRuns):]), run)
	job.DeadlineClockMs = deadlineClockMs
	o.releaseSlots(s, cause)
}

// startRun gives the waiting run of s the current revision and replica count.
func (o *Orchestrator) startRun(s *store.Service) {
	job, run := editLastRun(s)
	run.State, run.Revision, run.StartedAtMs = api.JobRunState_JOB_RUN_STATE_RUNNING, s.Config.Number, o.store.TimeMs
	job.Replicas, job.InterruptedReplicas, job.DeadlineClockMs = s.Replicas, s.InterruptedReplicas, 0
	if timeoutMs := s.Config.Spec.GetSchedule().GetTimeoutMs(); timeoutMs != 0 {
		job.DeadlineClockMs = o.store.ClockMs + int64(timeoutMs)
	}
	if s.LastFailure, s.RemovedReplicas, s.HasRestoredWork = "", nil, false; s.IsGlobal() {
		s.Scan = store.Scan{Cause: job.Cause}
	} else if s.Replicas > 0 {
		s.Resizes = []store.Resize{{Cause: job.Cause, Target: s.Replicas}}
	}
	o.effects.emitEvent("job.started", s.GetName(), fmt.Sprintf("run %d, revision %d", run.Number, run.Revision))
}

// finishRun ends the running run of s, whose slots have all finished, or whose replica count has been lowered.
func (o *Orchestrator) finishRun(s *store.Service) {
	state, message := api.JobRunState_JOB_RUN_STATE_FAILED, ""
	switch {
	case s.GetSlotTarget() < s.Job.Replicas && s.GetCompletedCount() < s.Job.Replicas && !o.store.IsBelowLevel6():
		state = api.JobRunState_JOB_RUN_STATE_REPLACED
		message = fmt.Sprintf("the job was scaled from %d to %d replicas before it completed", s.Job.Replicas, s.Replicas)
	case s.FailedCount > 0:
		message = appendLastFailure(fmt.Sprintf("%d of %d replicas failed", s.FailedCount, s.GetDesiredCount()), s)
	case s.InterruptedReplicas != s.Job.InterruptedReplicas:
		message = "a worker was drained, evicted, removed or excluded before its task completed"
	case s.GetCompletedCount() == 0 && s.IsGlobal():
		message = "no worker is eligible"
	case s.GetCompletedCount() == 0:
		message = "the job has 0 replicas"
	default:
		state = api.JobRunState_JOB_RUN_STATE_SUCCEEDED
		s.Proven = s.Proven || len(s.Config.Retained) == 0
	}
	o.endRun(s, state, message, store.DeferCause(s.Job.Cause))
}

func describeTimeout(s *store.Service) string {
	return appendLastFailure(fmt.Sprintf("%d of %d replicas had completed at the timeout", s.GetCompletedCount(), s.GetDesiredCount()), s)
}

// appendLastFailure adds the newest failed exit of the active run to message. LastFailure omits those of an earlier revision.
func appendLastFailure(message string, s *store.Service) string {
	failure := s.LastFailure
	for _, exit := range s.Exits {
		if exit.GetExitCode() != 0 && exit.GetUpdatedAtMs() > s.Job.Status.GetLastRun().StartedAtMs {
			failure = describeExit(exit)
		}
	}
	if failure == "" {
		return message
	}
	return message + ": " + failure
}

// endRun gives the active run of s its outcome.
func (o *Orchestrator) endRun(s *store.Service, state api.JobRunState, message string, cause *api.Cause) {
	job, run := editLastRun(s)
	run.State, run.Message, run.EndedAtMs, job.DeadlineClockMs, job.StartDeadlineAtMs = state, message, o.store.TimeMs, 0, 0
	if state == api.JobRunState_JOB_RUN_STATE_SUCCEEDED {
		job.Status.LastSuccessAtMs = o.store.TimeMs
		o.effects.emitEvent("job.succeeded", s.GetName(), fmt.Sprintf("run %d", run.Number))
	} else {
		o.effects.emitEvent("job.failed", s.GetName(), fmt.Sprintf("run %d: %s", run.Number, message))
	}
	if o.revisions.recordRunOutcome(s, run); s.IsScheduled() {
		o.releaseSlots(s, cause)
	}
}

// releaseSlots prepares s, for which IsBetweenRuns now holds, for the deletion of its slots by advanceJob.
func (o *Orchestrator) releaseSlots(s *store.Service, cause *api.Cause) {
	if next := *s.Config; resetSlotProgress(o.store, s, &next, cause) {
		o.store.SetConfig(s, &next)
	}
}

// resetSlotProgress ends all that would give a task to the present slots of s, and removes the earlier revisions from config.
// It reports whether config has changed. The caller has a new s.Job from editJob.
func resetSlotProgress(st *store.Store, s *store.Service, config *store.ServiceConfig, cause *api.Cause) (isChanged bool) {
	s.Job.Replicas, s.Job.Cause = 0, cause
	s.Resizes, s.Scan, s.FallbackReplicas = []store.Resize{{Cause: cause}}, store.Scan{}, nil
	if s.Rollout.State != api.RolloutState_ROLLOUT_STATE_NONE {
		st.MarkPolicyChanged(s)
		s.Rollout = store.Rollout{Number: s.Rollout.Number + 1}
	}
	isChanged = config.Fallback != nil || len(config.Retained) > 0
	config.Fallback, config.Retained, s.RevisedSlots = nil, nil, table.Set{}
	return isChanged
}

// editJob replaces s.Job, which may be nil, by a copy that the caller may write. The copy shares its runs.
func editJob(s *store.Service) *statepb.JobRecord {
	job, status := s.Job, s.Job.GetStatus()
	s.Job = &statepb.JobRecord{
		Replicas: job.GetReplicas(), Cause: job.GetCause(), DeadlineClockMs: job.GetDeadlineClockMs(), InterruptedReplicas: job.GetInterruptedReplicas(),
		StartDeadlineAtMs: job.GetStartDeadlineAtMs(),
		Status: &api.JobStatus{
			Runs: status.GetRuns(), NextRunAtMs: status.GetNextRunAtMs(), IsSuspended: status.GetIsSuspended(),
			LastSuccessAtMs: status.GetLastSuccessAtMs(), SkippedCount: status.GetSkippedCount(),
		},
	}
	return s.Job
}

// editLastRun is editJob, and also copies the newest run.
func editLastRun(s *store.Service) (*statepb.JobRecord, *api.JobRun) {
	job := editJob(s)
	run, earlier := job.Status.GetLastRun().CloneVT(), job.Status.Runs[:len(job.Status.Runs)-1]
	job.Status.Runs = append(slices.Clip(earlier), run)
	return job, run
}
