package netem

import (
	"sync"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/clock"
)

// segment is data in flight or, if end is set, the end of one direction of a connection.
type segment struct {
	connection *connection
	isInbound  bool
	data       []byte
	end        error
	dueAt      clock.Time
}

// delayQueue delivers segments after a constant delay. They fall due in the order of arrival,
// so a FIFO queue and one timer serve any number of connections.
type delayQueue struct {
	delay time.Duration
	timer *clock.Timer

	mutex     sync.Mutex
	changed   sync.Cond
	segments  []segment
	isStopped bool
}

func startDelayQueue(delay time.Duration) (*delayQueue, error) {
	timer, err := clock.NewTimer()
	if err != nil {
		return nil, err
	}
	queue := &delayQueue{delay: delay, timer: timer}
	queue.changed.L = &queue.mutex
	go queue.deliverSegments()
	return queue, nil
}

func (q *delayQueue) push(sent segment) {
	q.mutex.Lock()
	sent.dueAt = clock.Now().Add(q.delay)
	q.segments = append(q.segments, sent)
	q.mutex.Unlock()
	q.changed.Signal()
}

func (q *delayQueue) stop() {
	q.mutex.Lock()
	q.isStopped = true
	q.mutex.Unlock()
	q.changed.Signal()
	q.timer.Close()
}

func (q *delayQueue) deliverSegments() {
	var batch []segment
	for {
		q.mutex.Lock()
		for len(q.segments) == 0 && !q.isStopped {
			q.changed.Wait()
		}
		if q.isStopped {
			q.mutex.Unlock()
			return
		}
		batch, q.segments = q.segments, batch[:0]
		q.mutex.Unlock()
		for _, next := range batch {
			if next.dueAt > clock.Now() && q.timer.SleepUntil(next.dueAt) != nil {
				return
			}
			next.connection.deliver(next)
		}
		clear(batch)
	}
}
