package calendar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// Package schedules tests the instants of parsed calendars. These tests have the calendars that only another client would sign.

const testTimeS = 1_800_000_000

func makeLeapDayCalendar() *api.Calendar {
	return &api.Calendar{MinuteMask: 1, HourMask: AllHours, DayMask: 1 << 29, MonthMask: 1 << 2}
}

func TestMalformedCalendarIsRejected(t *testing.T) {
	require.Error(t, Validate(nil))
	for expected, edit := range map[string]func(*api.Calendar){
		"both an interval":  func(c *api.Calendar) { c.IntervalMs = MinIntervalMs },
		"outside the range": func(c *api.Calendar) { c.HourMask = 1 << 24 },
		"no date":           func(c *api.Calendar) { c.DayMask = 1 << 30 },
		"one offset more":   func(c *api.Calendar) { c.TransitionTimesS = []int64{testTimeS} },
		"exceeds":           func(c *api.Calendar) { c.UtcOffsetsS = []int32{-1 << 31} },
		"out of range":      func(c *api.Calendar) { c.UtcOffsetsS, c.TransitionTimesS = []int32{0, 1}, []int64{1 << 62} },
		"the previous one": func(c *api.Calendar) {
			c.UtcOffsetsS, c.TransitionTimesS = []int32{0, 1, 0}, []int64{testTimeS, testTimeS + 1}
		},
	} {
		c := makeLeapDayCalendar()
		edit(c)
		require.ErrorContains(t, Validate(c), expected)
	}
}

// makeSlowestCalendar has the most transitions, of the largest size, before a date that is years ahead.
func makeSlowestCalendar() *api.Calendar {
	c := makeLeapDayCalendar()
	c.UtcOffsetsS = []int32{maxOffsetS}
	for index := range int64(maxTransitions) {
		c.UtcOffsetsS, c.TransitionTimesS = append(c.UtcOffsetsS, -c.UtcOffsetsS[index]), append(c.TransitionTimesS, testTimeS+index*(2*maxOffsetS+1))
	}
	return c
}

func TestInstantsAdvanceUnderExtremeTransitions(t *testing.T) {
	c := makeSlowestCalendar()
	for _, c.HourMask = range []uint32{AllHours, 1 << 5} {
		c.DayMask, c.MonthMask = AllDays, AllMonths
		require.NoError(t, Validate(c))
		for afterMs, previousMs := int64(testTimeS*1000-dayMs), int64(0); afterMs < testTimeS*1000+20*dayMs; afterMs += 7 * minuteMs {
			nextMs := FindNext(c, afterMs)
			require.Greater(t, nextMs, afterMs)
			require.True(t, nextMs == previousMs || afterMs >= previousMs, "the instant %d is lost after %d", previousMs, afterMs)
			previousMs = nextMs
		}
	}
}

func BenchmarkFindNextInSlowestCalendar(b *testing.B) {
	c := makeSlowestCalendar()
	for b.Loop() {
		FindNext(c, testTimeS*1000)
	}
}
