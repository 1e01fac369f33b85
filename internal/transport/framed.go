package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync"
)

// framedALPNPrefix, which ends in the protocol version, precedes the channel in the TLS application protocol.
const framedALPNPrefix = "quorate/1/"

// NewFramedNetwork returns a Network that writes length-prefixed frames directly on TLS. It does not interoperate
// with NewNetwork. A nil dial opens plain TCP connections; others must return connections that support read deadlines.
func NewFramedNetwork(dial DialFunc) Network { return newNetwork(framedProtocol{}, dial) }

type framedProtocol struct{}

func (framedProtocol) getALPN(channel Channel) string { return framedALPNPrefix + string(channel) }

func (framedProtocol) openWire(_ context.Context, connection *tls.Conn, _ Channel) (wire, error) {
	return newFramedWire(connection), nil
}

func (framedProtocol) startAcceptor() (acceptFunc, func()) {
	return func(connection *tls.Conn) (wire, Channel, error) {
		channel := strings.TrimPrefix(connection.ConnectionState().NegotiatedProtocol, framedALPNPrefix)
		return newFramedWire(connection), Channel(channel), nil
	}, func() {}
}

// framedWire reads only inside readMessage, so TCP flow control is the only receive buffer.
type framedWire struct {
	connection *tls.Conn
	socket     *socket

	readMutex  sync.Mutex
	isDraining bool
	header     [frameHeaderSize]byte
}

func newFramedWire(connection *tls.Conn) *framedWire {
	return &framedWire{connection: connection, socket: connection.NetConn().(*socket)}
}

func (w *framedWire) writeFrames(frames *buffer) error {
	defer frames.release()
	_, err := w.connection.Write(frames.data)
	return err
}

func (w *framedWire) readMessage(maxBytes int) (*buffer, error) {
	w.readMutex.Lock()
	defer w.readMutex.Unlock()
	if w.isDraining {
		return nil, ErrClosed
	}
	if _, err := io.ReadFull(w.connection, w.header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(w.header[:])
	if err := checkMessageSize(uint64(size), maxBytes); err != nil {
		return nil, err
	}
	message := acquireBuffer()
	message.data = slices.Grow(message.data, int(size))[:size]
	if _, err := io.ReadFull(w.connection, message.data); err != nil {
		return nil, err
	}
	return message, nil
}

func (w *framedWire) interruptReads() { w.socket.interruptReads() }

// finishWrites discards input until the peer closes. Closing a socket with unread input would reset the connection,
// and drop what the kernel has not yet delivered.
func (w *framedWire) finishWrites() {
	if w.connection.CloseWrite() != nil {
		return
	}
	w.readMutex.Lock()
	w.isDraining = true
	w.readMutex.Unlock()
	w.socket.resumeReads()
	_, _ = io.Copy(io.Discard, w.connection)
}

func (w *framedWire) abort() { _ = w.socket.Close() }
