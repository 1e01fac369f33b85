package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestWatchIsPacedIfTheManagersDoNotWaitForAChange(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		const expectedWaitCount = 10
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		waitCount := 0
		// The fake managers ignore wait_for_change.
		f.setFilter(func(request *api.ClientRequest, _ *api.ClientResponse) bool {
			if request.GetRead().GetWaitForChange() {
				if waitCount++; waitCount == expectedWaitCount {
					cancel()
				}
			}
			return true
		}, 0)
		startedAt := time.Now()
		for update := range f.dial().Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}, 0) {
			if update.Err != nil && ctx.Err() == nil {
				t.Fatal(update.Err)
			}
		}
		if elapsed, expected := time.Since(startedAt), (expectedWaitCount-1)*minChangePollInterval; elapsed < expected {
			t.Errorf("%d waits took %v of simulated time, expected at least %v", expectedWaitCount, elapsed, expected)
		}
	})
}

func TestWatchSendsNoResultBelowMinHeight(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		const minHeight = 5
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		time.AfterFunc(time.Minute, func() {
			f.update(func() {
				for len(f.states) <= minHeight {
					f.appendState("web")
				}
			})
		})
		refusalCount := 0
		for update := range f.dial().Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}, minHeight) {
			if update.Err == nil {
				require.GreaterOrEqual(t, update.Height, uint64(minHeight))
				break
			}
			require.ErrorIs(t, update.Err, ErrRefused)
			refusalCount++
		}
		require.NotZero(t, refusalCount, "refusals while the cluster was below minHeight")
	})
}
