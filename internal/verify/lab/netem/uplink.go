package netem

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

// Uplink limits the rate at which all connections of one host send together. Like socket buffers in front of a
// network with a deep queue, it accepts every write at once, and transmits in order of arrival. The zero value has no limit.
type Uplink struct {
	mutex          sync.Mutex
	bytesPerSecond int
	// queue is drained by a goroutine that exists while it is not empty.
	queue []transmission
	// idleAt is when the last queued byte will have left.
	idleAt time.Time
}

// transmission writes data to connection at dueAt, or closes connection if data is nil.
type transmission struct {
	connection net.Conn
	data       []byte
	dueAt      time.Time
}

// SetRate sets the limit for later writes. 0 removes it.
func (u *Uplink) SetRate(bytesPerSecond int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.bytesPerSecond = bytesPerSecond
}

// Dial opens a TCP connection that sends through u.
func (u *Uplink) Dial(ctx context.Context, address string) (net.Conn, error) {
	return u.wrapConnection((&net.Dialer{}).DialContext(ctx, "tcp", address))
}

// WrapDial returns a function that calls dial, and whose connections send through u.
func (u *Uplink) WrapDial(dial func(context.Context, string) (net.Conn, error)) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return u.wrapConnection(dial(ctx, address))
	}
}

// WrapListener returns a listener whose connections send through u.
func (u *Uplink) WrapListener(listener net.Listener) net.Listener { return uplinkListener{listener, u} }

func (u *Uplink) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &uplinkConnection{connection, u}, nil
}

func (u *Uplink) enqueue(connection net.Conn, data []byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now := time.Now(); u.idleAt.Before(now) {
		u.idleAt = now
	}
	if u.bytesPerSecond > 0 {
		u.idleAt = u.idleAt.Add(time.Duration(len(data)) * time.Second / time.Duration(u.bytesPerSecond))
	}
	if u.queue = append(u.queue, transmission{connection, data, u.idleAt}); len(u.queue) == 1 {
		go u.drainQueue()
	}
}

func (u *Uplink) drainQueue() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for len(u.queue) > 0 {
		next := u.queue[0]
		u.mutex.Unlock()
		time.Sleep(time.Until(next.dueAt))
		// The connection's reader reports a failure.
		if next.data == nil {
			_ = next.connection.Close()
		} else {
			_, _ = next.connection.Write(next.data)
		}
		u.mutex.Lock()
		u.queue = u.queue[1:]
	}
}

type uplinkListener struct {
	net.Listener
	uplink *Uplink
}

func (l uplinkListener) Accept() (net.Conn, error) {
	return l.uplink.wrapConnection(l.Listener.Accept())
}

type uplinkConnection struct {
	net.Conn
	uplink *Uplink
}

func (c *uplinkConnection) Write(data []byte) (int, error) {
	if len(data) > 0 {
		c.uplink.enqueue(c.Conn, bytes.Clone(data))
	}
	return len(data), nil
}

// Close ends reads at once, and closes the socket behind the queued data.
func (c *uplinkConnection) Close() error {
	c.uplink.enqueue(c.Conn, nil)
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseRead()
	}
	return nil
}
