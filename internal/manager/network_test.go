package manager_test

import (
	"context"
	"net"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// hookedNetwork passes each stream of one manager, dialed or accepted, through wrapStream.
type hookedNetwork struct {
	transport.Network
	wrapStream func(transport.Stream) transport.Stream
}

func (n hookedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return n.wrapStream(stream), nil
}

func (n hookedNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, n.wrapStream(stream))
	})
}

// filteredStream sends only the messages that shouldSend accepts.
type filteredStream struct {
	transport.Stream
	shouldSend func(api.Message) bool
}

func (s *filteredStream) Send(message api.Message) {
	if s.shouldSend(message) {
		s.Stream.Send(message)
	}
}
