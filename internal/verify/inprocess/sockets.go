package inprocess

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
)

// sockets opens the listeners and connections of a cluster.
type sockets interface {
	// listen listens on address, or on a free loopback port if that is empty.
	listen(address string) (net.Listener, error)
	dial(ctx context.Context, address string) (net.Conn, error)
}

// loopbackSockets uses TCP.
type loopbackSockets struct{}

func (loopbackSockets) listen(address string) (net.Listener, error) {
	if address == "" {
		return bootstrap.ListenOnLoopback()
	}
	return net.Listen("tcp", address)
}

func (loopbackSockets) dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// memorySockets uses net.Pipe. A goroutine that waits on a pipe lets the clock of testing/synctest advance, and one that
// waits on a TCP socket does not.
type memorySockets struct {
	mutex     sync.Mutex
	lastPort  uint16
	listeners map[string]*memoryListener
}

func (s *memorySockets) listen(address string) (net.Listener, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if address == "" {
		s.lastPort++
		address = fmt.Sprintf("127.0.0.1:%d", s.lastPort)
	}
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	s.listeners[address] = &memoryListener{address: net.TCPAddrFromAddrPort(parsed), accepted: make(chan net.Conn), closed: make(chan struct{})}
	return s.listeners[address], nil
}

func (s *memorySockets) dial(ctx context.Context, address string) (net.Conn, error) {
	s.mutex.Lock()
	listener := s.listeners[address]
	s.mutex.Unlock()
	if listener != nil {
		dialed, accepted := net.Pipe()
		select {
		case listener.accepted <- accepted:
			return dialed, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-listener.closed:
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

type memoryListener struct {
	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }
