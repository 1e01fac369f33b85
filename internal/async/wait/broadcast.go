package wait

import (
	"context"
	"sync"
)

// Broadcast wakes any number of goroutines. The zero value is ready for use.
type Broadcast struct {
	mutex sync.Mutex
	// notified is nil while nobody waits.
	notified chan struct{}
}

// Notify makes every waiter evaluate its condition again.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.notified != nil {
		close(b.notified)
		b.notified = nil
	}
}

// WaitUntil blocks until condition holds or ctx ends.
func (b *Broadcast) WaitUntil(ctx context.Context, condition func() bool) {
	for ctx.Err() == nil {
		b.mutex.Lock()
		if b.notified == nil {
			b.notified = make(chan struct{})
		}
		notified := b.notified
		b.mutex.Unlock()
		if condition() {
			return
		}
		select {
		case <-notified:
		case <-ctx.Done():
		}
	}
}
