package manager

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// forwarder bounds the connections that this manager carries between workers and the other managers.
type forwarder struct {
	connections     *fairshare.Quota[certificate.PublicKey]
	keyDials, bytes *fairshare.Rate[certificate.PublicKey]
	allDials        *rate.Limiter
	// onBacklog is called when allDials refuses the worker with key.
	onBacklog func(key certificate.PublicKey, now time.Time)
}

func newForwarder(monitor *fairshare.Monitor, onBacklog func(certificate.PublicKey, time.Time)) *forwarder {
	type key = certificate.PublicKey
	return &forwarder{
		connections: fairshare.NewQuota[key](monitor.NewResource("forwarded_connections"), forwardedConnectionLimits),
		keyDials:    fairshare.NewRate[key](fairshare.Resource{}, forwardedDialLimits),
		bytes:       fairshare.NewRate[key](monitor.NewResource("forwarded_bytes"), forwardedByteLimits),
		allDials:    rate.NewLimiter(maxForwardedDialsPerSecond, maxForwardedDialsPerSecond),
		onBacklog:   onBacklog,
	}
}

// admitWorker takes one of the connections of key, unless it fails.
func (f *forwarder) admitWorker(key certificate.PublicKey) error {
	now := time.Now()
	if f.keyDials.GetDelay(key, now) > 0 {
		return errors.New("the worker's rate of forwarded connections is exceeded")
	}
	if !f.allDials.Allow() {
		f.onBacklog(key, now)
		return errors.New("the rate of forwarded connections is exceeded")
	}
	f.keyDials.Charge(key, 1, now)
	return f.connections.Acquire(key, 1)
}

// serveForward connects a worker to a manager that it cannot reach. The worker's TLS ends at that manager.
func (m *Manager) serveForward(ctx context.Context, stream transport.Stream) error {
	key, trust := stream.PeerKey(), m.replica.GetStatus().Trust
	dialer, canDial := m.config.Network.(transport.ConnectionDialer)
	if err := link.Accept(stream, trust, func() error {
		committed := m.states.GetLatest()
		if committed == nil || !canDial {
			return errors.New("this manager cannot forward connections")
		}
		if _, found := committed.State.Fleet().FindWorkerByKey(key); !found {
			return fmt.Errorf("key %s %s", key, link.UnknownWorkerReason)
		}
		return m.forwarder.admitWorker(key)
	}); err != nil {
		return err
	}
	defer m.forwarder.connections.Release(key, 1)
	address, err := link.ReceiveForwardRequest(ctx, stream, trust.Current())
	if err != nil {
		return err
	}
	dialCtx, cancel := context.WithTimeout(ctx, forwardedDialTimeout)
	defer cancel()
	connection, err := dialer.DialConnection(dialCtx, address)
	if err != nil {
		return err
	}
	return link.Splice(stream, connection, func(size int) error {
		return m.forwarder.bytes.ChargeAndWait(ctx, key, float64(max(size, minForwardedChunkCost)))
	})
}
