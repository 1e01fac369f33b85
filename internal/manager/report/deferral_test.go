package report

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/wire/validity"
)

func TestStatusUpdatesWaitOnlyWhileUncommittedBlocksAreExpensive(t *testing.T) {
	var deferral Deferral
	now := time.Now()
	expectLimit := func(committedHeight uint64, elapsed time.Duration, expected int) {
		t.Helper()
		now = now.Add(elapsed)
		if limit := deferral.updateLimit(committedHeight, now); limit != expected {
			t.Errorf("the limit at committed height %d is %d, expected %d", committedHeight, limit, expected)
		}
	}
	deferral.RecordExecution(1, maxUncommittedExecution)
	expectLimit(0, 0, validity.MaxReportStatusUpdates)
	deferral.RecordExecution(2, time.Millisecond)
	expectLimit(0, time.Millisecond, 0)
	expectLimit(1, time.Millisecond, maxRecoveryStatusUpdates)
	expectLimit(1, statusUpdateRecoveryDuration, validity.MaxReportStatusUpdates)

	deferral.RecordExecution(3, time.Second)
	expectLimit(1, time.Millisecond, 0)
	// A block of a later view replaces the uncommitted ones.
	deferral.RecordExecution(2, time.Millisecond)
	expectLimit(1, statusUpdateRecoveryDuration, validity.MaxReportStatusUpdates)
}

func TestStatusUpdatesWaitAtMostHalfOfTheTimeUnderLastingOverload(t *testing.T) {
	const step, stepCount = 20 * time.Millisecond, 3000
	var deferral Deferral
	deferral.RecordExecution(1, time.Second)
	now := time.Now()
	var total, current, longest time.Duration
	for range stepCount {
		if now = now.Add(step); deferral.updateLimit(0, now) == 0 {
			total, current = total+step, current+step
		} else {
			current = 0
		}
		longest = max(longest, current)
	}
	if longest != maxStatusUpdateDeferral || total > stepCount*step/2+maxStatusUpdateDeferral {
		t.Errorf("status updates waited %v at once and %v of %v, expected %v and about half", longest, total, stepCount*step, maxStatusUpdateDeferral)
	}
}
