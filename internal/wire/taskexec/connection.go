package taskexec

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

const protocol = "quorate/exec/1"

// connection carries messages, each after its length, over TLS in a tunnel.
type connection struct {
	tunnel  *Tunnel
	secured *tls.Conn
	// peerKey is proved, but means nothing until it has been compared with the grant.
	peerKey    certificate.PublicKey
	writeMutex sync.Mutex
	readBuffer []byte
}

// secureTunnel runs the handshake as the side that wrap selects. It accepts any key, so that it can overlap the commit of the grant.
func secureTunnel(tunnel *Tunnel, key *certificate.PrivateKey, wrap func(*Tunnel, *tls.Config) *tls.Conn) (*connection, error) {
	config, err := transport.NewPinnedTLSConfig(protocol, key, func(certificate.PublicKey) bool { return true })
	if err != nil {
		return nil, err
	}
	c := &connection{tunnel: tunnel, secured: wrap(tunnel, config)}
	if err := c.secured.Handshake(); err != nil {
		return nil, err
	}
	c.peerKey, err = transport.GetPeerKey(c.secured)
	return c, err
}

// sendMessage is safe for concurrent use.
func (c *connection) sendMessage(message api.Message) error {
	size := message.SizeVT()
	frame := make([]byte, 4+size)
	binary.BigEndian.PutUint32(frame, uint32(size))
	if _, err := message.MarshalToSizedBufferVT(frame[4:]); err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_, err := c.secured.Write(frame)
	return err
}

// receiveMessage never returns io.EOF, because only a message ends the input or the output.
func (c *connection) receiveMessage(message api.GeneratedMessage) error {
	var header [4]byte
	if err := c.readFull(header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > MaxRequestBytes {
		return fmt.Errorf("a message has %d bytes, limit %d", size, MaxRequestBytes)
	}
	c.readBuffer = slices.Grow(c.readBuffer[:0], int(size))[:size]
	if err := c.readFull(c.readBuffer); err != nil {
		return err
	}
	return api.DecodeBounded(c.readBuffer, message)
}

func (c *connection) readFull(buffer []byte) error {
	_, err := io.ReadFull(c.secured, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// dataWriter sends what it is given as messages with at most maxDataBytes.
type dataWriter struct {
	connection *connection
	newMessage func(data []byte) api.Message
}

func (w dataWriter) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, maxDataBytes) {
		if err := w.connection.sendMessage(w.newMessage(part)); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}
