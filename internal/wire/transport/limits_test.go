package transport

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
)

func dialTCP(t *testing.T, server *testServer) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", server.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func expectDisconnect(t *testing.T, connection net.Conn) {
	t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(testTimeout))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the server kept the connection open for %s", testTimeout)
	}
}

// faultyConnection drops all traffic while isPartitioned is set, and otherwise delays each write of 1 KiB.
type faultyConnection struct {
	net.Conn
	isPartitioned *atomic.Bool
	writeDelay    time.Duration
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); !c.isPartitioned.Load() || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
			return count, err
		}
		time.Sleep(time.Millisecond)
	}
}

func (c faultyConnection) Write(buffer []byte) (int, error) {
	for offset := 0; offset < len(buffer) && !c.isPartitioned.Load(); offset += 1 << 10 {
		time.Sleep(c.writeDelay)
		if _, err := c.Conn.Write(buffer[offset:min(offset+1<<10, len(buffer))]); err != nil {
			return offset, err
		}
	}
	return len(buffer), nil
}

func (c faultyConnection) Close() error {
	if c.isPartitioned.Load() {
		// The peer must not see the close, so the descriptor stays open until the test's cleanup.
		return c.SetDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

func injectFaults(t *testing.T, n *network, writeDelay time.Duration) (isPartitioned *atomic.Bool) {
	isPartitioned = new(atomic.Bool)
	n.limits.keepaliveInterval, n.limits.idleTimeout = 50*time.Millisecond, 2*time.Second
	dial := n.dial
	n.dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { _ = connection.Close() })
		return faultyConnection{connection, isPartitioned, writeDelay}, nil
	}
	return isPartitioned
}

func TestIdleStreamSurvivesAndPartitionedStreamFails(t *testing.T) {
	t.Parallel()
	runOnNetwork(t, func(t *testing.T, n *network) {
		isPartitioned := injectFaults(t, n, 0)
		dialed, accepted := openPair(t, n)
		local, remote := startDraining(dialed), startDraining(accepted)
		select {
		case err := <-local:
			t.Fatalf("the idle dialed stream failed: %v", err)
		case err := <-remote:
			t.Fatalf("the idle accepted stream failed: %v", err)
		case <-time.After(n.limits.idleTimeout * 3 / 2):
		}
		isPartitioned.Store(true)
		_ = waitForValue(t, local)
		_ = waitForValue(t, remote)
	})
}

func TestMessageSlowerThanTheIdleTimeoutArrives(t *testing.T) {
	t.Parallel()
	runOnNetwork(t, func(t *testing.T, n *network) {
		injectFaults(t, n, 30*time.Millisecond)
		stream := dialServer(t, n, startServer(t, n, echoMessages))
		expectEcho(t, stream, 1)
		expectEcho(t, stream, 100<<10)
	})
}

func TestSendToAPeerThatDoesNotReceiveFailsTheStream(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxQueuedBytes = 4 << 20
		dialed, _ := openPair(t, n)
		result, message := startDraining(dialed), newMessage(1, 1<<20)
		for range 256 {
			dialed.Send(message)
		}
		if err := waitForValue(t, result); !errors.Is(err, ErrQueueFull) {
			t.Errorf("Receive returned %v, expected ErrQueueFull", err)
		}
	})
}

func TestQueueLimitCountsOnlyUnsentBytes(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxQueuedBytes = 64 << 10
		stream := dialServer(t, n, startServer(t, n, echoMessages))
		for range 200 {
			expectEcho(t, stream, 2<<10)
		}
	})
}

func TestOversizedSendFailsTheStream(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, _ := openPair(t, n)
		dialed.Send(newMessage(1, api.MaxMessageBytes))
		if err := drainStream(dialed); !errors.Is(err, ErrMessageTooLarge) {
			t.Errorf("Receive returned %v, expected ErrMessageTooLarge", err)
		}
	})
}

func TestOversizedFirstMessageIsRefused(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		results := make(chan error, 1)
		server := startServer(t, n, func(_ context.Context, _ Channel, stream Stream) { results <- drainStream(stream) })
		dialServer(t, n, server).Send(newMessage(1, maxFirstMessageBytes))
		if err := waitForValue(t, results); !errors.Is(err, ErrMessageTooLarge) {
			t.Errorf("Receive returned %v, expected ErrMessageTooLarge", err)
		}
	})
}

func TestMalformedFramesFailTheStream(t *testing.T) {
	for name, frames := range map[string][]byte{
		"size above the limit":      {1, 0, 0, 1},
		"largest size":              {0xff, 0xff, 0xff, 0xff},
		"urgent fragment":           {0x20, 0, 0, 1},
		"fragments above the limit": {0x60, 0, 0, 1, 0, 0x61, 0, 0, 0},
		"invalid protobuf":          {0, 0, 0, 1, 0xff},
	} {
		t.Run(name, func(t *testing.T) {
			dialed, accepted := openPair(t, NewNetwork(nil).(*network))
			if err := dialed.(*stream).wire.writeFrames(&buffer{frames}); err != nil {
				t.Fatal(err)
			}
			if err := accepted.Receive(&api.MerkleProof{}); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("Receive returned %v, expected an immediate error", err)
			}
			_ = waitForValue(t, startDraining(dialed))
		})
	}
}

func TestConnectionWithoutAFirstMessageTimesOut(t *testing.T) {
	t.Parallel()
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.handshakeTimeout, n.limits.keepaliveInterval = 2*time.Second, 20*time.Millisecond
		server := startServer(t, n, echoMessages)
		greeted := dialServer(t, n, server)
		expectEcho(t, greeted, 1)
		withoutHandshake, withKeepalives := dialTCP(t, server), dialServer(t, n, server)
		expectDisconnect(t, withoutHandshake)
		_ = waitForValue(t, startDraining(withKeepalives))
		expectEcho(t, greeted, 1)
	})
}

func TestIdleConnectionsDoNotLockOutNewOnes(t *testing.T) {
	t.Parallel()
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxPendingConnections = 2
		server := startServer(t, n, echoMessages)
		greeted := dialServer(t, n, server)
		expectEcho(t, greeted, 1)
		oldest := dialTCP(t, server)
		dialTCP(t, server)
		expectEcho(t, dialServer(t, n, server), 1)
		expectDisconnect(t, oldest)
		expectEcho(t, greeted, 1)
	})
}

func TestConnectionBurstWaitsForSlots(t *testing.T) {
	const dialerCount = 40
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxPendingConnections, n.limits.evictionAge = 2, time.Hour
		server, results := startServer(t, n, echoMessages), make(chan error)
		for range dialerCount {
			go func() {
				stream, err := n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
				if err == nil {
					defer stream.Close()
					stream.Send(newMessage(1, 1))
					err = stream.Receive(&api.MerkleProof{})
				}
				results <- err
			}()
		}
		for range dialerCount {
			if err := waitForValue(t, results); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestDialToAnUnresponsiveListenerTimesOut(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.handshakeTimeout = 50 * time.Millisecond
		_, err := n.Dial(t.Context(), listenOnLoopback(t).Addr().String(), ChannelPeer, certificate.GenerateKey())
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Dial returned %v, expected context.DeadlineExceeded", err)
		}
	})
}

func TestInvalidTLSClientsNeverReachTheHandler(t *testing.T) {
	ecdsaKey, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	ecdsaCertificate, _ := x509.CreateCertificate(rand.Reader, template, template, ecdsaKey.Public(), ecdsaKey)
	otherIdentity, _ := createCertificate(certificate.GenerateKey())
	useIdentity := func(identity tls.Certificate) func(*tls.Config) {
		return func(config *tls.Config) {
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &identity, nil }
		}
	}
	cases := map[string]func(*tls.Config){
		"no certificate": useIdentity(tls.Certificate{}),
		"ECDSA key":      useIdentity(tls.Certificate{Certificate: [][]byte{ecdsaCertificate}, PrivateKey: ecdsaKey}),
		"certificate of another key": useIdentity(tls.Certificate{
			Certificate: otherIdentity.Certificate, PrivateKey: certificate.GenerateKey().TLSSigner(),
		}),
		"TLS 1.2":          func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"no protocol":      func(config *tls.Config) { config.NextProtos = nil },
		"unknown protocol": func(config *tls.Config) { config.NextProtos = []string{"quorate/0/Peer"} },
	}
	runOnNetwork(t, func(t *testing.T, n *network) {
		server := startServer(t, n, func(context.Context, Channel, Stream) { t.Error("the handler was called") })
		for name, mutate := range cases {
			config, err := newClientTLSConfig(listALPNs(ChannelPeer), certificate.GenerateKey())
			if err != nil {
				t.Fatal(err)
			}
			config.VerifyConnection = nil
			mutate(config)
			var alert *net.OpError
			if _, err := tls.Client(dialTCP(t, server), config).Read(make([]byte, 1)); !errors.As(err, &alert) {
				t.Errorf("%s: Read returned %v, expected a TLS alert", name, err)
			}
		}
	})
}

func TestStreamsOfOneKeyShareABudget(t *testing.T) {
	const messageSize = 1 << 20
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxKeyBytes = 5 * messageSize / 2
		results := make(chan error)
		// Each handler keeps one message, as if it were still working on it.
		server := startServer(t, n, func(ctx context.Context, _ Channel, stream Stream) {
			results <- errors.Join(stream.Receive(&api.MerkleProof{}), stream.Receive(&api.MerkleProof{}))
			<-ctx.Done()
		})
		sendMessage := func(key *certificate.PrivateKey) error {
			stream, err := n.Dial(t.Context(), server.address, ChannelClient, key)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(stream.Close)
			stream.Send(newMessage(1, 1))
			stream.Send(newMessage(2, messageSize))
			return waitForValue(t, results)
		}
		key := certificate.GenerateKey()
		for index, expected := range []error{nil, nil, fairshare.ErrExhausted} {
			if err := sendMessage(key); !errors.Is(err, expected) {
				t.Errorf("stream %d: got error %v, expected %v", index, err, expected)
			}
		}
		if err := sendMessage(certificate.GenerateKey()); err != nil {
			t.Errorf("another key: %v", err)
		}
	})
}

func TestKeyBudgetCountsOnlyBytesInMemory(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxKeyBytes = 4 << 20
		stream := dialServer(t, n, startServer(t, n, echoMessages))
		expectEcho(t, stream, 1)
		for range 16 {
			expectEcho(t, stream, 1<<20)
		}
		// The echo is queued while the message is still held.
		stream.Send(newMessage(1, 3<<20))
		if err := stream.Receive(&api.MerkleProof{}); err == nil {
			t.Error("the server queued a response beyond the key's budget")
		}
	})
}
