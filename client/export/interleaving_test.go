package export

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

var errSourceInterrupted = errors.New("interrupted")

// singleEventSource interrupts a round after its first event.
type singleEventSource struct {
	events   []*api.Event
	returned *api.Event
}

func (s *singleEventSource) GetEventCheckpoint(context.Context) (*api.ExportCheckpoint, error) {
	history := &api.EventHistory{}
	// findStream selects the first entry of a stream.
	for _, event := range slices.Backward(s.events) {
		history.Streams = append(history.Streams, &api.StreamInfo{Stream: event.Stream, Head: &api.StreamPosition{Sequence: event.Sequence, Number: event.Number}})
	}
	return &api.ExportCheckpoint{History: history}, nil
}

func (s *singleEventSource) ListEvents(_ context.Context, query *api.Query) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		s.returned = s.events[slices.IndexFunc(s.events, func(event *api.Event) bool { return event.Stream == query.Stream && event.Number > query.AfterEvent })]
		if yield(s.returned, nil) {
			yield(nil, errSourceInterrupted)
		}
	}
}

// verifyEvents returns a verifier of all streams after events.
func verifyEvents(events []*api.Event) (*verifier, error) {
	v := &verifier{chains: map[api.EventStream]*chain{}, streams: api.ListEventStreams()}
	for _, stream := range v.streams {
		v.chains[stream] = &chain{}
	}
	for _, event := range events {
		if err := v.addRecord(&api.ExportRecord{Event: event}); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// canExportNext reports whether an export that was interrupted after written can resume with next, at any time of history.
func canExportNext(t *testing.T, history, written []*api.Event, next *api.Event) bool {
	for eventCount := len(history); eventCount > len(written); eventCount-- {
		v, err := verifyEvents(written)
		require.NoError(t, err)
		if uint64(eventCount) < v.highestNumber {
			break
		}
		source := &singleEventSource{events: history[:eventCount]}
		_, err = (&File{verifier: v, output: bufio.NewWriter(io.Discard)}).writeRound(t.Context(), source)
		require.ErrorIs(t, err, errSourceInterrupted)
		if source.returned == next {
			return true
		}
	}
	return false
}

// checkOrders checks each order of history that starts with prefix. isWritable is set if an export can write prefix.
func checkOrders(t *testing.T, history, prefix []*api.Event, isWritable bool) {
	if _, err := verifyEvents(prefix); err != nil || len(prefix) == len(history) {
		require.Equal(t, isWritable, err == nil, "acceptance of %v", prefix)
		return
	}
	for _, event := range history {
		checkOrders(t, history, append(slices.Clip(prefix), event), isWritable && canExportNext(t, history, prefix, event))
	}
}

func TestVerifierAcceptsExactlyTheOrdersThatAnExportCanWrite(t *testing.T) {
	const streamCount, eventCount, historyCount = 3, 5, 3 * 3 * 3 * 3 * 3
	for historyIndex := range historyCount {
		var history []*api.Event
		sequences := map[api.EventStream]uint64{}
		for digits := historyIndex; len(history) < eventCount; digits /= streamCount {
			stream := api.EventStream(1 + digits%streamCount)
			sequences[stream]++
			history = append(history, &api.Event{Stream: stream, Sequence: sequences[stream], Number: uint64(len(history) + 1)})
		}
		checkOrders(t, history, nil, true)
	}
}
