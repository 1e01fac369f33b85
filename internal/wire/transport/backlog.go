package transport

import (
	"errors"
	"sync"
)

// errBacklogFull reports that the peer requests TLS key updates, and does not read the responses.
var errBacklogFull = errors.New("write backlog is full")

// writeBacklog makes the writes below TLS non-blocking, so that Send can write without waking another thread. TLS cannot
// resume a partial write, so the backlog keeps what the kernel has not accepted until the stream's writer flushes it.
type writeBacklog struct {
	socket *socket
	// attemptWrite writes input to a descriptor, and leaves the rest in input. It is stored, so a write allocates nothing.
	attemptWrite func(descriptor uintptr) bool

	mutex   sync.Mutex
	input   []byte
	pending []byte
	// isFlushing is set while flush writes bytes that precede pending.
	isFlushing bool
}

// newWriteBacklog returns the backlog of target, which must be a plain TCP connection.
func newWriteBacklog(target *socket) *writeBacklog {
	b := &writeBacklog{socket: target}
	b.attemptWrite = func(descriptor uintptr) bool {
		b.input = b.input[writeOnce(descriptor, b.input):]
		return true
	}
	return b
}

// Write never blocks. It leaves the errors of the connection to flush.
func (b *writeBacklog) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.input = data
	if len(b.pending) == 0 && !b.isFlushing {
		_ = b.socket.raw.Write(b.attemptWrite)
	}
	unwritten := b.input
	b.input = nil
	if len(b.pending)+len(unwritten) > maxBacklogBytes {
		_ = b.socket.Close()
		return 0, errBacklogFull
	}
	b.pending = append(b.pending, unwritten...)
	return len(data), nil
}

func (b *writeBacklog) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.pending) == 0
}

// flush blocks until the kernel has accepted the backlog. Only the stream's writer calls it.
func (b *writeBacklog) flush() error {
	for {
		b.mutex.Lock()
		data := b.pending
		b.pending, b.isFlushing = nil, len(data) > 0
		b.mutex.Unlock()
		if len(data) == 0 {
			return nil
		}
		_, err := b.socket.Conn.Write(data)
		if err != nil {
			return err
		}
	}
}
