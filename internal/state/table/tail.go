package table

// Tail is an immutable list of the newest items of a sequence. The zero value is empty.
type Tail[T any] struct {
	buffer Buffer[T]
	// start is the position in buffer of the oldest item.
	start int
}

// Len returns the number of items.
func (t Tail[T]) Len() int { return t.buffer.Len() - t.start }

// Get returns the item that has index older ones.
func (t Tail[T]) Get(index int) T { return *t.buffer.Get(t.start + index) }

// List returns a copy of the items, oldest first.
func (t Tail[T]) List() (items []T) {
	for index := range t.Len() {
		items = append(items, t.Get(index))
	}
	return items
}

// Append returns t with item, and without its oldest item if it would otherwise have more than maxCount.
func (t Tail[T]) Append(item T, maxCount int) Tail[T] {
	next := Tail[T]{buffer: t.buffer, start: max(t.start, t.buffer.Len()+1-maxCount)}
	if !next.buffer.TryAppend(&item) {
		next = Tail[T]{buffer: NewBuffer(next.Len(), func(index int) *T { return t.buffer.Get(next.start + index) })}
		next.buffer.TryAppend(&item)
	}
	return next
}

// PrefetchAppend prepares Append.
func (t Tail[T]) PrefetchAppend() { t.buffer.PrefetchAppend() }
