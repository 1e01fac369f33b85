package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestUntilPollsUntilTheConditionHoldsOrTheContextEnds(t *testing.T) {
	errTimeout := errors.New("timeout")
	for _, test := range []struct {
		failureCount     int
		expectedDuration time.Duration
		expectedError    error
	}{{0, 0, nil}, {2, 2 * time.Second, nil}, {3, 2500 * time.Millisecond, errTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeoutCause(t.Context(), 2500*time.Millisecond, errTimeout)
			defer cancel()
			startedAt, callCount := time.Now(), 0
			err := Until(ctx, time.Second, func() bool { callCount++; return callCount > test.failureCount })
			if elapsed := time.Since(startedAt); !errors.Is(err, test.expectedError) || elapsed != test.expectedDuration {
				t.Errorf("%d failures: got %v after %v, expected %v after %v", test.failureCount, err, elapsed, test.expectedError, test.expectedDuration)
			}
		})
	}
}

func TestNotificationsCoalesce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		signal := NewSignal()
		signal.Notify()
		signal.Notify()
		if first, second := signal.Wait(ctx), signal.Wait(ctx); !first || second {
			t.Errorf("two waits returned %t and %t, expected true and false", first, second)
		}
	})
}
