package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
)

var allChannels = []Channel{ChannelPeer, ChannelSync, ChannelWorker, ChannelClient}

// protocol turns TLS connections into wires.
type protocol interface {
	// getALPN returns the TLS application protocol of channel.
	getALPN(channel Channel) string
	openWire(ctx context.Context, connection *tls.Conn, channel Channel) (wire, error)
	// startAcceptor returns the server side of the protocol, and a function that releases it.
	startAcceptor() (accept acceptFunc, stop func())
}

// acceptFunc returns the wire of an accepted connection. It fails if the connection is closed.
type acceptFunc func(connection *tls.Conn) (wire, Channel, error)

// network implements Network, with one TCP connection for each stream.
type network struct {
	protocol protocol
	dial     DialFunc
	limits   limits
}

func newNetwork(protocol protocol, dial DialFunc) *network {
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return &network{protocol: protocol, dial: dial, limits: defaultLimits}
}

func (n *network) Dial(ctx context.Context, address string, channel Channel, key *certificate.PrivateKey) (Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, n.limits.handshakeTimeout)
	defer cancel()
	config, err := newClientTLSConfig(n.protocol.getALPN(channel), key)
	if err != nil {
		return nil, err
	}
	raw, err := n.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(newSocket(raw, n.limits.idleTimeout), config)
	peerKey, err := runHandshake(ctx, connection)
	var opened wire
	if err == nil {
		opened, err = n.protocol.openWire(ctx, connection, channel)
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("open %s stream to %s: %w", channel, address, err)
	}
	return newStream(opened, peerKey, &n.limits, nil, nil), nil
}

func runHandshake(ctx context.Context, connection *tls.Conn) (certificate.PublicKey, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return certificate.PublicKey{}, fmt.Errorf("TLS handshake: %w", err)
	}
	return getPeerKey(connection.ConnectionState())
}

// server holds what the connections of one call of Serve share.
type server struct {
	limits     *limits
	config     *tls.Config
	acceptWire acceptFunc
	handler    Handler
}

func (n *network) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler Handler) error {
	var protocols []string
	for _, channel := range allChannels {
		protocols = append(protocols, n.protocol.getALPN(channel))
	}
	acceptWire, stopAcceptor := n.protocol.startAcceptor()
	defer stopAcceptor()
	server := &server{&n.limits, newServerTLSConfig(protocols, getKey), acceptWire, handler}
	admission := newAdmission(&n.limits)

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			socket := newSocket(raw, n.limits.idleTimeout)
			release := admission.admitConnection(ctx, socket)
			group.Go(func() { server.serveConnection(ctx, socket, release) })
		case ctx.Err() != nil:
			return nil
		case isTemporary(err):
			time.Sleep(acceptRetryDelay)
		default:
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		}
	}
}

func isTemporary(err error) bool {
	var temporary interface{ Temporary() bool }
	return errors.As(err, &temporary) && temporary.Temporary()
}

func (s *server) serveConnection(ctx context.Context, raw *socket, releaseSlot func()) {
	defer releaseSlot()
	defer raw.Close()
	// The handshake needs a deep stack. On its own goroutine, that stack is not kept for the life of the stream.
	var accepted *stream
	var channel Channel
	var handshake sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handshake.Go(func() { accepted, channel = s.acceptStream(ctx, raw, releaseSlot, cancel) })
	handshake.Wait()
	if accepted == nil {
		return
	}
	defer context.AfterFunc(ctx, accepted.Close)()
	s.handler(ctx, channel, accepted)
	accepted.Close()
	<-accepted.done
}

// acceptStream returns nil if the handshake fails. The error is dropped, because anyone can cause one.
func (s *server) acceptStream(ctx context.Context, raw *socket, onFirstMessage, onFailure func()) (*stream, Channel) {
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	connection := tls.Server(raw, s.config)
	peerKey, err := runHandshake(context.Background(), connection)
	if err != nil {
		return nil, ""
	}
	accepted, channel, err := s.acceptWire(connection)
	if err != nil {
		return nil, ""
	}
	return newStream(accepted, peerKey, s.limits, onFirstMessage, onFailure), channel
}
