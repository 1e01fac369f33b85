package table

import (
	"slices"
	"sync/atomic"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// Buffer is an append-only list of immutable records in one allocation, which successive versions share. Copying the
// value forks it.
//
// A version reads only the cells below its own length, and no cell is written twice. So earlier records stay readable
// without a lock or a copy, and a discarded version leaves nothing to undo. The first version to append claims the next
// cell. For any other one TryAppend fails, as it does in a full buffer, and the caller moves its live records to a new one.
type Buffer[T any] struct{ cells []cell[T] }

type cell[T any] struct {
	record    T
	isClaimed atomic.Bool
}

// NewEmptyBuffer returns a buffer with room for recordCount records, and about half as many more.
func NewEmptyBuffer[T any](recordCount int) Buffer[T] {
	return Buffer[T]{slices.Grow([]cell[T](nil), recordCount+recordCount/2+minSpareCells)}
}

// NewBuffer returns a buffer that has the recordCount results of getRecord, and room for about half as many more.
func NewBuffer[T any](recordCount int, getRecord func(position int) *T) Buffer[T] {
	cells := NewEmptyBuffer[T](recordCount).cells[:recordCount]
	for position := range cells {
		cells[position].record = *getRecord(position)
	}
	return Buffer[T]{cells}
}

// Len returns the number of records.
func (b Buffer[T]) Len() int { return len(b.cells) }

// IsSparse reports whether a new buffer of liveCount records would save most of the memory.
func (b Buffer[T]) IsSparse(liveCount int) bool { return cap(b.cells) > 4*(liveCount+minSpareCells) }

// Get returns the record at position, which stays valid forever. The caller must not modify it.
func (b Buffer[T]) Get(position int) *T { return &b.cells[position].record }

// TryAppend appends a copy of record, and reports whether it could.
func (b *Buffer[T]) TryAppend(record *T) bool {
	length := len(b.cells)
	if length == cap(b.cells) {
		return false
	}
	extended := b.cells[:length+1]
	if !extended[length].isClaimed.CompareAndSwap(false, true) {
		return false
	}
	extended[length].record = *record
	b.cells = extended
	return true
}

// PrefetchAll prepares reads of the records.
func (b Buffer[T]) PrefetchAll() { prefetch.Slice(b.cells) }

// PrefetchAppend prepares TryAppend, or the move of the records that follows its failure.
func (b Buffer[T]) PrefetchAppend() {
	if length := len(b.cells); length < cap(b.cells) {
		prefetch.Object(&b.cells[:length+1][length])
	} else {
		b.PrefetchAll()
	}
}
