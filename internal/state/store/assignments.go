package store

import (
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

var encoderPool = sync.Pool{New: func() any { return new(assignmentEncoder) }}

// updateSubtree returns the subtree of height after the workers with the sorted indexes in it have changed.
func updateSubtree(workers *table.Array[Worker], node *merkleNode, height uint32, indexes []uint32) *merkleNode {
	if len(indexes) < 2*MinParallelWorkers {
		encoder := encoderPool.Get().(*assignmentEncoder)
		defer encoderPool.Put(encoder)
		return updateMerkleNode(workers, encoder, node, height, indexes)
	}
	var left *merkleNode
	leftIndexes, rightIndexes := splitIndexes(indexes, height-1)
	finishLeft := parallel.Start(min(len(leftIndexes), len(rightIndexes)) >= MinParallelWorkers/2, func() {
		left = updateSubtree(workers, node.getChild(0), height-1, leftIndexes)
	})
	right := updateSubtree(workers, node.getChild(1), height-1, rightIndexes)
	finishLeft()
	return joinMerkleNodes(left, right)
}

// updateMerkleNode is updateSubtree on one processor.
func updateMerkleNode(workers *table.Array[Worker], encoder *assignmentEncoder, node *merkleNode, height uint32, indexes []uint32) *merkleNode {
	if len(indexes) == 0 {
		return node
	}
	if height == 0 {
		w := workers.Get(indexes[0])
		if w == nil {
			return nil
		}
		return &merkleNode{hash: certificate.HashLeaf(encoder.encode(w))}
	}
	left, right := splitIndexes(indexes, height-1)
	return joinMerkleNodes(updateMerkleNode(workers, encoder, node.getChild(0), height-1, left),
		updateMerkleNode(workers, encoder, node.getChild(1), height-1, right))
}

// splitIndexes divides the sorted indexes of a node between its children, which have childHeight.
func splitIndexes(indexes []uint32, childHeight uint32) (left, right []uint32) {
	split, _ := slices.BinarySearch(indexes, (indexes[0]>>childHeight|1)<<childHeight)
	return indexes[:split], indexes[split:]
}

// assignmentEncoder builds assignments in memory that it reuses.
type assignmentEncoder struct {
	assignment workerpb.Assignment
	entries    []workerpb.AssignedTask
	encoded    []byte
}

// encode fills e.assignment for w, and returns its encoding. Both are valid until the next call.
func (e *assignmentEncoder) encode(w *Worker) []byte {
	if len(e.entries) < int(w.AssignedCount) {
		e.entries = make([]workerpb.AssignedTask, w.AssignedCount)
	}
	tasks := slices.Grow(e.assignment.Tasks[:0], int(w.AssignedCount))
	for _, t := range w.Tasks {
		if !t.IsStopping() {
			entry := &e.entries[len(tasks)]
			entry.Id, entry.Service, entry.Slot, entry.SpecHash = t.ID, t.Template.ServiceName, t.GetPublicSlot(), t.Template.Hash[:]
			entry.Address = t.Address
			entry.Held = t.Held
			tasks = append(tasks, entry)
		}
	}
	e.assignment.WorkerKey, e.assignment.ChangeCounter, e.assignment.Tasks = w.Spec.GetKey(), w.ChangeCounter, tasks
	e.encoded = api.AppendEncoded(e.encoded[:0], &e.assignment)
	return e.encoded
}

// EncodeAssignment returns a worker's encoded assignment and its path to AssignmentsRoot, or nil if no worker has index.
// It passes the assignment to inspect, which must neither modify nor retain it.
func (st *Store) EncodeAssignment(index uint32, inspect func(*workerpb.Assignment)) (encoded []byte, path *api.MerkleProof) {
	w := st.Workers.Get(index)
	if w == nil {
		return nil, nil
	}
	encoder := encoderPool.Get().(*assignmentEncoder)
	defer encoderPool.Put(encoder)
	encoded = slices.Clone(encoder.encode(w))
	inspect(&encoder.assignment)
	return encoded, st.Trees.proveAssignment(index)
}
