package history_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
)

func TestOwnerBeyondItsBudgetDisplacesOnlyTheOverflow(t *testing.T) {
	const stream, overflow = api.EventStream_EVENT_STREAM_CLUSTER, api.EventStream_EVENT_STREAM_CLUSTER_OVERFLOW
	h, message, eventCount := history.NewWithLimits(1<<20, 34<<20), strings.Repeat("x", 1<<20), uint64(0)
	executeBlock := func(timeMs int64, message string, owners ...string) (streams []api.EventStream) {
		h = h.Fork()
		for _, owner := range owners {
			eventCount++
			event := &api.Event{Number: eventCount, TimeMs: timeMs, Stream: stream, Message: message}
			h.AppendOwned(owner, event)
			streams = append(streams, event.Stream)
		}
		h.EndBlock(io.Discard)
		return streams
	}
	executeBlock(1, "", "bank")
	require.Len(t, h.ListStreams(), history.Level4StreamCount, "streams before the first overflow")
	for range 80 {
		executeBlock(1, message, "shop")
	}
	require.Equal(t, []api.EventStream{overflow, stream, overflow, stream}, executeBlock(1, "", "shop", "bank", "shop", "bank"))
	streams := h.ListStreams()
	require.Nil(t, streams[stream-1].Expired, "expired events of the stream")
	require.Equal(t, uint64(32), streams[stream-1].RetainedBytes>>20, "MiB in the stream")
	require.NotNil(t, streams[overflow-1].Expired, "expired events of the overflow")
	require.Equal(t, []api.EventStream{stream}, executeBlock(600_000, "", "shop"), "after the budget has refilled")
}

func TestOneKeyNeedsADayToFillAnyStream(t *testing.T) {
	for _, stream := range api.ListEventStreams() {
		require.Greater(t, history.GetFillHours(stream), 25.0, "hours to fill %v", stream)
	}
}
