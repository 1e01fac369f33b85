package history

import (
	"bytes"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// WriteSnapshot writes the budgets and, for each of the first streamCount streams, its description, its segment records and its tail.
func (h *History) WriteSnapshot(writer *table.Writer, streamCount int) {
	h.budgets.WriteSnapshot(writer)
	for _, s := range h.streams[:streamCount] {
		writer.WriteMessage(s.info)
		writer.WriteUint(uint64(s.segments.Len()))
		for _, record := range s.segments.All() {
			writer.WriteMessage(record)
		}
		writer.WriteMessage(s.tailRecord)
		writer.WriteBytes(bytes.Join(s.tail.listAfter(0), nil))
	}
}

// ReadSnapshot reverses WriteSnapshot. Failures are kept in reader.
func ReadSnapshot(reader *table.Reader, streamCount int) History {
	h := New()
	table.ReadSnapshot(reader, &h.budgets)
	for index, s := range h.streams[:streamCount] {
		if reader.ReadMessage(s.info); s.info.Stream != api.EventStream(index+1) {
			reader.Fail(fmt.Errorf("event stream %d is at position %d", int32(s.info.Stream), index+1))
		}
		for range reader.Records() {
			record := &statepb.SegmentRecord{}
			if reader.ReadMessage(record); record.Last == nil {
				reader.Fail(fmt.Errorf("a segment of event stream %d has no last event", index+1))
			}
			s.segments.Set(record.Last.GetNumber(), record)
		}
		record := &statepb.SegmentRecord{}
		reader.ReadMessage(record)
		records := bytes.Clone(reader.ReadBytes())
		if len(records) != int(record.SizeBytes) || len(records) > 0 && record.Last == nil {
			reader.Fail(fmt.Errorf("the tail of event stream %d has %d bytes, which its record does not describe", index+1, len(records)))
		} else if len(records) > 0 {
			s.tail, s.tailRecord = &chunk{records: records, lastNumber: record.Last.Number}, record
		}
	}
	return h
}
