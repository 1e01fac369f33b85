// Package history is the replicated part of the event history: one hash chain for each stream, its newest events, the
// records of its sealed segments, and each key's budget. The sealed segments are in each manager's Archive.
package history

import (
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/table"
)

// History is copy-on-write, like the collections of package table.
type History struct {
	limits *limits
	// streams is indexed by api.EventStream - 1. A stream is never modified after the Append that created it.
	streams [StreamCount]*stream
	// budgets is keyed by encodeBudgetKey.
	budgets table.Table[string, *api.EventBudget]
}

type stream struct {
	info *api.StreamInfo
	// segments is keyed by the number of each segment's last event.
	segments table.Map[uint64, *api.SegmentRecord]
	// tail holds the events after the last segment, and tailRecord describes them. Both are nil if there are none.
	tail       *chunk
	tailRecord *api.SegmentRecord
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

// Fork returns an independent copy in O(1).
func (h *History) Fork() History {
	return History{limits: h.limits, streams: h.streams, budgets: h.budgets.Fork()}
}

// ListStreams describes each stream.
func (h *History) ListStreams() (infos [StreamCount]*api.StreamInfo) {
	for index, s := range h.streams {
		infos[index] = s.info
	}
	return infos
}

// ListSegments iterates over the retained segments of each stream, newest first.
func (h *History) ListSegments() iter.Seq[*api.SegmentRecord] {
	return func(yield func(*api.SegmentRecord) bool) {
		for _, s := range h.streams {
			for _, record := range s.segments.Descend(s.info.Head.GetNumber()) {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// Append sets the sequence of events, which are in order of their numbers, and adds each to its stream. It returns the
// segments that this seals.
func (h *History) Append(events []*api.Event) (sealed []*Segment) {
	for index, parent := range h.streams {
		isInStream := func(event *api.Event) bool { return event.Stream == parent.info.Stream }
		for start := slices.IndexFunc(events, isInStream); start >= 0; {
			s := h.editStream(index)
			end := start + s.appendChunk(events[start:], h.limits.segmentBytes)
			if s.tailRecord.SizeBytes >= h.limits.segmentBytes {
				sealed = append(sealed, s.sealTail())
				s.expireSegments(uint64(h.limits.streams[s.info.Stream].retainedBytes))
			}
			if start = slices.IndexFunc(events[end:], isInStream); start >= 0 {
				start += end
			}
		}
	}
	if len(sealed) > 0 {
		h.sweepBudgets(events[len(events)-1].TimeMs)
	}
	return sealed
}

func (h *History) editStream(index int) *stream {
	parent := h.streams[index]
	h.streams[index] = &stream{
		info:     &api.StreamInfo{Stream: parent.info.Stream, Head: parent.info.Head, Expired: parent.info.Expired, RetainedBytes: parent.info.RetainedBytes},
		segments: parent.segments.Fork(), tail: parent.tail, tailRecord: parent.tailRecord,
	}
	return h.streams[index]
}

// appendChunk adds the events of s, of which events[0] is one, until the tail has segmentBytes. It returns the index
// after the last event that it has added.
func (s *stream) appendChunk(events []*api.Event, segmentBytes uint32) (end int) {
	record := &api.SegmentRecord{Stream: s.info.Stream, FirstNumber: events[0].Number, FirstTimeMs: events[0].TimeMs}
	if old := s.tailRecord; old != nil {
		record.FirstNumber, record.FirstTimeMs, record.EventCount, record.SizeBytes = old.FirstNumber, old.FirstTimeMs, old.EventCount, old.SizeBytes
	}
	sequence, chunkBytes := s.info.Head.GetSequence(), 0
	for index, event := range events {
		if event.Stream != s.info.Stream {
			continue
		}
		sequence++
		record.EventCount++
		event.Sequence, end = sequence, index+1
		if chunkBytes += getRecordSize(event); record.SizeBytes+uint32(chunkBytes) >= segmentBytes {
			break
		}
	}
	records, chainHash := make([]byte, 0, chunkBytes), certificate.GetChainHash(s.info.Head)
	for _, event := range events[:end] {
		if event.Stream == s.info.Stream {
			size := event.SizeVT()
			records = api.AppendEncoded(binary.AppendUvarint(records, uint64(size)), event)
			chainHash = certificate.ExtendEventChain(chainHash, records[len(records)-size:])
		}
	}
	last := events[end-1]
	record.Last = &api.StreamPosition{Sequence: sequence, Number: last.Number, TimeMs: last.TimeMs, ChainHash: chainHash[:]}
	record.SizeBytes += uint32(chunkBytes)
	s.tail, s.tailRecord = &chunk{previous: s.tail, records: records, lastNumber: last.Number}, record
	s.info.Head = record.Last
	s.info.RetainedBytes += uint64(chunkBytes)
	return end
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

// Flush writes to hasher what certificate.HashState does not cover: the budgets written since the last Flush, and the
// extent of each stream.
func (h *History) Flush(hasher io.Writer) {
	h.budgets.Flush(hasher)
	var extents []byte
	for _, s := range h.streams {
		extents = binary.AppendUvarint(binary.AppendUvarint(extents, s.info.Expired.GetSequence()), uint64(s.segments.Len()))
	}
	_, _ = hasher.Write(extents)
}
