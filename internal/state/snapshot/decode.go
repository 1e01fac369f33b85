package snapshot

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Decoding is half of the work of a load, and needs no store. The functions of this file therefore run on other processors.

const (
	// batchBytes is the size from which a recordBatch takes no further item.
	batchBytes      = 128 << 10
	causeShardCount = 256
)

// recordBatch holds whole items of a section. An item is its length-prefixed header records, the number of its child
// records, and those. readBatches has checked that framing.
type recordBatch struct {
	data []byte
	err  error
}

func (b *recordBatch) readUint() uint64 {
	value, size := binary.Uvarint(b.data)
	b.data = b.data[size:]
	return value
}

func (b *recordBatch) readMessage(message api.Message) {
	size := b.readUint()
	b.err, b.data = cmp.Or(b.err, message.UnmarshalVT(b.data[:size])), b.data[size:]
}

// readBatches reads a count and that many items, each with headerCount records and at most maxChildCount child records.
func readBatches(reader *table.Reader, headerCount, maxChildCount uint64, yield func(*recordBatch) bool) {
	var data []byte
	copyRecords := func(count uint64) {
		for ; count > 0 && reader.Err() == nil; count-- {
			record := reader.ReadBytes()
			data = append(binary.AppendUvarint(data, uint64(len(record))), record...)
		}
	}
	for range reader.Records() {
		copyRecords(headerCount)
		childCount := reader.ReadUint()
		if childCount > maxChildCount {
			reader.Fail(fmt.Errorf("a service or a worker has %d records, the limit is %d", childCount, maxChildCount))
		}
		data = binary.AppendUvarint(data, childCount)
		copyRecords(childCount)
		if len(data) >= batchBytes && reader.Err() == nil {
			if !yield(&recordBatch{data: data}) {
				return
			}
			data = make([]byte, 0, batchBytes+batchBytes/4)
		}
	}
	if reader.Err() == nil {
		yield(&recordBatch{data: data})
	}
}

// loadSection passes each item of readBatches to decode, and the results to load in the order of the snapshot.
func loadSection[T any](reader *table.Reader, headerCount, maxChildCount uint64, decode func(*recordBatch) T, load func(T) error) {
	type decodedBatch struct {
		items []T
		err   error
	}
	reader.Fail(parallel.RunPipeline(
		func(yield func(*recordBatch) bool) { readBatches(reader, headerCount, maxChildCount, yield) },
		func(batch *recordBatch) decodedBatch {
			var items []T
			for len(batch.data) > 0 && batch.err == nil {
				items = append(items, decode(batch))
			}
			return decodedBatch{items, batch.err}
		},
		func(decoded decodedBatch) error {
			for index := 0; index < len(decoded.items) && decoded.err == nil; index++ {
				decoded.err = load(decoded.items[index])
			}
			return decoded.err
		},
	))
}

type decodedService struct {
	record  statepb.ServiceRecord
	history statepb.ServiceHistoryRecord
	config  *store.ServiceConfig
	slots   []decodedSlot
}

type decodedSlot struct {
	store.Slot
	number uint32
}

func decodeService(batch *recordBatch) *decodedService {
	service := &decodedService{}
	batch.readMessage(&service.record)
	batch.readMessage(&service.history)
	if batch.err = cmp.Or(batch.err, checkRevisions(service.record.GetId(), service.history.GetRevisions())); batch.err != nil {
		return nil
	}
	for index, revisions := 1, service.history.GetRevisions(); index < len(revisions); index++ {
		spec.ShareEnvironment(revisions[index].GetSpec().GetTask(), revisions[index-1].GetSpec().GetTask())
	}
	service.config = store.ParseConfig(service.record.GetId(), &service.history)
	service.slots = make([]decodedSlot, batch.readUint())
	var record statepb.SlotRecord
	for index := range service.slots {
		record = statepb.SlotRecord{}
		batch.readMessage(&record)
		service.slots[index] = decodedSlot{store.ParseSlotRecord(&record), record.GetNumber()}
	}
	return service
}

func checkRevisions(serviceID uint64, revisions []*api.Revision) error {
	if len(revisions) == 0 {
		return fmt.Errorf("service %d has no revision", serviceID)
	}
	for position, revision := range revisions {
		isAscending := position == 0 || revision.GetRevision() > revisions[position-1].GetRevision()
		if !isAscending || revision.GetSpec().GetTask() == nil {
			return fmt.Errorf("revision %d of service %d is out of order or has no task spec", revision.GetRevision(), serviceID)
		}
	}
	return nil
}

type decodedWorker struct {
	record statepb.WorkerRecord
	tasks  []decodedTask
}

// decodedTask has its Template if a revision of its service has that.
type decodedTask struct {
	store.Task
	key            templateKey
	templateRecord *statepb.TemplateRecord
}

// taskDecoder shares equal templates and causes between tasks.
type taskDecoder struct {
	// revisionTemplates is complete before the first task is decoded.
	revisionTemplates map[templateKey]*store.Template
	// causes is indexed by a task's service.
	causes [causeShardCount]causeShard
}

func (d *taskDecoder) decodeWorker(batch *recordBatch) *decodedWorker {
	worker := &decodedWorker{}
	batch.readMessage(&worker.record)
	worker.tasks = make([]decodedTask, batch.readUint())
	var record statepb.TaskRecord
	for index := range worker.tasks {
		record = statepb.TaskRecord{SpecHash: record.SpecHash[:0]}
		batch.readMessage(&record)
		t := &worker.tasks[index]
		t.Task, t.key.serviceID, t.templateRecord = store.ParseTaskRecord(&record), record.GetServiceId(), record.GetTemplate()
		copy(t.key.hash[:], record.GetSpecHash())
		t.Template = d.revisionTemplates[t.key]
		if t.Cause != nil {
			t.Cause = d.causes[t.key.serviceID%causeShardCount].internCause(t.Cause)
		}
	}
	return worker
}

type causeShard struct {
	mutex   sync.Mutex
	causes  map[string]*api.Cause
	encoded []byte
}

// internCause returns the first cause that equals cause.
func (s *causeShard) internCause(cause *api.Cause) *api.Cause {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.encoded = api.AppendEncoded(s.encoded[:0], cause)
	if shared := s.causes[string(s.encoded)]; shared != nil {
		return shared
	}
	if s.causes == nil {
		s.causes = map[string]*api.Cause{}
	}
	s.causes[string(s.encoded)] = cause
	return cause
}
