package fairshare

import (
	"context"
	"sync"
	"time"
)

// Semaphore lets a bounded number of goroutines work at once, and divides their time fairly among keys. Waiting
// goroutines get a slot in the order of a Queue, in which each key is charged the time for which it has held slots.
type Semaphore[K comparable] struct {
	mutex     sync.Mutex
	freeCount int
	// waiters holds a channel for each waiting goroutine. Closing it passes a slot to that goroutine.
	waiters *Queue[K, chan struct{}]
}

// NewSemaphore returns a Semaphore with slotCount free slots.
func NewSemaphore[K comparable](resource Resource, slotCount int) *Semaphore[K] {
	return &Semaphore[K]{freeCount: slotCount, waiters: NewQueue[K, chan struct{}](resource, float64(semaphoreReportDuration))}
}

// Run calls work in a slot. If ctx ends first, it returns ctx.Err() without the call.
func (s *Semaphore[K]) Run(ctx context.Context, key K, work func()) error {
	release, err := s.Acquire(ctx, key)
	if err != nil {
		return err
	}
	defer release()
	work()
	return nil
}

// Acquire waits for a slot, or until ctx ends. The caller must call release once.
func (s *Semaphore[K]) Acquire(ctx context.Context, key K) (release func(), _ error) {
	err := s.acquireSlot(ctx, key)
	if err != nil {
		return nil, err
	}
	startedAt := time.Now()
	return func() { s.releaseSlot(key, time.Since(startedAt)) }, nil
}

func (s *Semaphore[K]) acquireSlot(ctx context.Context, key K) error {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	s.waiters.Push(key, granted)
	s.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	wasWaiting := s.waiters.Remove(key, granted)
	s.mutex.Unlock()
	if !wasWaiting {
		s.releaseSlot(key, 0)
	}
	return ctx.Err()
}

func (s *Semaphore[K]) releaseSlot(key K, heldDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters.Charge(key, float64(heldDuration))
	_, granted, found := s.waiters.Pop()
	if found {
		close(granted)
	} else {
		s.freeCount++
	}
}
