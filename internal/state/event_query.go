package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var defaultStreams = []api.EventStream{
	api.EventStream_EVENT_STREAM_ACCESS, api.EventStream_EVENT_STREAM_COMMANDS,
	api.EventStream_EVENT_STREAM_REJECTIONS, api.EventStream_EVENT_STREAM_CLUSTER,
}

// changeStreams is defaultStreams without the rejections.
var changeStreams = []api.EventStream{
	api.EventStream_EVENT_STREAM_ACCESS, api.EventStream_EVENT_STREAM_COMMANDS, api.EventStream_EVENT_STREAM_CLUSTER,
}

// ListSegments iterates over the segments that every manager's archive should hold, each stream's newest first.
func (s *State) ListSegments() iter.Seq[*statepb.SegmentRecord] { return s.history.ListSegments() }

// HasSegment reports whether ListSegments includes record.
func (s *State) HasSegment(record *statepb.SegmentRecord) bool { return s.history.HasSegment(record) }

// ListStreams describes each event stream.
func (s *State) ListStreams() []*api.StreamInfo { return s.history.ListStreams() }

func (s *State) describeHistory() *api.EventHistory {
	return &api.EventHistory{Streams: s.history.ListStreams(), WritesHash: s.writesHash[:], TimeMs: s.header.TimeMs}
}

// eventPosition is the page token of an event query. Pages list events oldest first, so a search for the newest events
// that spans pages first counts them backward, in empty pages, and then lists them forward.
type eventPosition struct {
	// beforeNumber is where the count continues, or 0 once it has ended.
	beforeNumber uint64
	// The next eventCount events after afterNumber remain to be listed.
	afterNumber, eventCount uint64
}

func (p eventPosition) encode() (token []byte) {
	for _, value := range [...]uint64{p.beforeNumber, p.afterNumber, p.eventCount} {
		token = binary.BigEndian.AppendUint64(token, value)
	}
	return token
}

func decodeEventPosition(token []byte, limit uint64) (position eventPosition, err error) {
	if len(token) == len(position.encode()) {
		position = eventPosition{binary.BigEndian.Uint64(token), binary.BigEndian.Uint64(token[8:]), binary.BigEndian.Uint64(token[16:])}
		if position.beforeNumber == 0 && position.eventCount-1 < limit || position.beforeNumber > 0 && position.eventCount < limit {
			return position, nil
		}
	}
	return position, errors.New("page_token is not one of this query")
}

func (s *State) newEventSelection(reader authority, query *api.Query) (history.Selection, error) {
	selection := history.Selection{
		Streams: defaultStreams, AfterNumber: query.AfterEvent, BeforeNumber: query.BeforeEvent, SinceMs: query.SinceMs, UntilMs: query.UntilMs,
	}
	switch {
	case query.Stream < 0 || int(query.Stream) > s.getFormat().streamCount:
		return selection, fmt.Errorf("event stream %d is unknown", int32(query.Stream))
	case query.Stream != api.EventStream_EVENT_STREAM_UNSPECIFIED:
		selection.Streams = []api.EventStream{query.Stream}
	case query.OmitRejections:
		selection.Streams = changeStreams
	}
	selection.Streams = api.AddOverflowStreams(selection.Streams...)
	// The rarest keys come first, because a segment's filter is read until one is absent.
	addKey := func(value string, key history.Key) {
		if value != "" {
			selection.Keys = append(selection.Keys, key)
		}
	}
	addKey(string(query.CommandId), history.CommandKey(query.CommandId))
	if field, value, hasValue := strings.Cut(query.Change, "="); hasValue {
		addKey(query.Change, history.ValueKey(field, value))
	} else {
		addKey(field, history.FieldKey(field))
	}
	addKey(query.Worker, history.WorkerKey(query.Worker))
	addKey(query.Service, history.ServiceKey(query.Service))
	addKey(query.Signer, history.SignerKey(query.Signer))
	addKey(query.Action, history.ActionKey(query.Action))
	if reader.scope.Prefix != "" {
		selection.Match = func(event *api.Event) bool { return isEventVisible(event, reader) }
		selection.MatchSubstrings = []string{reader.scope.Prefix, reader.operator.Name}
	}
	return selection, nil
}

// queryEvents puts one page of the events that query selects into result.
func (s currentRules) queryEvents(archive history.Archive, reader authority, query *api.Query, result *api.QueryResult) error {
	selection, err := s.newEventSelection(reader, query)
	if err != nil {
		return err
	}
	limit := uint64(min(cmp.Or(query.Limit, defaultEventCount), api.MaxQueryEvents))
	position := eventPosition{beforeNumber: cmp.Or(query.BeforeEvent, s.header.EventCount+1)}
	if query.AfterEvent > 0 || query.FromOldest {
		limit = uint64(min(cmp.Or(query.Limit, api.MaxQueryEvents), api.MaxQueryEvents))
		position = eventPosition{afterNumber: query.AfterEvent, eventCount: limit}
	}
	if len(query.PageToken) > 0 {
		if position, err = decodeEventPosition(query.PageToken, limit); err != nil {
			return err
		}
	}
	if position.beforeNumber == 0 {
		selection.IsForward, selection.AfterNumber, selection.Limit = true, position.afterNumber, int(min(position.eventCount, maxPageEvents))
		page, err := s.history.Select(archive, selection)
		if len(page.Events) == selection.Limit {
			page.ResumeNumber = page.Events[selection.Limit-1].Number
		}
		fillEventPage(result, page, position.eventCount)
		return err
	}
	selection.BeforeNumber, selection.Limit = position.beforeNumber, int(limit-position.eventCount)
	page, err := s.history.Select(archive, selection)
	if slices.Reverse(page.Events); position.eventCount == 0 && page.ResumeNumber == 0 {
		fillEventPage(result, page, uint64(len(page.Events)))
		return err
	}
	if position.beforeNumber = page.ResumeNumber; len(page.Events) > 0 {
		position.afterNumber, position.eventCount = page.Events[0].Number-1, position.eventCount+uint64(len(page.Events))
	}
	result.NextPageToken = position.encode()
	return err
}

// fillEventPage puts about pageBytes of page, which is oldest first, into result. eventCount events remained before it.
func fillEventPage(result *api.QueryResult, page history.Page, eventCount uint64) {
	byteCount := 0
	for index, event := range page.Events {
		if byteCount >= pageBytes {
			page = history.Page{Events: page.Events[:index], ResumeNumber: page.Events[index-1].Number}
			break
		}
		byteCount += event.SizeVT()
	}
	result.Events = page.Events
	if eventCount -= uint64(len(page.Events)); eventCount > 0 && page.ResumeNumber > 0 {
		result.NextPageToken = eventPosition{afterNumber: page.ResumeNumber, eventCount: eventCount}.encode()
	}
}
