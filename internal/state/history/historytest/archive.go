// Package historytest provides an in-memory event archive for tests.
package historytest

import (
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Archive implements history.Archive. The zero value is empty.
type Archive struct {
	// ReadCount is the number of calls of ReadSegment.
	ReadCount int
	// Both maps are keyed by the number of a segment's last event.
	segments map[uint64]*history.Segment
	filters  map[uint64][]byte
}

// Add stores segments.
func (a *Archive) Add(segments []*history.Segment) {
	if a.segments == nil {
		a.segments, a.filters = map[uint64]*history.Segment{}, map[uint64][]byte{}
	}
	for _, segment := range segments {
		a.segments[segment.Record.Last.Number] = segment
	}
}

// ReadFilterBlock implements history.Archive.
func (a *Archive) ReadFilterBlock(record *statepb.SegmentRecord, index int) ([]byte, error) {
	number := record.Last.Number
	if a.segments[number] == nil {
		return nil, history.ErrUnavailable
	}
	if a.filters[number] == nil {
		a.filters[number] = history.BuildFilter(a.segments[number].Encode())
	}
	return a.filters[number][index*history.FilterBlockBytes:][:history.FilterBlockBytes], nil
}

// ReadSegment implements history.Archive.
func (a *Archive) ReadSegment(record *statepb.SegmentRecord, _ []byte) ([]byte, error) {
	segment := a.segments[record.Last.Number]
	if a.ReadCount++; segment == nil {
		return nil, history.ErrUnavailable
	}
	return segment.Encode(), nil
}
