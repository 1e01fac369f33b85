package history

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// An encoded segment is the chain hash before its first event, followed by its length-prefixed events.
const segmentHeaderBytes = len(certificate.Hash{})

// ErrUnavailable reports that a manager's archive lacks a segment that a query needs. The query then has no result.
var ErrUnavailable = errors.New("the event archive lacks a segment")

// Archive holds a manager's sealed segments. Its methods return the content that record certifies, or an error that
// matches ErrUnavailable.
type Archive interface {
	// ReadFilterBlock returns block index of the segment's BuildFilter.
	ReadFilterBlock(record *statepb.SegmentRecord, index int) ([]byte, error)
	// ReadSegment returns the encoded segment, in buffer if that is large enough.
	ReadSegment(record *statepb.SegmentRecord, buffer []byte) ([]byte, error)
}

// NoArchive is an Archive without segments.
type NoArchive struct{}

// ReadFilterBlock implements Archive.
func (NoArchive) ReadFilterBlock(*statepb.SegmentRecord, int) ([]byte, error) {
	return nil, ErrUnavailable
}

// ReadSegment implements Archive.
func (NoArchive) ReadSegment(*statepb.SegmentRecord, []byte) ([]byte, error) {
	return nil, ErrUnavailable
}

// Segment is a segment that a block has sealed.
type Segment struct {
	Record       *statepb.SegmentRecord
	previousHash certificate.Hash
	chunks       *chunk
}

// Encode returns the encoded segment.
func (s *Segment) Encode() []byte {
	encoded := append(make([]byte, 0, GetEncodedSize(s.Record)), s.previousHash[:]...)
	for _, records := range s.chunks.listAfter(0) {
		encoded = append(encoded, records...)
	}
	return encoded
}

// GetEncodedSize returns the length of the encoded segment of record.
func GetEncodedSize(record *statepb.SegmentRecord) int {
	return segmentHeaderBytes + int(record.SizeBytes)
}

// VerifySegment checks that encoded, from an untrusted source, is the segment of record.
func VerifySegment(record *statepb.SegmentRecord, encoded []byte) error {
	if len(encoded) != GetEncodedSize(record) {
		return fmt.Errorf("the segment has %d bytes, expected %d", len(encoded), GetEncodedSize(record))
	}
	chainHash, eventCount, recordBytes := certificate.Hash(encoded), uint32(0), 0
	for event := range splitRecords(encoded[segmentHeaderBytes:]) {
		chainHash, eventCount = certificate.ExtendEventChain(chainHash, event), eventCount+1
		recordBytes += protowire.SizeBytes(len(event))
	}
	if eventCount != record.EventCount || recordBytes != int(record.SizeBytes) || chainHash != certificate.GetChainHash(record.Last) {
		return fmt.Errorf("the segment's %d events do not lead to the chain hash of event %d", eventCount, record.Last.GetNumber())
	}
	return nil
}

// listAfter returns the records of the chunks up to c that hold an event after number, oldest first.
func (c *chunk) listAfter(number uint64) (chunks [][]byte) {
	for ; c != nil && c.lastNumber > number; c = c.previous {
		chunks = append(chunks, c.records)
	}
	slices.Reverse(chunks)
	return chunks
}

func getRecordSize(event *api.Event) int { return protowire.SizeBytes(event.SizeVT()) }

// splitRecords iterates over the encoded events in records, up to the first malformed length.
func splitRecords(records []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(records) > 0 {
			event, length := protowire.ConsumeBytes(records)
			if length < 0 || !yield(event) {
				return
			}
			records = records[length:]
		}
	}
}

// readNumber returns Event.number, which is the first field and never 0, without decoding the event.
func readNumber(encodedEvent []byte) uint64 {
	number, _ := protowire.ConsumeVarint(encodedEvent[min(1, len(encodedEvent)):])
	return number
}
