// Package snapshot writes the records of a store, and rebuilds a store from them.
package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// formatVersion is the version of this layout:
//
//	version, FleetRecord
//	service count; for each: ServiceRecord, ServiceHistoryRecord, slot count, SlotRecords
//	worker count; for each: WorkerRecord, task count, TaskRecords
//	the keys of removed workers, as many as FleetRecord.removal_count implies
//	VolumeLocationRecords, as many as FleetRecord.volume_location_count
//	VolumeClaimRecords, as many as FleetRecord.volume_claim_count
//	the stores, volumes, copies, instances, fences and reported markers, as many as FleetRecord.volumes says
const formatVersion = 1

// templateKey identifies a template in a snapshot.
type templateKey struct {
	serviceID uint64
	hash      certificate.Hash
}

// Write writes everything that is not derived. Equal fleets give equal bytes.
func Write(st *store.Store, writer *table.Writer) {
	writer.WriteUint(formatVersion)
	writer.WriteMessage(st.MakeFleetRecord())

	var records struct {
		service store.ServiceRecords
		slot    statepb.SlotRecord
		task    statepb.TaskRecord
	}
	writer.WriteUint(uint64(st.Services.Len()))
	for _, s := range st.Services.Ascend(0) {
		writer.WriteMessage(records.service.Fill(s))
		writer.WriteMessage(store.MakeHistoryRecord(s))
		writer.WriteUint(uint64(s.Slots.Len()))
		for index, sl := range s.Slots.Ascend(0) {
			store.FillSlotRecord(&records.slot, 0, index+1, sl)
			writer.WriteMessage(&records.slot)
		}
	}

	written := make(map[templateKey]bool, st.Services.Len())
	var templateRecord statepb.TemplateRecord
	writer.WriteUint(uint64(st.Workers.Len()))
	for _, w := range st.Workers.Ascend(0) {
		writer.WriteMessage(store.MakeWorkerRecord(w))
		writer.WriteUint(uint64(w.Tasks.Len()))
		for t := range w.Tasks.All() {
			store.FillTaskRecord(&records.task, t)
			if key := (templateKey{t.Template.ServiceID, t.Template.Hash}); !written[key] {
				written[key] = true
				templateRecord = statepb.TemplateRecord{ServiceName: t.Template.ServiceName, Global: t.Template.Global, Spec: t.Template.Encoded}
				records.task.Template = &templateRecord
			}
			writer.WriteMessage(&records.task)
		}
	}
	st.Trees.Removals.WriteSnapshot(writer)
	st.Volumes.WriteSnapshot(writer)
	st.Catalog.WriteSnapshot(writer)
}

// loader rebuilds a fleet, and shares equal templates and causes between its tasks.
type loader struct {
	store        *store.Store
	reader       *table.Reader
	templates    map[templateKey]*store.Template
	causes       map[string]*api.Cause
	encodedCause []byte
	taskRecords  [store.PrefetchBatchSize]statepb.TaskRecord
}

// Read reads what Write wrote, checks the references between its records, and rebuilds the indexes.
func Read(reader *table.Reader, featureLevel uint32) (*store.Store, error) {
	l := loader{store: store.New(featureLevel), reader: reader, templates: map[templateKey]*store.Template{}, causes: map[string]*api.Cause{}}
	l.store.BeginLoading()
	if version := reader.ReadUint(); version != formatVersion {
		reader.Fail(fmt.Errorf("fleet format version is %d, expected %d", version, formatVersion))
	}
	var record statepb.FleetRecord
	reader.ReadMessage(&record)
	l.store.LoadFleetRecord(&record)
	for range reader.Records() {
		reader.Fail(l.readService())
	}
	for range reader.Records() {
		reader.Fail(l.readWorker())
	}
	l.store.Trees.Removals.ReadSnapshot(reader)
	l.store.Volumes.ReadSnapshot(reader, &record)
	l.store.ReadCatalog(reader, record.GetVolumes())
	if reader.Err() == nil {
		reader.Fail(l.checkAllSlots())
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	l.store.FinishLoading()
	return l.store, nil
}

func (l *loader) readService() error {
	var record statepb.ServiceRecord
	var history statepb.ServiceHistoryRecord
	l.reader.ReadMessage(&record)
	l.reader.ReadMessage(&history)
	revisions := history.GetRevisions()
	if len(revisions) == 0 || l.store.Services.Get(store.GetServiceIndex(record.GetId())) != nil {
		return fmt.Errorf("service %d has no revision or repeats an index", record.GetId())
	}
	for position, revision := range revisions {
		isAscending := position == 0 || revision.GetRevision() > revisions[position-1].GetRevision()
		if !isAscending || revision.GetSpec().GetTask() == nil {
			return fmt.Errorf("revision %d of service %d is out of order or has no task spec", revision.GetRevision(), record.GetId())
		}
	}
	s := l.store.InsertService(record.GetId())
	s.Exits = history.GetExits()
	stoppedIDs, stoppedSlots := history.GetStoppedTaskIds(), history.GetStoppedTaskSlots()
	for position := range min(len(stoppedIDs), len(stoppedSlots)) {
		s.RecordStoppedTask(store.StoppedTask{ID: stoppedIDs[position], Slot: stoppedSlots[position]})
	}
	l.store.SetConfig(s, store.ParseConfig(s.ID, &history))
	l.store.LoadServiceRecord(s, &record)
	for r := range s.Config.ListSlotRevisions() {
		l.templates[templateKey{s.ID, r.Template.Hash}] = r.Template
	}

	var slotRecord statepb.SlotRecord
	for range l.reader.Records() {
		slotRecord = statepb.SlotRecord{}
		l.reader.ReadMessage(&slotRecord)
		sl, number := store.ParseSlotRecord(&slotRecord), slotRecord.GetNumber()
		if number == 0 || number >= 1<<store.SlotNumberBits || sl.Revision > s.Config.Number || !sl.IsWellFormed() || s.GetSlot(number) != nil {
			return stable.Errorf("slot %d of service %q is malformed", number, s.GetName())
		}
		l.store.WriteSlot(s, number, sl)
	}
	if count := len(s.Resizes); (s.Removed || !s.IsGlobal()) && s.Slots.Len() != int(s.Replicas) &&
		(count == 0 || s.Resizes[count-1].Target != s.Replicas) {
		return stable.Errorf("service %q has %d slots and no resize to its %d replicas", s.GetName(), s.Slots.Len(), s.Replicas)
	}
	return nil
}

func (l *loader) readWorker() error {
	var record statepb.WorkerRecord
	l.reader.ReadMessage(&record)
	if err := spec.ValidateName("worker", record.GetSpec().GetName()); err != nil {
		return err
	}
	if record.GetIndex() >= l.store.CountWorkerIndexes() || l.store.Workers.Get(record.GetIndex()) != nil {
		return fmt.Errorf("worker index %d is repeated or not below %d", record.GetIndex(), l.store.CountWorkerIndexes())
	}
	w := l.store.InsertWorker(record.GetIndex(), store.ParseWorkerRecord(&record))
	w.ChangeCounter, w.AddressCursor = record.GetChangeCounter(), record.GetAddressCursor()

	batch := l.taskRecords[:0]
	for range l.reader.Records() {
		batch = batch[:len(batch)+1]
		taskRecord := &batch[len(batch)-1]
		*taskRecord = statepb.TaskRecord{SpecHash: taskRecord.SpecHash[:0]}
		l.reader.ReadMessage(taskRecord)
		if len(batch) < cap(batch) {
			continue
		}
		if err := l.loadTasks(w, batch); err != nil {
			return err
		}
		batch = batch[:0]
	}
	return l.loadTasks(w, batch)
}

// loadTasks loads at most store.PrefetchBatchSize tasks of w. Their services are scattered, so it overlaps the cache misses.
func (l *loader) loadTasks(w *store.Worker, records []statepb.TaskRecord) error {
	slots := make([]store.SlotReference, 0, store.PrefetchBatchSize)
	for index := range records {
		slots = append(slots, store.SlotReference{ServiceIndex: store.GetServiceIndex(records[index].ServiceId), Number: records[index].Slot})
	}
	l.store.PrefetchSlots(slots)
	for index := range records {
		if err := l.loadTask(w, &records[index]); err != nil {
			return stable.Errorf("task %d on worker %q: %w", records[index].GetId(), w.Spec.GetName(), err)
		}
	}
	return nil
}

// findTemplate returns the template with key, or nil. s may be nil.
func (l *loader) findTemplate(s *store.Service, key templateKey) *store.Template {
	if s != nil && s.Config.Template.Hash == key.hash {
		return s.Config.Template
	}
	return l.templates[key]
}

func (l *loader) loadTask(w *store.Worker, record *statepb.TaskRecord) error {
	t, key := store.ParseTaskRecord(record), templateKey{serviceID: record.GetServiceId()}
	copy(key.hash[:], record.GetSpecHash())
	s := l.store.FindService(key.serviceID)
	if stored := record.GetTemplate(); stored != nil && l.templates[key] == nil {
		taskSpec := new(api.TaskSpec)
		if err := taskSpec.UnmarshalVT(stored.GetSpec()); err != nil {
			return err
		}
		l.templates[key] = store.NewTemplate(key.serviceID, stored.GetServiceName(), stored.GetGlobal(), taskSpec)
	}
	if t.Template = l.findTemplate(s, key); t.Template == nil {
		return errors.New("its template is missing")
	}
	if count := w.Tasks.Len(); store.GetWorkerIndex(t.ID) != w.Index || store.GetTaskSequence(t.ID) > l.store.TaskSequence ||
		count >= store.MaxWorkerTasks || count > 0 && w.Tasks.Get(count-1).ID >= t.ID {
		return errors.New("its ID is out of order or belongs to another worker")
	}
	if s == nil {
		return errors.New("its service is missing")
	}
	if sl := s.GetSlot(t.Slot); !t.IsStopping() && (sl == nil || sl.TaskID != t.ID && sl.PredecessorID != t.ID) {
		return errors.New("it is assigned, but no slot holds it")
	}
	if t.Cause != nil {
		l.encodedCause = api.AppendEncoded(l.encodedCause[:0], t.Cause)
		if shared := l.causes[string(l.encodedCause)]; shared != nil {
			t.Cause = shared
		} else {
			l.causes[string(l.encodedCause)] = t.Cause
		}
	}
	l.store.WriteTask(nil, t)
	return nil
}

// checkAllSlots runs checkSlots in parallel, because its cache misses are a fifth of the work of a load.
func (l *loader) checkAllSlots() error {
	const slotsPerUs = 4
	var errs [4]error
	var jobs parallel.Group
	for partition := range uint32(len(errs)) {
		jobs.Add(l.store.CountReplicas()/len(errs)/slotsPerUs, func() {
			for index, s := range l.store.Services.Ascend(0) {
				if index%uint32(len(errs)) == partition && errs[partition] == nil {
					errs[partition] = l.checkSlots(s)
				}
			}
		})
	}
	jobs.Wait()
	return cmp.Or(errs[:]...)
}

// checkSlots checks that every task and worker that a slot refers to exists.
func (l *loader) checkSlots(s *store.Service) error {
	prefetchedEnd := uint32(0)
	for index, sl := range s.Slots.Ascend(0) {
		if index >= prefetchedEnd {
			l.store.PrefetchSlotTasks(s, index+1)
			prefetchedEnd = index + store.PrefetchBatchSize
		}
		dangling := slices.ContainsFunc([]uint64{sl.TaskID, sl.PredecessorID}, func(id uint64) bool {
			t := l.store.FindTask(id)
			return id != 0 && (t == nil || !t.BelongsTo(s.ID) || t.Slot != index+1 || t.IsStopping() != (sl.Phase == store.PhaseAwaitingExit))
		})
		if id := sl.AwaitedTaskID; id != 0 {
			awaited := l.store.FindTask(id)
			dangling = dangling || awaited == nil || !awaited.IsStopping() || sl.TaskID == 0 || sl.PredecessorID != 0
		}
		dangling = dangling || (sl.Reservation != nil && l.store.Workers.Get(sl.Reservation.GetWorkerIndex()) == nil)
		if dangling || s.IsGlobal() && !s.Removed && l.store.Workers.Get(index) == nil {
			return stable.Errorf("slot %d of service %q refers to a missing task or worker", index+1, s.GetName())
		}
	}
	return nil
}
