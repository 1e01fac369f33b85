package transport

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestConnectionsOfOneAddressDoNotQueueAheadOfAnother(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		// In order of arrival, the idle connections would take 100 s.
		const idleCount = 400
		n.limits.maxPendingConnections, n.limits.evictionAge, n.limits.handshakeQueueTimeout = 4, time.Second, time.Hour
		server := startServer(t, n, echoMessages)
		for range idleCount {
			dialTCP(t, server)
		}
		// Linux routes all of 127.0.0.0/8 to the loopback interface.
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
		other := NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		})
		expectEcho(t, dialServer(t, other, server), 1)
	})
}

func TestFramesWithoutAMessageAreReadAtABoundedRate(t *testing.T) {
	const intervalCount = 50
	for name, frame := range map[string][]byte{
		"keepalive":      appendFragment(nil, priorityUrgent, keepaliveMessage, true),
		"empty fragment": appendFragment(nil, priorityBulk, nil, false),
		"tiny fragment":  appendFragment(nil, priorityBlock, []byte{1}, false),
	} {
		synctest.Test(t, func(t *testing.T) {
			receiver, startedAt := &wire{source: bytes.NewReader(bytes.Repeat(frame, intervalCount*maxOverheadFrames))}, time.Now()
			_, err := receiver.readMessage(api.MaxMessageBytes)
			require.Error(t, err, name)
			require.Equal(t, (intervalCount-1)*framePacingInterval, time.Since(startedAt), name)
		})
	}
}

func TestHeaderWithoutItsBodyAllocatesLittle(t *testing.T) {
	const headerCount = 100
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range headerCount {
		receiver := &wire{source: bytes.NewReader([]byte{0, 0xff, 0xff, 0xff})}
		_, err := receiver.readMessage(api.MaxMessageBytes)
		require.Error(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(headerCount*api.MaxMessageBytes/16))
}
