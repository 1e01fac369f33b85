package table

import "sync/atomic"

// Tail is an immutable list of the newest items of a sequence. The zero value is empty.
//
// Successive versions share one buffer, and each reads only its own range of it. The first version to append after that
// range claims the next element, and any other one gets a new buffer.
type Tail[T any] struct {
	buffer     *tailBuffer[T]
	start, end int32
}

type tailBuffer[T any] struct {
	items        []T
	claimedCount atomic.Int32
}

// List returns the items, oldest first. The caller must not modify them.
func (t Tail[T]) List() []T {
	if t.buffer == nil {
		return nil
	}
	return t.buffer.items[t.start:t.end:t.end]
}

// Append returns t with item, and without its oldest item if it would otherwise have more than maxCount.
func (t Tail[T]) Append(item T, maxCount int) Tail[T] {
	t.start = max(t.start, t.end+1-int32(maxCount))
	hasRoom := t.buffer != nil && int(t.end) < len(t.buffer.items)
	if !hasRoom || !t.buffer.claimedCount.CompareAndSwap(t.end, t.end+1) {
		kept := t.List()
		t = Tail[T]{buffer: &tailBuffer[T]{items: make([]T, len(kept)+len(kept)/2+minSpareTailItems)}, end: int32(len(kept))}
		copy(t.buffer.items, kept)
		t.buffer.claimedCount.Store(t.end + 1)
	}
	t.buffer.items[t.end] = item
	t.end++
	return t
}
