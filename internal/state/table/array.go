package table

import (
	"iter"
)

// Array maps small, mostly dense indexes to pointers, as a radix tree. A write copies one small node per level,
// which is several times cheaper than a write to a Map. The zero value is empty.
type Array[T any] struct{ tree radixTree[T] }

// Fork returns an independent copy in O(1).
func (a *Array[T]) Fork() Array[T] { return Array[T]{a.tree.fork()} }

// Len returns the number of entries.
func (a *Array[T]) Len() int { return int(a.tree.entryCount) }

// Get returns the entry at index, or nil.
func (a *Array[T]) Get(index uint32) *T { return a.tree.getLeaf(index) }

// Prefetch prepares a later Get or Set of index.
func (a *Array[T]) Prefetch(index uint32) { a.tree.prefetchParent(index) }

// Set stores value at index. A nil value deletes the entry.
func (a *Array[T]) Set(index uint32, value *T) {
	addedCount := 0
	if a.Get(index) != nil {
		addedCount--
	}
	if value != nil {
		addedCount++
	}
	a.tree.setLeaf(index, value, addedCount)
}

// FindFreeIndex returns the lowest index without an entry.
func (a *Array[T]) FindFreeIndex() uint32 {
	return a.tree.findNonFullLeaf(1, func(*T) uint32 { return 1 })
}

// SeekFreeIndex returns the lowest index from first on without an entry.
func (a *Array[T]) SeekFreeIndex(first uint32) uint32 {
	for a.Get(first) != nil {
		first = a.tree.findEndOfFullSubtree(first, 1)
		first++
	}
	return first
}

// Seek returns the first entry whose index is at least first, or a nil value.
func (a *Array[T]) Seek(first uint32) (index uint32, value *T) {
	for index, value := range a.Ascend(first) {
		return index, value
	}
	return 0, nil
}

// Ascend iterates in order over the entries whose index is at least first. The array must not be written meanwhile.
func (a *Array[T]) Ascend(first uint32) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) { a.tree.ascendLeaves(first, yield) }
}
