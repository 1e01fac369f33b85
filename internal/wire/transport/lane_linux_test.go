package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func TestPeerStreamOpensLanesWhenTheKernelReportsLoss(t *testing.T) {
	t.Parallel()
	hosts, err := packetnet.New(packetnet.Conditions{LossPercent: 3}, func(_, _ *packetnet.Host) (time.Duration, bool) { return 10 * time.Millisecond, true })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, hosts.Close()) })
	client, err := hosts.AddHost(0)
	if errors.Is(err, os.ErrPermission) {
		prerequisite.SkipMissing(t, "network namespaces: %v", err)
	}
	require.NoError(t, err)
	server, err := hosts.AddHost(0)
	require.NoError(t, err)

	n := NewNetwork(func(ctx context.Context, address string) (connection net.Conn, err error) {
		err = client.Run(func() (err error) {
			connection, err = new(net.Dialer).DialContext(ctx, "tcp", address)
			return err
		})
		return connection, err
	})
	var listener net.Listener
	require.NoError(t, server.Run(func() (err error) {
		listener, err = net.Listen("tcp", server.Address.String()+":0")
		return err
	}))
	serverKey, result := certificate.GenerateKey(), make(chan error, 1)
	go func() {
		result <- n.Serve(t.Context(), listener, func() *certificate.PrivateKey { return serverKey }, echoMessages)
	}()
	t.Cleanup(func() { require.NoError(t, waitForValue(t, result)) })

	dialed, err := n.Dial(t.Context(), listener.Addr().String(), ChannelPeer, certificate.GenerateKey())
	require.NoError(t, err)
	defer dialed.Close()
	for start := time.Now(); dialed.(*stream).wire.laneWriter.Load() == nil; expectEcho(t, dialed, maxFirstMessageBytes/2) {
		if time.Since(start) > testTimeout {
			t.Fatalf("no lanes have opened within %v", testTimeout)
		}
	}
	for size := range 20 {
		expectEcho(t, dialed, 500*size)
	}
}
