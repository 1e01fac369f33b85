// Package netem adds delay and partitions to TCP connections. The dialing side delays both directions,
// so the accepting side runs unchanged. For tests, Uplink also limits the bandwidth of a host.
package netem

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// Emulator holds the delay queues that the links of a process share. The zero value is ready to use.
type Emulator struct {
	mutex     sync.Mutex
	queues    map[queueKey]*delayQueue
	linkCount map[time.Duration]int
}

type queueKey struct {
	delay time.Duration
	shard int
}

// NewLink returns a link that adds half of roundTrip to each direction.
func (e *Emulator) NewLink(roundTrip time.Duration) (*Link, error) {
	link := &Link{roundTrip: roundTrip, connections: map[*connection]struct{}{}}
	if roundTrip == 0 {
		return link, nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.queues == nil {
		e.queues, e.linkCount = map[queueKey]*delayQueue{}, map[time.Duration]int{}
	}
	e.linkCount[roundTrip]++
	key := queueKey{delay: roundTrip / 2, shard: e.linkCount[roundTrip] % queuesPerDelay}
	if e.queues[key] == nil {
		queue, err := startDelayQueue(key.delay)
		if err != nil {
			return nil, err
		}
		e.queues[key] = queue
	}
	link.queue = e.queues[key]
	return link, nil
}

// Close stops the queues. Data in flight is lost.
func (e *Emulator) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, queue := range e.queues {
		queue.stop()
	}
}

// Link is the path from one endpoint to another.
type Link struct {
	roundTrip time.Duration
	// queue is nil if roundTrip is 0.
	queue *delayQueue

	mutex sync.Mutex
	// unblocked is nil while traffic flows. Otherwise it is closed when traffic resumes.
	unblocked   chan struct{}
	connections map[*connection]struct{}
}

// SetBlocked stops or resumes all traffic. As with TCP across a partition, dials hang, data and closes are
// held back, and whatever neither end has given up on arrives afterwards.
func (l *Link) SetBlocked(blocked bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if blocked == (l.unblocked != nil) {
		return
	}
	if blocked {
		l.unblocked = make(chan struct{})
	} else {
		close(l.unblocked)
		l.unblocked = nil
	}
	for open := range l.connections {
		open.setBlocked(blocked)
	}
}

// Dial connects to address over the link. It takes one round trip, as the TCP handshake would.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := wait.Sleep(ctx, l.roundTrip); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	unblocked := l.unblocked
	l.mutex.Unlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opened := &connection{Conn: socket, raw: raw, link: l, isBlocked: l.unblocked != nil}
	opened.inbound.changed.L, opened.outbound.changed.L = &opened.mutex, &opened.mutex
	l.connections[opened] = struct{}{}
	go opened.receiveFromSocket()
	return opened, nil
}

// transmit delivers sent to its connection after the link's delay.
func (l *Link) transmit(sent segment) {
	if l.queue == nil {
		sent.connection.deliver(sent)
		return
	}
	l.queue.push(sent)
}

func (l *Link) removeConnection(closed *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, closed)
}
