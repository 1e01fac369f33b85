package fleet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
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

const pageTokenHeaderBytes = 1 + 8

// pageBuilder answers one query.
type pageBuilder struct {
	*Fleet
	query         *api.Query
	servicePrefix string
	start         pagePosition
	result        *api.QueryResult
	// remainingItems and remainingBytes are the room left on the page.
	remainingItems, remainingBytes int
}

// Query answers a query of kind SERVICES, SERVICE, TASKS, WORKERS or ENDPOINTS, for a reader who sees only the
// services whose names start with servicePrefix. The result must not be modified.
func (f *Fleet) Query(query *api.Query, servicePrefix string) *api.QueryResult {
	page := &pageBuilder{
		Fleet: f, query: query, servicePrefix: servicePrefix, result: &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED},
		remainingItems: int(min(cmp.Or(query.GetLimit(), maxPageItems), maxPageItems)), remainingBytes: maxPageBytes,
	}
	if rejection, rejected := errors.AsType[*Rejection](page.build()); rejected {
		return &api.QueryResult{Code: rejection.Code, Message: rejection.Message}
	}
	return page.result
}

func (p *pageBuilder) build() error {
	if token := p.query.GetPageToken(); len(token) > pageTokenHeaderBytes {
		p.start = pagePosition{section: section(token[0]), key: binary.BigEndian.Uint64(token[1:]), name: string(token[pageTokenHeaderBytes:])}
	} else if len(token) > 0 {
		return reject(api.ResultCode_RESULT_CODE_INVALID, "the page token has %d bytes, expected more than %d", len(token), pageTokenHeaderBytes)
	}
	var removed *service
	if name := p.query.GetService(); name != "" || p.query.GetKind() == api.QueryKind_QUERY_KIND_SERVICE {
		if !strings.HasPrefix(name, p.servicePrefix) {
			return reject(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "service %s does not start with the reader's prefix %q", spec.Quote(name), p.servicePrefix)
		}
		// The tasks of a removed service stay visible until they have exited.
		if _, err := p.findServiceByName(name); err != nil {
			if removed = p.findRemovedService(name); removed == nil || p.query.GetKind() != api.QueryKind_QUERY_KIND_TASKS {
				return err
			}
		}
	}
	var selected *worker
	if name := p.query.GetWorker(); name != "" {
		var err error
		if selected, err = p.findWorkerByName(name); err != nil {
			return err
		}
	}
	switch kind := p.query.GetKind(); {
	case kind == api.QueryKind_QUERY_KIND_WORKERS && selected == nil && len(p.query.GetWorkers()) > 0:
		return p.addNamedWorkers(p.query.GetWorkers())
	case kind == api.QueryKind_QUERY_KIND_WORKERS:
		p.addWorkers(selected)
	case kind == api.QueryKind_QUERY_KIND_TASKS && selected != nil:
		p.addWorkerTasks(selected)
	case removed != nil:
		p.addTasks(removed, pagePosition{name: removed.getName(), section: p.start.section, key: p.start.key})
	case kind == api.QueryKind_QUERY_KIND_TASKS:
		p.visitServices(p.addTasks)
	case kind == api.QueryKind_QUERY_KIND_SERVICES:
		p.visitServices(p.addService)
	case kind == api.QueryKind_QUERY_KIND_SERVICE:
		p.visitServices(p.addServiceDetails)
	case kind == api.QueryKind_QUERY_KIND_ENDPOINTS:
		p.visitServices(p.addEndpoints)
	default:
		return reject(api.ResultCode_RESULT_CODE_INVALID, "unknown query kind %d", int32(kind))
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

func (p *pageBuilder) selectsName(name string) bool {
	return strings.HasPrefix(name, p.servicePrefix) && strings.HasPrefix(name, p.query.GetServicePrefix()) && cmp.Or(p.query.GetService(), name) == name
}

func (p *pageBuilder) selects(s *service) bool {
	stack, secret := s.config.spec.GetStack(), p.query.GetSecret()
	isSecret := func(reference *api.SecretReference) bool { return reference.GetName() == secret }
	consumer := s.config.spec
	if p.query.GetMatchRollbackTarget() {
		target, _ := s.findRollbackTarget(0)
		consumer = target.GetSpec()
	}
	return p.selectsName(s.getName()) && cmp.Or(p.query.GetStack(), stack) == stack &&
		(secret == "" || slices.ContainsFunc(consumer.GetTask().GetSecrets(), isSecret))
}

// visitServices calls visit for the selected services in name order, until it returns false for a full page.
func (p *pageBuilder) visitServices(visit func(s *service, start pagePosition) bool) {
	for name, index := range p.servicesByName.Ascend(max(p.start.name, p.servicePrefix, p.query.GetServicePrefix(), p.query.GetService())) {
		if !p.selectsName(name) {
			return
		}
		start := pagePosition{name: name}
		if name == p.start.name {
			start = p.start
		}
		if s := p.services.Get(index); p.selects(s) && !visit(s, start) {
			return
		}
	}
}

func (p *pageBuilder) addService(s *service, start pagePosition) bool {
	if !p.reserve(start) {
		return false
	}
	addItem(p, &p.result.Services, p.describeService(s))
	return true
}

// addServiceDetails lists the service itself on the first page only, where it does not count as an item.
func (p *pageBuilder) addServiceDetails(s *service, start pagePosition) bool {
	if len(p.query.GetPageToken()) == 0 {
		info := p.describeService(s)
		info.Revisions = s.config.revisions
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

func (s *service) seekSlot(first uint64) (index uint64, found bool) {
	next, sl := s.slots.Seek(uint32(min(first, 1<<slotNumberBits)))
	return uint64(next), sl != nil
}

// addTasks lists the tasks of each slot, the replicas without a slot, the stopping tasks and the recent exits.
func (p *pageBuilder) addTasks(s *service, start pagePosition) bool {
	pendingReason := cmp.Or(p.explainPending(s), "waiting for the scheduler")
	sections := [...]struct {
		seek func(first uint64) (uint64, bool)
		add  func(key uint64)
	}{
		sectionSlots: {s.seekSlot, func(index uint64) { p.addSlotTasks(s, uint32(index)+1, pendingReason) }},
		sectionMissing: {
			func(first uint64) (uint64, bool) { return first, first < uint64(s.getMissingCount()) },
			func(uint64) {
				addItem(p, &p.result.Tasks, describePendingTask(s, 0, s.resizes[len(s.resizes)-1].cause, pendingReason))
			},
		},
		sectionStopping: {
			func(first uint64) (uint64, bool) {
				id, _, found := s.stoppingTasks.Seek(first)
				return id, found
			},
			func(id uint64) { addItem(p, &p.result.Tasks, p.describeTask(p.findTask(id))) },
		},
		sectionExits: {
			func(first uint64) (uint64, bool) { return first, first < uint64(len(s.exits)) },
			func(position uint64) { addItem(p, &p.result.Tasks, s.exits[position]) },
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

func (p *pageBuilder) addSlotTasks(s *service, number uint32, pendingReason string) {
	sl := s.getSlot(number)
	switch {
	case sl.taskID != 0:
		addItem(p, &p.result.Tasks, p.describeTask(p.findTask(sl.taskID)))
	case sl.phase == phaseVacant:
		addItem(p, &p.result.Tasks, describePendingTask(s, number, sl.cause, pendingReason))
	case sl.phase != phaseFinished:
		addItem(p, &p.result.Tasks, describePendingTask(s, number, sl.cause, p.explainSlot(s, number)))
	}
	if sl.predecessorID != 0 && sl.phase != phaseAwaitingExit {
		addItem(p, &p.result.Tasks, p.describeTask(p.findTask(sl.predecessorID)))
	}
}

func (p *pageBuilder) addEndpoints(s *service, start pagePosition) bool {
	for position := range listSection(start, sectionSlots, s.seekSlot) {
		if !p.reserve(position) {
			return false
		}
		sl := s.slots.Get(uint32(position.key))
		for _, id := range [...]uint64{sl.taskID, sl.predecessorID} {
			if endpoint := p.describeEndpoint(p.findTask(id)); endpoint != nil {
				addItem(p, &p.result.Endpoints, endpoint)
			}
		}
	}
	return true
}

// addWorkerTasks lists the assigned and stopping tasks of one worker, in ID order.
func (p *pageBuilder) addWorkerTasks(w *worker) {
	first, _ := w.seekTask(p.start.key)
	for _, t := range w.tasks[first:] {
		if !p.selects(p.findService(t.template.serviceID)) {
			continue
		}
		if !p.reserve(pagePosition{name: w.spec.GetName(), key: t.id}) {
			return
		}
		addItem(p, &p.result.Tasks, p.describeTask(t))
	}
}

// addNamedWorkers lists those of names that exist, in name order.
func (p *pageBuilder) addNamedWorkers(names []string) error {
	if len(names) > MaxWorkers {
		return reject(api.ResultCode_RESULT_CODE_INVALID, "the query names %d workers, limit %d", len(names), MaxWorkers)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		index, found := p.workersByName.Get(name)
		if !found || name < p.start.name {
			continue
		}
		if !p.reserve(pagePosition{name: name}) {
			break
		}
		w := p.workers.Get(index)
		info := p.describeWorker(w, p.servicePrefix)
		info.StoppingTaskCount = new(uint32(len(w.tasks)) - w.assignedCount)
		addItem(p, &p.result.Workers, info)
	}
	return nil
}

// addWorkers lists the selected worker, or all workers in name order if it is nil.
func (p *pageBuilder) addWorkers(selected *worker) {
	if selected != nil {
		addItem(p, &p.result.Workers, p.describeWorker(selected, p.servicePrefix))
		return
	}
	for name, index := range p.workersByName.Ascend(p.start.name) {
		if !p.reserve(pagePosition{name: name}) {
			return
		}
		addItem(p, &p.result.Workers, p.describeWorker(p.workers.Get(index), p.servicePrefix))
	}
}
