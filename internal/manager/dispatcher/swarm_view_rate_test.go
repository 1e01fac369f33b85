package dispatcher

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// The 64 workers ask for more than the manager's budget, so each gets only its share.
func TestFirstBuildOfASharedViewStarvesNoWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, firstBuild, laterBuild, pollInterval, testDuration = 64, 200 * time.Millisecond, 4 * time.Millisecond, time.Second, time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		views, networks := newSwarmViews(nil), []string{"edge"}
		require.NoError(t, views.runBuild(ctx, certificate.PublicKey{}, networks, func() (time.Duration, bool) { return firstBuild, true }))
		var pollers sync.WaitGroup
		buildCounts, maxWaits := make([]int, workerCount), make([]time.Duration, workerCount)
		for index := range workerCount {
			pollers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(pollInterval) {
					requestedAt := time.Now()
					_ = views.runBuild(ctx, certificate.PublicKey{byte(index)}, networks, func() (time.Duration, bool) {
						buildCounts[index]++
						return laterBuild, false
					})
					maxWaits[index] = max(maxWaits[index], time.Since(requestedAt))
				}
			})
		}
		pollers.Wait()
		total := firstBuild
		for index := range workerCount {
			require.Less(t, maxWaits[index], swarmViewRequestTimeout, "longest wait of worker %d", index)
			total += time.Duration(buildCounts[index]) * laterBuild
		}
		budget := testDuration.Seconds()*swarmViewTimeLimits.TotalPerSecond + float64(firstBuild) + workerCount*(swarmViewTimeLimits.KeyBurst+float64(laterBuild))
		require.Less(t, float64(total), budget, "time of all builds")
	})
}

func TestWorkersPayForRepeatedFirstBuilds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buildCount, firstBuild = 20, 200 * time.Millisecond
		views, startedAt := newSwarmViews(nil), time.Now()
		for range buildCount {
			require.NoError(t, views.runBuild(t.Context(), certificate.PublicKey{}, []string{"edge"}, func() (time.Duration, bool) { return firstBuild, true }))
		}
		// The last build of the worker and that of the view may be unpaid, as may their bursts.
		require.Greater(t, time.Since(startedAt).Seconds()*swarmViewTimeLimits.TotalPerSecond, float64((buildCount-3)*firstBuild))
	})
}
