package component

import (
	"context"
	"net"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// streamObserver is called with the messages of one stream. Either function may be nil.
type streamObserver struct {
	onSend func(api.Message)
	// onReceive must not retain encoded.
	onReceive func(encoded []byte)
}

// ObserveSends returns network, changed to call onSend with every message sent on channel.
func ObserveSends(network transport.Network, channel transport.Channel, onSend func(api.Message)) transport.Network {
	return observeStreams(network, channel, func(certificate.PublicKey) streamObserver { return streamObserver{onSend: onSend} })
}

// observeStreams returns network, changed to call newObserver for each stream on channel.
func observeStreams(network transport.Network, channel transport.Channel, newObserver func(peer certificate.PublicKey) streamObserver) transport.Network {
	return &observedNetwork{Network: network, channel: channel, newObserver: newObserver}
}

type observedNetwork struct {
	transport.Network
	channel     transport.Channel
	newObserver func(certificate.PublicKey) streamObserver
}

func (n *observedNetwork) wrapStream(channel transport.Channel, stream transport.Stream) transport.Stream {
	if channel != n.channel {
		return stream
	}
	return &observedStream{Stream: stream, streamObserver: n.newObserver(stream.PeerKey())}
}

func (n *observedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return n.wrapStream(channel, stream), nil
}

func (n *observedNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, n.wrapStream(channel, stream))
	})
}

type observedStream struct {
	transport.Stream
	streamObserver
}

func (s *observedStream) Send(message api.Message) {
	if s.onSend != nil {
		s.onSend(message)
	}
	s.Stream.Send(message)
}

func (s *observedStream) Receive(message api.Message) error {
	if s.onReceive != nil {
		message = &observedMessage{Message: message, onReceive: s.onReceive}
	}
	return s.Stream.Receive(message)
}

type observedMessage struct {
	api.Message
	onReceive func([]byte)
}

func (m *observedMessage) UnmarshalVT(encoded []byte) error {
	m.onReceive(encoded)
	return m.Message.UnmarshalVT(encoded)
}
