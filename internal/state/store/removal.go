package store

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
	tree       merkleTree
}

func (r *removals) fork() removals {
	return removals{count: r.count, keys: r.keys.Fork(), indexByKey: r.indexByKey.Fork(), tree: r.tree}
}

func encodeFinalAssignment(key certificate.PublicKey) []byte {
	return api.Encode(&workerpb.Assignment{WorkerKey: key[:], ChangeCounter: math.MaxUint64, Removed: true})
}

// RecordRemoval revokes the key of w. The state hash has covered that key since the worker was added.
func (st *Store) RecordRemoval(w *Worker) {
	st.Trees.Removals.setKey(uint32(st.Trees.Removals.count%MaxRemovedWorkers), certificate.PublicKey(w.Spec.GetKey()))
	st.Trees.Removals.count++
}

func (r *removals) setKey(index uint32, key certificate.PublicKey) {
	if oldest := r.keys.Get(index); oldest != nil {
		r.indexByKey.Delete(string(oldest[:]))
	}
	r.keys.Set(index, &key)
	r.indexByKey.Set(string(key[:]), index)
	r.tree = r.tree.replaceLeaves(removalIndexBits, []uint32{index}, func(uint32) certificate.Hash {
		return certificate.HashLeaf(encodeFinalAssignment(key))
	})
}

func (r *removals) WriteSnapshot(writer *table.Writer) {
	for _, key := range r.keys.Ascend(0) {
		writer.WriteBytes(key[:])
	}
}

// ReadSnapshot reads as many keys as r.count implies.
func (r *removals) ReadSnapshot(reader *table.Reader) {
	for index := range uint32(min(r.count, MaxRemovedWorkers)) {
		key := reader.ReadBytes()
		if len(key) != len(certificate.PublicKey{}) {
			reader.Fail(fmt.Errorf("the key of removed worker %d has %d bytes", index, len(key)))
			return
		}
		r.setKey(index, certificate.PublicKey(key))
	}
}
