package testcluster

import (
	"context"
	"net"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// EditClientResponses returns a manager's network that passes a copy of each response to a client through edit, and
// sends that copy. It is for Options.WrapNetwork.
func EditClientResponses(network transport.Network, edit func(*api.ClientResponse)) transport.Network {
	return editingNetwork{network, edit}
}

type editingNetwork struct {
	transport.Network
	edit func(*api.ClientResponse)
}

func (n editingNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, &editingStream{stream, n.edit})
	})
}

type editingStream struct {
	transport.Stream
	edit func(*api.ClientResponse)
}

func (s editingStream) Send(message api.Message) {
	if response, isResponse := message.(*api.ClientResponse); isResponse {
		response = response.CloneVT()
		s.edit(response)
		message = response
	}
	s.Stream.Send(message)
}
