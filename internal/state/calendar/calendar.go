// Package calendar evaluates an api.Calendar. It uses only integer arithmetic, so every manager finds the same instants
// whatever time zone database its machine has. All times are in milliseconds since the Unix epoch.
package calendar

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quorate/quorate/api"
)

// The masks that select every value.
const (
	AllMinutes  = 1<<60 - 1
	AllHours    = 1<<24 - 1
	AllDays     = 1<<32 - 2
	AllWeekdays = 1<<7 - 1
	AllMonths   = 1<<13 - 2
)

const (
	// MinIntervalMs is the shortest Calendar.interval_ms.
	MinIntervalMs = 10_000
	// maxTransitions is more than any zone has in 30 years.
	maxTransitions = 256
	maxOffsetS     = 18 * 3600
	// maxTransitionTimeS is in the year 4147.
	maxTransitionTimeS = 1 << 36

	minuteMs = 60_000
	dayMs    = minutesPerDay * minuteMs
)

// Validate returns an error unless c has an instant after every time. The other functions take only such calendars.
func Validate(c *api.Calendar) error {
	switch intervalMs := c.GetIntervalMs(); {
	case intervalMs != 0 && !c.EqualVT(&api.Calendar{IntervalMs: intervalMs}):
		return errors.New("the calendar has both an interval and cron fields")
	case intervalMs >= MinIntervalMs:
		return nil
	case intervalMs != 0:
		return fmt.Errorf("the interval is %d ms, expected at least %d s", intervalMs, MinIntervalMs/1000)
	case c.GetMinuteMask()&^AllMinutes != 0 || c.GetHourMask()&^AllHours|c.GetDayMask()&^AllDays|c.GetWeekdayMask()&^AllWeekdays|c.GetMonthMask()&^AllMonths != 0:
		return errors.New("a mask of the calendar has a bit outside the range of its field")
	case c.GetMinuteMask() == 0 || c.GetHourMask() == 0 || !hasDate(c):
		return errors.New("it selects no date and time that exists")
	}
	return checkTransitions(c.UtcOffsetsS, c.TransitionTimesS)
}

func checkTransitions(offsetsS []int32, timesS []int64) error {
	if len(timesS) > maxTransitions || len(timesS) != max(len(offsetsS), 1)-1 {
		return fmt.Errorf("the calendar has %d UTC offsets and %d transitions, expected one offset more and at most %d transitions",
			len(offsetsS), len(timesS), maxTransitions)
	}
	if slices.ContainsFunc(offsetsS, func(offsetS int32) bool { return offsetS < -maxOffsetS || offsetS > maxOffsetS }) {
		return fmt.Errorf("a UTC offset of the calendar exceeds %d s", maxOffsetS)
	}
	previousS := int64(0)
	for _, timeS := range timesS {
		// The local time at a transition is then later than at the previous one, whatever the offsets.
		if timeS <= previousS+2*maxOffsetS || timeS > maxTransitionTimeS {
			return fmt.Errorf("the transition at %d s is out of range, or within %d s of the previous one", timeS, 2*maxOffsetS)
		}
		previousS = timeS
	}
	return nil
}

// FindNext returns the first instant after afterMs.
//
// A local time that a transition skips occurs at that transition. One that a transition repeats occurs only the first time,
// unless c selects every hour: "*/5 * * * *" continues through the repeated hour.
func FindNext(c *api.Calendar, afterMs int64) int64 {
	afterMs = max(afterMs, dayMs)
	if intervalMs := int64(c.IntervalMs); intervalMs != 0 {
		return (afterMs/intervalMs + 1) * intervalMs
	}
	getOffsetMs := func(index int) int64 {
		if len(c.UtcOffsetsS) == 0 {
			return 0
		}
		return int64(c.UtcOffsetsS[index]) * 1000
	}
	// Period n has offset n, and ends at transition n. localMs is the first selected local time after searchedMs.
	period, _ := slices.BinarySearch(c.TransitionTimesS, afterMs/1000+1)
	for searchedMs, localMs := int64(math.MaxInt64), int64(0); ; period++ {
		offsetMs, startMs, elapsedMs := getOffsetMs(period), int64(0), int64(0)
		if period > 0 {
			startMs = c.TransitionTimesS[period-1] * 1000
			if elapsedMs = startMs + getOffsetMs(period-1) - 1; c.HourMask == AllHours {
				elapsedMs = startMs + offsetMs - 1
			}
		}
		if afterMs >= startMs {
			elapsedMs = max(elapsedMs, afterMs+offsetMs)
		}
		if elapsedMs < searchedMs || elapsedMs >= localMs {
			searchedMs, localMs = elapsedMs, findMinute(c, elapsedMs/minuteMs+1)*minuteMs
		}
		if instantMs := max(localMs-offsetMs, startMs); period == len(c.TransitionTimesS) || instantMs < c.TransitionTimesS[period]*1000 {
			return instantMs
		}
	}
}

// FindLast returns the last instant from firstMs to lastMs, or 0, and the number of its calls of FindNext, which is at most
// two more than the logarithm of that range.
func FindLast(c *api.Calendar, firstMs, lastMs int64) (instantMs int64, searchCount int) {
	if instantMs, searchCount = FindNext(c, firstMs-1), 1; instantMs > lastMs {
		return 0, searchCount
	}
	// The result is between instantMs and lastMs. It is usually instantMs, which the first step shows.
	for middleMs := instantMs; instantMs < lastMs; middleMs = instantMs + (lastMs-instantMs)/2 {
		searchCount++
		if nextMs := FindNext(c, middleMs); nextMs <= lastMs {
			instantMs = nextMs
		} else {
			lastMs = middleMs
		}
	}
	return instantMs, searchCount
}
