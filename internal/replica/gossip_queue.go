package replica

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/internal/async/panics"
)

// gossipQueue passes one stream's gossip to the application on a goroutine of its own. Otherwise the time to decode the
// commands that a leader forwards would count toward the deadlines of the blocks behind them.
type gossipQueue struct {
	messages    chan []byte
	queuedBytes *semaphore.Weighted
	done        chan struct{}
	// err is the panic of the application, and is valid once done is closed.
	err error
}

// startGossipQueue calls receive for each message until ctx ends or receive panics, and then calls onStop.
func startGossipQueue(ctx context.Context, receive func([]byte), onStop func()) *gossipQueue {
	queue := &gossipQueue{
		messages: make(chan []byte, maxQueuedMessages), queuedBytes: semaphore.NewWeighted(maxQueuedGossipBytes), done: make(chan struct{}),
	}
	go func() {
		defer close(queue.done)
		defer onStop()
		defer panics.Recover(&queue.err)
		for ctx.Err() == nil {
			select {
			case message := <-queue.messages:
				receive(message)
				queue.queuedBytes.Release(getGossipWeight(message))
			case <-ctx.Done():
			}
		}
	}()
	return queue
}

func getGossipWeight(message []byte) int64 { return int64(min(len(message), maxQueuedGossipBytes)) }

// pushMessage waits for space in the queue.
func (q *gossipQueue) pushMessage(ctx context.Context, message []byte) error {
	err := q.queuedBytes.Acquire(ctx, getGossipWeight(message))
	if err != nil {
		return err
	}
	select {
	case q.messages <- message:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitUntilStopped returns the panic of the application, if any.
func (q *gossipQueue) waitUntilStopped() error {
	<-q.done
	return q.err
}
