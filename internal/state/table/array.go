package table

import (
	"iter"
	"sync/atomic"
)

const (
	arrayBits   = 3
	arrayFanout = 1 << arrayBits
)

// Array maps small, mostly dense indexes to pointers, as a radix tree. A write copies one small node per level,
// which is several times cheaper than a write to a Map. The zero value is empty.
type Array[T any] struct {
	root *arrayNode[T]
	// shift is the number of index bits below the root's own.
	shift uint32
	// owner marks the nodes that this version created, and may therefore write. 0 means none yet.
	owner uint64
}

type arrayNode[T any] struct {
	children [arrayFanout]*arrayNode[T]
	values   [arrayFanout]*T
	owner    uint64
	count    uint32
}

var lastOwner atomic.Uint64

// NewOwner returns a number that is not 0 and unique in the process, to mark the nodes of one copy-on-write version.
func NewOwner() uint64 { return lastOwner.Add(1) }

// Fork returns an independent copy in O(1).
func (a *Array[T]) Fork() Array[T] { return Array[T]{root: a.root, shift: a.shift} }

// Len returns the number of entries.
func (a *Array[T]) Len() int {
	if a.root == nil {
		return 0
	}
	return int(a.root.count)
}

// Get returns the entry at index, or nil.
func (a *Array[T]) Get(index uint32) *T {
	if index>>a.shift >= arrayFanout {
		return nil
	}
	node := a.root
	for shift := a.shift; node != nil; shift -= arrayBits {
		if shift == 0 {
			return node.values[index%arrayFanout]
		}
		node = node.children[index>>shift%arrayFanout]
	}
	return nil
}

// Set stores value at index. A nil value deletes the entry.
func (a *Array[T]) Set(index uint32, value *T) {
	if a.owner == 0 {
		a.owner = NewOwner()
	}
	for ; index>>a.shift >= arrayFanout; a.shift += arrayBits {
		if a.root != nil {
			a.root = &arrayNode[T]{children: [arrayFanout]*arrayNode[T]{a.root}, owner: a.owner, count: a.root.count}
		}
	}
	a.set(&a.root, a.shift, index, value)
}

// set returns the change of the entry count, modulo 2^32.
func (a *Array[T]) set(link **arrayNode[T], shift, index uint32, value *T) (added uint32) {
	node := *link
	if node == nil || node.owner != a.owner {
		clone := new(arrayNode[T])
		if node != nil {
			*clone = *node
		}
		clone.owner = a.owner
		node, *link = clone, clone
	}
	position := index >> shift % arrayFanout
	if shift > 0 {
		added = a.set(&node.children[position], shift-arrayBits, index, value)
	} else {
		if node.values[position] != nil {
			added--
		}
		if node.values[position] = value; value != nil {
			added++
		}
	}
	if node.count += added; node.count == 0 {
		*link = nil
	}
	return added
}

// FindFreeIndex returns the lowest index without an entry.
func (a *Array[T]) FindFreeIndex() uint32 {
	if uint64(a.Len()) == arrayFanout<<a.shift {
		return uint32(a.Len())
	}
	index := uint32(0)
	for node, shift := a.root, a.shift; node != nil; shift -= arrayBits {
		position := 0
		for node.values[position] != nil || node.children[position] != nil && node.children[position].count == 1<<shift {
			position++
		}
		index |= uint32(position) << shift
		node = node.children[position]
	}
	return index
}

// SeekFreeIndex returns the lowest index from first on without an entry.
func (a *Array[T]) SeekFreeIndex(first uint32) uint32 {
	for a.Get(first) != nil {
		// Pass over the largest full subtree that has first, or else over that entry.
		node, shift := a.root, a.shift
		for shift > 0 && uint64(node.count) < arrayFanout<<shift {
			node, shift = node.children[first>>shift%arrayFanout], shift-arrayBits
		}
		if uint64(node.count) == arrayFanout<<shift {
			first |= node.count - 1
		}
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
	return func(yield func(uint32, *T) bool) { a.root.ascend(a.shift, 0, first, yield) }
}

func (n *arrayNode[T]) ascend(shift, base, first uint32, yield func(uint32, *T) bool) bool {
	if n == nil {
		return true
	}
	for position := (max(first, base) - base) >> shift; position < arrayFanout; position++ {
		index := base | position<<shift
		if value := n.values[position]; value != nil && !yield(index, value) {
			return false
		}
		if !n.children[position].ascend(shift-arrayBits, index, first, yield) {
			return false
		}
	}
	return true
}
