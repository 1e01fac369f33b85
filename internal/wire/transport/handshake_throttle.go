package transport

import (
	"context"
	"crypto/tls"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
)

// handshakeThrottle keeps the handshakes of a reconnecting fleet from delaying peers, clients and the rest of the process.
//
// A handshake costs about 1 ms of CPU time, and its ClientHello names the channel before any of that is spent. Those of
// workers then take turns on a few processors, and all others on a few more. No key is known yet, so the turns are divided
// among source addresses. After a start, when all workers arrive at once, they also leave their admission slots, so that
// a peer's connection does not wait behind them.
type handshakeThrottle struct {
	limits *limits
	// A turn lasts from the ClientHello until the next read, so it never waits for the peer.
	workerTurns, otherTurns *fairshare.Semaphore[netip.Addr]
	startupEndsAt           time.Time
	// maxOpenCount is the number of connections from which waiting ones keep their slots, and openCount the current one.
	maxOpenCount int64
	openCount    atomic.Int64
}

func newHandshakeThrottle(limits *limits, monitor *fairshare.Monitor) *handshakeThrottle {
	return &handshakeThrottle{
		limits:        limits,
		workerTurns:   fairshare.NewSemaphore[netip.Addr](monitor.NewResource("worker_handshakes"), limits.workerHandshakeCount),
		otherTurns:    fairshare.NewSemaphore[netip.Addr](monitor.NewResource("handshakes"), limits.otherHandshakeCount),
		startupEndsAt: time.Now().Add(limits.startupDuration),
		maxOpenCount:  min(getOpenFileLimit()-reservedFileCount, maxStartupConnections),
	}
}

// countHandshakeTurns leaves processors for the rest of each handshake, the garbage collector and consensus.
func countHandshakeTurns() int { return max(2, runtime.GOMAXPROCS(0)*3/8) }

// pendingKey is the key of the *pendingConnection in the context of a server's handshake.
type pendingKey struct{}

// runHandshake is the function runHandshake for a server whose tls.Config calls waitForTurn.
func (t *handshakeThrottle) runHandshake(connection *tls.Conn, pending *pendingConnection) (certificate.PublicKey, error) {
	defer pending.socket.runReadHook()
	return runHandshake(context.WithValue(context.Background(), pendingKey{}, pending), connection)
}

func isWorkerALPN(protocol string) bool {
	return protocol == alpnPrefix+string(ChannelWorker) || protocol == alpnPrefix+string(ChannelForward) || isConcentratorALPN(protocol)
}

// waitForTurn blocks until the handshake of hello may use a processor.
func (t *handshakeThrottle) waitForTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	pending, turns := hello.Context().Value(pendingKey{}).(*pendingConnection), t.otherTurns
	if slices.ContainsFunc(hello.SupportedProtos, isWorkerALPN) {
		turns = t.workerTurns
		if time.Now().Before(t.startupEndsAt) && t.openCount.Load() < t.maxOpenCount {
			pending.leaveSlot()
		}
	}
	ctx, cancel := context.WithDeadline(pending.ctx, pending.arrivedAt.Add(t.limits.handshakeQueueTimeout))
	defer cancel()
	endTurn, err := turns.Acquire(ctx, pending.source)
	pending.socket.readHook = endTurn
	return nil, err
}
