package replica

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// boundedQueue is a FIFO queue of at most maxQueuedMessages items, whose sizes add up to at most maxBytes. An item counts
// until its handler returns. A larger item than maxBytes is queued alone. The queue has one consumer.
type boundedQueue[T any] struct {
	items     chan sizedItem[T]
	usedBytes *semaphore.Weighted
	maxBytes  int64
}

type sizedItem[T any] struct {
	item T
	size int64
}

func newBoundedQueue[T any](maxBytes int64) *boundedQueue[T] {
	return &boundedQueue[T]{
		items:     make(chan sizedItem[T], maxQueuedMessages),
		usedBytes: semaphore.NewWeighted(maxBytes),
		maxBytes:  maxBytes,
	}
}

func (q *boundedQueue[T]) countItems() int { return len(q.items) }

// pushItem waits for space for item, which takes size bytes. It fails only when ctx ends.
func (q *boundedQueue[T]) pushItem(ctx context.Context, item T, size int64) error {
	size = min(size, q.maxBytes)
	err := q.usedBytes.Acquire(ctx, size)
	if err != nil {
		return err
	}
	select {
	case q.items <- sizedItem[T]{item, size}:
		return nil
	case <-ctx.Done():
		q.usedBytes.Release(size)
		return ctx.Err()
	}
}

// handleNext waits for the oldest item and passes it to handle, unless cancel is closed first.
func (q *boundedQueue[T]) handleNext(cancel <-chan struct{}, handle func(T)) {
	select {
	case next := <-q.items:
		handle(next.item)
		q.usedBytes.Release(next.size)
	case <-cancel:
	}
}
