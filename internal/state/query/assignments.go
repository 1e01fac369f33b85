package query

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// GetAssignment returns a worker's assignment with its encoding and its path to AssignmentsRoot. All are nil if no
// worker has index.
func (q *Reader) GetAssignment(index uint32) (assignment *workerpb.Assignment, encoded []byte, path *api.MerkleProof) {
	if encoded, path = q.EncodeAssignment(index); encoded == nil {
		return nil, nil, nil
	}
	assignment = &workerpb.Assignment{}
	// The store has just encoded this message.
	_ = assignment.UnmarshalVT(encoded)
	return assignment, encoded, path
}

// EncodeAssignment is GetAssignment without the decoded message.
func (q *Reader) EncodeAssignment(index uint32) (encoded []byte, path *api.MerkleProof) {
	return q.store.EncodeAssignment(index)
}

// ListAssignedTasks iterates over the ID and the spec hash of each task in a worker's assignment, in order. The
// hashes must not be modified.
func (q *Reader) ListAssignedTasks(index uint32) iter.Seq2[uint64, *certificate.Hash] {
	return func(yield func(taskID uint64, specHash *certificate.Hash) bool) {
		w := q.store.Workers.Get(index)
		if w == nil {
			return
		}
		for t := range w.Tasks.All() {
			if !t.IsStopping() && !yield(t.ID, &t.Template.Hash) {
				return
			}
		}
	}
}

// CountAssignedTasks returns the size of a worker's assignment, or 0 if no worker has index.
func (q *Reader) CountAssignedTasks(index uint32) int {
	if w := q.store.Workers.Get(index); w != nil {
		return int(w.AssignedCount)
	}
	return 0
}

// GetChangeCounter returns the change counter of a worker's assignment, or 0 if no worker has index.
func (q *Reader) GetChangeCounter(index uint32) uint64 {
	if w := q.store.Workers.Get(index); w != nil {
		return w.ChangeCounter
	}
	return 0
}

// ListTaskSpecs returns the encoded api.TaskSpec for each of hashes, which are sorted and distinct. An element is nil
// unless a task of the worker with index has that spec.
func (q *Reader) ListTaskSpecs(index uint32, hashes []certificate.Hash) [][]byte {
	w := q.store.Workers.Get(index)
	if w == nil || len(hashes) == 0 {
		return nil
	}
	specs, missingCount := make([][]byte, len(hashes)), len(hashes)
	// The specs that a worker lacks are those of its newest tasks.
	for t := range w.Tasks.Backward() {
		position, found := slices.BinarySearchFunc(hashes, t.Template.Hash, func(a, b certificate.Hash) int {
			return slices.Compare(a[:], b[:])
		})
		if found && specs[position] == nil {
			specs[position] = t.Template.Encoded
			missingCount--
		}
		if missingCount == 0 {
			break
		}
	}
	return specs
}

// GetFinalAssignment returns the encoded assignment of a removed worker and its path to the assignments root, or nil.
func (q *Reader) GetFinalAssignment(key certificate.PublicKey) (encoded []byte, path *api.MerkleProof) {
	return q.store.Trees.GetFinalAssignment(key)
}

// GetDirectory returns the directory of service networks and its path to the assignments root, or nil if it is empty.
func (q *Reader) GetDirectory() (*directory.Node, *api.MerkleProof) {
	return q.store.Trees.GetDirectory()
}
