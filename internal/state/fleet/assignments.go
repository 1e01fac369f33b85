package fleet

import (
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// merkleNode is an immutable node of the assignments tree, which has a leaf for every possible worker index.
// A subtree without workers is nil, and has the zero hash.
type merkleNode struct {
	children [2]*merkleNode
	hash     certificate.Hash
}

func (n *merkleNode) getHash() certificate.Hash {
	if n == nil {
		return certificate.Hash{}
	}
	return n.hash
}

func (n *merkleNode) getChild(side uint32) *merkleNode {
	if n == nil {
		return nil
	}
	return n.children[side]
}

var encoderPool = sync.Pool{New: func() any { return new(assignmentEncoder) }}

// updateSubtree returns the subtree of height after the workers with the sorted indexes in it have changed. It reads
// only f.workers.
func (f *Fleet) updateSubtree(node *merkleNode, height uint32, indexes []uint32) *merkleNode {
	if len(indexes) < 2*minParallelWorkers {
		encoder := encoderPool.Get().(*assignmentEncoder)
		defer encoderPool.Put(encoder)
		return f.updateMerkleNode(encoder, node, height, indexes)
	}
	var left *merkleNode
	leftIndexes, rightIndexes := splitIndexes(indexes, height-1)
	finishLeft := parallel.Start(min(len(leftIndexes), len(rightIndexes)) >= minParallelWorkers/2, func() {
		left = f.updateSubtree(node.getChild(0), height-1, leftIndexes)
	})
	right := f.updateSubtree(node.getChild(1), height-1, rightIndexes)
	finishLeft()
	return joinMerkleNodes(left, right)
}

// updateMerkleNode is updateSubtree on one processor.
func (f *Fleet) updateMerkleNode(encoder *assignmentEncoder, node *merkleNode, height uint32, indexes []uint32) *merkleNode {
	if len(indexes) == 0 {
		return node
	}
	if height == 0 {
		w := f.workers.Get(indexes[0])
		if w == nil {
			return nil
		}
		return &merkleNode{hash: certificate.HashLeaf(encoder.encode(w))}
	}
	left, right := splitIndexes(indexes, height-1)
	return joinMerkleNodes(f.updateMerkleNode(encoder, node.getChild(0), height-1, left), f.updateMerkleNode(encoder, node.getChild(1), height-1, right))
}

// splitIndexes divides the sorted indexes of a node between its children, which have childHeight.
func splitIndexes(indexes []uint32, childHeight uint32) (left, right []uint32) {
	split, _ := slices.BinarySearch(indexes, (indexes[0]>>childHeight|1)<<childHeight)
	return indexes[:split], indexes[split:]
}

func joinMerkleNodes(left, right *merkleNode) *merkleNode {
	if left == nil && right == nil {
		return nil
	}
	return &merkleNode{children: [2]*merkleNode{left, right}, hash: certificate.HashNode(left.getHash(), right.getHash())}
}

// assignmentEncoder builds assignments in memory that it reuses.
type assignmentEncoder struct {
	assignment workerpb.Assignment
	entries    []workerpb.AssignedTask
	encoded    []byte
}

// encode fills e.assignment for w, and returns its encoding. Both are valid until the next call.
func (e *assignmentEncoder) encode(w *worker) []byte {
	if len(e.entries) < int(w.assignedCount) {
		e.entries = make([]workerpb.AssignedTask, w.assignedCount)
	}
	tasks := slices.Grow(e.assignment.Tasks[:0], int(w.assignedCount))
	for _, t := range w.tasks {
		if !t.isStopping() {
			entry := &e.entries[len(tasks)]
			entry.Id, entry.Service, entry.Slot, entry.SpecHash = t.id, t.template.serviceName, t.getPublicSlot(), t.template.hash[:]
			entry.Address = t.address
			entry.Held = t.held
			tasks = append(tasks, entry)
		}
	}
	e.assignment.WorkerKey, e.assignment.ChangeCounter, e.assignment.Tasks = w.spec.GetKey(), w.changeCounter, tasks
	e.encoded = api.AppendEncoded(e.encoded[:0], &e.assignment)
	return e.encoded
}

// AssignmentsRoot returns the root hash of the assignments tree, joined with the removed workers and the directory if there are any.
func (f *Fleet) AssignmentsRoot() certificate.Hash {
	if side := f.getSideHash(); !side.IsZero() {
		return certificate.HashNode(f.assignments.getHash(), side)
	}
	return f.assignments.getHash()
}

// proveLeaf returns the path from the leaf at index to n, a subtree of height, with capacity for one more sibling.
func (n *merkleNode) proveLeaf(height int, index uint32) *api.MerkleProof {
	const hashSize = len(certificate.Hash{})
	path := &api.MerkleProof{Index: uint64(index), Siblings: make([]byte, height*hashSize, (height+1)*hashSize)}
	for height--; height >= 0; height-- {
		side := index >> height & 1
		sibling := n.getChild(side ^ 1).getHash()
		copy(path.Siblings[height*hashSize:], sibling[:])
		n = n.getChild(side)
	}
	return path
}

// GetAssignment returns a worker's assignment with its encoding and its path to AssignmentsRoot. All are nil if no
// worker has index.
func (f *Fleet) GetAssignment(index uint32) (assignment *workerpb.Assignment, encoded []byte, path *api.MerkleProof) {
	encoded, path = f.EncodeAssignment(index, func(borrowed *workerpb.Assignment) { assignment = borrowed.CloneVT() })
	return assignment, encoded, path
}

// EncodeAssignment is GetAssignment, but passes the assignment to inspect, which must neither modify nor retain it.
func (f *Fleet) EncodeAssignment(index uint32, inspect func(*workerpb.Assignment)) (encoded []byte, path *api.MerkleProof) {
	w := f.workers.Get(index)
	if w == nil {
		return nil, nil
	}
	path = f.assignments.proveLeaf(workerIndexBits, index)
	if side := f.getSideHash(); !side.IsZero() {
		extendPath(path, 0, side)
	}
	encoder := encoderPool.Get().(*assignmentEncoder)
	defer encoderPool.Put(encoder)
	encoded = slices.Clone(encoder.encode(w))
	inspect(&encoder.assignment)
	return encoded, path
}

// CountAssignedTasks returns the size of a worker's assignment, or 0 if no worker has index.
func (f *Fleet) CountAssignedTasks(index uint32) int {
	if w := f.workers.Get(index); w != nil {
		return int(w.assignedCount)
	}
	return 0
}
