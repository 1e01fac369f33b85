package link

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A dialer without a path to one manager can have another, the forwarder, carry its connection. TLS and the check of
// the key remain end to end, so a forwarder can only delay or end a connection that the dialer would not have otherwise.

// dialForwarded runs the TLS handshake with the manager at d.index through forwarder. epochDone is closed when the epoch of trust ends.
func (d *dialer) dialForwarded(ctx context.Context, epochDone <-chan struct{}, trust *certificate.Trust, forwarder int) (transport.Stream, error) {
	network, channel, key, managers := d.config.Network, d.config.Channel, d.key, trust.Current().Set().Managers
	target := managers[d.index]
	carrier, err := Dial(ctx, network, transport.ChannelForward, key, trust, managers[forwarder])
	if errors.As(err, new(*RefusalError)) {
		return nil, fmt.Errorf("manager %d forwards no connection: %v", forwarder, err) //nolint:errorlint // The refusal is not the target's.
	}
	if err != nil {
		return nil, err
	}
	carrier.Send(&streampb.ForwardRequest{ManagerIndex: uint32(d.index)})
	local, remote := net.Pipe()
	// The connection outlives ctx.
	connectionCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer cancel()
		_ = Splice(carrier, remote, func(int) error { return nil })
	}()
	go func() {
		// With the target's connection and its own, a faulty forwarder could end the lease of a worker whose path has returned.
		for sleepWithJitter(connectionCtx, directProbeInterval) {
			// After a reconfiguration, the target has another key.
			if probe, err := network.Dial(connectionCtx, target.Address, channel, key); err == nil && (closeProbe(probe, target) || isClosed(epochDone)) {
				carrier.Close()
			}
		}
	}()
	stream, err := transport.NewNetwork(func(context.Context, string) (net.Conn, error) { return local, nil }).Dial(ctx, target.Address, channel, key)
	if err != nil {
		_ = local.Close()
	}
	return stream, err
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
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
