package fleet

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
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
	// proven is set once the current task spec has succeeded.
	proven bool
	// fallbackReplicas is the replica count that an unfinished update has changed, or nil.
	fallbackReplicas *uint32
	config           *config
	// resizes is the path from the current number of slots to replicas.
	resizes []resize
	rollout rollout
	scan    scan
	// queuePosition is the key in Fleet.backlog, or 0.
	queuePosition uint64
	// wakeClockMs is the time of the next timer, or 0.
	wakeClockMs  int64
	exits        []*api.TaskInfo
	stopped      stoppedTasks
	lastFailure  string
	failureEvent failureEvent
	// slots holds slot number n at index n-1. A global service uses the worker's index.
	slots table.Array[slot]

	// Derived from slots and tasks.
	unsteadySlots table.Map[uint64, struct{}]
	// unreadySlots holds the slots whose task is not ready, and revisedSlots those that an unfinished rollout has taken.
	unreadySlots, revisedSlots table.Map[uint64, struct{}]
	stoppingTasks              table.Map[uint64, struct{}]
	// taskCounts counts, by worker index, the slots whose current task is on that worker.
	taskCounts  bitmap.Counters
	uses        []templateUse
	phaseCounts [phaseSteady + 1]uint32
	movingCount uint32
	// failedCount is the number of finished slots whose task failed.
	failedCount uint32
	tasks       taskTally
	// counted is the service's part of Fleet.totals.
	counted     serviceTally
	footprint   footprint
	publication publication

	dirty, foreground bool
	owner             uint64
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

func (s *service) getIndex() uint32 { return getServiceIndex(s.id) }
func (s *service) getName() string  { return s.config.template.serviceName }
func (s *service) isGlobal() bool   { return s.config.template.global }

func getServiceIndex(id uint64) uint32 { return uint32(id % (1 << serviceIndexBits)) }

// isUnfinished reports whether the service will change without a further command or a change of capacity.
func (s *service) isUnfinished() bool {
	return s.queuePosition != 0 ||
		s.phaseCounts[phaseDelayed]+s.phaseCounts[phaseAwaitingExit]+s.phaseCounts[phaseStarting] > 0 ||
		s.wakeClockMs != 0 && (!s.isBatchUnfinished() || s.getPendingCount() == 0)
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
		clone.unreadySlots, clone.revisedSlots = s.unreadySlots.Fork(), s.revisedSlots.Fork()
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
	var tally serviceTally
	if !deleted {
		tally = tallyService(s)
	}
	f.totals.services.replace(s.counted, tally)
	s.counted, s.dirty, s.foreground = tally, false, false
	f.updateFootprint(s, deleted)
	f.publishService(s)
	s.publication.endpoints.Seal(f.block.height)
	if deleted {
		f.setTimer(s, 0)
		f.indexName(s, false)
		f.setConfig(s, nil)
		f.services.Set(s.getIndex(), nil)
	}
	f.logService(s, deleted)
}
