package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundedQueueCountsAnItemUntilItIsHandled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 10
		queue := newBoundedQueue[string](maxBytes)
		tryPush := func(item string, size int64) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return queue.pushItem(ctx, item, size) == nil
		}
		require.True(t, tryPush("oversized", 2*maxBytes))
		queue.handleNext(nil, func(item string) {
			require.Equal(t, "oversized", item)
			require.False(t, tryPush("small", 1))
		})

		for range maxQueuedMessages {
			require.True(t, tryPush("empty", 0))
		}
		require.False(t, tryPush("beyond the count", maxBytes))
		queue.handleNext(nil, func(string) {})
		require.True(t, tryPush("full size", maxBytes), "the failed push has released its bytes")
	})
}
