package transport

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
)

// admission bounds the pending connections: those that have not yet delivered their first message.
//
// When all slots are taken, the next connection waits until one is free or the oldest has reached evictionAge.
// Evicting at once would livelock when a whole fleet reconnects, and never evicting would let idle connections
// lock everyone out. The source addresses of the waiting connections take turns, so one host delays another by at most
// evictionAge, however many connections it opens.
type admission struct {
	limits            *limits
	arrived, released wait.Signal
	waitingQuota      *fairshare.Quota[netip.Addr]

	mutex   sync.Mutex
	waiting *fairshare.Queue[netip.Addr, *pendingConnection]
	// pending holds *pendingConnection, oldest first.
	pending list.List
}

type pendingConnection struct {
	admission *admission
	socket    *socket
	source    netip.Addr
	arrivedAt time.Time

	// These are set when the connection gets its slot. ctx ends when admission closes it.
	admittedAt time.Time
	element    *list.Element
	ctx        context.Context
	cancel     context.CancelFunc
	// timer closes socket after handshakeTimeout.
	timer *time.Timer
}

func (p *pendingConnection) close() {
	p.cancel()
	_ = p.socket.Close()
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
	p.cancel()
	p.leaveSlot()
}

func newAdmission(limits *limits, monitor *fairshare.Monitor) *admission {
	waitingLimits := fairshare.QuotaLimits{Total: maxWaitingConnections}
	if fileLimit := getOpenFileLimit(); fileLimit > 0 {
		waitingLimits.Total = min(waitingLimits.Total, fileLimit/2)
	}
	resource := monitor.NewResource("waiting_connections")
	return &admission{
		limits: limits, arrived: wait.NewSignal(), released: wait.NewSignal(),
		waitingQuota: fairshare.NewQuota[netip.Addr](resource, waitingLimits),
		waiting:      fairshare.NewQueue[netip.Addr, *pendingConnection](resource, maxPendingConnections),
	}
}

// getSource returns the host of address, or the zero value if it is not a TCP address.
func getSource(address net.Addr) netip.Addr {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return netip.Addr{}
	}
	host := tcpAddress.AddrPort().Addr().Unmap()
	// The only error is a length that host does not have.
	network, _ := host.Prefix(min(host.BitLen(), ipv6SourceBits))
	return network.Addr()
}

// queueConnection makes connection wait for a slot, or closes it if its source has too many waiting. It does not block,
// because other sources would wait in the listener's queue.
func (a *admission) queueConnection(connection *socket) {
	source := getSource(connection.RemoteAddr())
	err := a.waitingQuota.Acquire(source, 1)
	if err != nil {
		_ = connection.Close()
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waiting.Push(source, &pendingConnection{admission: a, socket: connection, source: source, arrivedAt: time.Now()})
	a.arrived.Notify()
}

// admitConnections calls start for each connection that gets a slot, and closes the connection unless it is released
// within handshakeTimeout. It returns when ctx ends.
func (a *admission) admitConnections(ctx context.Context, start func(*pendingConnection)) {
	for a.arrived.Wait(ctx) {
		for a.hasWaiting() && a.waitForSlot(ctx) {
			next := a.takeWaiting()
			if time.Since(next.arrivedAt) > a.limits.getSlotTimeout() {
				_ = next.socket.Close()
				continue
			}
			a.occupySlot(ctx, next)
			start(next)
		}
	}
}

// closeWaiting closes the connections that have no slot. No other call may be in progress.
func (a *admission) closeWaiting() {
	for a.hasWaiting() {
		_ = a.takeWaiting().socket.Close()
	}
}

func (a *admission) hasWaiting() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.waiting.Len() > 0
}

// takeWaiting requires hasWaiting.
func (a *admission) takeWaiting() *pendingConnection {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	source, next, _ := a.waiting.Pop()
	a.waiting.Charge(source, 1)
	a.waitingQuota.Release(source, 1)
	return next
}

// waitForSlot returns false if ctx ends first.
func (a *admission) waitForSlot(ctx context.Context) bool {
	for delay := a.freeSlot(); delay > 0 && ctx.Err() == nil; delay = a.freeSlot() {
		select {
		case <-a.released:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (a *admission) occupySlot(ctx context.Context, admitted *pendingConnection) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	admitted.admittedAt, admitted.element = time.Now(), a.pending.PushBack(admitted)
	admitted.ctx, admitted.cancel = context.WithCancel(ctx)
	admitted.timer = time.AfterFunc(a.limits.handshakeTimeout, admitted.close)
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
	oldest.close()
	return 0
}
