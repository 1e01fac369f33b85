// Package history is the replicated part of the event history: one hash chain for each stream, its newest events, the
// records of its sealed segments, and each key's budget. The sealed segments are in each manager's Archive.
package history

import (
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// History is copy-on-write, like the collections of package table.
type History struct {
	limits *limits
	// streams is indexed by api.EventStream - 1. A stream is never modified after the call that created it.
	streams [StreamCount]*stream
	// budgets is keyed by encodeBudgetKey or ownedStream.encodeKey.
	budgets table.Table[string, *statepb.EventBudget]
	// The remaining fields are empty between blocks.
	charges      []*openCharge
	chargesByKey map[ownedStream]*openCharge
	openChunks   [StreamCount]*openChunk
	sealed       []*Segment
}

type stream struct {
	info *api.StreamInfo
	// segments is keyed by the number of each segment's last event.
	segments table.Map[uint64, *statepb.SegmentRecord]
	// tail holds the events after the last segment, and tailRecord describes them. Both are nil if there are none.
	tail       *chunk
	tailRecord *statepb.SegmentRecord
}

// chunk holds the length-prefixed events that one block added to a stream.
type chunk struct {
	previous   *chunk
	records    []byte
	lastNumber uint64
}

// New returns a History without events.
func New() History {
	h := History{limits: &defaultLimits}
	for index := range h.streams {
		h.streams[index] = &stream{info: &api.StreamInfo{Stream: api.EventStream(index + 1)}}
	}
	return h
}

// Fork returns an independent copy in O(1). It must not be called between Append and EndBlock.
func (h *History) Fork() History {
	return History{limits: h.limits, streams: h.streams, budgets: h.budgets.Fork()}
}

// ListStreams describes each stream, except the overflow streams that have never had an event.
func (h *History) ListStreams() []*api.StreamInfo {
	infos := make([]*api.StreamInfo, 0, StreamCount)
	for _, s := range h.streams {
		if !s.isUnusedOverflow() {
			infos = append(infos, s.info)
		}
	}
	return infos
}

// ListSegments iterates over the retained segments of each stream, newest first.
func (h *History) ListSegments() iter.Seq[*statepb.SegmentRecord] {
	return func(yield func(*statepb.SegmentRecord) bool) {
		for _, s := range h.streams {
			for _, record := range s.segments.Descend(s.info.Head.GetNumber()) {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// HasSegment reports whether ListSegments includes record.
func (h *History) HasSegment(record *statepb.SegmentRecord) bool {
	for _, s := range h.streams {
		if retained, found := s.segments.Get(record.GetLast().GetNumber()); found {
			return retained.EqualVT(record)
		}
	}
	return false
}

func (h *History) editStream(index int) *stream {
	parent := h.streams[index]
	h.streams[index] = &stream{
		info:     &api.StreamInfo{Stream: parent.info.Stream, Head: parent.info.Head, Expired: parent.info.Expired, RetainedBytes: parent.info.RetainedBytes},
		segments: parent.segments.Fork(), tail: parent.tail, tailRecord: parent.tailRecord,
	}
	return h.streams[index]
}

func (s *stream) sealTail() *Segment {
	sealed, previous := &Segment{Record: s.tailRecord, chunks: s.tail}, s.info.Expired
	if _, record, found := s.segments.Max(); found {
		previous = record.Last
	}
	sealed.previousHash = certificate.GetChainHash(previous)
	s.segments.Set(s.tailRecord.Last.Number, s.tailRecord)
	s.tail, s.tailRecord = nil, nil
	return sealed
}

func (s *stream) expireSegments(retainedBytes uint64) {
	for s.info.RetainedBytes > retainedBytes && s.segments.Len() > 0 {
		number, record, _ := s.segments.Min()
		s.segments.Delete(number)
		s.info.Expired = record.Last
		s.info.RetainedBytes -= uint64(record.SizeBytes)
	}
}

// ExpireAllSegments keeps only the tails, which is all that a snapshot holds of the events.
func (h *History) ExpireAllSegments() {
	for index := range h.streams {
		h.editStream(index).expireSegments(0)
	}
}
