package store

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// recordKind precedes each record in the input of the state hash. The last record of a block is recordFleet.
type recordKind byte

const (
	recordFleet recordKind = iota + 1
	recordWorker
	recordService
	recordConfig
	recordSlot
	recordTask
	recordExit
)

// writeLog encodes each record that a block writes. It is the fleet's input of the state hash.
type writeLog struct {
	encoded []byte
	// scratch is nil until the first write of a block.
	scratch *scratch
	// isDisabled is set while a snapshot is read.
	isDisabled bool
}

// scratch is the memory that a writeLog reuses from earlier blocks.
type scratch struct {
	encoded []byte
	task    statepb.TaskRecord
	slot    statepb.SlotRecord
	service ServiceRecords
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (l *writeLog) getScratch() *scratch {
	if l.scratch == nil {
		l.scratch = scratchPool.Get().(*scratch)
		l.encoded = l.scratch.encoded[:0]
	}
	return l.scratch
}

// flush logs last, writes all records to hasher, and resets the log.
func (l *writeLog) flush(hasher io.Writer, last *statepb.FleetRecord) {
	l.logRecord(recordFleet, last)
	_, _ = hasher.Write(l.encoded)
	l.getScratch().encoded = l.encoded
	scratchPool.Put(l.scratch)
	*l = writeLog{}
}

// LogExit logs the entry that an exit adds to the history of its service.
func (l *writeLog) LogExit(exit *api.TaskInfo) { l.logRecord(recordExit, exit) }

// logRecord appends a write to the input of the state hash. Execution is deterministic, so the order of writes is too.
func (l *writeLog) logRecord(kind recordKind, record api.Message) {
	if l.getScratch(); l.isDisabled {
		return
	}
	start := len(l.encoded) + 1
	writes := api.AppendEncoded(append(l.encoded, byte(kind), 0, 0, 0, 0), record)
	binary.BigEndian.PutUint32(writes[start:], uint32(len(writes)-start-4))
	l.encoded = writes
}

func (l *writeLog) logWorker(w *Worker) { l.logRecord(recordWorker, MakeWorkerRecord(w)) }

func (l *writeLog) logService(s *Service, deleted bool) {
	if deleted {
		l.logRecord(recordService, &statepb.ServiceRecord{Id: s.ID})
	} else {
		l.logRecord(recordService, l.getScratch().service.Fill(s))
	}
}

// logConfig logs the current revision and the numbers of those that it keeps in use. Earlier revisions were logged
// when they were current, except for the outcome of the previous one.
func (l *writeLog) logConfig(s *Service) {
	revisions := s.Config.Revisions
	record := &statepb.ServiceHistoryRecord{Revisions: revisions[len(revisions)-1:]}
	if fallback := s.Config.Fallback; fallback != nil {
		record.Fallback = &api.Revision{Revision: fallback.Revision}
	}
	if count := len(revisions); count > 1 && revisions[count-2].GetOutcome() != api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN {
		record.Revisions = []*api.Revision{{Outcome: revisions[count-2].GetOutcome()}, revisions[count-1]}
	}
	for _, r := range s.Config.Retained {
		record.Retained = append(record.Retained, &api.Revision{Revision: r.Number})
	}
	l.logRecord(recordConfig, record)
}

func (l *writeLog) logSlot(serviceID uint64, number uint32, sl *Slot) {
	record := &l.getScratch().slot
	FillSlotRecord(record, serviceID, number, sl)
	l.logRecord(recordSlot, record)
}

// logTask logs t, or the deletion of the task with id if t is nil.
func (l *writeLog) logTask(id uint64, t *Task) {
	record := &l.getScratch().task
	if t == nil {
		*record = statepb.TaskRecord{Id: id}
	} else {
		FillTaskRecord(record, t)
	}
	l.logRecord(recordTask, record)
}
