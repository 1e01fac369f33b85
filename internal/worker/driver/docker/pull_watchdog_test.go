package docker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/moby/moby/api/types/jsonstream"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
)

func TestSecondRequestShowsThatALayerIsQueuedAndIsNoProgress(t *testing.T) {
	for status, isQueued := range map[string]bool{statusQueued: true, statusAnnounced: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(t.Context())
			pull := (&pullWatchdog{timeout: time.Minute}).watchPull(false, cancel)
			defer pull.stopWatching()
			pull.recordMessage(createLayerMessage(statusAnnounced, 0))
			time.Sleep(30 * time.Second)
			require.True(t, pull.hasUnconfirmedLayer())
			pull.recordRepeatedMessage(createLayerMessage(status, 0))
			time.Sleep(31 * time.Second)
			require.Equal(t, isQueued, ctx.Err() == nil)
		})
	}
}

func createLayerMessage(status string, offset int64) jsonstream.Message {
	return jsonstream.Message{ID: "layer", Status: status, Progress: &jsonstream.Progress{Current: offset}}
}

// startContainerdPull reports a layer as the containerd store does, every second until the pull is cancelled.
func startContainerdPull(t *testing.T, watchdog *pullWatchdog, listMessages func(seconds int64) []jsonstream.Message) context.Context {
	ctx, cancel := context.WithCancelCause(t.Context())
	pull := watchdog.watchPull(true, cancel)
	pull.recordMessage(createLayerMessage(statusAnnounced, 0))
	go func() {
		defer pull.stopWatching()
		for seconds := int64(1); wait.Sleep(ctx, time.Second) == nil; seconds++ {
			for _, message := range listMessages(seconds) {
				pull.recordMessage(message)
			}
		}
	}()
	return ctx
}

func TestContainerdStorePullTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallSeconds = 600
		watchdog := &pullWatchdog{timeout: time.Minute}
		stalling := startContainerdPull(t, watchdog, func(seconds int64) []jsonstream.Message {
			return []jsonstream.Message{createLayerMessage(statusDownloading, min(seconds, stallSeconds)), createLayerMessage(statusExtracting, seconds)}
		})
		queued := startContainerdPull(t, watchdog, func(seconds int64) []jsonstream.Message {
			return []jsonstream.Message{createLayerMessage(statusExtracting, seconds)}
		})
		extracting := startContainerdPull(t, watchdog, func(seconds int64) []jsonstream.Message {
			return []jsonstream.Message{createLayerMessage("Download complete", 0), createLayerMessage(statusExtracting, seconds)}
		})
		time.Sleep((stallSeconds + 59) * time.Second)
		require.NoError(t, stalling.Err())
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, context.Cause(stalling), "no progress for 1m0s")
		require.NoError(t, queued.Err(), "the download slot has only just become free")
		time.Sleep(time.Minute)
		require.Error(t, queued.Err())
		require.NoError(t, extracting.Err())
	})
}
