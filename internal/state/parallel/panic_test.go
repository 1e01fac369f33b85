package parallel

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/panics"
)

// startSlowJob returns once a helper has begun a job that takes a second.
func startSlowJob(group *Group) (hasFinished *atomic.Bool) {
	hasFinished = new(atomic.Bool)
	group.Add(100*helperCostUs, func() {
		time.Sleep(time.Second)
		hasFinished.Store(true)
	})
	synctest.Wait()
	return hasFinished
}

func TestPanicOfAHelperReachesWaitAfterTheRunningJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		hasFinished := startSlowJob(&group)
		group.Add(100*helperCostUs, func() { panic("bug") })
		synctest.Wait()
		captured := panics.Capture(group.Wait)
		require.Equal(t, "bug", captured.Value)
		require.Contains(t, string(captured.Stack), "panic_test.go")
		require.True(t, hasFinished.Load())
	})
}

func TestCancelWaitsForRunningJobsAndDiscardsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		hasFinished := startSlowJob(&group)
		group.Add(0, func() { t.Error("a job has begun after Cancel") })
		group.Cancel()
		require.True(t, hasFinished.Load())
	})
}
