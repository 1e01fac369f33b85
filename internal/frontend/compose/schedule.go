package compose

import (
	"cmp"
	"errors"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/schedules"
	"github.com/quorate/quorate/internal/state/spec"
)

// OverlapPolicies has the overlap policies by name.
var OverlapPolicies = map[string]api.OverlapPolicy{
	"forbid": api.OverlapPolicy_OVERLAP_POLICY_FORBID, "replace": api.OverlapPolicy_OVERLAP_POLICY_REPLACE,
}

// CompileSchedule derives the calendar of service, whose mode is final, and checks its schedule, if it has one.
func CompileSchedule(service *api.ServiceSpec) error {
	if schedule := service.GetSchedule(); schedule.GetExpression() == "" && schedule.SizeVT() > 0 {
		return errors.New("a time zone, an overlap policy, a start deadline or a job timeout needs a schedule; `quorate job suspend` turns a schedule off")
	}
	if err := schedules.Compile(service.GetSchedule(), time.Now()); err != nil {
		return err
	}
	return spec.CheckSchedule(service)
}

// applyScheduleSetting applies the key name of the extension.
func (c *serviceConverter) applyScheduleSetting(service *api.ServiceSpec, name, text string) {
	service.Schedule = cmp.Or(service.Schedule, &api.JobSchedule{})
	switch key, schedule := extensionKey+"."+name, service.Schedule; name {
	case "schedule":
		schedule.Expression = text
	case "time_zone":
		schedule.TimeZone = text
	case "overlap":
		schedule.Overlap = convertChoice(c, key, text, OverlapPolicies)
	case "start_deadline":
		schedule.StartDeadlineMs = c.parseDuration(key, text)
	case "job_timeout":
		schedule.TimeoutMs = c.parseDuration(key, text)
	}
}
