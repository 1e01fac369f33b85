package fleet

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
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

// scratch is the memory that a block reuses from earlier ones.
type scratch struct {
	// blockSerial identifies the block within this process.
	blockSerial uint64
	// isLoading is set while a snapshot is read.
	isLoading   bool
	writes      []byte
	taskChanges []TaskChange
	task        statepb.TaskRecord
	slot        statepb.SlotRecord
	service     serviceRecords
	selector    selector
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (f *Fleet) getScratch() *scratch {
	if f.block.scratch == nil {
		memory := scratchPool.Get().(*scratch)
		memory.blockSerial, memory.isLoading = table.NewOwner(), false
		f.block.scratch, f.block.writes = memory, memory.writes[:0]
	}
	return f.block.scratch
}

// closeBlock drops all that belongs to the block, and returns its scratch memory to the pool.
func (f *Fleet) closeBlock() {
	memory := f.getScratch()
	memory.writes, memory.selector.fleet, memory.selector.service = f.block.writes, nil, nil
	if changes := f.block.effects.TaskChanges; changes != nil {
		clear(changes)
		memory.taskChanges = changes
	}
	f.block = block{}
	scratchPool.Put(memory)
}

// logRecord appends a write to the input of the state hash. Execution is deterministic, so the order of writes is too.
func (f *Fleet) logRecord(kind recordKind, record api.Message) {
	if f.getScratch().isLoading {
		return
	}
	start := len(f.block.writes) + 1
	writes := api.AppendEncoded(append(f.block.writes, byte(kind), 0, 0, 0, 0), record)
	binary.BigEndian.PutUint32(writes[start:], uint32(len(writes)-start-4))
	f.block.writes = writes
}

func (f *Fleet) flushWrites(hasher io.Writer) {
	f.logRecord(recordFleet, f.makeFleetRecord())
	_, _ = hasher.Write(f.block.writes)
}

func (f *Fleet) logWorker(w *worker) { f.logRecord(recordWorker, makeWorkerRecord(w)) }

func (f *Fleet) logService(s *service, deleted bool) {
	if deleted {
		f.logRecord(recordService, &statepb.ServiceRecord{Id: s.id})
	} else {
		f.logRecord(recordService, f.getScratch().service.fill(s))
	}
}

// logConfig logs the current revision and the numbers of those that it keeps in use. Earlier revisions were logged
// when they were current, except for the outcome of the previous one.
func (f *Fleet) logConfig(s *service) {
	revisions := s.config.revisions
	record := &statepb.ServiceHistoryRecord{Revisions: revisions[len(revisions)-1:]}
	if fallback := s.config.fallback; fallback != nil {
		record.Fallback = &api.Revision{Revision: fallback.Revision}
	}
	if count := len(revisions); count > 1 && revisions[count-2].GetOutcome() != api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN {
		record.Revisions = []*api.Revision{{Outcome: revisions[count-2].GetOutcome()}, revisions[count-1]}
	}
	for _, r := range s.config.retained {
		record.Retained = append(record.Retained, &api.Revision{Revision: r.revision})
	}
	f.logRecord(recordConfig, record)
}

func (f *Fleet) logSlot(serviceID uint64, number uint32, sl *slot) {
	record := &f.getScratch().slot
	fillSlotRecord(record, serviceID, number, sl)
	f.logRecord(recordSlot, record)
}

// logTask logs t, or the deletion of the task with id if t is nil.
func (f *Fleet) logTask(id uint64, t *task) {
	record := &f.getScratch().task
	if t == nil {
		*record = statepb.TaskRecord{Id: id}
	} else {
		fillTaskRecord(record, t)
	}
	f.logRecord(recordTask, record)
}
