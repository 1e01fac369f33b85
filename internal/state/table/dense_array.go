package table

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/internal/state/prefetch"
)

const (
	// lineSize is the number of pointers in a cache line.
	lineSize = 8
	// groupSize is the number of indexes that share a group of a DenseArray.
	groupSize = lineSize * lineSize
)

// DenseArray is an Array for indexes without large gaps, of which most versions write many. A lookup reads three cache
// lines at any size. In exchange, the first write to a version copies 10 bytes for each groupSize indexes up to the highest.
// The zero value is empty.
type DenseArray[T any] struct {
	groups []*denseGroup[T]
	// entryCounts has the number of entries of each group.
	entryCounts []uint8
	// ownedMasks has, for each group, a flag for each line that this version has created and may therefore write. With a
	// line it owns its group. It is nil while the other slices are shared with another version.
	ownedMasks []uint8
	entryCount int
}

type (
	denseGroup[T any] [lineSize]*denseLine[T]
	denseLine[T any]  [lineSize]*T
)

// Fork returns an independent copy in O(1).
func (a *DenseArray[T]) Fork() DenseArray[T] {
	return DenseArray[T]{groups: a.groups, entryCounts: a.entryCounts, entryCount: a.entryCount}
}

// Len returns the number of entries.
func (a *DenseArray[T]) Len() int { return a.entryCount }

func (a *DenseArray[T]) getLine(index uint32) *denseLine[T] {
	if position := int(index / groupSize); position < len(a.groups) && a.groups[position] != nil {
		return a.groups[position][index/lineSize%lineSize]
	}
	return nil
}

// Get returns the entry at index, or nil.
func (a *DenseArray[T]) Get(index uint32) *T {
	if line := a.getLine(index); line != nil {
		return line[index%lineSize]
	}
	return nil
}

// Prefetch prepares a later Get or Set of index.
func (a *DenseArray[T]) Prefetch(index uint32) { prefetch.Object(a.getLine(index)) }

// Set stores value at index. A nil value deletes the entry.
func (a *DenseArray[T]) Set(index uint32, value *T) {
	position, lineIndex := int(index/groupSize), index/lineSize%lineSize
	if a.ownedMasks == nil {
		a.groups, a.entryCounts, a.ownedMasks = slices.Clone(a.groups), slices.Clone(a.entryCounts), make([]uint8, len(a.groups))
	}
	for len(a.groups) <= position {
		a.groups, a.entryCounts, a.ownedMasks = append(a.groups, nil), append(a.entryCounts, 0), append(a.ownedMasks, 0)
	}
	if a.ownedMasks[position] == 0 {
		a.groups[position] = cloneNode(a.groups[position])
	}
	group := a.groups[position]
	if a.ownedMasks[position]>>lineIndex&1 == 0 {
		group[lineIndex] = cloneNode(group[lineIndex])
	}
	a.ownedMasks[position] |= 1 << lineIndex

	entry := &group[lineIndex][index%lineSize]
	if *entry == nil && value != nil {
		a.entryCounts[position]++
		a.entryCount++
	} else if *entry != nil && value == nil {
		a.entryCounts[position]--
		a.entryCount--
	}
	*entry = value
}

// cloneNode returns a copy of node, or an empty node for nil.
func cloneNode[N any](node *N) *N {
	if node == nil {
		return new(N)
	}
	return new(*node)
}

// FindFreeIndex returns the lowest index without an entry.
func (a *DenseArray[T]) FindFreeIndex() uint32 { return a.SeekFreeIndex(0) }

// SeekFreeIndex returns the lowest index from first on without an entry.
func (a *DenseArray[T]) SeekFreeIndex(first uint32) uint32 {
	for position := int(first / groupSize); position < len(a.entryCounts); position++ {
		end := uint32(position+1) * groupSize
		for ; a.entryCounts[position] < groupSize && first < end; first++ {
			if a.Get(first) == nil {
				return first
			}
		}
		first = end
	}
	return first
}

// Seek returns the first entry whose index is at least first, or a nil value.
func (a *DenseArray[T]) Seek(first uint32) (index uint32, value *T) {
	for position := int(first / groupSize); position < len(a.entryCounts); position++ {
		end := uint32(position+1) * groupSize
		for ; a.entryCounts[position] > 0 && first < end; first++ {
			if value := a.Get(first); value != nil {
				return first, value
			}
		}
		first = end
	}
	return 0, nil
}

// Ascend iterates in order over the entries whose index is at least first. The array must not be written meanwhile.
func (a *DenseArray[T]) Ascend(first uint32) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		index, value := a.Seek(first)
		for value != nil && yield(index, value) {
			index, value = a.Seek(index + 1)
		}
	}
}

// VisitChanges calls visit, in order, for each index whose entry in previous is another pointer than in a. One of the two can be
// nil. It reads no group and no line that both share.
func (a *DenseArray[T]) VisitChanges(previous *DenseArray[T], visit func(index uint32, previousValue, value *T)) {
	for position := range max(len(a.groups), len(previous.groups)) {
		if position < min(len(a.groups), len(previous.groups)) && a.groups[position] == previous.groups[position] {
			continue
		}
		for start := uint32(position) * groupSize; start < uint32(position+1)*groupSize; start += lineSize {
			if a.getLine(start) == previous.getLine(start) {
				continue
			}
			for index := start; index < start+lineSize; index++ {
				if previousValue, value := previous.Get(index), a.Get(index); previousValue != value {
					visit(index, previousValue, value)
				}
			}
		}
	}
}
