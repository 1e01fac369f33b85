package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
)

// handshakeThrottle keeps the handshakes of a reconnecting fleet from delaying peers, clients and the rest of the process.
//
// A handshake costs about 1 ms of CPU time, and its ClientHello names the channel before any of that is spent. Those of
// workers then take turns on a few processors. After a start, when all workers arrive at once, they also leave their
// admission slots, so that a peer's connection does not wait behind them in the listener's queue.
type handshakeThrottle struct {
	limits      *limits
	workerALPNs []string
	// turns is a semaphore. A turn lasts from the ClientHello until the next read, so it never waits for the peer.
	turns         chan struct{}
	startupEndsAt time.Time
	// maxOpenCount is the number of connections from which waiting ones keep their slots, and openCount the current one.
	maxOpenCount int64
	openCount    atomic.Int64
}

var errHandshakeQueueTimeout = errors.New("the handshake has waited too long for its turn")

func newHandshakeThrottle(limits *limits, workerALPNs []string) *handshakeThrottle {
	return &handshakeThrottle{
		limits: limits, workerALPNs: workerALPNs, turns: make(chan struct{}, limits.workerHandshakeCount),
		startupEndsAt: time.Now().Add(limits.startupDuration),
		maxOpenCount:  min(getOpenFileLimit()-reservedFileCount, maxStartupConnections),
	}
}

// countWorkerHandshakeTurns leaves processors for the rest of each handshake, the garbage collector and consensus.
func countWorkerHandshakeTurns() int { return max(2, runtime.GOMAXPROCS(0)*3/8) }

// pendingKey is the key of the *pendingConnection in the context of a server's handshake.
type pendingKey struct{}

// runHandshake is the function runHandshake for a server whose tls.Config calls waitForTurn.
func (t *handshakeThrottle) runHandshake(connection *tls.Conn, pending *pendingConnection) (certificate.PublicKey, error) {
	defer pending.socket.runReadHook()
	return runHandshake(context.WithValue(context.Background(), pendingKey{}, pending), connection)
}

// waitForTurn is a tls.Config.GetConfigForClient.
func (t *handshakeThrottle) waitForTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.ContainsFunc(hello.SupportedProtos, func(protocol string) bool { return slices.Contains(t.workerALPNs, protocol) }) {
		return nil, nil
	}
	pending := hello.Context().Value(pendingKey{}).(*pendingConnection)
	if time.Now().Before(t.startupEndsAt) && t.openCount.Load() < t.maxOpenCount {
		pending.leaveSlot()
	}
	timeout := time.NewTimer(t.limits.handshakeQueueTimeout)
	defer timeout.Stop()
	select {
	case t.turns <- struct{}{}:
		pending.socket.readHook = func() { <-t.turns }
		return nil, nil
	case <-timeout.C:
		return nil, errHandshakeQueueTimeout
	case <-pending.socket.closed:
		return nil, ErrClosed
	}
}
