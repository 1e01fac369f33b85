package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// snapshotVersion is the version of this layout:
//
//	version, FleetRecord
//	service count; for each: ServiceRecord, ServiceHistoryRecord, slot count, SlotRecords
//	worker count; for each: WorkerRecord, task count, TaskRecords
//	the keys of removed workers, as many as FleetRecord.removal_count implies
const snapshotVersion = 1

// templateKey identifies a template in a snapshot.
type templateKey struct {
	serviceID uint64
	hash      certificate.Hash
}

// WriteSnapshot writes everything that is not derived. Equal fleets give equal bytes.
func (f *Fleet) WriteSnapshot(writer *table.Writer) {
	writer.WriteUint(snapshotVersion)
	writer.WriteMessage(f.makeFleetRecord())

	var records scratch
	writer.WriteUint(uint64(f.services.Len()))
	for _, s := range f.services.Ascend(0) {
		writer.WriteMessage(records.service.fill(s))
		writer.WriteMessage(makeHistoryRecord(s))
		writer.WriteUint(uint64(s.slots.Len()))
		for index, sl := range s.slots.Ascend(0) {
			fillSlotRecord(&records.slot, 0, index+1, sl)
			writer.WriteMessage(&records.slot)
		}
	}

	written := make(map[templateKey]bool, f.services.Len())
	var templateRecord statepb.TemplateRecord
	writer.WriteUint(uint64(f.workers.Len()))
	for _, w := range f.workers.Ascend(0) {
		writer.WriteMessage(makeWorkerRecord(w))
		writer.WriteUint(uint64(len(w.tasks)))
		for _, t := range w.tasks {
			fillTaskRecord(&records.task, t)
			if key := (templateKey{t.template.serviceID, t.template.hash}); !written[key] {
				written[key] = true
				templateRecord = statepb.TemplateRecord{ServiceName: t.template.serviceName, Global: t.template.global, Spec: t.template.encoded}
				records.task.Template = &templateRecord
			}
			writer.WriteMessage(&records.task)
		}
	}
	f.removals.writeSnapshot(writer)
}

// snapshotLoader rebuilds a fleet, and shares equal templates and causes between its tasks.
type snapshotLoader struct {
	*Fleet
	reader       *table.Reader
	templates    map[templateKey]*template
	causes       map[string]*api.Cause
	encodedCause []byte
}

// ReadSnapshot reads what WriteSnapshot wrote, checks the references between its records, and rebuilds the indexes.
func ReadSnapshot(reader *table.Reader, featureLevel uint32) (*Fleet, error) {
	loader := snapshotLoader{Fleet: New(featureLevel), reader: reader, templates: map[templateKey]*template{}, causes: map[string]*api.Cause{}}
	loader.getScratch().isLoading = true
	if version := reader.ReadUint(); version != snapshotVersion {
		reader.Fail(fmt.Errorf("fleet format version is %d, expected %d", version, snapshotVersion))
	}
	var record statepb.FleetRecord
	reader.ReadMessage(&record)
	loader.loadFleetRecord(&record)
	for range reader.Records() {
		reader.Fail(loader.readService())
	}
	for range reader.Records() {
		reader.Fail(loader.readWorker())
	}
	loader.removals.readSnapshot(reader)
	if reader.Err() == nil {
		reader.Fail(loader.checkAllSlots())
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	for key, group := range loader.waitGroups.All() {
		loader.matchWorkers(key, group.revision)
	}
	loader.sealBlock(io.Discard)
	loader.closeBlock()
	return loader.Fleet, nil
}

func (l *snapshotLoader) readService() error {
	var record statepb.ServiceRecord
	var history statepb.ServiceHistoryRecord
	l.reader.ReadMessage(&record)
	l.reader.ReadMessage(&history)
	revisions := history.GetRevisions()
	if len(revisions) == 0 || l.services.Get(getServiceIndex(record.GetId())) != nil {
		return fmt.Errorf("service %d has no revision or repeats an index", record.GetId())
	}
	for position, revision := range revisions {
		if revision.GetRevision() != revisions[0].GetRevision()+uint64(position) || revision.GetSpec().GetTask() == nil {
			return fmt.Errorf("revision %d of service %d is out of order or has no task spec", revision.GetRevision(), record.GetId())
		}
	}
	s := l.insertService(record.GetId())
	s.exits, s.stopped = history.GetExits(), stoppedTasks{history.GetStoppedTaskIds(), history.GetStoppedTaskSlots()}
	l.setConfig(s, parseConfig(s.id, &history))
	l.loadServiceRecord(s, &record)
	for r := range s.config.listSlotRevisions() {
		l.templates[templateKey{s.id, r.template.hash}] = r.template
	}

	var slotRecord statepb.SlotRecord
	for range l.reader.Records() {
		slotRecord = statepb.SlotRecord{}
		l.reader.ReadMessage(&slotRecord)
		sl, number := parseSlotRecord(&slotRecord), slotRecord.GetNumber()
		if number == 0 || number >= 1<<slotNumberBits || sl.phase < phaseFinished || sl.phase > phaseSteady || sl.revision > s.config.revision ||
			(sl.taskID != 0) != (sl.phase >= phaseDisplaced) || sl.phase <= phaseDelayed && sl.restart == nil {
			return stable.Errorf("slot %d of service %q is malformed", number, s.getName())
		}
		l.writeSlot(s, number, sl)
	}
	if count := len(s.resizes); (s.removed || !s.isGlobal()) && s.slots.Len() != int(s.replicas) &&
		(count == 0 || s.resizes[count-1].target != s.replicas) {
		return stable.Errorf("service %q has %d slots and no resize to its %d replicas", s.getName(), s.slots.Len(), s.replicas)
	}
	return nil
}

func (l *snapshotLoader) readWorker() error {
	var record statepb.WorkerRecord
	l.reader.ReadMessage(&record)
	if err := spec.ValidateName("worker", record.GetSpec().GetName()); err != nil {
		return err
	}
	if record.GetIndex() >= MaxWorkers || l.workers.Get(record.GetIndex()) != nil {
		return fmt.Errorf("worker index %d is repeated or not below %d", record.GetIndex(), MaxWorkers)
	}
	w := l.insertWorker(record.GetIndex(), parseWorkerRecord(&record))
	w.changeCounter, w.addressCursor = record.GetChangeCounter(), record.GetAddressCursor()

	var taskRecord statepb.TaskRecord
	for range l.reader.Records() {
		taskRecord = statepb.TaskRecord{}
		l.reader.ReadMessage(&taskRecord)
		if err := l.loadTask(w, &taskRecord); err != nil {
			return stable.Errorf("task %d on worker %q: %w", taskRecord.GetId(), w.spec.GetName(), err)
		}
	}
	return nil
}

func (l *snapshotLoader) loadTask(w *worker, record *statepb.TaskRecord) error {
	t, key := parseTaskRecord(record), templateKey{serviceID: record.GetServiceId()}
	copy(key.hash[:], record.GetSpecHash())
	if stored := record.GetTemplate(); stored != nil && l.templates[key] == nil {
		taskSpec := new(api.TaskSpec)
		if err := taskSpec.UnmarshalVT(stored.GetSpec()); err != nil {
			return err
		}
		l.templates[key] = newTemplate(key.serviceID, stored.GetServiceName(), stored.GetGlobal(), taskSpec)
	}
	if t.template = l.templates[key]; t.template == nil {
		return errors.New("its template is missing")
	}
	if count := len(w.tasks); getWorkerIndex(t.id) != w.index || t.id>>workerIndexBits > l.taskSequence ||
		count >= MaxWorkerTasks || count > 0 && w.tasks[count-1].id >= t.id {
		return errors.New("its ID is out of order or belongs to another worker")
	}
	s := l.findService(key.serviceID)
	if s == nil {
		return errors.New("its service is missing")
	}
	if sl := s.getSlot(t.slot); !t.isStopping() && (sl == nil || sl.taskID != t.id && sl.predecessorID != t.id) {
		return errors.New("it is assigned, but no slot holds it")
	}
	if t.cause != nil {
		l.encodedCause = api.AppendEncoded(l.encodedCause[:0], t.cause)
		if shared := l.causes[string(l.encodedCause)]; shared != nil {
			t.cause = shared
		} else {
			l.causes[string(l.encodedCause)] = t.cause
		}
	}
	l.writeTask(nil, t)
	return nil
}

// checkAllSlots runs checkSlots in parallel, because its cache misses are a fifth of the work of a load.
func (l *snapshotLoader) checkAllSlots() error {
	var errs [4]error
	var finishes [len(errs)]func()
	for part := range uint32(len(errs)) {
		finishes[part] = parallel.Start(l.workers.Len() >= minParallelWorkers, func() {
			for index, s := range l.services.Ascend(0) {
				if index%uint32(len(errs)) == part && errs[part] == nil {
					errs[part] = l.checkSlots(s)
				}
			}
		})
	}
	for _, finish := range finishes {
		finish()
	}
	return cmp.Or(errs[:]...)
}

// checkSlots checks that every task and worker that a slot refers to exists.
func (l *snapshotLoader) checkSlots(s *service) error {
	for index, sl := range s.slots.Ascend(0) {
		dangling := slices.ContainsFunc([]uint64{sl.taskID, sl.predecessorID}, func(id uint64) bool {
			t := l.findTask(id)
			return id != 0 && (t == nil || t.template.serviceID != s.id || t.slot != index+1 || t.isStopping() != (sl.phase == phaseAwaitingExit))
		})
		if dangling || s.isGlobal() && !s.removed && l.workers.Get(index) == nil {
			return stable.Errorf("slot %d of service %q refers to a missing task or worker", index+1, s.getName())
		}
	}
	return nil
}
