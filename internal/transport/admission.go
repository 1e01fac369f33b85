package transport

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/wait"
)

// admission bounds the pending connections: those that have not yet delivered their first message.
//
// When all slots are taken, the next connection waits until one is free or the oldest has reached evictionAge.
// Evicting at once would livelock when a whole fleet reconnects, and never evicting would let idle connections
// lock everyone out.
type admission struct {
	limits   *limits
	released wait.Signal

	mutex sync.Mutex
	// pending holds *pendingConnection, oldest first.
	pending list.List
}

type pendingConnection struct {
	connection net.Conn
	admittedAt time.Time
}

func newAdmission(limits *limits) *admission {
	return &admission{limits: limits, released: wait.NewSignal()}
}

// admitConnection waits for a slot, and closes connection unless release is called within handshakeTimeout.
// One goroutine calls it. release may be called repeatedly.
func (a *admission) admitConnection(ctx context.Context, connection net.Conn) (release func()) {
	for delay := a.freeSlot(); delay > 0 && ctx.Err() == nil; delay = a.freeSlot() {
		select {
		case <-a.released:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	element := a.pending.PushBack(&pendingConnection{connection, time.Now()})
	timer := time.AfterFunc(a.limits.handshakeTimeout, func() { _ = connection.Close() })
	return func() {
		timer.Stop()
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.pending.Remove(element)
		a.released.Notify()
	}
}

// freeSlot returns 0 if a slot is free, and otherwise the time until the oldest connection can be evicted.
func (a *admission) freeSlot() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pending.Len() < a.limits.maxPendingConnections {
		return 0
	}
	oldest := a.pending.Front().Value.(*pendingConnection)
	if delay := a.limits.evictionAge - time.Since(oldest.admittedAt); delay > 0 {
		return delay
	}
	a.pending.Remove(a.pending.Front())
	_ = oldest.connection.Close()
	return 0
}
