package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// dialLossyServer opens a stream to handler over a packet network that loses 3% of the packets, and all of them
// after cutNetwork.
func dialLossyServer(t *testing.T, channel Channel, handler Handler) (_ Stream, cutNetwork func()) {
	var isCut atomic.Bool
	hosts, err := packetnet.New(packetnet.Conditions{LossPercent: 3}, func(_, _ *packetnet.Host) (time.Duration, bool) { return 10 * time.Millisecond, !isCut.Load() })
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
		result <- n.Serve(t.Context(), listener, func() *certificate.PrivateKey { return serverKey }, handler)
	}()
	t.Cleanup(func() { require.NoError(t, waitForValue(t, result)) })

	dialed, err := n.Dial(t.Context(), listener.Addr().String(), channel, certificate.GenerateKey())
	require.NoError(t, err)
	t.Cleanup(func() {
		dialed.Close()
		waitForValue(t, dialed.(*stream).done)
	})
	return dialed, func() {
		isCut.Store(true)
		hosts.UpdatePaths()
	}
}

func TestPeerStreamOpensLanesWhenTheKernelReportsLoss(t *testing.T) {
	t.Parallel()
	dialed, _ := dialLossyServer(t, ChannelPeer, echoMessages)
	for start := time.Now(); dialed.(*stream).wire.laneWriter.Load() == nil; expectEcho(t, dialed, maxFirstMessageBytes/2) {
		if time.Since(start) > testTimeout {
			t.Fatalf("no lanes have opened within %v", testTimeout)
		}
	}
	for size := range 20 {
		expectEcho(t, dialed, 500*size)
	}
}

func TestSyncStreamHasLanesTowardItsDialerOnlyDuringATransfer(t *testing.T) {
	t.Parallel()
	streams := make(chan Stream, 1)
	dialed, _ := dialLossyServer(t, ChannelSync, func(ctx context.Context, _ Channel, accepted Stream) {
		streams <- accepted
		<-ctx.Done()
	})
	dialed.Send(newMessage(1, 1))
	accepted := waitForValue(t, streams)
	expectMessage(t, accepted, newMessage(1, 1))
	hasLanes := func() bool { return accepted.(*stream).wire.laneWriter.Load() != nil }
	transferChunk := func(size int) {
		sent := &peerpb.PeerMessage{SyncResponse: &peerpb.SyncResponse{Chunk: make([]byte, size)}}
		rand.Read(sent.SyncResponse.Chunk)
		accepted.Send(sent)
		received := &peerpb.PeerMessage{}
		require.NoError(t, dialed.Receive(received))
		require.True(t, received.EqualVT(sent), "a chunk of %d bytes has changed", size)
	}

	const largeChunkBytes, smallChunkBytes = 128 << 10, 1
	for _, expectsLanes := range []bool{true, false, true} {
		size := smallChunkBytes
		if expectsLanes {
			size = largeChunkBytes
		}
		for start := time.Now(); hasLanes() != expectsLanes; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(start), syncLaneIdleTimeout+testTimeout, "the use of lanes is not %t", expectsLanes)
			transferChunk(size)
		}
		transferChunk(size)
	}
}

func TestPeerStreamFailsWhenItsRetransmissionsBackOff(t *testing.T) {
	t.Parallel()
	dialed, cutNetwork := dialLossyServer(t, ChannelPeer, echoMessages)
	expectEcho(t, dialed, 1)
	cutNetwork()
	// Nothing reads the stream, so its idle timeout cannot end it.
	for start := time.Now(); dialed.(*stream).getFailure() == nil; time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(start), testTimeout, "the stream is still open")
		dialed.Send(newMessage(1, 1))
	}
	require.ErrorIs(t, dialed.(*stream).getFailure(), errBackedOff)
}
