package worker

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/transport"
)

// pipeStream is one end of an in-memory stream, which works on the fake clock of testing/synctest.
type pipeStream struct {
	incoming, outgoing chan []byte
	peerKey            certificate.PublicKey
	closed             chan struct{}
	close              func()
}

func newPipe(dialerKey, serverKey certificate.PublicKey) (dialer, server *pipeStream) {
	up, down, closed := make(chan []byte, 2048), make(chan []byte, 2048), make(chan struct{})
	closeOnce := sync.OnceFunc(func() { close(closed) })
	return &pipeStream{down, up, serverKey, closed, closeOnce}, &pipeStream{up, down, dialerKey, closed, closeOnce}
}

func (s *pipeStream) Send(message api.Message) {
	select {
	case s.outgoing <- api.Encode(message):
	default:
		s.close()
	}
}

func (s *pipeStream) Receive(message api.Message) error {
	select {
	case encoded := <-s.incoming:
		return message.UnmarshalVT(encoded)
	case <-s.closed:
	}
	select {
	case encoded := <-s.incoming:
		return message.UnmarshalVT(encoded)
	default:
		return io.EOF
	}
}

func (s *pipeStream) PeerKey() certificate.PublicKey { return s.peerKey }
func (s *pipeStream) Close()                         { s.close() }

// Dial implements transport.Network.
func (c *fakeCluster) Dial(_ context.Context, address string, _ transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	manager := c.byAddress[address]
	if manager == nil || manager.isUnreachable {
		return nil, errors.New("connection refused")
	}
	dialer, server := newPipe(key.Public(), manager.key.Public())
	go manager.serve(server)
	return dialer, nil
}

// Serve implements transport.Network.
func (c *fakeCluster) Serve(context.Context, net.Listener, func() *certificate.PrivateKey, transport.Handler) error {
	return errors.ErrUnsupported
}
