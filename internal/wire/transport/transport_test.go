package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// testTimeout bounds waits that are expected to end much sooner.
const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// runOnNetwork gives test a network whose limits it may change. Only the limits that a test sets can expire.
func runOnNetwork(t *testing.T, test func(t *testing.T, n *network)) {
	n := NewNetwork(nil).(*network)
	n.limits.idleTimeout, n.limits.workerIdleTimeout, n.limits.handshakeTimeout = time.Hour, time.Hour, time.Hour
	test(t, n)
}

type testServer struct {
	address string
	key     atomic.Pointer[certificate.PrivateKey]
	stop    func()
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t testing.TB, n Network, handler Handler) *testServer {
	t.Helper()
	return startServerOnListener(t, n, listenOnLoopback(t), handler)
}

func startServerOnListener(t testing.TB, n Network, listener net.Listener, handler Handler) *testServer {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	server := &testServer{address: listener.Addr().String()}
	server.key.Store(certificate.GenerateKey())
	result := make(chan error, 1)
	go func() { result <- n.Serve(ctx, listener, server.key.Load, handler) }()
	server.stop = sync.OnceFunc(func() {
		cancel()
		if err := waitForValue(t, result); err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(server.stop)
	return server
}

func dialServer(t testing.TB, n Network, server *testServer) Stream {
	t.Helper()
	stream, err := n.Dial(t.Context(), server.address, ChannelClient, certificate.GenerateKey())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stream.Close)
	return stream
}

func waitForValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
		panic("unreachable")
	}
}

func newMessage(index, size int) *api.MerkleProof {
	return &api.MerkleProof{Index: uint64(index), Siblings: bytes.Repeat([]byte{byte(index)}, size)}
}

func echoMessages(_ context.Context, _ Channel, stream Stream) {
	for {
		message := &api.MerkleProof{}
		if stream.Receive(message) != nil {
			return
		}
		stream.Send(message)
	}
}

func expectMessage(t testing.TB, stream Stream, expected *api.MerkleProof) {
	t.Helper()
	actual := &api.MerkleProof{}
	if err := stream.Receive(actual); err != nil || !actual.EqualVT(expected) {
		t.Fatalf("received message %d with %d bytes and error %v, expected message %d with %d bytes",
			actual.Index, len(actual.Siblings), err, expected.Index, len(expected.Siblings))
	}
}

func expectEcho(t testing.TB, stream Stream, size int) {
	t.Helper()
	stream.Send(newMessage(1, size))
	expectMessage(t, stream, newMessage(1, size))
}

// startDraining receives until the stream fails, and delivers the error.
func startDraining(stream Stream) <-chan error {
	result := make(chan error, 1)
	go func() { result <- drainStream(stream) }()
	return result
}

func drainStream(stream Stream) error {
	for {
		if err := stream.Receive(&api.MerkleProof{}); err != nil {
			return err
		}
	}
}

func TestStreamCarriesChannelAndBothKeys(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		server := startServer(t, n, func(_ context.Context, channel Channel, stream Stream) {
			stream.Send(&api.Manager{Name: string(channel), Address: stream.PeerKey().String()})
		})
		for _, channel := range allChannels {
			server.key.Store(certificate.GenerateKey())
			key := certificate.GenerateKey()
			stream, err := n.Dial(t.Context(), server.address, channel, key)
			if err != nil {
				t.Fatal(err)
			}
			actual, expected := &api.Manager{}, &api.Manager{Name: string(channel), Address: key.Public().String()}
			if err := stream.Receive(actual); err != nil || !actual.EqualVT(expected) {
				t.Errorf("server saw %v (error %v), expected %v", actual, err, expected)
			}
			if expected := server.key.Load().Public(); stream.PeerKey() != expected {
				t.Errorf("PeerKey is %s, expected the server's current key %s", stream.PeerKey(), expected)
			}
			stream.Close()
		}
	})
}

func TestMessagesOfAllSizesArriveInOrder(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		stream := dialServer(t, n, startServer(t, n, echoMessages))
		// Index 0 with size 0 has an empty encoding, and the last message has exactly the largest size.
		sizes := []int{0, 1, 16<<10 - 9, 16 << 10, 3 << 20, 7, 0, api.MaxMessageBytes - 7}
		for index, size := range sizes {
			stream.Send(newMessage(index, size))
		}
		for index, size := range sizes {
			expectMessage(t, stream, newMessage(index, size))
		}
	})
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 8, 500
	runOnNetwork(t, func(t *testing.T, n *network) {
		stream := dialServer(t, n, startServer(t, n, echoMessages))
		for sender := range senderCount {
			go func() {
				for index := range messageCount {
					stream.Send(newMessage(index, sender))
				}
			}()
		}
		var nextIndex [senderCount]int
		for range senderCount * messageCount {
			message := &api.MerkleProof{}
			if err := stream.Receive(message); err != nil {
				t.Fatal(err)
			}
			sender := len(message.Siblings)
			if !message.EqualVT(newMessage(nextIndex[sender], sender)) {
				t.Fatalf("sender %d: received %v, expected index %d", sender, message, nextIndex[sender])
			}
			nextIndex[sender]++
		}
	})
}

func TestCloseDeliversQueuedMessagesDespiteUnreadInput(t *testing.T) {
	const messageCount, size = 20, 512 << 10
	sendAndClose := func(stream Stream) {
		for index := range messageCount {
			stream.Send(newMessage(index, size))
		}
		stream.Close()
	}
	expectAll := func(t *testing.T, stream Stream) {
		for index := range messageCount {
			stream.Send(newMessage(index, 1))
			expectMessage(t, stream, newMessage(index, size))
		}
		if err := stream.Receive(&api.MerkleProof{}); !errors.Is(err, io.EOF) {
			t.Errorf("Receive returned %v, expected io.EOF", err)
		}
	}
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.closeTimeout = testTimeout
		dialed, accepted := openPair(t, n)
		sendAndClose(dialed)
		expectAll(t, accepted)
		dialed, accepted = openPair(t, n)
		sendAndClose(accepted)
		expectAll(t, dialed)
	})
}

// openPair returns both ends of a stream that has delivered its first message.
func openPair(t *testing.T, n *network) (dialed, accepted Stream) {
	t.Helper()
	streams := make(chan Stream, 1)
	dialed = dialServer(t, n, startServer(t, n, func(ctx context.Context, _ Channel, stream Stream) {
		streams <- stream
		<-ctx.Done()
	}))
	dialed.Send(newMessage(1, 1))
	accepted = waitForValue(t, streams)
	expectMessage(t, accepted, newMessage(1, 1))
	return dialed, accepted
}

func TestCloseUnblocksReceiveOnBothEnds(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, accepted := openPair(t, n)
		local, remote := startDraining(dialed), startDraining(accepted)
		dialed.Close()
		dialed.Close()
		dialed.Send(newMessage(1, 1))
		if err := waitForValue(t, local); !errors.Is(err, ErrClosed) {
			t.Errorf("local Receive returned %v, expected ErrClosed", err)
		}
		if err := waitForValue(t, remote); !errors.Is(err, io.EOF) {
			t.Errorf("remote Receive returned %v, expected io.EOF", err)
		}
	})
}

func TestServeClosesStreamsAndWaitsForHandlers(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		var returned atomic.Bool
		server := startServer(t, n, func(ctx context.Context, channel Channel, stream Stream) {
			echoMessages(ctx, channel, stream)
			time.Sleep(20 * time.Millisecond)
			returned.Store(true)
		})
		idle := dialTCP(t, server)
		stream := dialServer(t, n, server)
		expectEcho(t, stream, 1)
		server.stop()
		if !returned.Load() {
			t.Error("Serve returned before its handler")
		}
		_ = waitForValue(t, startDraining(stream))
		expectDisconnect(t, idle)
	})
}

func TestServeReportsAClosedListener(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		listener := listenOnLoopback(t)
		_ = listener.Close()
		if err := n.Serve(t.Context(), listener, certificate.GenerateKey, echoMessages); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Serve returned %v, expected net.ErrClosed", err)
		}
	})
}

func TestDialContextDoesNotBoundTheStream(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := n.Dial(ctx, startServer(t, n, echoMessages).address, ChannelPeer, certificate.GenerateKey())
		cancel()
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		expectEcho(t, stream, 1)
	})
}

func TestSimultaneousCloseEndsWithoutTheCloseTimeout(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.closeTimeout = time.Hour
		for range 10 {
			dialed, accepted := openPair(t, n)
			startDraining(dialed)
			dialed.Close()
			accepted.Close()
			waitForValue(t, dialed.(*stream).done)
			waitForValue(t, accepted.(*stream).done)
		}
	})
}
