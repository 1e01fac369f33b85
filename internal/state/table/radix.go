package table

import (
	"sync/atomic"
	"unsafe"

	"github.com/quorate/quorate/internal/state/prefetch"
)

const (
	radixBits   = 3
	radixFanout = 1 << radixBits
)

// radixTree maps indexes to pointers to leaves of type L, and counts the entries that those hold. The zero value is empty.
//
// A link points to an L at height 0, and to a radixNode above. It is untyped because a node with one array of each type
// would be nearly twice as large, and a block copies every node on the path to a written leaf.
type radixTree[L any] struct {
	root unsafe.Pointer
	// owner marks the nodes that this version created, and may therefore write. 0 means none yet.
	owner uint64
	// indexBits is radixBits times the height of root.
	indexBits  uint32
	entryCount uint32
}

type radixNode struct {
	children   [radixFanout]unsafe.Pointer
	owner      uint64
	entryCount uint32
}

var lastOwner atomic.Uint64

// NewOwner returns a number that is not 0 and unique in the process, to mark the nodes of one copy-on-write version.
func NewOwner() uint64 { return lastOwner.Add(1) }

func (t *radixTree[L]) fork() radixTree[L] {
	return radixTree[L]{root: t.root, indexBits: t.indexBits, entryCount: t.entryCount}
}

func (t *radixTree[L]) getOwner() uint64 {
	if t.owner == 0 {
		t.owner = NewOwner()
	}
	return t.owner
}

// getLink returns the subtree with subtreeBits that has index, or nil.
func (t *radixTree[L]) getLink(index, subtreeBits uint32) unsafe.Pointer {
	if uint64(index)>>(t.indexBits&63) != 0 {
		return nil
	}
	link := t.root
	for shift := t.indexBits; shift > subtreeBits && link != nil; {
		shift -= radixBits
		link = (*radixNode)(link).children[index>>(shift&31)%radixFanout]
	}
	return link
}

func (t *radixTree[L]) getLeaf(index uint32) *L { return (*L)(t.getLink(index, 0)) }

// prefetchParent prefetches the node above the leaf at index. The nodes above that one are few, and usually cached.
func (t *radixTree[L]) prefetchParent(index uint32) {
	if t.indexBits > 0 {
		prefetch.Object((*radixNode)(t.getLink(index, radixBits)))
	}
}

func (t *radixTree[L]) prefetchRoot() {
	if t.indexBits > 0 {
		prefetch.Object((*radixNode)(t.root))
	} else {
		prefetch.Object((*L)(t.root))
	}
}

// setLeaf stores leaf at index, which changes the number of entries by addedCount. A leaf without entries is deleted.
func (t *radixTree[L]) setLeaf(index uint32, leaf *L, addedCount int) {
	owner := t.getOwner()
	for ; uint64(index)>>t.indexBits != 0; t.indexBits += radixBits {
		if t.root != nil {
			t.root = unsafe.Pointer(&radixNode{children: [radixFanout]unsafe.Pointer{t.root}, owner: owner, entryCount: t.entryCount})
		}
	}
	t.entryCount += uint32(addedCount)
	link := &t.root
	for shift := t.indexBits; shift > 0; {
		node := (*radixNode)(*link)
		if node == nil || node.owner != owner {
			clone := new(radixNode)
			if node != nil {
				*clone = *node
			}
			clone.owner = owner
			node, *link = clone, unsafe.Pointer(clone)
		}
		node.entryCount += uint32(addedCount)
		if node.entryCount == 0 {
			*link = nil
			return
		}
		shift -= radixBits
		link = &node.children[index>>(shift&31)%radixFanout]
	}
	*link = unsafe.Pointer(leaf)
}

// findNonFullLeaf returns the lowest index whose leaf is missing or has fewer than leafCapacity entries.
func (t *radixTree[L]) findNonFullLeaf(leafCapacity uint32, countEntries func(*L) uint32) (index uint32) {
	if uint64(t.entryCount) == uint64(leafCapacity)<<t.indexBits {
		return 1 << t.indexBits
	}
	isFull := func(link unsafe.Pointer, subtreeBits uint32) bool {
		if link == nil {
			return false
		}
		if subtreeBits == 0 {
			return countEntries((*L)(link)) == leafCapacity
		}
		return uint64((*radixNode)(link).entryCount) == uint64(leafCapacity)<<subtreeBits
	}
	for link, shift := t.root, t.indexBits; shift > 0 && link != nil; {
		shift -= radixBits
		children, position := &(*radixNode)(link).children, uint32(0)
		for isFull(children[position], shift) {
			position++
		}
		link, index = children[position], index|position<<shift
	}
	return index
}

// findEndOfFullSubtree returns the last index of the largest subtree that has index, and in which each leaf has
// leafCapacity entries. It returns index if no subtree above that leaf is full.
func (t *radixTree[L]) findEndOfFullSubtree(index, leafCapacity uint32) uint32 {
	for subtreeBits := t.indexBits; subtreeBits > 0; subtreeBits -= radixBits {
		if node := (*radixNode)(t.getLink(index, subtreeBits)); node != nil && uint64(node.entryCount) == uint64(leafCapacity)<<subtreeBits {
			return index | (1<<subtreeBits - 1)
		}
	}
	return index
}

// ascendLeaves passes the leaves whose index is at least first to yield, in order, until that returns false.
func (t *radixTree[L]) ascendLeaves(first uint32, yield func(uint32, *L) bool) {
	if t.root != nil && uint64(first)>>t.indexBits == 0 {
		ascendSubtree(t.root, t.indexBits, 0, first, yield)
	}
}

func ascendSubtree[L any](link unsafe.Pointer, subtreeBits, base, first uint32, yield func(uint32, *L) bool) bool {
	if subtreeBits == 0 {
		return yield(base, (*L)(link))
	}
	shift := subtreeBits - radixBits
	for position := (max(first, base) - base) >> shift; position < radixFanout; position++ {
		child := (*radixNode)(link).children[position]
		if child != nil && !ascendSubtree(child, shift, base|position<<shift, first, yield) {
			return false
		}
	}
	return true
}
