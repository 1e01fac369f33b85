package transport

import (
	"context"
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
)

func setCongestionControl(descriptor uintptr, algorithm string) error {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}

// bbrListener gives each connection BBR, as a host does on which that is the default.
type bbrListener struct {
	net.Listener
	connections chan net.Conn
}

func (l bbrListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.connections <- connection
	return connection, selectBBR(connection)
}

func selectBBR(connection net.Conn) error {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	_ = raw.Control(func(descriptor uintptr) { err = setCongestionControl(descriptor, "bbr") })
	return err
}

func getCongestionControl(t *testing.T, connection net.Conn) (algorithm string) {
	t.Helper()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			algorithm, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return algorithm
}

func TestOnlyPeerStreamsReplaceBBR(t *testing.T) {
	probe, err := net.Dial("tcp", listenOnLoopback(t).Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	err = selectBBR(probe)
	if err != nil {
		t.Skipf("the kernel does not offer BBR: %v", err)
	}

	connections := make(chan net.Conn, 2)
	n := NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		connections <- connection
		return connection, selectBBR(connection)
	})
	server := startServerOnListener(t, n, bbrListener{listenOnLoopback(t), connections}, echoMessages)
	for channel, expected := range map[Channel][]string{ChannelPeer: {"cubic", "reno"}, ChannelClient: {"bbr"}} {
		stream, err := n.Dial(t.Context(), server.address, channel, certificate.GenerateKey())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(stream.Close)
		expectEcho(t, stream, 1)
		for range cap(connections) {
			actual := getCongestionControl(t, waitForValue(t, connections))
			if !slices.Contains(expected, actual) {
				t.Errorf("one end of a %s stream uses %q, expected one of %q", channel, actual, expected)
			}
		}
	}
}

func TestOnlyTrunksRetransmitWithoutBackoff(t *testing.T) {
	for channel, expected := range map[Channel]int{ChannelTrunk: 1, ChannelWorker: 0} {
		_, connection := openTCPPair(t)
		configured := newSocket(connection, testTimeout)
		configured.configureTCP(channel)
		_ = configured.raw.Control(func(descriptor uintptr) {
			actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
			if err != nil || actual != expected {
				t.Errorf("TCP_THIN_LINEAR_TIMEOUTS of a %s stream is %d (error %v), expected %d", channel, actual, err, expected)
			}
		})
	}
}
