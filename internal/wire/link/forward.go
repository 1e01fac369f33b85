package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A dialer without a path to one manager can have another, the forwarder, carry its connection. TLS and the check of
// the key remain end to end, so a forwarder can only delay or end a connection that the dialer would not have otherwise.

// dialDirectlyOrForwarded opens a connection to the manager at d.index.
func (d *dialer) dialDirectlyOrForwarded(ctx context.Context, sent greeting) (transport.Stream, error) {
	if d.unreachableSince.IsZero() {
		d.unreachableSince = time.Now()
	}
	stream, err := dialManager(ctx, d.config.Network, d.config.Channel, d.key, sent, sent.trust.Current().Set().Managers[d.index])
	if hasReachedManager(err) {
		d.unreachableSince = time.Time{}
		return stream, err
	}
	if d.config.ListForwarders == nil || time.Since(d.unreachableSince) < forwardDelay {
		return nil, err
	}
	forwarders := d.config.ListForwarders(d.index)
	if len(forwarders) == 0 {
		return nil, err
	}
	// The forwarders take turns, since one may be faulty or lack a path too.
	d.unreachableSince, d.forwardCount = time.Now(), d.forwardCount+1
	if stream, forwardErr := d.dialForwarded(ctx, sent, forwarders[d.forwardCount%len(forwarders)]); hasReachedManager(forwardErr) {
		return stream, forwardErr
	}
	return nil, err
}

func hasReachedManager(dialErr error) bool {
	return dialErr == nil || errors.Is(dialErr, errReferred) || errors.As(dialErr, new(*RefusalError)) || errors.As(dialErr, new(*ReconfigurationError))
}

func (d *dialer) dialForwarded(ctx context.Context, sent greeting, forwarder int) (transport.Stream, error) {
	network, channel, key, managers := d.config.Network, d.config.Channel, d.key, sent.trust.Current().Set().Managers
	target := managers[d.index]
	// A forwarder that stalls must not delay the next direct dial for long.
	dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	carrier, err := Dial(dialCtx, network, transport.ChannelForward, key, sent.trust, managers[forwarder])
	if errors.As(err, new(*RefusalError)) {
		return nil, fmt.Errorf("manager %d forwards no connection: %v", forwarder, err) //nolint:errorlint // The refusal is not the target's.
	}
	if err != nil {
		return nil, err
	}
	carrier.Send(&streampb.ForwardRequest{ManagerIndex: uint32(d.index)})
	local, remote := net.Pipe()
	// The connection can outlive the epoch of ctx.
	connectionCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer cancel()
		_ = Splice(carrier, remote, func(int) error { return nil })
	}()
	go func() {
		// With the target's connection and its own, a faulty forwarder could end the lease of a worker whose path has returned.
		for sleepWithJitter(connectionCtx, directProbeInterval) {
			if probe, err := network.Dial(connectionCtx, target.Address, channel, key); err == nil {
				peerKey := probe.PeerKey()
				// After a reconfiguration, the target has another key.
				if probe.Close(); bytes.Equal(peerKey[:], target.SigningKey) || ctx.Err() != nil {
					carrier.Close()
				}
			}
		}
	}()
	forwarded := transport.NewNetwork(func(context.Context, string) (net.Conn, error) { return local, nil })
	stream, err := dialManager(dialCtx, forwarded, channel, key, sent, target)
	if err != nil {
		_ = local.Close()
	}
	return stream, err
}

// ReceiveForwardRequest returns the address to which the dialer of a greeted Forward stream asks to be connected.
func ReceiveForwardRequest(ctx context.Context, stream transport.Stream, managers *certificate.Managers) (address string, _ error) {
	request := &streampb.ForwardRequest{}
	if err := receiveGreeting(ctx, stream, request); err != nil {
		return "", err
	}
	if request.ManagerIndex >= certificate.ManagerCount {
		return "", fmt.Errorf("manager_index is %d, expected less than %d", request.ManagerIndex, certificate.ManagerCount)
	}
	return managers.Set().Managers[request.ManagerIndex].Address, nil
}
