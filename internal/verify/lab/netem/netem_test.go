package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func serveEchoes(listener net.Listener) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer accepted.Close()
			// The wrappers keep io.Copy from splicing, which takes two more descriptors.
			_, _ = io.CopyBuffer(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted}, make([]byte, 4096))
		}()
	}
}

// startEchoLink returns a link, and the address of a server that echoes.
func startEchoLink(t testing.TB, roundTrip time.Duration) (*Link, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go serveEchoes(listener)
	emulator := &Emulator{}
	t.Cleanup(func() {
		emulator.Close()
		_ = listener.Close()
	})
	link, err := emulator.NewLink(roundTrip)
	require.NoError(t, err)
	return link, listener.Addr().String()
}

func dialLink(t testing.TB, link *Link, address string) net.Conn {
	t.Helper()
	opened, err := link.Dial(t.Context(), address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func measureRoundTrip(opened net.Conn) (time.Duration, error) {
	start, message := time.Now(), make([]byte, 100)
	_, writeError := opened.Write(message)
	_, readError := io.ReadFull(opened, message)
	return time.Since(start), errors.Join(writeError, readError)
}

func TestRoundTripIsNeverShorterThanTheDelay(t *testing.T) {
	link, address := startEchoLink(t, 20*time.Millisecond)
	opened := dialLink(t, link, address)
	for range 5 {
		if elapsed, err := measureRoundTrip(opened); err != nil || elapsed < 19990*time.Microsecond {
			t.Fatalf("round trip = %v, %v; expected at least 20ms", elapsed, err)
		}
	}
}

func TestStreamLargerThanTheWindowArrivesIntact(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 4 * time.Millisecond} {
		link, address := startEchoLink(t, roundTrip)
		opened := dialLink(t, link, address)
		sent := make([]byte, 4*windowBytes)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(sent)
		go func() {
			for chunk := range slices.Chunk(sent, 100_003) {
				_, _ = opened.Write(chunk)
			}
		}()
		time.Sleep(100 * time.Millisecond) // The windows fill meanwhile.
		received := make([]byte, len(sent))
		if _, err := io.ReadFull(opened, received); err != nil || !bytes.Equal(received, sent) {
			t.Errorf("round trip %v: the echo differs (error %v)", roundTrip, err)
		}
	}
}

func TestBlockedLinkHoldsTrafficUntilItIsUnblocked(t *testing.T) {
	link, address := startEchoLink(t, 0)
	opened := dialLink(t, link, address)
	link.SetBlocked(true)
	_ = opened.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := measureRoundTrip(opened); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("round trip on a blocked link: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := link.Dial(ctx, address); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Dial on a blocked link: %v", err)
	}
	link.SetBlocked(false)
	_ = opened.SetReadDeadline(time.Time{})
	if _, err := io.ReadFull(opened, make([]byte, 100)); err != nil {
		t.Fatalf("reading the held data: %v", err)
	}
}

func TestCloseDeliversDataInFlightAndInterruptsRead(t *testing.T) {
	link, _ := startEchoLink(t, 10*time.Millisecond)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	opened := dialLink(t, link, listener.Addr().String())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	readError := make(chan error)
	go func() {
		_, err := opened.Read(make([]byte, 1))
		readError <- err
	}()
	_, _ = opened.Write([]byte("last"))
	_ = opened.Close()
	if received, err := io.ReadAll(accepted); err != nil || string(received) != "last" {
		t.Errorf("the peer read %q, %v", received, err)
	}
	if err := <-readError; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read after Close: %v", err)
	}
}
