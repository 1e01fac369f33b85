package report

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReportsWaitOnlyUntilTheDelayAfterTheLastCommandBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expiryCount atomic.Int32
		piggyback := NewPiggyback(func() { expiryCount.Add(1) })
		expectState := func(step string, isWaiting bool, expectedCount int32) {
			t.Helper()
			synctest.Wait()
			if piggyback.IsWaiting() != isWaiting || expiryCount.Load() != expectedCount {
				t.Fatalf("%s: IsWaiting is %t after %d expiries, expected %t after %d",
					step, piggyback.IsWaiting(), expiryCount.Load(), isWaiting, expectedCount)
			}
		}
		expectState("without commands", false, 0)
		for range 3 {
			piggyback.RecordCommandBlock()
			time.Sleep(MaxPiggybackDelay - time.Nanosecond)
			expectState("between blocks with commands", true, 0)
		}
		time.Sleep(time.Nanosecond)
		expectState("after the delay", false, 1)
	})
}
