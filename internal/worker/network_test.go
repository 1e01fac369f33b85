package worker

import (
	"context"
	"errors"
	"net"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Dial implements transport.Network.
func (c *fakeCluster) Dial(_ context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if channel == transport.ChannelForward {
		return nil, errors.New("the fake managers forward no connection")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	manager := c.byAddress[address]
	if manager == nil || manager.isUnreachable {
		return nil, errors.New("connection refused")
	}
	dialer, server := linktest.NewPipe(context.Background(), key.Public(), manager.key.Public())
	manager.lastDialedStream = server
	go manager.serve(server)
	return dialer, nil
}

// Serve implements transport.Network.
func (c *fakeCluster) Serve(context.Context, net.Listener, func() *certificate.PrivateKey, transport.Handler) error {
	return errors.ErrUnsupported
}
