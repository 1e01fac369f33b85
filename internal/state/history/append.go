package history

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// openChunk collects the events that the current block adds to a stream.
type openChunk struct {
	records                 []byte
	chainHash               certificate.Hash
	eventCount              uint32
	firstNumber, lastNumber uint64
	timeMs, firstTimeMs     int64
}

var openChunks = sync.Pool{New: func() any { return &openChunk{} }}

// Append sets the sequence of event, whose number exceeds all earlier ones, and adds it to its stream. It does not
// retain event, and returns the size of its record.
func (h *History) Append(event *api.Event) (sizeBytes int) {
	index := int(event.Stream) - 1
	s, open := h.streams[index], h.openChunks[index]
	if open == nil {
		open = openChunks.Get().(*openChunk)
		*open = openChunk{records: open.records[:0], chainHash: certificate.GetChainHash(s.info.Head), firstNumber: event.Number, firstTimeMs: event.TimeMs}
		h.openChunks[index] = open
	}
	open.eventCount++
	event.Sequence = s.info.Head.GetSequence() + uint64(open.eventCount)
	size := event.SizeVT()
	open.records = api.AppendEncoded(binary.AppendUvarint(open.records, uint64(size)), event)
	open.chainHash = certificate.ExtendEventChain(open.chainHash, open.records[len(open.records)-size:])
	open.lastNumber, open.timeMs = event.Number, event.TimeMs
	if s.tailRecord.GetSizeBytes()+uint32(len(open.records)) >= h.limits.segmentBytes {
		s = h.closeChunk(index)
		h.sealed = append(h.sealed, s.sealTail())
		s.expireSegments(uint64(h.limits.streams[event.Stream].retainedBytes))
		h.sweepBudgets(event.TimeMs)
	}
	return protowire.SizeBytes(size)
}

// closeChunk moves the open chunk of a stream to its tail, and returns the new, writable stream.
func (h *History) closeChunk(index int) *stream {
	s, open := h.editStream(index), h.openChunks[index]
	record := &statepb.SegmentRecord{
		Stream: s.info.Stream, FirstNumber: open.firstNumber, FirstTimeMs: open.firstTimeMs,
		EventCount: s.tailRecord.GetEventCount() + open.eventCount, SizeBytes: s.tailRecord.GetSizeBytes() + uint32(len(open.records)),
		Last: &api.StreamPosition{
			Sequence: s.info.Head.GetSequence() + uint64(open.eventCount), Number: open.lastNumber, TimeMs: open.timeMs,
			ChainHash: bytes.Clone(open.chainHash[:]),
		},
	}
	if s.tailRecord != nil {
		record.FirstNumber, record.FirstTimeMs = s.tailRecord.FirstNumber, s.tailRecord.FirstTimeMs
	}
	s.tail, s.tailRecord = &chunk{previous: s.tail, records: bytes.Clone(open.records), lastNumber: open.lastNumber}, record
	s.info.Head = record.Last
	s.info.RetainedBytes += uint64(len(open.records))
	h.openChunks[index] = nil
	openChunks.Put(open)
	return s
}

// EndBlock returns the segments that the block has sealed. It writes to hasher what certificate.HashState does not
// cover: the budgets that the block has written, and the extent of each stream.
func (h *History) EndBlock(hasher io.Writer) (sealed []*Segment) {
	h.closeCharges()
	h.budgets.Flush(hasher)
	extents := make([]byte, 0, 2*StreamCount*binary.MaxVarintLen64)
	for index, s := range h.streams {
		if h.openChunks[index] != nil {
			s = h.closeChunk(index)
		}
		if s.isUnusedOverflow() {
			continue
		}
		extents = binary.AppendUvarint(binary.AppendUvarint(extents, s.info.Expired.GetSequence()), uint64(s.segments.Len()))
	}
	_, _ = hasher.Write(extents)
	sealed, h.sealed = h.sealed, nil
	return sealed
}
