package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
)

// writeObserver reports the first write of a connection, which is the ClientHello.
type writeObserver struct {
	net.Conn
	onWrite func()
}

func (c writeObserver) Write(data []byte) (int, error) {
	defer c.onWrite()
	return c.Conn.Write(data)
}

// startWorkerDial returns once a worker's ClientHello is sent. The channel receives the result of the dial.
func startWorkerDial(t *testing.T, server *testServer) <-chan error {
	t.Helper()
	sent, result := make(chan struct{}), make(chan error, 1)
	dialer := NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return writeObserver{connection, sync.OnceFunc(func() { close(sent) })}, err
	})
	go func() {
		stream, err := dialer.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		if err == nil {
			stream.Close()
		}
		result <- err
	}()
	waitForValue(t, sent)
	return result
}

func TestWaitingWorkersDoNotDelayOtherChannelsAfterAStart(t *testing.T) {
	if getOpenFileLimit() == 0 {
		t.Skip("the limit on open files is unknown")
	}
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxPendingConnections, n.limits.evictionAge = 2, time.Hour
		n.limits.workerHandshakeCount, n.limits.startupDuration, n.limits.handshakeQueueTimeout = 0, time.Hour, time.Hour
		server := startServer(t, n, echoMessages)
		var results []<-chan error
		for range 5 {
			results = append(results, startWorkerDial(t, server))
		}
		expectEcho(t, dialServer(t, n, server), 1)
		server.stop()
		for _, result := range results {
			if waitForValue(t, result) == nil {
				t.Error("a worker completed its handshake with workerHandshakeCount 0")
			}
		}
	})
}

func TestWaitingWorkersKeepTheirSlotsAfterTheStartup(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxPendingConnections, n.limits.evictionAge = 1, 0
		n.limits.workerHandshakeCount, n.limits.startupDuration, n.limits.handshakeQueueTimeout = 0, 0, time.Hour
		server := startServer(t, n, echoMessages)
		// A slot that the worker had left would have admitted the next connection without an eviction.
		result := startWorkerDial(t, server)
		expectEcho(t, dialServer(t, n, server), 1)
		if err := waitForValue(t, result); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the worker's dial returned %v, expected its eviction", err)
		}
	})
}

func TestStalledWorkerHandshakeHoldsNoTurn(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.workerHandshakeCount, n.limits.handshakeQueueTimeout = 1, time.Hour
		server := startServer(t, n, echoMessages)
		isStalled, finished := make(chan struct{}), make(chan error, 1)
		ctx, cancel := context.WithCancel(t.Context())
		config := newTLSConfig(listALPNs(ChannelWorker))
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			close(isStalled)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		connection := tls.Client(dialTCP(t, server), config)
		go func() { finished <- connection.Handshake() }()
		waitForValue(t, isStalled)
		if err := waitForValue(t, startWorkerDial(t, server)); err != nil {
			t.Errorf("the second worker's dial failed: %v", err)
		}
		cancel()
		_ = waitForValue(t, finished)
	})
}
