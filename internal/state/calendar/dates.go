package calendar

import (
	"math/bits"

	"github.com/quorate/quorate/api"
)

// This file works in local time. Days and minutes are counted from the start of 1970, which was a Thursday.

const (
	minutesPerDay = 24 * 60
	epochYear     = 1970
	epochWeekday  = 4
	leapYear      = 2000
)

func countLeapYearsBefore(year int64) int64 { return (year-1)/4 - (year-1)/100 + (year-1)/400 }

func getFirstDayOfYear(year int64) int64 {
	return 365*(year-epochYear) + countLeapYearsBefore(year) - countLeapYearsBefore(epochYear)
}

func countDaysOfMonth(year, month int64) int64 {
	switch month {
	case 2:
		return 28 + countLeapYearsBefore(year+1) - countLeapYearsBefore(year)
	case 4, 6, 9, 11:
		return 30
	}
	return 31
}

// selectDays returns a mask in which bit n is set if c selects day n+1 of the month that begins at firstDay.
func selectDays(c *api.Calendar, year, month, firstDay int64) uint64 {
	if c.GetMonthMask()>>month&1 == 0 {
		return 0
	}
	// The product repeats the weekdays for six weeks.
	const weekStarts = 1 | 1<<7 | 1<<14 | 1<<21 | 1<<28 | 1<<35
	weekdays := uint64(c.GetWeekdayMask()) * weekStarts >> ((firstDay + epochWeekday) % 7)
	return (weekdays | uint64(c.GetDayMask()>>1)) & (1<<countDaysOfMonth(year, month) - 1)
}

func hasDate(c *api.Calendar) bool {
	for month := int64(1); month <= 12; month++ {
		if selectDays(c, leapYear, month, 0) != 0 {
			return true
		}
	}
	return false
}

// findDay returns the first selected day from the day first on. It visits at most nine years, for the 29th of February.
func findDay(c *api.Calendar, first int64) int64 {
	year := epochYear + first/366
	for getFirstDayOfYear(year+1) <= first {
		year++
	}
	for monthStart := getFirstDayOfYear(year); ; year++ {
		for month := int64(1); month <= 12; month++ {
			if day, found := findBit(selectDays(c, year, month, monthStart), max(first-monthStart, 0)); found {
				return monthStart + day
			}
			monthStart += countDaysOfMonth(year, month)
		}
	}
}

// findMinute returns the first selected minute from the minute first on.
func findMinute(c *api.Calendar, first int64) int64 {
	for {
		day := findDay(c, first/minutesPerDay)
		minuteOfDay := max(first-day*minutesPerDay, 0)
		for hour, found := findBit(uint64(c.HourMask), minuteOfDay/60); found; hour, found = findBit(uint64(c.HourMask), hour+1) {
			if minute, found := findBit(c.MinuteMask, max(minuteOfDay-hour*60, 0)); found {
				return day*minutesPerDay + hour*60 + minute
			}
		}
		first = (day + 1) * minutesPerDay
	}
}

// findBit returns the lowest set bit of mask whose index is at least first.
func findBit(mask uint64, first int64) (index int64, found bool) {
	mask >>= first
	return first + int64(bits.TrailingZeros64(mask)), mask != 0
}
