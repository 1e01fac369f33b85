package bootstrap

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without reservations, 600 draws from 20,000 ports repeat one with a probability above 99.9%.
func TestClosedLoopbackPortIsNotHandedOutAgain(t *testing.T) {
	isUsed := map[string]bool{}
	for index := range 600 {
		listener, err := ListenOnLoopback()
		require.NoError(t, err)
		address := listener.Addr().String()
		if err := listener.Close(); err != nil || isUsed[address] {
			t.Fatalf("call %d returned %s (used before: %t), and closing it gave error %v", index, address, isUsed[address], err)
		}
		if isUsed[address] = true; index%100 == 0 {
			runtime.GC()
		}
	}
}

// The kernel gives an outgoing connection no port that a socket has bound. A test cannot steer that choice, so this
// one asks for the port, which fails for the same reason.
func TestClosedLoopbackPortIsReservedForTheNextListener(t *testing.T) {
	listener, err := ListenOnLoopback()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()

	dialer := net.Dialer{LocalAddr: listener.Addr()}
	if _, err := dialer.Dial("tcp", server.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("dialing from %s gave error %v, expected EADDRINUSE", listener.Addr(), err)
	}
	if _, err := net.Dial("tcp", listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialing %s gave error %v, expected ECONNREFUSED", listener.Addr(), err)
	}
	reopened, err := net.Listen("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, reopened.Close())
}
