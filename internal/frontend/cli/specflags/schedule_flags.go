package specflags

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func (e *Editor) defineScheduleFlags() {
	defineEdit(e, flagvalue.String, "schedule", "when a job runs: five cron fields such as '0 2 * * *', or '@every DURATION'",
		func(s *api.ServiceSpec, v string) { getOrAllocate(&s.Schedule).Expression = v })
	defineEdit(e, flagvalue.String, "time-zone", "time zone of the schedule, such as Europe/Berlin (default UTC)",
		func(s *api.ServiceSpec, v string) { getOrAllocate(&s.Schedule).TimeZone = v })
	defineEdit(e, flagvalue.NewChoice(compose.OverlapPolicies), "overlap", "forbid skips a run that is due during another, and replace stops that one (default forbid)",
		func(s *api.ServiceSpec, v api.OverlapPolicy) { getOrAllocate(&s.Schedule).Overlap = v })
	defineEdit(e, flagvalue.Duration, "start-deadline", "how late a scheduled run may still start, as after an outage (default 1h)",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Schedule).StartDeadlineMs = v })
	defineEdit(e, flagvalue.Duration, "job-timeout", "time after which a run of a scheduled job stops and fails; 0 means none",
		func(s *api.ServiceSpec, v uint32) { getOrAllocate(&s.Schedule).TimeoutMs = v })
}
