package packetnet

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

type hostPair struct {
	*Network
	client, server *Host
	isConnected    bool
}

func startHosts(t *testing.T, conditions Conditions, roundTrip time.Duration, serverMegabits float64) *hostPair {
	pair := &hostPair{isConnected: true}
	var err error
	pair.Network, err = New(conditions, func(_, _ *Host) (time.Duration, bool) { return roundTrip, pair.isConnected })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pair.Close()) })
	if pair.client, err = pair.AddHost(0); errors.Is(err, os.ErrPermission) {
		prerequisite.SkipMissing(t, "network namespaces: %v", err)
	}
	require.NoError(t, err)
	pair.server, err = pair.AddHost(serverMegabits)
	require.NoError(t, err)
	return pair
}

func (p *hostPair) dialServer(t *testing.T, address net.Addr) (connection net.Conn) {
	require.NoError(t, p.client.Run(func() (err error) {
		connection, err = net.Dial(address.Network(), address.String())
		return err
	}))
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (p *hostPair) connectTCP(t *testing.T) (client, server net.Conn) {
	var listener net.Listener
	require.NoError(t, p.server.Run(func() (err error) {
		listener, err = net.Listen("tcp", p.server.Address.String()+":0")
		return err
	}))
	defer listener.Close()
	client = p.dialServer(t, listener.Addr())
	server, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return client, server
}

func TestKernelSeesTheRoundTripTheMTUAndTheCongestionControl(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	client, server := startHosts(t, Conditions{CongestionControl: "reno"}, roundTrip, 0).connectTCP(t)
	for _, connection := range []net.Conn{client, server} {
		raw, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			if measured := time.Duration(info.Min_rtt) * time.Microsecond; measured < roundTrip || info.Pmtu != MTU || !strings.HasPrefix(algorithm, "reno") {
				t.Errorf("got round trip %v, MTU %d and algorithm %q, expected at least %v, %d and reno", measured, info.Pmtu, algorithm, roundTrip, MTU)
			}
		}))
	}
}

func TestBandwidthLimitsBothDirections(t *testing.T) {
	const megabits, size, minDuration = 8, 200_000, 200 * time.Millisecond
	client, server := startHosts(t, Conditions{}, 0, megabits).connectTCP(t)
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		start := time.Now()
		go func() { _, _ = ends[0].Write(make([]byte, size)) }()
		_, err := io.CopyN(io.Discard, ends[1], size)
		if elapsed := time.Since(start); err != nil || elapsed < minDuration {
			t.Errorf("the transfer took %v with error %v, expected at least %v", elapsed, err, minDuration)
		}
	}
}

func TestLossAndPartitionsDropPacketsAndJitterKeepsTheirOrder(t *testing.T) {
	const batchCount, batchSize, lossFraction = 40, 100, 0.2
	pair := startHosts(t, Conditions{LossPercent: 100 * lossFraction, Jitter: 5 * time.Millisecond}, 0, 0)
	var server net.PacketConn
	require.NoError(t, pair.server.Run(func() (err error) {
		server, err = net.ListenPacket("udp", pair.server.Address.String()+":0")
		return err
	}))
	defer server.Close()
	require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
	client, datagram := pair.dialServer(t, server.LocalAddr()), make([]byte, 4)
	var sentCount, lastNumber uint32
	receivedCount := 0
	for range batchCount {
		for range batchSize {
			sentCount++
			_, _ = client.Write(binary.BigEndian.AppendUint32(nil, sentCount))
		}
		for pendingCount := int64(batchSize); pendingCount > 0; time.Sleep(time.Millisecond) {
			statistics := pair.TakeStatistics()
			pendingCount -= statistics.Delivered + statistics.Lost
			for range statistics.Delivered {
				_, _, err := server.ReadFrom(datagram)
				if number := binary.BigEndian.Uint32(datagram); err != nil || number <= lastNumber {
					t.Fatalf("received datagram %d after %d, with error %v", number, lastNumber, err)
				}
				lastNumber, receivedCount = binary.BigEndian.Uint32(datagram), receivedCount+1
			}
		}
	}
	// The bound is eight standard deviations.
	if measured := 1 - float64(receivedCount)/float64(sentCount); math.Abs(measured-lossFraction) > 0.05 {
		t.Errorf("%.3f of the datagrams were lost, expected %v", measured, lossFraction)
	}

	pair.isConnected = false
	pair.UpdatePaths()
	for range batchSize {
		_, _ = client.Write(datagram)
	}
	require.NoError(t, server.SetDeadline(time.Now().Add(100*time.Millisecond)))
	if _, _, err := server.ReadFrom(datagram); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across a partition returned %v, expected a timeout", err)
	}
}
