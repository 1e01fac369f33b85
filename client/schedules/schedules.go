// Package schedules parses the schedules of jobs. The managers evaluate only the resulting api.Calendar, so they need no time
// zone database, and cannot disagree about one.
package schedules

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	_ "time/tzdata" // A client in a minimal container has no time zone database.

	"github.com/robfig/cron/v3"

	"github.com/quorate/quorate/api"
)

const (
	// coveredYears is the period for which a calendar holds the UTC offsets of its time zone. The last one applies afterwards.
	coveredYears = 30
	// wildcardBit is set by package cron in a field that is "*".
	wildcardBit = 1 << 63
)

// Compile sets schedule.Calendar from the expression and the time zone. schedule may be nil. The result depends on the year
// of now, so that a repeated deploy changes nothing.
func Compile(schedule *api.JobSchedule, now time.Time) (err error) {
	if schedule == nil {
		return nil
	}
	if schedule.Expression = strings.Join(strings.Fields(schedule.Expression), " "); schedule.Expression == "" {
		return errors.New(`the schedule is empty, expected five cron fields such as "0 2 * * *", or "@every DURATION"`)
	}
	location, err := time.LoadLocation(schedule.TimeZone)
	if err != nil || location == time.Local {
		return fmt.Errorf("time zone %.64q is unknown, expected a name such as UTC or Europe/Berlin", schedule.TimeZone)
	}
	expression := strings.ToLower(schedule.Expression)
	if interval, isInterval := strings.CutPrefix(expression, "@every "); isInterval {
		schedule.Calendar, err = compileInterval(interval, location)
	} else {
		schedule.Calendar, err = compileFields(expression, location, now)
	}
	if err != nil {
		return fmt.Errorf("schedule %.64q: %w", schedule.Expression, err)
	}
	return nil
}

func compileInterval(text string, location *time.Location) (*api.Calendar, error) {
	interval, err := time.ParseDuration(text)
	switch {
	case err != nil || interval <= 0 || interval%time.Second != 0 || interval.Milliseconds() > math.MaxUint32:
		return nil, errors.New("expected whole seconds from 10s to 1193h, such as @every 90m")
	case location != time.UTC:
		return nil, errors.New("an interval has no time zone; use five cron fields for a local time")
	}
	return &api.Calendar{IntervalMs: uint32(interval.Milliseconds())}, nil
}

func compileFields(expression string, location *time.Location, now time.Time) (*api.Calendar, error) {
	if strings.Contains(expression, "tz=") {
		return nil, errors.New("state the time zone with --time-zone or time_zone, and not in the schedule")
	}
	parsed, err := cron.ParseStandard(expression)
	fields, hasFields := parsed.(*cron.SpecSchedule)
	if !hasFields {
		return nil, fmt.Errorf("%w; the fields are minute (0-59), hour (0-23), day (1-31), month (1-12) and weekday (0-6 or sun-sat)",
			cmp.Or(err, errors.New("it has no fields")))
	}
	calendar := &api.Calendar{
		MinuteMask: fields.Minute &^ wildcardBit, HourMask: uint32(fields.Hour), MonthMask: uint32(fields.Month),
		DayMask: uint32(fields.Dom), WeekdayMask: uint32(fields.Dow),
	}
	// As in cron, the day and the weekday are alternatives, unless one of them is a wildcard.
	if fields.Dow&wildcardBit != 0 {
		calendar.WeekdayMask = 0
	} else if fields.Dom&wildcardBit != 0 {
		calendar.DayMask = 0
	} else if texts := strings.Fields(expression); strings.HasPrefix(texts[2], "*") || strings.HasPrefix(texts[4], "*") {
		// Some versions of cron count "*/2" as a wildcard here, and others do not. A calendar cannot require both fields.
		return nil, fmt.Errorf("the day %.16q with the weekday %.16q is ambiguous, because versions of cron require either one or both: "+
			"to run if either matches, write the step with a range, such as 1-31/2 or 0-6/2; "+
			"to require both, write * as the weekday and test the weekday in the job's command", texts[2], texts[4])
	}
	if location != time.UTC {
		// The margin covers the start of the year in every zone, and a start deadline that reaches into the previous year.
		start := time.Date(now.UTC().Year()-1, time.November, 1, 0, 0, 0, 0, time.UTC)
		addOffsets(calendar, start.In(location), start.AddDate(coveredYears+1, 2, 0))
	}
	return calendar, nil
}

// addOffsets gives calendar the UTC offsets that the location of start has until end.
func addOffsets(calendar *api.Calendar, start, end time.Time) {
	_, previousS := start.Zone()
	calendar.UtcOffsetsS = []int32{int32(previousS)}
	for current := start; ; {
		_, next := current.ZoneBounds()
		if next.IsZero() || next.After(end) {
			return
		}
		// Where a rule continues the database, ZoneBounds ends a leap year one day early, and returns that time for the whole day.
		if !next.After(current) {
			next = current.Add(24 * time.Hour)
		}
		current = next
		if _, offsetS := current.Zone(); offsetS != previousS {
			calendar.UtcOffsetsS, calendar.TransitionTimesS = append(calendar.UtcOffsetsS, int32(offsetS)), append(calendar.TransitionTimesS, current.Unix())
			previousS = offsetS
		}
	}
}
