package docker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondRequestShowsThatALayerIsQueuedAndIsNoProgress(t *testing.T) {
	for status, isQueued := range map[string]bool{statusQueued: true, statusAnnounced: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(t.Context())
			pull := (&pullWatchdog{timeout: time.Minute}).watchPull(cancel)
			defer pull.stopWatching()
			pull.recordMessage("layer", statusAnnounced)
			time.Sleep(30 * time.Second)
			require.True(t, pull.hasUnconfirmedLayer())
			pull.recordRepeatedMessage("layer", status)
			time.Sleep(31 * time.Second)
			require.Equal(t, isQueued, ctx.Err() == nil)
		})
	}
}
