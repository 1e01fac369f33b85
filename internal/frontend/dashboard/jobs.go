package dashboard

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

type scheduleRow struct {
	Name            string `json:"name"`
	State           state  `json:"state"`
	Cause           string `json:"cause"`
	Schedule        string `json:"schedule"`
	NextRunAtMs     int64  `json:"next_run_at_ms"`
	LastSuccessAtMs int64  `json:"last_success_at_ms"`
	SkippedCount    uint64 `json:"skipped_count"`
	// Runs has the newest run first.
	Runs []runRow `json:"runs"`
}

type runRow struct {
	Number uint64 `json:"number"`
	State  state  `json:"state"`
	// ScheduledAtMs is 0 for a run that a command has started.
	ScheduledAtMs int64  `json:"scheduled_at_ms"`
	StartedAtMs   int64  `json:"started_at_ms"`
	EndedAtMs     int64  `json:"ended_at_ms"`
	Revision      uint64 `json:"revision"`
	Cause         string `json:"cause"`
}

// classifySchedule returns the state of a scheduled job, unless that of its replicas says more.
func classifySchedule(job *api.ServiceInfo, hasFault bool) (current state, found bool) {
	switch status := job.GetJobStatus(); {
	case job.GetSpec().GetSchedule() == nil || hasFault:
		return state{}, false
	case status.GetLastEndedRun().HasFailed():
		return state{"last run failed", "warning"}, true
	case status.GetLastRun().IsActive():
		return state{"running", "good"}, true
	case status.GetIsSuspended():
		return state{"suspended", "accent"}, true
	}
	return state{"scheduled", "muted"}, true
}

// addJobSections adds the schedules to the overview, and the runs to the view of a service.
func (v *view) addJobSections(sections map[string]any, current readings, services []serviceEntry) {
	switch v.kind {
	case "overview":
		current[sourceServices].addSection(sections, "schedules", func(*api.QueryResult) any {
			scheduled := slices.DeleteFunc(slices.Clone(services), func(listed serviceEntry) bool { return listed.item.GetSpec().GetSchedule() == nil })
			return buildTable(searchEntries(scheduled, "", listServiceKeywords), v.schedulePage, panelPageSize, describeSchedule)
		})
	case "service":
		current[sourceService].addSection(sections, "job", func(result *api.QueryResult) any {
			return describeSchedule(serviceEntry{item: result.Services[0], name: v.name})
		})
	}
}

func describeSchedule(listed serviceEntry) scheduleRow {
	status := listed.item.GetJobStatus()
	row := scheduleRow{
		Name: listed.name, State: listed.state, Cause: explainService(listed.item, listed.state), Schedule: jobs.FormatSchedule(listed.item.GetSpec().GetSchedule()),
		NextRunAtMs: status.GetNextRunAtMs(), LastSuccessAtMs: status.GetLastSuccessAtMs(), SkippedCount: status.GetSkippedCount(), Runs: []runRow{},
	}
	for _, run := range slices.Backward(status.GetRuns()) {
		tone := "good"
		if run.IsActive() {
			tone = "accent"
		} else if run.HasFailed() {
			tone = "bad"
		}
		row.Runs = append(row.Runs, runRow{
			Number: run.Number, State: state{jobs.FormatRunState(run), tone}, ScheduledAtMs: run.ScheduledAtMs,
			StartedAtMs: run.StartedAtMs, EndedAtMs: run.EndedAtMs, Revision: run.Revision, Cause: run.Message,
		})
	}
	return row
}
