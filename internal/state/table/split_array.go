package table

import (
	"iter"
	"math/bits"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// pageSize is the number of indexes that share a page of a SplitArray.
const pageSize = 16

// SplitArray is an Array whose entries have one of two forms. The common one is a small value C without pointers, which is
// stored in a page of pageSize indexes, and which the collector neither scans nor marks. The other is a pointer to an
// immutable F. The zero value is empty.
type SplitArray[C, F any] struct{ tree radixTree[page[C, F]] }

// SplitEntry is an entry of a SplitArray. It is Compact if Full is nil.
type SplitEntry[C, F any] struct {
	Compact C
	Full    *F
}

type page[C, F any] struct {
	// full is nil while fullMask is 0. No two pages share it.
	full  *[pageSize]*F
	owner uint64
	// presentMask has a bit for each entry, and fullMask for those that are in full.
	presentMask, fullMask uint16
	compact               [pageSize]C
}

func (p *page[C, F]) countEntries() uint32 { return uint32(bits.OnesCount16(p.presentMask)) }

func (p *page[C, F]) getEntry(offset uint32) SplitEntry[C, F] {
	if p.fullMask>>offset&1 != 0 {
		return SplitEntry[C, F]{Full: p.full[offset]}
	}
	return SplitEntry[C, F]{Compact: p.compact[offset]}
}

// setFull stores or, if record is nil, deletes the full form of the entry at offset.
func (p *page[C, F]) setFull(offset uint32, record *F) {
	p.fullMask &^= 1 << offset
	if record != nil {
		p.fullMask |= 1 << offset
	}
	if p.fullMask == 0 {
		p.full = nil
		return
	}
	if p.full == nil {
		p.full = new([pageSize]*F)
	}
	p.full[offset] = record
}

// Fork returns an independent copy in O(1).
func (a *SplitArray[C, F]) Fork() SplitArray[C, F] { return SplitArray[C, F]{a.tree.fork()} }

// Len returns the number of entries.
func (a *SplitArray[C, F]) Len() int { return int(a.tree.entryCount) }

// Get returns the entry at index.
func (a *SplitArray[C, F]) Get(index uint32) (entry SplitEntry[C, F], found bool) {
	p := a.tree.getLeaf(index / pageSize)
	if p == nil || p.presentMask>>(index%pageSize)&1 == 0 {
		return entry, false
	}
	return p.getEntry(index % pageSize), true
}

// editPage returns the page that has index, or a new one. Only this version refers to it, so it is written in place.
func (a *SplitArray[C, F]) editPage(index uint32) *page[C, F] {
	p, owner := a.tree.getLeaf(index/pageSize), a.tree.getOwner()
	if p == nil {
		return &page[C, F]{owner: owner}
	}
	if p.owner == owner {
		return p
	}
	clone := new(*p)
	clone.owner = owner
	if p.full != nil {
		clone.full = new(*p.full)
	}
	return clone
}

// Set stores entry at index.
func (a *SplitArray[C, F]) Set(index uint32, entry SplitEntry[C, F]) {
	p, offset := a.editPage(index), index%pageSize
	addedCount := 1 - int(p.presentMask>>offset&1)
	p.presentMask |= 1 << offset
	p.compact[offset] = entry.Compact
	p.setFull(offset, entry.Full)
	a.tree.setLeaf(index/pageSize, p, addedCount)
}

// Delete removes the entry at index, if there is one.
func (a *SplitArray[C, F]) Delete(index uint32) {
	if _, found := a.Get(index); !found {
		return
	}
	p, offset := a.editPage(index), index%pageSize
	p.presentMask &^= 1 << offset
	p.setFull(offset, nil)
	if p.presentMask == 0 {
		p = nil
	}
	a.tree.setLeaf(index/pageSize, p, -1)
}

// FindFreeIndex returns the lowest index without an entry.
func (a *SplitArray[C, F]) FindFreeIndex() uint32 {
	pageIndex := a.tree.findNonFullLeaf(pageSize, (*page[C, F]).countEntries)
	if p := a.tree.getLeaf(pageIndex); p != nil {
		return pageIndex*pageSize + uint32(bits.TrailingZeros16(^p.presentMask))
	}
	return pageIndex * pageSize
}

// SeekFreeIndex returns the lowest index from first on without an entry.
func (a *SplitArray[C, F]) SeekFreeIndex(first uint32) uint32 {
	for {
		p := a.tree.getLeaf(first / pageSize)
		if p == nil {
			return first
		}
		if freeMask := ^p.presentMask >> (first % pageSize); freeMask != 0 {
			return first + uint32(bits.TrailingZeros16(freeMask))
		}
		first = (a.tree.findEndOfFullSubtree(first/pageSize, pageSize) + 1) * pageSize
	}
}

// Seek returns the lowest index of an entry that is at least first.
func (a *SplitArray[C, F]) Seek(first uint32) (index uint32, found bool) {
	if _, found := a.Get(first); found {
		return first, true
	}
	for index := range a.Ascend(first) {
		return index, true
	}
	return 0, false
}

// Ascend iterates in order over the entries whose index is at least first. The array must not be written meanwhile.
func (a *SplitArray[C, F]) Ascend(first uint32) iter.Seq2[uint32, SplitEntry[C, F]] {
	return func(yield func(uint32, SplitEntry[C, F]) bool) {
		a.tree.ascendLeaves(first/pageSize, func(pageIndex uint32, p *page[C, F]) bool {
			mask := p.presentMask
			if pageIndex == first/pageSize {
				mask &^= 1<<(first%pageSize) - 1
			}
			for ; mask != 0; mask &= mask - 1 {
				offset := uint32(bits.TrailingZeros16(mask))
				if !yield(pageIndex*pageSize+offset, p.getEntry(offset)) {
					return false
				}
			}
			return true
		})
	}
}

// The prefetch methods are the stages of one lookup. Each reads what the previous one has prefetched.

// PrefetchRoot prepares PrefetchPage.
func (a *SplitArray[C, F]) PrefetchRoot() { a.tree.prefetchRoot() }

// PrefetchPage prepares PrefetchEntry, and a read or a write of a compact entry at index.
func (a *SplitArray[C, F]) PrefetchPage(index uint32) {
	prefetch.Object(a.tree.getLeaf(index / pageSize))
}

// PrefetchEntry prepares a read of a full entry at index.
func (a *SplitArray[C, F]) PrefetchEntry(index uint32) {
	entry, _ := a.Get(index)
	prefetch.Object(entry.Full)
}
