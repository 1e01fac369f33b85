package orchestrator

import (
	"encoding/binary"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// checkTransitions requires that each write of a slot in a block's log is in the table of transitions, also those that
// a later write of the block replaces.
func (s *simulation) checkTransitions(parent *store.Store, writeLog []byte) {
	const slotRecordKind, headerBytes = 5, 5
	phases := map[[2]uint64]store.Phase{}
	for len(writeLog) > 0 {
		kind, encoded := writeLog[0], writeLog[headerBytes:][:binary.BigEndian.Uint32(writeLog[1:])]
		writeLog = writeLog[headerBytes+len(encoded):]
		if kind != slotRecordKind {
			continue
		}
		var record statepb.SlotRecord
		s.requireNoError(record.UnmarshalVT(encoded))
		key, next := [2]uint64{record.ServiceId, uint64(record.Number)}, store.Phase(record.Phase)
		previous, isWritten := phases[key]
		if service := parent.FindService(record.ServiceId); !isWritten && service != nil && service.GetSlot(record.Number) != nil {
			previous = service.GetSlot(record.Number).Phase
		}
		s.require(previous.CanBecome(next), "slot %d goes from %s to %s", record.Number, previous, next)
		s.require(next == store.PhaseAbsent || new(store.ParseSlotRecord(&record)).IsWellFormed(), "slot %v is malformed", &record)
		phases[key] = next
	}
}
