package synthetic

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// delayQueue calls functions in order, each after the same delay. It is one direction of the path between a region's
// workers and a manager's concentrator.
type delayQueue struct {
	delay  time.Duration
	signal wait.Signal

	mutex sync.Mutex
	calls []delayedCall
}

type delayedCall struct {
	dueAt time.Time
	call  func()
}

func newDelayQueue(delay time.Duration) *delayQueue {
	return &delayQueue{delay: delay, signal: wait.NewSignal()}
}

// push never blocks.
func (q *delayQueue) push(call func()) {
	q.mutex.Lock()
	q.calls = append(q.calls, delayedCall{time.Now().Add(q.delay), call})
	q.mutex.Unlock()
	q.signal.Notify()
}

func (q *delayQueue) run(ctx context.Context) {
	var batch []delayedCall
	for q.signal.Wait(ctx) {
		q.mutex.Lock()
		batch, q.calls = q.calls, batch[:0]
		q.mutex.Unlock()
		for _, next := range batch {
			// Sleeping for at least a millisecond serves many calls with one wakeup.
			if remaining := time.Until(next.dueAt); remaining > 0 {
				time.Sleep(max(remaining, time.Millisecond))
			}
			next.call()
		}
		clear(batch)
	}
}
