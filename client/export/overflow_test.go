package export

import (
	"bufio"
	"context"
	"io"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

// overflowSource responds to a query for a stream with the events of its overflow too.
type overflowSource struct{ singleEventSource }

func (s *overflowSource) ListEvents(_ context.Context, query *api.Query) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		for _, event := range s.events {
			if slices.Contains(api.AddOverflowStreams(query.Stream), event.Stream) && event.Number < query.BeforeEvent && !yield(event, nil) {
				return
			}
		}
	}
}

func TestExportOfAStreamIncludesItsOverflow(t *testing.T) {
	const tasks, overflow = api.EventStream_EVENT_STREAM_TASKS, api.EventStream_EVENT_STREAM_TASKS_OVERFLOW
	source := &overflowSource{singleEventSource{events: []*api.Event{
		{Stream: tasks, Sequence: 1, Number: 1}, {Stream: overflow, Sequence: 1, Number: 2},
		{Stream: tasks, Sequence: 2, Number: 3}, {Stream: overflow, Sequence: 2, Number: 4},
	}}}
	trust := consensustest.GetGenesis()
	clusterID := trust.ClusterID()
	v := &verifier{trust: trust}
	require.NoError(t, v.addHeader(&api.ExportHeader{FormatVersion: formatVersion, ClusterId: clusterID[:], Streams: []api.EventStream{tasks}}))
	// The round ends at the synchronization of the missing file, which follows the events.
	_, err := (&File{verifier: v, output: bufio.NewWriter(io.Discard)}).writeRound(t.Context(), source)
	require.NotErrorIs(t, err, errRoundIncomplete)
	require.Equal(t, uint64(4), v.summary.EventCount)
}
