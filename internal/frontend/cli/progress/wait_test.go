package progress

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitEnds(t *testing.T) {
	for _, test := range []struct {
		name          string
		observe       func(elapsed time.Duration) observation
		expectedAfter time.Duration
		expectedError string
	}{
		{
			name: "soon when the goal is blocked",
			observe: func(time.Duration) observation {
				return observation{remaining: 1, cause: "insufficient CPU", isBlocked: true, hasDeadline: true}
			},
			expectedAfter: blockedTimeout, expectedError: "insufficient CPU",
		},
		{
			name: "at the progress timeout in a crash loop, whose tasks are briefly all up",
			observe: func(elapsed time.Duration) observation {
				if elapsed%time.Second < time.Second/2 {
					return observation{done: true, stabilityPeriod: time.Second}
				}
				return observation{remaining: 1}
			},
			expectedAfter: DefaultProgressTimeout, expectedError: "no progress",
		},
		{
			name: "at the progress timeout if the stability period is never confirmed",
			observe: func(time.Duration) observation {
				return observation{done: true, stabilityPeriod: time.Second, isUnconfirmed: true}
			},
			expectedAfter: DefaultProgressTimeout + time.Second, expectedError: "have not confirmed",
		},
		{
			name: "only at the goal while there is progress",
			observe: func(elapsed time.Duration) observation {
				return observation{remaining: uint64(10 - elapsed/time.Minute), done: elapsed >= 10*time.Minute}
			},
			expectedAfter: 10 * time.Minute,
		},
		{
			name: "one progress timeout after a job's task has last run",
			observe: func(elapsed time.Duration) observation {
				return observation{remaining: 1, isJobActive: elapsed <= 10*time.Minute}
			},
			expectedAfter: 10*time.Minute + DefaultProgressTimeout, expectedError: "no progress",
		},
		{
			name: "only at the goal while the cluster enforces a deadline",
			observe: func(elapsed time.Duration) observation {
				return observation{hasDeadline: true, done: elapsed >= time.Hour}
			},
			expectedAfter: time.Hour,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				observe := func(context.Context) (observation, error) { return test.observe(time.Since(start)), nil }
				err := followGoals(t.Context(), []Observer{observe}, newProgressDisplay(io.Discard), DefaultProgressTimeout)
				if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("got error %v, expected %q", err, test.expectedError)
				}
				if elapsed := time.Since(start); elapsed < test.expectedAfter || elapsed > test.expectedAfter+time.Second {
					t.Errorf("the wait ended after %v of simulated time, expected %v", elapsed, test.expectedAfter)
				}
			})
		})
	}
}

func TestStabilityPeriodsOfManyGoalsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var observers []Observer
		var expected, output strings.Builder
		for index := range 2 * maxPolledGoals {
			fmt.Fprintln(&expected, index)
			observers = append(observers, func(context.Context) (observation, error) {
				return observation{description: fmt.Sprint(index), done: true, stabilityPeriod: time.Second}, nil
			})
		}
		start := time.Now()
		err := followGoals(t.Context(), observers, newProgressDisplay(&output), DefaultProgressTimeout)
		if elapsed := time.Since(start); err != nil || elapsed < 2*time.Second || elapsed > 3*time.Second || output.String() != expected.String() {
			t.Errorf("the wait ended after %v with error %v and the output %q", elapsed, err, output.String())
		}
	})
}

func TestGoalThatWaitsForAnEarlierOneDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		// The second goal begins when the first has ended, long after the progress timeout.
		newObserver := func(beginsAfter time.Duration) Observer {
			return func(context.Context) (observation, error) {
				remaining := min(max(10-(time.Since(start)-beginsAfter)/time.Minute, 0), 10)
				return observation{remaining: uint64(remaining), done: remaining == 0}, nil
			}
		}
		observers := []Observer{newObserver(0), newObserver(10 * time.Minute)}
		if err := followGoals(t.Context(), observers, newProgressDisplay(io.Discard), DefaultProgressTimeout); err != nil {
			t.Error(err)
		}
	})
}
