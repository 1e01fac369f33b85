package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func TestDialerTellsADroppedHandshakeFromAServerThatIsDown(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		// Every connection has then waited too long for its slot.
		n.limits.handshakeQueueTimeout = -1
		server := startServer(t, n, echoMessages)
		_, err := n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		require.ErrorIs(t, err, ErrHandshakeDropped)

		server.stop()
		_, err = n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrHandshakeDropped)
	})
}

func TestHandshakeThatTimesOutCountsAsDropped(t *testing.T) {
	// The kernel accepts the connection, and nothing reads it.
	address := listenOnLoopback(t).Addr().String()
	n := NewNetwork(func(_ context.Context, address string) (net.Conn, error) { return net.Dial("tcp", address) })
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err := n.Dial(ctx, address, ChannelWorker, certificate.GenerateKey())
	require.ErrorIs(t, err, ErrHandshakeDropped)
}
