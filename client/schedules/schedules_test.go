package schedules_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/robfig/cron/v3"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/schedules"
	"github.com/quorate/quorate/internal/state/calendar"
)

var testNow = time.Date(2025, time.January, 10, 0, 0, 0, 0, time.UTC)

func compileCalendar(expression, timeZone string) (*api.Calendar, error) {
	schedule := &api.JobSchedule{Expression: expression, TimeZone: timeZone}
	if err := schedules.Compile(schedule, testNow); err != nil {
		return nil, err
	}
	return schedule.Calendar, calendar.Validate(schedule.Calendar)
}

func TestInstantsOfASchedule(t *testing.T) {
	for _, test := range []struct{ expression, timeZone, times string }{
		{" 0  2 * * *\r\n", "", "2025-01-10T02:00 2025-01-11T02:00 2025-01-12T02:00"},
		{"@Daily", "Asia/Kolkata", "2025-01-10T00:00 2025-01-10T18:30"},
		{"@every 90m", "UTC", "2025-01-10T00:01 2025-01-10T01:30 2025-01-10T03:00"},
		{"0 0 29 2 *", "", "2096-02-28T00:00 2096-02-29T00:00 2104-02-29T00:00"},
		{"0 0 13 * FRI", "", "2025-01-10T00:00 2025-01-13T00:00 2025-01-17T00:00"},
		// 02:30 does not exist on 30 March, and occurs twice on 26 October.
		{"30 2 * * *", "Europe/Berlin", "2025-03-29T01:30 2025-03-30T01:00 2025-03-31T00:30"},
		{"30 2 * * *", "Europe/Berlin", "2025-10-25T00:30 2025-10-26T00:30 2025-10-27T01:30"},
		{"30 2 * * *", "Europe/Berlin", "2025-10-26T01:10 2025-10-27T01:30"},
		{"30 * * * *", "Europe/Berlin", "2025-10-25T23:30 2025-10-26T00:30 2025-10-26T01:30 2025-10-26T02:30"},
		{"30 * * * *", "Europe/Berlin", "2025-03-30T00:30 2025-03-30T01:30"},
		{"0 12 1 1,7 *", "America/New_York", "2054-12-01T00:00 2055-01-01T17:00 2055-07-01T16:00"},
	} {
		compiled, err := compileCalendar(test.expression, test.timeZone)
		require.NoError(t, err)
		const layout = "2006-01-02T15:04"
		times := strings.Fields(test.times)
		for index, text := range times[:len(times)-1] {
			after, err := time.Parse(layout, text)
			require.NoError(t, err)
			require.Equal(t, times[index+1], time.UnixMilli(calendar.FindNext(compiled, after.UnixMilli())).UTC().Format(layout), "%v", test)
		}
	}
}

func TestInvalidScheduleIsRejected(t *testing.T) {
	for _, test := range [][3]string{
		{"0 0 30 2 *", "", "no date"}, {"0 0 31 4,6 *", "", "no date"}, {", * * * *", "", "no date"}, {"", "", "empty"}, {"* * * * * *", "", "exactly 5 fields"},
		{"60 * * * *", "", "minute (0-59)"}, {"@reboot", "", "unrecognized"}, {"TZ=UTC", "", "--time-zone"}, {"CRON_TZ=UTC 0 2 * * *", "", "--time-zone"},
		{"@every 9s", "", "at least 10 s"}, {"@every 10.5s", "", "whole seconds"}, {"@every -1h", "", "whole seconds"}, {"@every 2000h", "", "whole seconds"},
		{"0 0 */10 * Thu", "", "ambiguous"}, {"0 3 1-7 * */7", "", "ambiguous"}, {"0 3 */2 * */2", "", "ambiguous"},
		{"@every 1h", "Europe/Berlin", "no time zone"}, {"@daily", "Local", "unknown"}, {"@daily", "Mars/Olympus", "unknown"},
	} {
		_, err := compileCalendar(test[0], test[1])
		require.ErrorContains(t, err, test[2], "%q", test)
	}
}

func TestCalendarIsStableWithinAYear(t *testing.T) {
	for _, timeZone := range []string{"Europe/Berlin", "Africa/Casablanca", "Australia/Lord_Howe", "Asia/Gaza"} {
		first, err := compileCalendar("@daily", timeZone)
		require.NoError(t, err)
		later := &api.JobSchedule{Expression: "@daily", TimeZone: timeZone}
		require.NoError(t, schedules.Compile(later, testNow.AddDate(0, 11, 0)))
		require.True(t, first.EqualVT(later.Calendar), timeZone)
	}
}

// The hours avoid the transitions, at which package cron has other rules.
func TestInstantsEqualThoseOfPackageCron(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	makeField := func(lowest, highest int) string {
		first := lowest + random.IntN(highest-lowest+1)
		last := first + random.IntN(highest-first+1)
		return []string{fmt.Sprint(first), fmt.Sprintf("%d,%d", first, last), fmt.Sprintf("%d-%d/%d", first, last, 1+random.IntN(3)), "*", "*/2"}[random.IntN(5)]
	}
	for range 1000 {
		timeZone := []string{"UTC", "Europe/Berlin", "America/New_York", "Australia/Sydney", "Asia/Kathmandu"}[random.IntN(5)]
		minute, hour, day, month, weekday := makeField(0, 59), 4+random.IntN(19), makeField(1, 28), makeField(1, 12), makeField(0, 6)
		if day != "*" && weekday != "*" {
			// Only the form with a range is unambiguous.
			day, weekday = strings.Replace(day, "*", "1-31", 1), strings.Replace(weekday, "*", "0-6", 1)
		}
		expression := fmt.Sprintf("%s %d,23 %s %s %s", minute, hour, day, month, weekday)
		compiled, err := compileCalendar(expression, timeZone)
		require.NoError(t, err)
		reference, err := cron.ParseStandard("TZ=" + timeZone + " " + expression)
		require.NoError(t, err)
		start := testNow.Add(time.Duration(random.Int64N(int64(20 * 365 * 24 * time.Hour))))
		current := start
		for range 5 {
			next := reference.Next(current)
			require.Equal(t, next.UnixMilli(), calendar.FindNext(compiled, current.UnixMilli()), "%s in %s after %v", expression, timeZone, current)
			current = next
		}
		lastMs, _ := calendar.FindLast(compiled, start.UnixMilli(), reference.Next(current).UnixMilli()-1)
		require.Equal(t, current.UnixMilli(), lastMs, "%s in %s", expression, timeZone)
	}
}
