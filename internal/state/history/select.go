package history

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Selection describes a search. Zero values select everything.
type Selection struct {
	Streams []api.EventStream
	// Keys are those that an event must all have.
	Keys []Key
	// Match is a further condition. It is called only for events whose encoding contains one of MatchSubstrings, if any.
	Match           func(*api.Event) bool
	MatchSubstrings []string
	// The range excludes AfterNumber, BeforeNumber and UntilMs.
	AfterNumber, BeforeNumber uint64
	SinceMs, UntilMs          int64
	// IsForward selects the oldest events instead of the newest.
	IsForward bool
	// Limit is the largest number of events, and must be positive.
	Limit int
}

// Page is the result of a Selection. It depends only on the History, whatever the Archive.
type Page struct {
	// Events is in the direction of the search.
	Events []*api.Event
	// ResumeNumber is set if the search stopped before Limit or the end of the range. It continues with ResumeNumber as
	// AfterNumber or, backward, as BeforeNumber.
	ResumeNumber uint64
}

// cursor holds the indexes of a stream's segments that a search has yet to visit. The tail follows the last segment.
type cursor struct {
	*stream
	start, end int
}

// search narrows the range of its Selection once it has Limit events.
type search struct {
	Selection
	events  []*api.Event
	keys    []Key
	records [][]byte
}

// searchMemory is what searches reuse. A fragmented heap has no room for buffers of this size, and grows for each.
type searchMemory struct {
	segment []byte
	records [][]byte
}

var searchMemoryPool = sync.Pool{New: func() any { return &searchMemory{} }}

// ListUnsealedEvents returns the events of a stream that earlier blocks have added and no segment holds, oldest first.
func (h *History) ListUnsealedEvents(stream api.EventStream) []*api.Event {
	s := &search{Selection: Selection{IsForward: true, Limit: math.MaxInt, BeforeNumber: math.MaxUint64, UntilMs: math.MaxInt64}}
	s.scanTail(h.streams[stream-1].tail)
	return s.events
}

// Select visits the segments of all selected streams in the order of their event numbers.
func (h *History) Select(archive Archive, selection Selection) (Page, error) {
	s := &search{Selection: selection}
	s.BeforeNumber, s.UntilMs = cmp.Or(s.BeforeNumber, math.MaxUint64), cmp.Or(s.UntilMs, math.MaxInt64)
	var cursors []*cursor
	for _, candidate := range h.streams {
		if len(s.Streams) == 0 || slices.Contains(s.Streams, candidate.info.Stream) {
			cursors = append(cursors, s.openCursor(candidate))
		}
	}
	memory := searchMemoryPool.Get().(*searchMemory)
	s.records = memory.records
	defer func() {
		memory.records = s.records[:0]
		clear(memory.records[:cap(memory.records)])
		searchMemoryPool.Put(memory)
	}()
	var buffer []byte
	for decodedCount := 0; ; {
		source, record := s.takeNextSegment(cursors)
		switch {
		case record == nil || record.Last.Number <= s.AfterNumber || record.FirstNumber >= s.BeforeNumber:
			return Page{Events: s.events}, nil
		case decodedCount == h.limits.pageSegmentCount:
			return s.stopAt(record), nil
		case record == source.tailRecord:
			s.scanTail(source.tail)
			continue
		}
		isCandidate, err := mayContainKeys(archive, record, s.Keys)
		if isCandidate {
			if size := GetEncodedSize(record); cap(memory.segment) < size {
				// Segments differ in size by one event.
				memory.segment = make([]byte, size+size/16)
			}
			buffer, err = archive.ReadSegment(record, memory.segment)
		}
		if err != nil {
			return Page{}, err
		}
		if isCandidate {
			decodedCount++
			s.mergeEvents(s.scanRecords(nil, buffer[segmentHeaderBytes:]))
		}
	}
}

func (s *stream) getRecord(index int) *statepb.SegmentRecord {
	if _, record, found := s.segments.GetAt(index); found {
		return record
	}
	return s.tailRecord
}

// findRecord returns the index of the first segment that satisfies the monotonic predicate, or the index after the tail.
func (s *stream) findRecord(predicate func(*statepb.SegmentRecord) bool) int {
	low, high := 0, s.segments.Len()
	if s.tailRecord != nil {
		high++
	}
	for low < high {
		if middle := (low + high) / 2; predicate(s.getRecord(middle)) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

func (s *search) openCursor(source *stream) *cursor {
	return &cursor{
		stream: source,
		start: source.findRecord(func(r *statepb.SegmentRecord) bool {
			return r.Last.Number > s.AfterNumber && r.Last.TimeMs >= s.SinceMs
		}),
		end: source.findRecord(func(r *statepb.SegmentRecord) bool {
			return r.FirstNumber >= s.BeforeNumber || r.FirstTimeMs >= s.UntilMs
		}),
	}
}

// takeNextSegment removes from cursors the segment whose first event comes first in the direction of the search.
func (s *search) takeNextSegment(cursors []*cursor) (next *cursor, record *statepb.SegmentRecord) {
	for _, c := range cursors {
		if c.start >= c.end {
			continue
		}
		if s.IsForward {
			if candidate := c.getRecord(c.start); record == nil || candidate.FirstNumber < record.FirstNumber {
				next, record = c, candidate
			}
		} else if candidate := c.getRecord(c.end - 1); record == nil || candidate.Last.Number > record.Last.Number {
			next, record = c, candidate
		}
	}
	if next != nil && s.IsForward {
		next.start++
	} else if next != nil {
		next.end--
	}
	return next, record
}

// stopAt returns the events that precede all of record, the first segment that the search has not visited.
func (s *search) stopAt(record *statepb.SegmentRecord) Page {
	resumeNumber := record.Last.Number + 1
	if s.IsForward {
		resumeNumber = record.FirstNumber - 1
	}
	return Page{ResumeNumber: resumeNumber, Events: slices.DeleteFunc(s.events, func(event *api.Event) bool {
		return s.IsForward && event.Number > resumeNumber || !s.IsForward && event.Number < resumeNumber
	})}
}

func (s *search) scanTail(tail *chunk) {
	var events []*api.Event
	if s.IsForward {
		for _, records := range tail.listAfter(s.AfterNumber) {
			events = s.scanRecords(events, records)
		}
	}
	for ; !s.IsForward && tail != nil && tail.lastNumber > s.AfterNumber && len(events) < s.Limit; tail = tail.previous {
		events = s.scanRecords(events, tail.records)
	}
	s.mergeEvents(events)
}

// scanRecords appends the selected events of records to events, in the direction of the search and up to Limit.
func (s *search) scanRecords(events []*api.Event, records []byte) []*api.Event {
	s.records = slices.AppendSeq(s.records[:0], splitRecords(records))
	if !s.IsForward {
		slices.Reverse(s.records)
	}
	for _, record := range s.records {
		if len(events) == s.Limit {
			break
		}
		if event := s.decodeIfSelected(record); event != nil {
			events = append(events, event)
		}
	}
	return events
}

func (s *search) decodeIfSelected(record []byte) *api.Event {
	if number := readNumber(record); number <= s.AfterNumber || number >= s.BeforeNumber {
		return nil
	}
	hasSubstring := func(substring string) bool { return bytes.Contains(record, []byte(substring)) }
	if slices.ContainsFunc(s.Keys, func(key Key) bool { return !hasSubstring(key.substring) }) ||
		len(s.MatchSubstrings) > 0 && !slices.ContainsFunc(s.MatchSubstrings, hasSubstring) {
		return nil
	}
	event := &api.Event{}
	if event.UnmarshalVT(record) != nil || event.TimeMs < s.SinceMs || event.TimeMs >= s.UntilMs {
		return nil
	}
	if len(s.Keys) > 0 {
		s.keys = appendKeys(s.keys[:0], event)
	}
	if slices.ContainsFunc(s.Keys, func(key Key) bool { return !slices.ContainsFunc(s.keys, key.isEqual) }) || s.Match != nil && !s.Match(event) {
		return nil
	}
	return event
}

func (s *search) mergeEvents(events []*api.Event) {
	if len(events) == 0 {
		return
	}
	s.events = append(s.events, events...)
	// Event numbers are a total order.
	slices.SortFunc(s.events, func(left, right *api.Event) int {
		if s.IsForward {
			return cmp.Compare(left.Number, right.Number)
		}
		return cmp.Compare(right.Number, left.Number)
	})
	if len(s.events) < s.Limit {
		return
	}
	if s.events = s.events[:s.Limit]; s.IsForward {
		s.BeforeNumber = s.events[s.Limit-1].Number
	} else {
		s.AfterNumber = s.events[s.Limit-1].Number
	}
}
