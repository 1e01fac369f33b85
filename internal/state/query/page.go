package query

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// section is a part of the listing of one service's tasks, in the order of these values.
type section byte

const (
	sectionSlots section = iota
	sectionMissing
	sectionStopping
	sectionExits
	sectionStopped
)

// pagePosition is the first item of a page: a service or worker, and an item within it. A page token encodes it.
type pagePosition struct {
	name    string
	section section
	key     uint64
}

// PageTokenHeaderBytes is the size of the section and the key, which precede the name in a page token.
const PageTokenHeaderBytes = 1 + 8

// pageBuilder builds the response to one query.
type pageBuilder struct {
	*Reader
	query  *api.Query
	scope  spec.Scope
	start  pagePosition
	result *api.QueryResult
	// encodedTasks replaces result.Tasks unless it is nil.
	encodedTasks *EncodedTasks
	// remainingItems and remainingBytes are the room left on the page.
	remainingItems, remainingBytes int
	// readCount is the work of a query of volumes so far.
	readCount int
	// settledCount is the number of items that omitsSettled has counted.
	settledCount uint32
}

// Query returns one page for a query of kind SERVICES, SERVICE, TASKS, WORKERS, ENDPOINTS, VOLUMES or VOLUME_INSTANCES, for a reader who sees only the
// services that servicePrefix covers. The result must not be modified.
func (q *Reader) Query(query *api.Query, servicePrefix string) *api.QueryResult {
	return q.QueryWithEncodedTasks(query, servicePrefix, nil)
}

// QueryWithEncodedTasks is Query, but appends the result's tasks to encodedTasks instead, unless that is nil.
func (q *Reader) QueryWithEncodedTasks(query *api.Query, servicePrefix string, encodedTasks *EncodedTasks) *api.QueryResult {
	page := &pageBuilder{
		Reader: q, query: query, scope: q.store.GetScope(servicePrefix), result: &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED},
		remainingItems: int(min(cmp.Or(query.GetLimit(), maxPageItems), maxPageItems)), remainingBytes: maxPageBytes, encodedTasks: encodedTasks,
	}
	if rejected, isRejected := errors.AsType[*rejection.Error](page.build()); isRejected {
		return &api.QueryResult{Code: rejected.Code, Message: rejected.Message}
	}
	return page.result
}

func (p *pageBuilder) build() error {
	if token := p.query.GetPageToken(); len(token) > PageTokenHeaderBytes {
		p.start = pagePosition{section: section(token[0]), key: binary.BigEndian.Uint64(token[1:]), name: string(token[PageTokenHeaderBytes:])}
	} else if len(token) > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the page token has %d bytes, expected more than %d", len(token), PageTokenHeaderBytes)
	}
	var removed *store.Service
	if name := p.query.GetService(); name != "" || p.query.GetKind() == api.QueryKind_QUERY_KIND_SERVICE {
		if !p.scope.Covers(name) {
			return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
				"service %s does not start with the reader's prefix %q", spec.Quote(name), p.scope.Prefix)
		}
		// The tasks of a removed service stay visible until they have exited.
		if id := p.query.GetRemovedServiceId(); id != 0 && p.query.GetKind() == api.QueryKind_QUERY_KIND_TASKS {
			if removed = p.store.FindService(id); removed == nil || !removed.Removed || removed.GetName() != name {
				return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "no removed service %s with the ID %d has tasks", spec.Quote(name), id)
			}
		} else if _, err := p.store.FindServiceByName(name); err != nil {
			if removed = p.store.FindRemovedService(name); removed == nil || p.query.GetKind() != api.QueryKind_QUERY_KIND_TASKS {
				return err
			}
		}
	}
	var selected *store.Worker
	if name := p.query.GetWorker(); name != "" {
		var err error
		if selected, err = p.store.FindWorkerByName(name); err != nil {
			return err
		}
	}
	switch kind := p.query.GetKind(); {
	case kind == api.QueryKind_QUERY_KIND_VOLUMES:
		return p.addVolumes()
	case kind == api.QueryKind_QUERY_KIND_VOLUME_INSTANCES:
		return p.addInstances(selected)
	case kind == api.QueryKind_QUERY_KIND_WORKERS && selected == nil && len(p.query.GetWorkers()) > 0:
		return p.addNamedWorkers(p.query.GetWorkers())
	case kind == api.QueryKind_QUERY_KIND_WORKERS:
		p.addWorkers(selected)
	case kind == api.QueryKind_QUERY_KIND_TASKS && selected != nil:
		p.addWorkerTasks(selected)
	case removed != nil:
		p.addTasks(removed, pagePosition{name: removed.GetName(), section: p.start.section, key: p.start.key})
	case kind == api.QueryKind_QUERY_KIND_TASKS:
		p.visitServices(p.addTasks)
	case kind == api.QueryKind_QUERY_KIND_SERVICES:
		p.visitServices(p.addService)
	case kind == api.QueryKind_QUERY_KIND_SERVICE:
		p.visitServices(p.addServiceDetails)
	case kind == api.QueryKind_QUERY_KIND_ENDPOINTS:
		p.visitServices(p.addEndpoints)
	default:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "unknown query kind %d", int32(kind))
	}
	return nil
}

// reserve reports whether the items at position belong on this page. If not, it makes them the start of the next.
func (p *pageBuilder) reserve(position pagePosition) bool {
	if p.remainingItems > 0 && p.remainingBytes > 0 {
		return true
	}
	p.result.NextPageToken = append(binary.BigEndian.AppendUint64([]byte{byte(position.section)}, position.key), position.name...)
	return false
}

func addItem[T api.Message](p *pageBuilder, items *[]T, item T) {
	*items = append(*items, item)
	p.remainingItems--
	p.remainingBytes -= item.SizeVT()
}

// isInRange is true for one contiguous range of names, which holds all selected services.
func (p *pageBuilder) isInRange(name string) bool {
	return strings.HasPrefix(name, p.scope.Prefix) && strings.HasPrefix(name, p.query.GetServicePrefix()) && cmp.Or(p.query.GetService(), name) == name
}

func (p *pageBuilder) selects(s *store.Service) bool {
	stack, secret := s.Config.Spec.GetStack(), p.query.GetSecret()
	isSecret := func(reference *api.SecretReference) bool { return reference.GetName() == secret }
	consumer := s.Config.Spec
	if p.query.GetMatchRollbackTarget() {
		target, _ := s.FindRollbackTarget(0)
		consumer = target.GetSpec()
	}
	return p.isInRange(s.GetName()) && p.scope.Covers(s.GetName()) && cmp.Or(p.query.GetStack(), stack) == stack &&
		(secret == "" || slices.ContainsFunc(consumer.GetTask().GetSecrets(), isSecret))
}

// visitServices calls visit for the selected services in name order, until it returns false for a full page.
func (p *pageBuilder) visitServices(visit func(s *store.Service, start pagePosition) bool) {
	for name, index := range p.store.ServicesByName.Ascend(max(p.start.name, p.scope.Prefix, p.query.GetServicePrefix(), p.query.GetService())) {
		if !p.isInRange(name) {
			return
		}
		start := pagePosition{name: name}
		if name == p.start.name {
			start = p.start
		}
		if s := p.store.Services.Get(index); p.selects(s) && !visit(s, start) {
			return
		}
	}
}

func (p *pageBuilder) addService(s *store.Service, start pagePosition) bool {
	if p.omitsService(s) {
		return true
	}
	if !p.reserve(start) {
		return false
	}
	addItem(p, &p.result.Services, p.describeService(s))
	return true
}

// addServiceDetails lists the service itself on the first page only, where it does not count as an item.
func (p *pageBuilder) addServiceDetails(s *store.Service, start pagePosition) bool {
	if len(p.query.GetPageToken()) == 0 {
		info := p.describeService(s)
		info.Revisions = s.Config.Revisions
		p.result.Services = []*api.ServiceInfo{info}
	}
	return p.query.GetOmitTasks() || p.addTasks(s, start)
}

// listSection iterates over the keys of a section from start on. It yields nothing if start is in a later section.
func listSection(start pagePosition, current section, next func(first uint64) (key uint64, found bool)) iter.Seq[pagePosition] {
	return func(yield func(pagePosition) bool) {
		if start.section < current {
			start.section, start.key = current, 0
		}
		for found := start.section == current; found; start.key++ {
			if start.key, found = next(start.key); found && !yield(start) {
				return
			}
		}
	}
}

// addTasks lists the tasks of each slot, the replicas without a slot, the stopping tasks and the recent exits.
func (p *pageBuilder) addTasks(s *store.Service, start pagePosition) bool {
	pendingReason := cmp.Or(p.scheduler.ExplainBlocked(s), "waiting for the scheduler")
	sections := [...]struct {
		seek func(first uint64) (uint64, bool)
		add  func(key uint64)
	}{
		sectionSlots: {s.SeekSlot, func(index uint64) { p.addSlotTasks(s, uint32(index)+1, pendingReason) }},
		sectionMissing: {
			func(first uint64) (uint64, bool) { return first, first < uint64(s.GetMissingCount()) },
			func(uint64) {
				p.addTaskInfo(p.describePendingTask(s, 0, s.Resizes[len(s.Resizes)-1].Cause, pendingReason))
			},
		},
		sectionStopping: {
			func(first uint64) (uint64, bool) {
				id, found := s.StoppingTasks.Seek(first)
				return id, found
			},
			func(id uint64) { p.addTask(p.store.FindTask(id)) },
		},
		sectionExits: {
			func(first uint64) (uint64, bool) { return first, first < uint64(len(s.Exits)) },
			func(position uint64) { p.addTaskInfo(s.Exits[position]) },
		},
		sectionStopped: {
			func(first uint64) (uint64, bool) { return first, p.hasStoppedTask(s, first) },
			func(position uint64) { p.addStoppedTask(s, position) },
		},
	}
	for current, items := range sections {
		for position := range listSection(start, section(current), items.seek) {
			if !p.reserve(position) {
				return false
			}
			items.add(position.key)
		}
	}
	return true
}

func (p *pageBuilder) addSlotTasks(s *store.Service, number uint32, pendingReason string) {
	if number%store.PrefetchBatchSize == 1 {
		p.store.PrefetchSlotTasks(s, number)
	}
	sl := s.GetSlot(number)
	switch {
	case sl.TaskID != 0:
		p.addTask(p.store.FindTask(sl.TaskID))
	case sl.Phase == store.PhaseVacant:
		p.addTaskInfo(p.describePendingTask(s, number, sl.Cause, pendingReason))
	case sl.Phase != store.PhaseFinished:
		p.addTaskInfo(p.describePendingTask(s, number, sl.Cause, p.scheduler.ExplainSlot(s, number)))
	}
	if sl.PredecessorID != 0 && sl.Phase != store.PhaseAwaitingExit {
		p.addTask(p.store.FindTask(sl.PredecessorID))
	}
}

func (p *pageBuilder) addEndpoints(s *store.Service, start pagePosition) bool {
	for position := range listSection(start, sectionSlots, s.SeekSlot) {
		if !p.reserve(position) {
			return false
		}
		sl := s.Slots.Get(uint32(position.key))
		for _, id := range [...]uint64{sl.TaskID, sl.PredecessorID} {
			if endpoint := p.describeEndpoint(p.store.FindTask(id)); endpoint != nil {
				addItem(p, &p.result.Endpoints, endpoint)
			}
		}
	}
	return true
}

// addWorkerTasks lists the assigned and stopping tasks of one worker, in ID order.
func (p *pageBuilder) addWorkerTasks(w *store.Worker) {
	first, _ := w.Tasks.Seek(p.start.key)
	for index := first; index < w.Tasks.Len(); index++ {
		t := w.Tasks.Get(index)
		if !p.selects(p.store.FindService(t.Template.ServiceID)) {
			continue
		}
		if !p.reserve(pagePosition{name: w.Spec.GetName(), key: t.ID}) {
			return
		}
		p.addTask(t)
	}
}

// addNamedWorkers lists those of names that exist, in name order.
func (p *pageBuilder) addNamedWorkers(names []string) error {
	if limit := p.store.GetFleetQuota().Workers; len(names) > limit {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the query names %d workers, limit %d", len(names), limit)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		index, found := p.store.WorkersByName.Get(name)
		if !found || name < p.start.name {
			continue
		}
		if !p.reserve(pagePosition{name: name}) {
			break
		}
		w := p.store.Workers.Get(index)
		info := p.describeWorker(w, p.scope)
		info.StoppingTaskCount = new(uint32(w.Tasks.Len()) - w.AssignedCount)
		addItem(p, &p.result.Workers, info)
	}
	return nil
}

// addWorkers lists the selected worker, or all workers in name order if it is nil.
func (p *pageBuilder) addWorkers(selected *store.Worker) {
	if selected != nil {
		addItem(p, &p.result.Workers, p.describeWorker(selected, p.scope))
		return
	}
	p.addRegions()
	for name, index := range p.store.WorkersByName.Ascend(p.start.name) {
		w := p.store.Workers.Get(index)
		if p.omitsWorker(w) {
			continue
		}
		if !p.reserve(pagePosition{name: name}) {
			return
		}
		addItem(p, &p.result.Workers, p.describeWorker(w, p.scope))
	}
}

// addStoppedTask omits a task whose worker is down or has been removed, because its log cannot be read.
func (p *pageBuilder) addStoppedTask(s *store.Service, position uint64) {
	task := s.Stopped.Get(int(position))
	if w := p.store.GetWorkerOf(task.ID); w != nil && !w.Down {
		p.addTaskInfo(&api.TaskInfo{
			Id: task.ID, Service: s.GetName(), Slot: task.Slot, Worker: w.Spec.GetName(), State: api.TaskState_TASK_STATE_SHUTDOWN,
		})
	}
}

func (p *pageBuilder) hasStoppedTask(s *store.Service, position uint64) bool {
	return p.query.GetIncludeStoppedTasks() && position < uint64(s.Stopped.Len())
}
