// Package linktest provides an in-memory network and a trust chain with all its private keys, for tests that script
// managers. Both work inside a testing/synctest bubble.
package linktest

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// queueLength is the number of unreceived messages at which a stream fails.
const queueLength = 1 << 14

// Network is a transport.Network whose servers are functions. The zero value has no servers.
type Network struct {
	mutex   sync.Mutex
	servers map[string]*server
}

type server struct {
	key     certificate.PublicKey
	handler func(transport.Stream)
	ctx     context.Context
	stop    context.CancelFunc
}

// Listen serves address with key, after closing the streams of its previous server. A nil handler leaves the address
// without a server. Each stream is closed when its handler returns.
func (n *Network) Listen(address string, key certificate.PublicKey, handler func(transport.Stream)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.servers[address]; previous != nil {
		previous.stop()
		delete(n.servers, address)
	}
	if handler == nil {
		return
	}
	if n.servers == nil {
		n.servers = map[string]*server{}
	}
	started := &server{key: key, handler: handler}
	started.ctx, started.stop = context.WithCancel(context.Background())
	n.servers[address] = started
}

// Dial implements transport.Network.
func (n *Network) Dial(_ context.Context, address string, _ transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.servers[address]
	if target == nil {
		return nil, errors.New("connection refused")
	}
	dialed, accepted := NewPipe(target.ctx, key.Public(), target.key)
	go func() {
		defer accepted.Close()
		target.handler(accepted)
	}()
	return dialed, nil
}

// NewPipe returns both ends of an in-memory stream, which closes with either end or with ctx.
func NewPipe(ctx context.Context, dialerKey, serverKey certificate.PublicKey) (dialed, accepted transport.Stream) {
	ctx, cancel := context.WithCancel(ctx)
	requests, responses := make(chan []byte, queueLength), make(chan []byte, queueLength)
	binding := []byte(rand.Text())
	return &stream{ctx: ctx, cancel: cancel, binding: binding, peerKey: serverKey, inbound: responses, outbound: requests},
		&stream{ctx: ctx, cancel: cancel, binding: binding, peerKey: dialerKey, inbound: requests, outbound: responses}
}

// Serve implements transport.Network, and always fails. Use Listen.
func (*Network) Serve(context.Context, net.Listener, func() *certificate.PrivateKey, transport.Handler) error {
	return errors.ErrUnsupported
}

type stream struct {
	ctx               context.Context
	cancel            context.CancelFunc
	peerKey           certificate.PublicKey
	binding           []byte
	inbound, outbound chan []byte
}

func (s *stream) Send(message api.Message) {
	if s.ctx.Err() != nil {
		return
	}
	select {
	case s.outbound <- api.Encode(message):
	default:
		s.cancel()
	}
}

func (s *stream) Receive(message api.Message) error {
	select {
	case encoded := <-s.inbound:
		return message.UnmarshalVT(encoded)
	case <-s.ctx.Done():
		if len(s.inbound) == 0 {
			return io.EOF
		}
		return message.UnmarshalVT(<-s.inbound)
	}
}

func (s *stream) PeerKey() certificate.PublicKey { return s.peerKey }

func (s *stream) ExportChannelBinding() ([]byte, error) { return s.binding, nil }

func (s *stream) Close() { s.cancel() }
