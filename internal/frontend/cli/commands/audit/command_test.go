package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMissingEventProvesNothingAboutATimeWhoseEventsHaveExpired(t *testing.T) {
	for _, stream := range api.ListEventStreams() {
		history := &api.EventHistory{Streams: []*api.StreamInfo{{Stream: stream}}}
		require.NoError(t, checkExpiredEvents(history, time.Time{}))
		history.Streams[0].Expired = &api.StreamPosition{Sequence: 1, TimeMs: 5000}
		holdsCommands := stream == api.EventStream_EVENT_STREAM_ACCESS || stream == api.EventStream_EVENT_STREAM_COMMANDS
		require.Equal(t, holdsCommands, checkExpiredEvents(history, time.Time{}) != nil, stream)
		require.Equal(t, holdsCommands, checkExpiredEvents(history, time.UnixMilli(5000)) != nil, stream)
		require.NoError(t, checkExpiredEvents(history, time.UnixMilli(5001)))
	}
}
