package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

func defineJobOperations() []operationDefinition[*api.Operation] {
	// Whoever makes a spec run must be allowed to deploy it.
	const deployFlags = flagStartsTasks | flagRevisesStoredSpecs | flagProducesSpecs
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetRunJob, operationDefinition[*api.RunJob]{
			action: "job.run", featureLevel: api.JobsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: deployFlags,
			getTarget: (*api.RunJob).GetName,
			apply: func(s *State, r *request, run *api.RunJob) error {
				r.revisionCost += s.orchestrator.GetRevisionCost(run.Name)
				return s.orchestrator.RunJob(r.command.ID, run)
			},
		}),
		defineOperation((*api.Operation).GetSuspendJob, operationDefinition[*api.SuspendJob]{
			action: "job.suspend", featureLevel: api.JobsFeatureLevel, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.SuspendJob).GetName,
			apply:     func(s *State, _ *request, suspend *api.SuspendJob) error { return s.orchestrator.SuspendJob(suspend) },
		}),
		defineOperation((*api.Operation).GetResumeJob, operationDefinition[*api.ResumeJob]{
			action: "job.resume", featureLevel: api.JobsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: deployFlags,
			getTarget: (*api.ResumeJob).GetName,
			apply: func(s *State, r *request, resume *api.ResumeJob) error {
				r.revisionCost += s.orchestrator.GetRevisionCost(resume.Name)
				return s.orchestrator.ResumeJob(resume)
			},
		}),
	}
}

// appendScheduleFields adds the fields of schedule, which may be nil, that an event compares.
func appendScheduleFields(fields []field, schedule *api.JobSchedule) []field {
	if schedule == nil {
		return fields
	}
	formatDuration := func(durationMs uint32) string {
		if durationMs == 0 {
			return ""
		}
		return stable.FormatDuration(int64(durationMs))
	}
	overlap := "forbid"
	if schedule.Overlap == api.OverlapPolicy_OVERLAP_POLICY_REPLACE {
		overlap = "replace"
	}
	return append(fields, field{"schedule", schedule.Expression}, field{"time_zone", schedule.TimeZone}, field{"overlap", overlap},
		field{"start_deadline", formatDuration(schedule.StartDeadlineMs)}, field{"job_timeout", formatDuration(schedule.TimeoutMs)})
}
