package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// wire carries frames on a TLS connection. It reads only inside readMessage, so TCP flow control is the only receive buffer.
type wire struct {
	connection *tls.Conn
	socket     *socket
	budget     *keyBudget
	// lastMessageBytes stays charged to budget until the next read, because the handler holds the decoded message.
	lastMessageBytes atomic.Int64

	readMutex  sync.Mutex
	isDraining bool
	header     [frameHeaderSize]byte
}

func newWire(connection *tls.Conn, budget *keyBudget) *wire {
	return &wire{connection: connection, socket: connection.NetConn().(*socket), budget: budget}
}

// writeFrames sends whole frames, and takes ownership of the buffer.
func (w *wire) writeFrames(frames *buffer) error {
	defer frames.release()
	_, err := w.connection.Write(frames.data)
	return err
}

// readMessage returns the next encoded message. The caller releases the buffer.
func (w *wire) readMessage(maxBytes int) (*buffer, error) {
	w.readMutex.Lock()
	defer w.readMutex.Unlock()
	if w.isDraining {
		return nil, ErrClosed
	}
	w.releaseLastMessage()
	if _, err := io.ReadFull(w.connection, w.header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(w.header[:])
	if err := checkMessageSize(uint64(size), maxBytes); err != nil {
		return nil, err
	}
	if err := w.budget.reserveBytes(int(size)); err != nil {
		return nil, fmt.Errorf("receive: %w", err)
	}
	w.lastMessageBytes.Store(int64(size))
	message := acquireBuffer()
	message.data = slices.Grow(message.data, int(size))[:size]
	if _, err := io.ReadFull(w.connection, message.data); err != nil {
		return nil, err
	}
	return message, nil
}

func (w *wire) releaseLastMessage() { w.budget.releaseBytes(int(w.lastMessageBytes.Swap(0))) }

// interruptReads makes the current readMessage and all later ones fail.
func (w *wire) interruptReads() { w.socket.interruptReads() }

// finishWrites discards input until the peer closes. Closing a socket with unread input would reset the connection,
// and drop what the kernel has not yet delivered.
func (w *wire) finishWrites() {
	if w.connection.CloseWrite() != nil {
		return
	}
	w.readMutex.Lock()
	w.isDraining = true
	w.readMutex.Unlock()
	w.socket.resumeReads()
	_, _ = io.Copy(io.Discard, w.connection)
}

// abort closes the connection without blocking. It may be called repeatedly.
func (w *wire) abort() { _ = w.socket.Close() }
