package fleet

import (
	"fmt"
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A removed worker has a final assignment, without tasks, in a second Merkle tree. From the first removal on, the
// assignments root joins both trees, so every later checkpoint proves the removal, also to a worker that was offline.

// removals holds the keys of the last MaxRemovedWorkers removed workers, in a ring.
type removals struct {
	count uint64
	keys  table.Array[certificate.PublicKey]

	// Derived.
	indexByKey table.Map[string, uint32]
	tree       *merkleNode
}

func (r *removals) fork() removals {
	return removals{count: r.count, keys: r.keys.Fork(), indexByKey: r.indexByKey.Fork(), tree: r.tree}
}

func encodeFinalAssignment(key certificate.PublicKey) []byte {
	return api.Encode(&workerpb.Assignment{WorkerKey: key[:], ChangeCounter: math.MaxUint64, Removed: true})
}

// recordRemoval revokes the key of w. The state hash has covered that key since the worker was added.
func (f *Fleet) recordRemoval(w *worker) {
	if !f.isLevel1() {
		f.removals.setKey(uint32(f.removals.count%MaxRemovedWorkers), certificate.PublicKey(w.spec.GetKey()))
		f.removals.count++
	}
}

func (r *removals) setKey(index uint32, key certificate.PublicKey) {
	if oldest := r.keys.Get(index); oldest != nil {
		r.indexByKey.Delete(string(oldest[:]))
	}
	r.keys.Set(index, &key)
	r.indexByKey.Set(string(key[:]), index)
	r.tree = r.tree.replaceLeaf(removalIndexBits, index, certificate.HashLeaf(encodeFinalAssignment(key)))
}

// replaceLeaf returns a copy of n, a subtree of height, in which the leaf at index has hash.
func (n *merkleNode) replaceLeaf(height, index uint32, hash certificate.Hash) *merkleNode {
	if height == 0 {
		return &merkleNode{hash: hash}
	}
	children, side := [2]*merkleNode{n.getChild(0), n.getChild(1)}, index>>(height-1)&1
	children[side] = children[side].replaceLeaf(height-1, index, hash)
	return joinMerkleNodes(children[0], children[1])
}

// IsRemovedWorker reports whether key belonged to a worker that has been removed.
func (f *Fleet) IsRemovedWorker(key certificate.PublicKey) bool {
	return f.removals.indexByKey.Has(string(key[:]))
}

// GetFinalAssignment returns the encoded assignment of a removed worker, and its path to AssignmentsRoot. Both are nil
// unless IsRemovedWorker holds for key.
func (f *Fleet) GetFinalAssignment(key certificate.PublicKey) (encoded []byte, path *api.MerkleProof) {
	index, found := f.removals.indexByKey.Get(string(key[:]))
	if !found {
		return nil, nil
	}
	path = f.removals.tree.proveLeaf(removalIndexBits, index)
	if f.directory != nil {
		extendPath(path, 0, f.hashDirectoryLeaf())
	}
	extendPath(path, 1, f.assignments.getHash())
	return encodeFinalAssignment(key), path
}

func (r *removals) writeSnapshot(writer *table.Writer) {
	for _, key := range r.keys.Ascend(0) {
		writer.WriteBytes(key[:])
	}
}

// readSnapshot reads as many keys as r.count implies.
func (r *removals) readSnapshot(reader *table.Reader) {
	for index := range uint32(min(r.count, MaxRemovedWorkers)) {
		key := reader.ReadBytes()
		if len(key) != len(certificate.PublicKey{}) {
			reader.Fail(fmt.Errorf("the key of removed worker %d has %d bytes", index, len(key)))
			return
		}
		r.setKey(index, certificate.PublicKey(key))
	}
}
