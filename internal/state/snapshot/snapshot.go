// Package snapshot writes the records of a store, and rebuilds a store from them.
package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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

// writtenTemplates is the set of the templates that a snapshot has so far.
type writtenTemplates struct {
	keys map[templateKey]struct{}
	// newest holds the last argument of addTemplate for each service index. It spares most tasks the lookup in keys.
	newest []*store.Template
}

// addTemplate reports whether the set has lacked template.
func (w *writtenTemplates) addTemplate(template *store.Template) (isNew bool) {
	index := int(store.GetServiceIndex(template.ServiceID))
	if index >= len(w.newest) {
		w.newest = append(w.newest, make([]*store.Template, index+1-len(w.newest))...)
	}
	if w.newest[index] == template {
		return false
	}
	previousCount := len(w.keys)
	w.newest[index], w.keys[templateKey{template.ServiceID, template.Hash}] = template, struct{}{}
	return len(w.keys) > previousCount
}

// Write writes everything that is not derived. Equal fleets give equal bytes.
func Write(st *store.Store, writer *table.Writer) {
	writer.WriteUint(formatVersion)
	writer.WriteMessage(st.MakeFleetRecord())

	var records struct {
		service store.ServiceRecords
		slot    statepb.SlotRecord
		worker  statepb.WorkerRecord
		task    statepb.TaskRecord
	}
	writer.WriteUint(uint64(st.Services.Len()))
	for s := range st.ListPrefetchedServices() {
		writer.WriteMessage(records.service.Fill(s))
		writer.WriteMessage(store.MakeHistoryRecord(s))
		writer.WriteUint(uint64(s.Slots.Len()))
		for index, sl := range s.Slots.Ascend(0) {
			store.FillSlotRecord(&records.slot, 0, index+1, sl)
			writer.WriteMessage(&records.slot)
		}
	}

	written := writtenTemplates{keys: make(map[templateKey]struct{}, st.Services.Len())}
	var templateRecord statepb.TemplateRecord
	writer.WriteUint(uint64(st.Workers.Len()))
	for w := range st.ListPrefetchedWorkers() {
		store.FillWorkerRecord(&records.worker, w)
		writer.WriteMessage(&records.worker)
		writer.WriteUint(uint64(w.Tasks.Len()))
		for t := range w.Tasks.All() {
			store.FillTaskRecord(&records.task, t)
			if written.addTemplate(t.Template) {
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

// loader rebuilds a fleet from decoded records.
type loader struct {
	store   *store.Store
	decoder taskDecoder
	// taskTemplates holds the templates that only tasks have.
	taskTemplates map[templateKey]*store.Template
}

// Read reads what Write wrote, checks the references between its records, and rebuilds the indexes.
func Read(reader *table.Reader, featureLevel uint32) (*store.Store, error) {
	l := loader{store: store.New(featureLevel), taskTemplates: map[templateKey]*store.Template{}}
	l.decoder.revisionTemplates = map[templateKey]*store.Template{}
	l.store.BeginLoading()
	if version := reader.ReadUint(); version != formatVersion {
		reader.Fail(fmt.Errorf("fleet format version is %d, expected %d", version, formatVersion))
	}
	var record statepb.FleetRecord
	reader.ReadMessage(&record)
	l.store.LoadFleetRecord(&record)
	reader.Fail(l.store.CheckPause())
	loadSection(reader, 2, 1<<store.SlotNumberBits, decodeService, l.loadService)
	// The quotas belong to the rules, which differ between the levels. At level 5, a worker can have more than MaxWorkerTasks.
	loadSection(reader, 1, math.MaxUint32, l.decoder.decodeWorker, l.loadWorker)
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

func (l *loader) loadService(service *decodedService) error {
	record, history := &service.record, &service.history
	if l.store.Services.Get(store.GetServiceIndex(record.GetId())) != nil {
		return fmt.Errorf("service %d repeats an index", record.GetId())
	}
	s := l.store.InsertService(record.GetId())
	s.Exits = history.GetExits()
	stoppedIDs, stoppedSlots := history.GetStoppedTaskIds(), history.GetStoppedTaskSlots()
	for position := range min(len(stoppedIDs), len(stoppedSlots)) {
		s.RecordStoppedTask(store.StoppedTask{ID: stoppedIDs[position], Slot: stoppedSlots[position]})
	}
	l.store.SetConfig(s, service.config)
	l.store.LoadServiceRecord(s, record)
	for r := range s.Config.ListSlotRevisions() {
		l.decoder.revisionTemplates[templateKey{s.ID, r.Template.Hash}] = r.Template
	}

	for index := range service.slots {
		sl, number := &service.slots[index].Slot, service.slots[index].number
		if number == 0 || number >= 1<<store.SlotNumberBits || sl.Revision > s.Config.Number || !sl.IsWellFormed() || s.GetSlot(number) != nil {
			return stable.Errorf("slot %d of service %q is malformed", number, s.GetName())
		}
		l.store.WriteSlot(s, number, sl)
	}
	if count, target := len(s.Resizes), s.GetSlotTarget(); (s.Removed || !s.IsGlobal()) && s.Slots.Len() != int(target) &&
		(count == 0 || s.Resizes[count-1].Target != target) {
		return stable.Errorf("service %q has %d slots and no resize to its %d replicas", s.GetName(), s.Slots.Len(), target)
	}
	return s.CheckJob()
}

func (l *loader) loadWorker(worker *decodedWorker) error {
	record := &worker.record
	if err := spec.ValidateName("worker", record.GetSpec().GetName()); err != nil {
		return err
	}
	if record.GetIndex() >= l.store.CountWorkerIndexes() || l.store.Workers.Get(record.GetIndex()) != nil {
		return fmt.Errorf("worker index %d is repeated or not below %d", record.GetIndex(), l.store.CountWorkerIndexes())
	}
	w := l.store.InsertWorker(record.GetIndex(), store.ParseWorkerRecord(record))
	w.ChangeCounter, w.AddressCursor = record.GetChangeCounter(), record.GetAddressCursor()

	w.Tasks.Reserve(len(worker.tasks))
	for batch := range slices.Chunk(worker.tasks, store.PrefetchBatchSize) {
		if err := l.loadTasks(w, batch); err != nil {
			return err
		}
	}
	return nil
}

// loadTasks loads at most store.PrefetchBatchSize tasks of w. Their services are scattered, so it overlaps the cache misses.
func (l *loader) loadTasks(w *store.Worker, tasks []decodedTask) error {
	slots := make([]store.SlotReference, 0, store.PrefetchBatchSize)
	for index := range tasks {
		slots = append(slots, store.SlotReference{ServiceIndex: store.GetServiceIndex(tasks[index].key.serviceID), Number: tasks[index].Slot})
	}
	l.store.PrefetchSlots(slots)
	for index := range tasks {
		if err := l.loadTask(w, &tasks[index]); err != nil {
			return stable.Errorf("task %d on worker %q: %w", tasks[index].ID, w.Name, err)
		}
	}
	return nil
}

// resolveTaskTemplate returns the template of a task whose service has no revision with it.
func (l *loader) resolveTaskTemplate(key templateKey, record *statepb.TemplateRecord) (*store.Template, error) {
	if template := l.taskTemplates[key]; template != nil {
		return template, nil
	}
	if record == nil {
		return nil, errors.New("its template is missing")
	}
	taskSpec := new(api.TaskSpec)
	if err := taskSpec.UnmarshalVT(record.GetSpec()); err != nil {
		return nil, err
	}
	l.taskTemplates[key] = store.NewTemplate(key.serviceID, record.GetServiceName(), record.GetGlobal(), taskSpec)
	return l.taskTemplates[key], nil
}

func (l *loader) loadTask(w *store.Worker, decoded *decodedTask) (err error) {
	t, s := &decoded.Task, l.store.FindService(decoded.key.serviceID)
	if t.Template == nil {
		if t.Template, err = l.resolveTaskTemplate(decoded.key, decoded.templateRecord); err != nil {
			return err
		}
	}
	if count := w.Tasks.Len(); store.GetWorkerIndex(t.ID) != w.Index || store.GetTaskSequence(t.ID) > l.store.TaskSequence ||
		count > 0 && w.Tasks.Get(count-1).ID >= t.ID {
		return errors.New("its ID is out of order or belongs to another worker")
	}
	if s == nil {
		return errors.New("its service is missing")
	}
	if sl := s.GetSlot(t.Slot); !t.IsStopping() && !t.IsStandby() && (sl == nil || sl.TaskID != t.ID && sl.PredecessorID != t.ID) {
		return errors.New("it is assigned, but no slot holds it")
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
