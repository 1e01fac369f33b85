package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/calendar"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
)

// RunJob requests a run of a job.
func (o *Orchestrator) RunJob(commandID certificate.Hash, operation *api.RunJob) error {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return err
	}
	if !s.Config.Spec.GetJob() {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q is no job; `quorate service update --force` replaces its tasks", s.GetName())
	}
	if obstacle := explainRunObstacle(s); obstacle != "" {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "job %q cannot start a run: %s", s.GetName(), obstacle)
	}
	if s.GetRunState() == api.JobRunState_JOB_RUN_STATE_RUNNING && (o.IsPaused() || o.store.IsAwaitingStatus()) && !o.store.IsBelowLevel6() {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "job %q cannot start a run: run %d may have ended during a pause of orchestration "+
			"or an outage; repeat the command once orchestration runs and the workers have reported", s.GetName(), s.Job.Status.GetLastRun().Number)
	}
	cause := o.acceptCommand(commandID)
	s = o.store.EditService(s.GetIndex())
	o.requestRun(s, &api.JobRun{CommandId: commandID[:]}, cause)
	o.work.scheduleService(s, cause)
	return nil
}

// SuspendJob makes the schedule of a job start no run.
func (o *Orchestrator) SuspendJob(operation *api.SuspendJob) error {
	return o.setSuspension(operation.GetName(), true)
}

// ResumeJob continues the schedule of a job at its next instant.
func (o *Orchestrator) ResumeJob(operation *api.ResumeJob) error {
	return o.setSuspension(operation.GetName(), false)
}

func (o *Orchestrator) setSuspension(name string, isSuspended bool) error {
	s, err := o.store.FindServiceByName(name)
	switch {
	case err != nil:
		return err
	case !s.IsScheduled():
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q has no schedule; `quorate service update --schedule` gives a job one", name)
	case s.Job.Status.IsSuspended == isSuspended:
		return nil
	}
	s = o.store.EditService(s.GetIndex())
	status := editJob(s).Status
	if status.IsSuspended, status.NextRunAtMs = isSuspended, 0; !isSuspended {
		status.NextRunAtMs = o.revisions.findFirstInstant(s.Config.Spec.GetSchedule())
	}
	return nil
}

// checkJobChange rejects a spec next that would start or stop the tasks of the job existing, which may be nil, as a side effect.
func checkJobChange(existing *store.Service, next *api.ServiceSpec) error {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	switch {
	case existing == nil:
		return nil
	case !existing.IsScheduled() && !next.GetJob() && existing.Job.GetStatus().GetLastRun().IsActive():
		return rejection.New(conflict, "job %q has an active run, so it must remain a job; wait for the run, or remove the job", existing.GetName())
	case existing.IsScheduled() == (next.GetSchedule() != nil):
		return nil
	case existing.IsScheduled():
		return rejection.New(conflict, "job %q cannot lose its schedule, because it would run at once; "+
			"use `quorate job suspend`, or remove it and create it again", existing.GetName())
	case existing.Slots.Len() > int(existing.PhaseCounts[store.PhaseFinished]) || existing.Job.GetStatus().GetLastRun().IsActive():
		return rejection.New(conflict, "service %q has unfinished tasks, which a schedule would stop; "+
			"wait for them, scale it to 0, or remove it and create it again", existing.GetName())
	}
	return nil
}

// beginSchedule makes s, which has no active run, wait for the next instant of schedule.
func (c *revisionController) beginSchedule(s *store.Service, schedule *api.JobSchedule, cause *api.Cause) {
	job := editJob(s)
	job.Cause, job.Status.NextRunAtMs = cause, c.findFirstInstant(schedule)
}

// SetCommandTime states when the command whose operations follow was signed, or 0 if it does not say.
func (o *Orchestrator) SetCommandTime(timeMs int64) { o.work.commandTimeMs = timeMs }

// findFirstInstant returns the first instant of schedule after the executing command. Cluster time alone is no lower bound:
// the first blocks after an outage still have the time of its start.
func (c *revisionController) findFirstInstant(schedule *api.JobSchedule) int64 {
	return calendar.FindNext(schedule.Calendar, max(c.store.TimeMs, c.work.commandTimeMs))
}

// findInstantAfterChange returns the next instant of s, whose calendar changes to that of schedule. An instant before the command
// stays due only if the expression is the same and both calendars have it, as when a deploy merely renews the rules of the time zone.
func (c currentRevisionRules) findInstantAfterChange(s *store.Service, schedule *api.JobSchedule) int64 {
	previous := s.Config.Spec.GetSchedule()
	if dueAtMs := s.Job.Status.NextRunAtMs; dueAtMs <= c.store.TimeMs && schedule.Expression == previous.Expression {
		instantMs, _ := calendar.FindLast(schedule.Calendar, dueAtMs, max(c.store.TimeMs, c.work.commandTimeMs))
		if instantMs != 0 && calendar.FindNext(previous.Calendar, instantMs-1) == instantMs {
			return instantMs
		}
	}
	return c.findFirstInstant(schedule)
}

// applySchedule completes next, the config that replaces that of s and has a schedule. Such a job has no rollouts, so it keeps
// an earlier revision only for its running run.
func (c *revisionController) applySchedule(s *store.Service, next *store.ServiceConfig, cause *api.Cause) {
	schedule := next.Spec.GetSchedule()
	if !s.IsScheduled() {
		c.beginSchedule(s, schedule, cause)
		resetSlotProgress(c.store, s, next, cause)
		return
	}
	if s.Job.Status.NextRunAtMs != 0 && !schedule.Calendar.EqualVT(s.Config.Spec.GetSchedule().Calendar) {
		instantMs := c.rules.findInstantAfterChange(s, schedule)
		editJob(s).Status.NextRunAtMs = instantMs
	}
	if next.Fallback = nil; s.IsBetweenRuns() {
		next.Retained, s.Scan = nil, store.Scan{}
	}
}
