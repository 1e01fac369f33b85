package netem

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/quorate/quorate/internal/async/nonblocking"
)

// readBuffers lends a buffer for one read system call, so that an idle connection holds none.
var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// direction is one half of a connection.
type direction struct {
	changed sync.Cond
	// byteCount counts the data in flight and in arrived.
	byteCount int
	// arrived and end have passed the delay.
	arrived [][]byte
	end     error

	deadline      time.Time
	deadlineTimer *time.Timer
}

// connection delays what is read from and written to a TCP socket.
type connection struct {
	net.Conn
	raw  syscall.RawConn
	link *Link

	// writeMutex keeps the segments of Write and Close in order.
	writeMutex sync.Mutex

	mutex             sync.Mutex
	inbound, outbound direction
	isBlocked         bool
	isClosed          bool
	// isFlushing is set while a goroutine waits for space in the socket.
	isFlushing bool
}

// waitUntil waits for isReady, a deadline or Close. The caller holds c.mutex.
func (c *connection) waitUntil(half *direction, isReady func() bool) error {
	for {
		switch {
		case c.isClosed:
			return net.ErrClosed
		case !half.deadline.IsZero() && !time.Now().Before(half.deadline):
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		}
		half.changed.Wait()
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	half := &c.inbound
	if err := c.waitUntil(half, func() bool { return !c.isBlocked && (len(half.arrived) > 0 || half.end != nil) }); err != nil {
		return 0, err
	}
	if len(half.arrived) == 0 {
		return 0, half.end
	}
	total := 0
	for total < len(buffer) && len(half.arrived) > 0 {
		count := copy(buffer[total:], half.arrived[0])
		half.consume(count)
		total += count
	}
	return total, nil
}

// consume drops count bytes of the first arrived segment.
func (d *direction) consume(count int) {
	if d.byteCount >= windowBytes {
		d.changed.Broadcast()
	}
	d.byteCount -= count
	if d.arrived[0] = d.arrived[0][count:]; len(d.arrived[0]) > 0 {
		return
	}
	d.arrived[0] = nil
	if len(d.arrived) == 1 {
		d.arrived = d.arrived[:0]
	} else {
		d.arrived = d.arrived[1:]
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	err := c.waitUntil(&c.outbound, func() bool { return c.outbound.byteCount < windowBytes })
	if err == nil {
		c.outbound.byteCount += len(data)
	}
	c.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	c.link.transmit(segment{connection: c, data: bytes.Clone(data)})
	return len(data), nil
}

// Close fails further calls at once, and closes the socket behind the data in flight.
func (c *connection) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	c.inbound.changed.Broadcast()
	c.outbound.changed.Broadcast()
	c.mutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.link.transmit(segment{connection: c, end: net.ErrClosed})
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.setDeadline(&c.inbound, deadline)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.setDeadline(&c.outbound, deadline)
	return nil
}

func (c *connection) setDeadline(half *direction, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	half.deadline = deadline
	switch {
	case deadline.IsZero():
	case half.deadlineTimer != nil:
		half.deadlineTimer.Reset(time.Until(deadline))
	default:
		half.deadlineTimer = time.AfterFunc(time.Until(deadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			half.changed.Broadcast()
		})
	}
}

func (c *connection) setBlocked(blocked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBlocked = blocked
	c.inbound.changed.Broadcast()
	c.flush()
}

// receiveFromSocket stamps inbound data with its time of arrival. Read cannot do that, because data also
// arrives while Read waits for earlier data to fall due.
func (c *connection) receiveFromSocket() {
	for {
		data, err := c.readSocket()
		c.mutex.Lock()
		c.inbound.byteCount += len(data)
		c.mutex.Unlock()
		c.link.transmit(segment{connection: c, isInbound: true, data: data, end: err})

		c.mutex.Lock()
		for err == nil && c.inbound.byteCount >= windowBytes && !c.isClosed {
			c.inbound.changed.Wait()
		}
		isClosed := c.isClosed
		c.mutex.Unlock()
		if err != nil || isClosed {
			return
		}
	}
}

func (c *connection) readSocket() (data []byte, err error) {
	rawError := c.raw.Read(func(descriptor uintptr) bool {
		buffer := readBuffers.Get().(*[readBufferBytes]byte)
		defer readBuffers.Put(buffer)
		var count int
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			count, err = nonblocking.Read(int(descriptor), buffer[:])
		}
		if count > 0 {
			data = bytes.Clone(buffer[:count])
		} else if err == nil {
			err = io.EOF
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	if rawError != nil {
		return nil, rawError
	}
	return data, err
}

// deliver takes a segment that has passed the delay. It does not block.
func (c *connection) deliver(arrived segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	half := &c.outbound
	if arrived.isInbound {
		half = &c.inbound
	}
	if arrived.end != nil {
		half.end = arrived.end
	} else if len(arrived.data) > 0 {
		half.arrived = append(half.arrived, arrived.data)
	}
	if arrived.isInbound {
		half.changed.Broadcast()
	} else {
		c.flush()
	}
}

// flush writes arrived outbound data without blocking, and leaves the rest to a goroutine. The caller holds c.mutex.
func (c *connection) flush() {
	half := &c.outbound
	for !c.isBlocked && !c.isFlushing {
		if len(half.arrived) == 0 {
			if half.end != nil {
				_ = c.Conn.Close()
				go c.link.removeConnection(c) // The link's mutex is taken before c.mutex.
			}
			return
		}
		data, count := half.arrived[0], 0
		// An error recurs in the blocking write.
		_ = c.raw.Write(func(descriptor uintptr) bool {
			count, _ = nonblocking.Write(int(descriptor), data)
			return true
		})
		count = max(count, 0)
		half.consume(count)
		if count < len(data) {
			c.isFlushing = true
			go c.writeBlocking(data[count:])
		}
	}
}

func (c *connection) writeBlocking(data []byte) {
	_, _ = c.Conn.Write(data) // Read reports a broken connection, after the delay.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outbound.consume(len(data))
	c.isFlushing = false
	c.flush()
}
