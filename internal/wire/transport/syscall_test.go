package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// openTCPPair returns a connection that has passed useRawSyscalls, and its other end.
func openTCPPair(t *testing.T) (net.Conn, *net.TCPConn) {
	t.Helper()
	listener := listenOnLoopback(t)
	defer listener.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return useRawSyscalls(dialed), accepted.(*net.TCPConn)
}

func TestWriteLargerThanTheSocketBufferArrivesBeforeEOF(t *testing.T) {
	connection, peer := openTCPPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer connection.Close()
		if count, err := connection.Write(expected); count != len(expected) || err != nil {
			t.Errorf("Write returned %d and %v, expected %d", count, err, len(expected))
		}
	}()
	if actual, err := io.ReadAll(useRawSyscalls(peer)); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("ReadAll returned %d bytes and %v, expected the %d bytes written", len(actual), err, len(expected))
	}
}

func TestConnectionReportsTimeoutResetAndClose(t *testing.T) {
	connection, peer := openTCPPair(t)
	expectError := func(operation func([]byte) (int, error), expected error) {
		t.Helper()
		if count, err := operation(make([]byte, 1)); count != 0 || !errors.Is(err, expected) {
			t.Fatalf("the operation returned %d and %v, expected 0 and %v", count, err, expected)
		}
	}
	_ = connection.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	expectError(connection.Read, os.ErrDeadlineExceeded)
	_ = connection.SetReadDeadline(time.Time{})
	_ = peer.SetLinger(0)
	_ = peer.Close()
	expectError(connection.Read, syscall.ECONNRESET)
	expectError(connection.Write, syscall.EPIPE)
	_ = connection.Close()
	expectError(connection.Read, net.ErrClosed)
	expectError(connection.Write, net.ErrClosed)
}
