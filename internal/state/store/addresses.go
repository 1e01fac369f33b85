package store

import (
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/directory"
)

// The addresses of a subnet that tasks get: all but the subnet's own, the gateway's and the broadcast address.
const (
	firstHostNumber = 2
	HostNumberCount = min(directory.SubnetSize-3, quotaCap*3/4)
)

// GetSubnet returns the first address of the subnet of a container worker.
func (st *Store) GetSubnet(workerIndex uint32) uint32 {
	return directory.GetSubnet(st.Network.GetAddressRange(), workerIndex, st.subnetOffset)
}

// FindTaskByAddress returns the task with address, or nil.
func (st *Store) FindTaskByAddress(address uint32) *Task {
	for _, addressRange := range append(directory.ListAddressRanges(st.Network), nil) {
		index, found := directory.FindWorkerIndex(addressRange, address, st.subnetOffset)
		if !found || index >= MaxWorkers || st.Workers.Get(index) == nil {
			continue
		}
		for t := range st.Workers.Get(index).Tasks.All() {
			if t.Address == address {
				return t
			}
		}
	}
	return nil
}

// NeedsAddress reports whether a task of taskSpec takes an address of its worker's subnet.
func NeedsAddress(taskSpec *api.TaskSpec) bool {
	return taskSpec.IsContainer() && !taskSpec.GetContainer().GetHostNetwork()
}

// AllocateAddress returns the address of a new task, or 0 if it needs none or the subnet is full. It takes the addresses
// in turn, so that an outdated endpoint does not lead to another task.
func (st *Store) AllocateAddress(workerIndex uint32, taskSpec *api.TaskSpec) uint32 {
	if !NeedsAddress(taskSpec) {
		return 0
	}
	w := st.EditWorker(workerIndex)
	var isUsed [directory.SubnetSize]bool
	for t := range w.Tasks.All() {
		isUsed[t.Address%directory.SubnetSize] = true
	}
	for range HostNumberCount {
		hostNumber := firstHostNumber + w.AddressCursor%HostNumberCount
		if w.AddressCursor = (w.AddressCursor + 1) % HostNumberCount; !isUsed[hostNumber] {
			return st.GetSubnet(workerIndex) + hostNumber
		}
	}
	return 0
}

func runsContainers(workerSpec *api.WorkerSpec) bool {
	return workerSpec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER
}

// ListContainerWorkers iterates over the workers that run containers, in the order of their indexes.
func (st *Store) ListContainerWorkers() iter.Seq[*Worker] {
	return func(yield func(*Worker) bool) {
		indexes, _ := st.WorkerSets.ByTerm.Get(spec.ContainerTerm)
		for index := range indexes.All() {
			if !yield(st.Workers.Get(index)) {
				return
			}
		}
	}
}

// findTaskInPreviousRange returns a task of w outside its current subnet, or nil.
func (st *Store) findTaskInPreviousRange(w *Worker) *Task {
	for t := range w.Tasks.All() {
		if st.isInPreviousRange(t) {
			return t
		}
	}
	return nil
}

func (st *Store) isInPreviousRange(t *Task) bool {
	return t.Address != 0 && t.Address/directory.SubnetSize != st.GetSubnet(GetWorkerIndex(t.ID))/directory.SubnetSize
}

// FindServiceInPreviousRange returns the name of a service with a task outside its worker's current subnet, or "".
func (st *Store) FindServiceInPreviousRange() string {
	for w := range st.ListContainerWorkers() {
		if t := st.findTaskInPreviousRange(w); t != nil {
			return t.Template.ServiceName
		}
	}
	return ""
}

// AllocateServiceID returns the ID of a new service.
func (st *Store) AllocateServiceID() uint64 {
	index := st.getRules().allocateServiceIndex()
	st.ServiceSequence++
	return st.ServiceSequence<<ServiceIndexBits | uint64(index)
}

// allocateServiceIndex takes the indexes in turn, because an index determines the virtual address, which clients may keep.
func (st currentRules) allocateServiceIndex() uint32 {
	// MaxServices leaves some indexes free.
	for st.Services.Get(GetServiceIndex(st.ServiceSequence)) != nil {
		st.ServiceSequence++
	}
	return GetServiceIndex(st.ServiceSequence)
}

// ReleasePreviousRange lets tasks reach the hosts in the previous address range, if no task has an address there.
func (st *Store) ReleasePreviousRange() {
	if st.IsBelowLevel4() || !st.Network.GetHasPreviousAddressRange() || st.FindServiceInPreviousRange() != "" {
		return
	}
	next := st.Network.CloneVT()
	next.HasPreviousAddressRange, next.PreviousAddressRange = false, nil
	st.SetNetwork(next)
}

// releaseAddress follows the deletion of t from its worker.
func (st *Store) releaseAddress(t *Task) {
	if !st.Network.GetHasPreviousAddressRange() || !st.isInPreviousRange(t) {
		return
	}
	if isInUse, _ := st.SearchPreviousRange(GetWorkerIndex(t.ID)); !isInUse {
		st.ReleasePreviousRange()
	}
}

// SearchPreviousRange reports whether the worker with startIndex or any container worker has a task in the previous address range,
// and how many other indexes it has read. It searches outwards from startIndex.
// If each of N workers starts a search once it has lost its last such task, all searches together thus read O(N log N) indexes.
func (st *Store) SearchPreviousRange(startIndex uint32) (isInUse bool, readCount int) {
	workers, _ := st.WorkerSets.ByTerm.Get(spec.ContainerTerm)
	usesRange := func(index uint32) bool {
		readCount++
		return workers.Has(index) && st.findTaskInPreviousRange(st.Workers.Get(index)) != nil
	}
	isInUse = st.findTaskInPreviousRange(st.Workers.Get(startIndex)) != nil
	for distance := uint32(1); !isInUse && (distance <= startIndex || startIndex+distance < st.CountWorkerIndexes()); distance++ {
		isInUse = distance <= startIndex && usesRange(startIndex-distance) || usesRange(startIndex+distance)
	}
	return isInUse, readCount
}
