package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/directory"
)

// A task ID is a sequence number followed by the index of the task's worker, and that index is also the position of the
// worker's assignment in a Merkle tree. A cluster begins with the narrow layout, in which an index has narrowIndexBits.
// It changes to the wide layout, with WorkerIndexBits, when the first index does not fit, and never changes back. A
// smaller cluster thus has short task IDs and proofs.
//
// A wide task ID has wideTaskIDFlag set. Each ID therefore names its own layout, existing tasks keep their IDs, and a later
// task still has a higher ID than an earlier one.
const wideTaskIDFlag = 1 << 63

// GetWorkerIndex returns the index of the worker of the task with taskID.
func GetWorkerIndex(taskID uint64) uint32 {
	if taskID&wideTaskIDFlag != 0 {
		return uint32(taskID % MaxWorkers)
	}
	return uint32(taskID % MaxNarrowWorkers)
}

// GetTaskSequence returns the sequence number in taskID.
func GetTaskSequence(taskID uint64) uint64 {
	if taskID&wideTaskIDFlag != 0 {
		return taskID &^ wideTaskIDFlag >> WorkerIndexBits
	}
	return taskID >> narrowIndexBits
}

// MakeTaskID returns the ID that a new task with sequence gets on the worker with workerIndex.
func (st *Store) MakeTaskID(sequence uint64, workerIndex uint32) uint64 {
	if st.Trees.isWide {
		return wideTaskIDFlag | sequence<<WorkerIndexBits | uint64(workerIndex)
	}
	return sequence<<narrowIndexBits | uint64(workerIndex)
}

// CountWorkerIndexes returns the number of indexes that fit in the current layout.
func (st *Store) CountWorkerIndexes() uint32 { return 1 << st.Trees.getIndexBits() }

func (tr *trees) getIndexBits() uint32 {
	if tr.isWide {
		return WorkerIndexBits
	}
	return narrowIndexBits
}

// CheckWorkerQuota rejects a further worker if no index, or no subnet for that index, is left.
func (st *Store) CheckWorkerQuota() error {
	const code = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	if quota := st.GetFleetQuota().Workers; st.Workers.Len() >= quota {
		return rejection.New(code, "the cluster has reached its quota of %d workers", quota)
	}
	if !directory.HasSubnet(st.Network, st.Workers.FindFreeIndex()) {
		return rejection.New(code, "the address range 240.0.0.0/5 has no subnet for more than %d workers: set another one with "+
			"`quorate network update --address-range`, and replace the tasks that have addresses in this one", st.Workers.Len())
	}
	return nil
}

// AllocateWorkerIndex returns the index of a new worker that CheckWorkerQuota has accepted, and widens the layout if necessary.
func (st *Store) AllocateWorkerIndex() uint32 {
	index := st.Workers.FindFreeIndex()
	if index >= st.CountWorkerIndexes() {
		st.Trees.isWide = true
		for range WorkerIndexBits - narrowIndexBits {
			st.Trees.assignments = joinTrees(st.Trees.assignments, merkleTree{})
		}
	}
	return index
}
