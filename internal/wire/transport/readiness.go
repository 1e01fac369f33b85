package transport

import (
	"context"
	"crypto/tls"
	"slices"
	"strings"
)

// readySuffix ends an application protocol that a client offers beside the plain one, and that a server selects only
// while it is ready. The server's handshake signature covers the selection and the client's random value, so the client
// has a fresh, authenticated statement one round trip before any message can arrive.
const readySuffix = "+ready"

type readinessKey struct{}

// WithReadiness returns a context with which Network.Serve calls isReady in each TLS handshake of ChannelClient, and
// announces a result of true to the dialer.
func WithReadiness(ctx context.Context, isReady func() bool) context.Context {
	return context.WithValue(ctx, readinessKey{}, isReady)
}

// ReadinessAnnouncer is implemented by a Stream whose handshake can carry the server's readiness.
type ReadinessAnnouncer interface {
	// HasAnnouncedReadiness reports whether the holder of PeerKey said during the handshake that it is ready.
	HasAnnouncedReadiness() bool
}

func (s *stream) HasAnnouncedReadiness() bool {
	return strings.HasSuffix(s.wire.connection.ConnectionState().NegotiatedProtocol, readySuffix)
}

func getReadyALPN() string { return listALPNs(ChannelClient)[0] + readySuffix }

// listOfferedALPNs returns the application protocols that a dialer of channel offers.
func listOfferedALPNs(channel Channel) []string {
	switch channel {
	case ChannelClient:
		return append(listALPNs(channel), getReadyALPN())
	case ChannelSync:
		return append(listALPNs(channel), getSyncLanesALPN())
	case ChannelLevel1Probe:
		return []string{level1ProbeALPN}
	}
	return listALPNs(channel)
}

// enableReadinessAnnouncement makes config announce the readiness that ctx has from WithReadiness, if any.
func enableReadinessAnnouncement(ctx context.Context, config *tls.Config) {
	isReady, found := ctx.Value(readinessKey{}).(func() bool)
	if !found {
		return
	}
	readyALPN, readyConfig, getDefaultConfig := getReadyALPN(), config.Clone(), config.GetConfigForClient
	readyConfig.NextProtos = []string{readyALPN}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if getDefaultConfig != nil {
			selected, err = getDefaultConfig(hello)
		}
		if err == nil && slices.Contains(hello.SupportedProtos, readyALPN) && isReady() {
			selected = readyConfig
		}
		return selected, err
	}
}
