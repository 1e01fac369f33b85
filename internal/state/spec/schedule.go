package spec

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/calendar"
	"github.com/quorate/quorate/internal/state/stable"
)

const (
	defaultStartDeadlineMs = 3_600_000
	// minStartDeadlineMs covers a change of leader, which may delay the block that starts a run.
	minStartDeadlineMs = 10_000
	// defaultScheduledAttempts lets a failing run end, so that it does not make the schedule skip all later ones.
	defaultScheduledAttempts = 3
	maxScheduleTextLength    = 512
)

// CheckSchedule validates the schedule of service, if it has one.
func CheckSchedule(service *api.ServiceSpec) error {
	schedule := service.GetSchedule()
	switch deadlineMs := schedule.GetStartDeadlineMs(); {
	case schedule == nil:
		return nil
	case !service.GetJob():
		return errors.New("only a job has a schedule; select the mode replicated-job or global-job")
	case schedule.Expression == "" || schedule.Calendar == nil:
		return errors.New("the schedule lacks its expression or its calendar; a Go program derives the calendar with schedules.Compile")
	case deadlineMs != 0 && deadlineMs < minStartDeadlineMs:
		return fmt.Errorf("the start deadline is %s, expected at least %s", stable.FormatDuration(int64(deadlineMs)), stable.FormatDuration(minStartDeadlineMs))
	}
	if err := calendar.Validate(schedule.Calendar); err != nil {
		return fmt.Errorf("schedule %s: %w", Quote(schedule.Expression), err)
	}
	return cmp.Or(checkLine("schedule", schedule.Expression, maxScheduleTextLength), checkLine("time zone", schedule.TimeZone, maxScheduleTextLength),
		checkEnum("overlap policy", schedule.Overlap, api.OverlapPolicy_name))
}

// GetStartDeadlineMs returns how long after an instant of schedule its run may still start.
func GetStartDeadlineMs(schedule *api.JobSchedule) int64 {
	return int64(cmp.Or(schedule.GetStartDeadlineMs(), defaultStartDeadlineMs))
}

// GetMaxAttempts returns the most restarts of a slot of service, or 0 if they are not limited.
func GetMaxAttempts(service *api.ServiceSpec) uint32 {
	if service.GetSchedule() != nil {
		return cmp.Or(service.GetRestart().GetMaxAttempts(), defaultScheduledAttempts)
	}
	return service.GetRestart().GetMaxAttempts()
}
