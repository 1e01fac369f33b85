package transport

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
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
	admission  *admission
	socket     *socket
	admittedAt time.Time
	element    *list.Element
	// timer closes socket after handshakeTimeout.
	timer *time.Timer
}

// leaveSlot frees the slot, and keeps the timeout. It may be called repeatedly.
func (p *pendingConnection) leaveSlot() {
	p.admission.mutex.Lock()
	defer p.admission.mutex.Unlock()
	p.admission.pending.Remove(p.element)
	p.admission.released.Notify()
}

// release frees the slot, and cancels the timeout. It may be called repeatedly.
func (p *pendingConnection) release() {
	p.timer.Stop()
	p.leaveSlot()
}

func newAdmission(limits *limits) *admission {
	return &admission{limits: limits, released: wait.NewSignal()}
}

// admitConnection waits for a slot, and closes connection unless the result is released within handshakeTimeout.
// One goroutine calls it.
func (a *admission) admitConnection(ctx context.Context, connection *socket) *pendingConnection {
	for delay := a.freeSlot(); delay > 0 && ctx.Err() == nil; delay = a.freeSlot() {
		select {
		case <-a.released:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pending := &pendingConnection{admission: a, socket: connection, admittedAt: time.Now()}
	pending.element = a.pending.PushBack(pending)
	pending.timer = time.AfterFunc(a.limits.handshakeTimeout, func() { _ = connection.Close() })
	return pending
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
	_ = oldest.socket.Close()
	return 0
}
