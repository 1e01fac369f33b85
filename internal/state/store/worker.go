package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Worker is a worker with its tasks.
type Worker struct {
	*workerDetails
	Index uint32
	// AddressCursor is covered by the state hash through the address of the task that advanced it.
	AddressCursor uint32
	// ChangeCounter is at least the height of the block that last changed the assignment, so it keeps rising
	// even for a key that is removed and enrolled again.
	ChangeCounter uint64

	// changedIn identifies the block that last changed the assignment.
	changedIn uint64
	owner     uint64

	// Derived.
	Reserved, Free Resources
	AssignedCount  uint32
	// StoreID is the ID of the VolumeStore that the worker has, or 0.
	StoreID uint32
	// stoppingDemand is the part of Reserved that only stopping tasks need.
	stoppingDemand Resources
	// claimedGPUs is the number of GPUs that the claims of preemptions reserve. Reserved includes their CPU and memory.
	claimedGPUs int32
	// usedGPUMask is the union of the masks of Tasks.
	usedGPUMask uint64
	// Reservations is immutable and in no particular order. Reserved includes it.
	Reservations []SlotReservation
	// reservedPorts is immutable. It is nil if no reservation has a host port.
	reservedPorts *reservedPorts
	// omittedTask is set only in the result of CopyWithoutTask. The indexes of the store still include that task.
	omittedTask *Task

	Tasks TaskList
}

// workerDetails is the part of a worker that no write of a task changes, and so none copies. Versions share it even
// after EditWorker: only SetWorkerStatus and MarkEvicted may write its fields.
type workerDetails struct {
	WorkerStatus

	// Derived from Spec.
	Name     string
	Terms    []spec.Term
	capacity Resources
}

// WorkerStatus is the part of a worker that commands and failure detection change.
type WorkerStatus struct {
	Spec *api.WorkerSpec
	// ReconcileCause is set while the tasks have not been checked against the other fields.
	ReconcileCause *api.Cause
	// Exclusions is statepb.WorkerRecord.Exclusions. It is immutable, and may be nil.
	Exclusions *statepb.ExclusionList
	// UnreadyTasks is statepb.WorkerRecord.UnreadyTasks. It is immutable, and may be nil.
	UnreadyTasks *statepb.TaskIDList
	// DrainCause is set while a reconciled worker is draining.
	DrainCause   *api.Cause
	Availability api.Availability
	Down         bool
	// DownAtMs is the cluster time at which the worker was marked down. It is 0 below feature level 3.
	DownAtMs int64
	// ReturnClockMs is WorkerRecord.return_clock_ms.
	ReturnClockMs int64
	// EvictionClockMs is the time from which a down worker may be evicted.
	EvictionClockMs int64
	// Evicted is set once the rate limit has allowed the replacement of a down worker's tasks.
	Evicted bool
	// Relabeled is set if the worker was added, or its spec has changed, since the last reconciliation.
	Relabeled bool
	// HasIndexMAC is WorkerRecord.has_index_mac.
	HasIndexMAC bool
	// These are the flags of the last confirmed statepb.WorkerCondition.
	LacksLease, LacksEngine, HasDuplicateAgent bool
	// Tunnel and Problem are of that condition too. They are immutable, and may be nil.
	Tunnel  *api.WorkerTunnel
	Problem *api.WorkerProblem
	// StoreStatus is the newest confirmed statement about the store. It is immutable, and may be nil.
	StoreStatus *api.VolumeStoreStatus
	// InventoryUsage is immutable, and may be nil.
	InventoryUsage *statepb.InventoryUsage
}

// IsDraining reports whether an operator has asked for all tasks to leave the worker.
func (w *WorkerStatus) IsDraining() bool {
	return w.Availability == api.Availability_AVAILABILITY_DRAIN
}

// IsOperable reports whether the worker, while it is up, can start and stop tasks.
func (w *WorkerStatus) IsOperable() bool { return !w.LacksLease && !w.LacksEngine }

// CanAct reports whether the worker starts and stops tasks, and confirms it.
func (w *WorkerStatus) CanAct() bool { return !w.Down && w.IsOperable() }

// IsSchedulable reports whether the worker takes new tasks.
func (w *WorkerStatus) IsSchedulable() bool {
	return w.Spec != nil && !w.Down && w.IsOperable() && w.Availability == api.Availability_AVAILABILITY_ACTIVE
}

// KeepsTasks reports whether tasks that are on the worker may stay there.
func (w *WorkerStatus) KeepsTasks() bool { return !w.Down && !w.IsDraining() }

// IsEvictedOrInoperable reports whether no slot waits any longer for the worker to start or stop a task.
func (w *WorkerStatus) IsEvictedOrInoperable() bool { return w.Evicted || !w.IsOperable() }

// AwaitsEviction reports whether the worker is down, and its tasks may not be replaced yet.
func (w *WorkerStatus) AwaitsEviction() bool { return w.Down && !w.Evicted }

// GetEvictionKey orders the eviction queue by time, and then by index.
func (w *Worker) GetEvictionKey() uint64 {
	return uint64(w.EvictionClockMs)<<WorkerIndexBits | uint64(w.Index)
}

// GetCapacity returns the resources that the worker has when it is empty.
func (w *WorkerStatus) GetCapacity() Resources {
	return Resources{w.Spec.GetCpuMillis(), w.Spec.GetMemoryMib(), maxWorkerSpecKiB}
}

// EditWorker returns the writable copy of an existing worker.
func (st *Store) EditWorker(index uint32) *Worker {
	w := st.Workers.Get(index)
	if w.owner != st.owner {
		// The write that follows needs these, and the copy hides their latency.
		w.Tasks.records.PrefetchAppend()
		prefetch.Object(w.workerDetails)
		st.WorkerSets.PrefetchTaskCounts(index / bitmap.WordSize)
		clone := *w
		clone.owner = st.owner
		clone.Tasks.detach()
		w = &clone
		st.Workers.Set(index, w)
	}
	return w
}

// NewDetachedWorker returns a worker with status that belongs to no store.
func NewDetachedWorker(status WorkerStatus) *Worker {
	return &Worker{workerDetails: &workerDetails{WorkerStatus: status, Name: status.Spec.GetName(), capacity: status.GetCapacity()}}
}

// InsertWorker adds a worker without tasks at a free index.
func (st *Store) InsertWorker(index uint32, status WorkerStatus) *Worker {
	w := &Worker{workerDetails: &workerDetails{}, Index: index, Free: status.GetCapacity(), owner: st.owner}
	st.Workers.Set(index, w)
	st.SetWorkerStatus(w, status)
	st.WorkerSets.PublishLoad(w)
	st.MarkAssignmentChanged(w)
	return w
}

// SetWorkerStatus writes the status of a worker and updates the indexes. The zero status deletes the worker.
func (st *Store) SetWorkerStatus(w *Worker, next WorkerStatus) {
	previous := w.WorkerStatus
	w.workerDetails = new(*w.workerDetails)
	if next.Spec != w.Spec {
		st.indexWorkerSpec(w, false)
		w.Spec, w.Terms = next.Spec, spec.ListWorkerTerms(next.Spec)
		w.Name, w.capacity = next.Spec.GetName(), next.GetCapacity()
		st.WorkerSets.shareTerms(w.Terms)
		st.indexWorkerSpec(w, true)
	}
	st.Totals.DownWorkers += CountIf(next.Down) - CountIf(w.Down)
	st.Totals.drainedDownWorkers += CountIf(next.Down && next.IsDraining()) - CountIf(w.Down && w.IsDraining())
	if w.AwaitsEviction() {
		st.EvictionQueue.Delete(w.GetEvictionKey())
	}
	if w.WorkerStatus = next; w.AwaitsEviction() {
		st.EvictionQueue.Set(w.GetEvictionKey(), w.Index)
	}
	st.WorkerSets.indexStatus(w, &previous)
	if next.Spec == nil {
		st.Workers.Set(w.Index, nil)
	}
	st.publishRoute(w, &previous)
	st.Log.logWorker(w)
	st.Block.HasAffinityChange = st.Block.HasAffinityChange || !st.IsBelowLevel4()
}

// MarkEvicted ends the wait of a down worker for its eviction. The reconciliation that must follow logs the worker.
func (st *Store) MarkEvicted(w *Worker) {
	st.EvictionQueue.Delete(w.GetEvictionKey())
	w.workerDetails = new(*w.workerDetails)
	w.Evicted = true
}

// MarkAssignmentChanged raises the change counter, once per block, and charges for hashing the assignment.
func (st *Store) MarkAssignmentChanged(w *Worker) {
	if st.Block.serial == 0 {
		st.Block.serial = table.NewOwner()
	}
	if w.changedIn != st.Block.serial {
		w.changedIn, w.ChangeCounter = st.Block.serial, max(w.ChangeCounter+1, st.Block.Height)
		st.Block.changedWorkers = append(st.Block.changedWorkers, w.Index)
		st.Block.SearchCost += w.Tasks.Len() / 2
		st.Block.hashedTaskCount += w.Tasks.Len()
	}
}

// FindWorkerByName returns the worker with name, or a rejection with RESULT_CODE_NOT_FOUND.
func (st *Store) FindWorkerByName(name string) (*Worker, error) {
	index, found := st.WorkersByName.Get(name)
	if !found {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "worker %s does not exist", spec.Quote(name))
	}
	return st.Workers.Get(index), nil
}

// IsWorkerDown reports whether a worker has index and is down.
func (st *Store) IsWorkerDown(index uint32) bool {
	w := st.Workers.Get(index)
	return w != nil && w.Down
}

// indexWorkerSpec adds the name, key, terms and capacity of w to the indexes, or deletes them.
func (st *Store) indexWorkerSpec(w *Worker, present bool) {
	if w.Spec == nil {
		return
	}
	if name, key := w.Spec.GetName(), string(w.Spec.GetKey()); present {
		st.WorkersByName.Set(name, w.Index)
		st.WorkersByKey.Set(key, w.Index)
	} else {
		st.WorkersByName.Delete(name)
		st.WorkersByKey.Delete(key)
	}
	st.WorkerSets.indexSpec(w, present)
}

// ReserveResources adds count times demand to the reservations of w. A negative count releases it.
func (w *Worker) ReserveResources(demand Resources, count int) {
	w.Reserved.subtract(demand, -count)
	w.Free = w.capacity
	w.Free.subtract(Resources{min(w.Reserved.CPUMillis, w.Free.CPUMillis), min(w.Reserved.MemoryMiB, w.Free.MemoryMiB), w.Reserved.SpecKiB}, 1)
}
