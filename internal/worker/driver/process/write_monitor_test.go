package process

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedWritesDelayTheDriverOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor writeMonitor
		unblocked, startedAt := make(chan struct{}), time.Now()
		for range 3 {
			monitor.runOptionalWrite(func() { <-unblocked })
		}
		require.Equal(t, optionalWriteTimeout, time.Since(startedAt))
		require.Zero(t, monitor.blockedCount.Load())
		time.Sleep(2 * blockedWriteTimeout)
		require.EqualValues(t, 3, monitor.blockedCount.Load())

		close(unblocked)
		monitor.background.Wait()
		require.Zero(t, monitor.blockedCount.Load())
		isWritten := false
		monitor.runOptionalWrite(func() {
			time.Sleep(optionalWriteTimeout / 2)
			isWritten = true
		})
		require.True(t, isWritten)
	})
}
