package fleet

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/bitmap"
	"github.com/quorate/quorate/internal/state/fleet/spec"
	"github.com/quorate/quorate/internal/state/table"
)

// service is the desired state of a service and its progress. A replica without a slot is only a count.
type service struct {
	// id is unique forever. Its low bits are the index in Fleet.services, which is reused.
	id                       uint64
	version                  uint64
	createdAtMs, updatedAtMs int64
	replicas                 uint32
	// removed is set from the removal until the last task has exited.
	removed bool
	// blocked is set while a task of a replicated service fits on no worker.
	blocked bool
	config  *config
	// resizes is the path from the current number of slots to replicas.
	resizes []resize
	rollout rollout
	scan    scan
	// queuePosition is the key in Fleet.backlog, or 0.
	queuePosition uint64
	// wakeClockMs is the time of the next timer, or 0.
	wakeClockMs int64
	exits       []*api.TaskInfo
	stopped     stoppedTasks
	lastFailure string
	// slots holds slot number n at index n-1. A global service uses the worker's index.
	slots table.Array[slot]

	// Derived from slots and tasks.
	unsteadySlots table.Map[uint64, struct{}]
	stoppingTasks table.Map[uint64, struct{}]
	// taskCounts counts, by worker index, the slots whose current task is on that worker.
	taskCounts                 bitmap.Counters
	uses                       []templateUse
	phaseCounts                [phaseSteady + 1]uint32
	movingCount, updatingCount uint32
	// countedPending and countedUnfinished are the service's part of Fleet.totals.
	countedPending    uint32
	countedUnfinished bool

	dirty, foreground bool
	owner             uint64
}

// config is the immutable set of specs of a service. They hold no replica count.
type config struct {
	// revisions is sorted, and ends with the current one.
	revisions []*api.Revision
	// fallback is the newest revision that was fully rolled out. It is set while an update is unfinished.
	fallback *api.Revision

	// Derived from the current revision.
	spec      *api.ServiceSpec
	revision  uint64
	template  *template
	placement spec.Placement
	size      int
}

// scan is the position of a rebalance among the slots or, for a global service, of a deploy among the workers.
type scan struct {
	// cause is nil if no scan is in progress.
	cause           *api.Cause
	resumeClockMs   int64
	cursor          uint32
	remainingPasses uint32
	moved           bool
}

// newConfig returns the config of revisions, whose specs have been validated.
func newConfig(serviceID uint64, revisions []*api.Revision, fallback *api.Revision) *config {
	current := revisions[len(revisions)-1]
	c := &config{revisions: revisions, fallback: fallback, spec: current.GetSpec(), revision: current.GetRevision()}
	c.template = newTemplate(serviceID, c.spec.GetName(), c.spec.GetGlobal(), c.spec.GetTask())
	c.placement, _ = spec.ParsePlacement(c.spec.GetPlacement())
	c.placement.Constraints = append(c.placement.Constraints, spec.GetRuntimeConstraint(c.spec.GetTask()))
	for _, revision := range revisions {
		c.size += revision.GetSpec().SizeVT()
	}
	return c
}

func (s *service) getIndex() uint32 { return getServiceIndex(s.id) }
func (s *service) getName() string  { return s.config.template.serviceName }
func (s *service) isGlobal() bool   { return s.config.template.global }

func getServiceIndex(id uint64) uint32 { return uint32(id % (1 << serviceIndexBits)) }

// getDesiredCount returns the number of tasks that the service should run.
func (s *service) getDesiredCount() uint32 {
	if s.isGlobal() {
		return uint32(s.slots.Len())
	}
	return s.replicas
}

// getMissingCount returns the number of replicas that have no slot yet.
func (s *service) getMissingCount() uint32 {
	return s.replicas - min(s.replicas, uint32(s.slots.Len()))
}

// getPendingCount returns the number of tasks that fit on no worker.
func (s *service) getPendingCount() uint32 {
	if s.blocked {
		return s.getMissingCount() + s.phaseCounts[phaseVacant]
	}
	return s.phaseCounts[phaseUnplaced]
}

// isUnfinished reports whether the service will change without a further command or a change of capacity.
func (s *service) isUnfinished() bool {
	return s.queuePosition != 0 ||
		s.phaseCounts[phaseDelayed]+s.phaseCounts[phaseAwaitingExit]+s.phaseCounts[phaseStarting] > 0 ||
		s.wakeClockMs != 0 && (s.updatingCount == 0 || s.getPendingCount() == 0)
}

// findService returns the service with id, or nil. The service of every task exists.
func (f *Fleet) findService(id uint64) *service {
	if s := f.services.Get(getServiceIndex(id)); s != nil && s.id == id {
		return s
	}
	return nil
}

func (f *Fleet) findServiceByName(name string) (*service, error) {
	index, found := f.servicesByName.Get(name)
	if !found {
		return nil, reject(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %s does not exist", spec.Quote(name))
	}
	return f.services.Get(index), nil
}

// HasService reports whether a service with name exists.
func (f *Fleet) HasService(name string) bool { return f.servicesByName.Has(name) }

// editService returns the writable copy of an existing service, which EndBlock will hash.
// Functions that take a *service and write to it expect this copy.
func (f *Fleet) editService(index uint32) *service {
	s := f.services.Get(index)
	if s.owner != f.owner {
		clone := *s
		clone.owner, clone.uses = f.owner, slices.Clone(s.uses)
		clone.slots, clone.taskCounts = s.slots.Fork(), s.taskCounts.Fork()
		clone.unsteadySlots, clone.stoppingTasks = s.unsteadySlots.Fork(), s.stoppingTasks.Fork()
		s = &clone
		f.services.Set(index, s)
	}
	if !s.dirty {
		s.dirty = true
		f.block.dirtyServices = append(f.block.dirtyServices, index)
	}
	return s
}

// insertService adds a service that has no config yet, and returns its writable copy.
func (f *Fleet) insertService(id uint64) *service {
	f.services.Set(getServiceIndex(id), &service{id: id, owner: f.owner})
	return f.editService(getServiceIndex(id))
}

// setConfig replaces the config of a service. Either may be nil.
func (f *Fleet) setConfig(s *service, next *config) {
	f.setBlocked(s, false)
	f.retainConfig(s, next, 1)
	f.retainConfig(s, s.config, -1)
	s.config = next
	if next != nil {
		f.logConfig(s)
	}
}

func (f *Fleet) retainConfig(s *service, c *config, delta int) {
	if c != nil {
		f.totals.specBytes += delta * c.size
		f.retainSecrets(s.id, c.spec.GetTask(), delta)
		f.retainSecrets(s.id, c.fallback.GetSpec().GetTask(), delta)
	}
}

// indexName adds a service to the indexes of names and of global services, or deletes it from them.
func (f *Fleet) indexName(s *service, present bool) {
	names, key := &f.servicesByName, s.getName()
	if s.removed {
		names, key = &f.removedServices, makeRemovedKey(key, s.id)
	}
	if present {
		names.Set(key, s.getIndex())
	} else {
		names.Delete(key)
	}
	f.globalServices = f.globalServices.With(s.getIndex(), present && !s.removed && s.isGlobal())
}

// makeRemovedKey returns a key of Fleet.removedServices. Among equal names, the newest service sorts first.
func makeRemovedKey(name string, id uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(name+"\x00"), ^id))
}

// findRemovedService returns the newest removed service with name that still has tasks, or nil.
func (f *Fleet) findRemovedService(name string) *service {
	if key, index, _ := f.removedServices.Seek(name + "\x00"); strings.HasPrefix(key, name+"\x00") {
		return f.services.Get(index)
	}
	return nil
}

// sealService ends a service's part in a block: it updates the totals, and hashes or deletes the record.
func (f *Fleet) sealService(s *service) {
	deleted := s.removed && s.slots.Len()+s.stoppingTasks.Len() == 0 && s.queuePosition == 0
	pending, unfinished := s.getPendingCount(), s.isUnfinished() && !deleted
	f.totals.pendingTasks += int(pending) - int(s.countedPending)
	f.totals.unfinishedServices += countIf(unfinished) - countIf(s.countedUnfinished)
	s.countedPending, s.countedUnfinished = pending, unfinished
	s.dirty, s.foreground = false, false
	if deleted {
		f.setTimer(s, 0)
		f.indexName(s, false)
		f.setConfig(s, nil)
		f.services.Set(s.getIndex(), nil)
	}
	f.logService(s, deleted)
}
