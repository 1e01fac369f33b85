package client

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/quorate/quorate/internal/wire/transport"
)

// Option changes a default of Dial.
type Option func(*settingsBuilder)

// settingsBuilder is what an Option changes. It is not settings itself, whose methods Client would promote.
type settingsBuilder struct{ settings }

// SetNetwork is called by link.WithNetwork.
func (s *settingsBuilder) SetNetwork(network transport.Network) { s.network = network }

type settings struct {
	network         transport.Network
	logger          *slog.Logger
	readyTimeout    time.Duration
	commandLifetime time.Duration
	sessionLifetime time.Duration
	waitForCredits  bool
}

func newSettings(options []Option) (settings, error) {
	builder := settingsBuilder{settings{
		logger:          slog.Default(),
		readyTimeout:    DefaultReadyTimeout,
		commandLifetime: DefaultCommandLifetime,
		sessionLifetime: DefaultSessionLifetime,
	}}
	for _, option := range options {
		option(&builder)
	}
	result := builder.settings
	switch {
	case result.readyTimeout <= 0:
		return result, fmt.Errorf("ready timeout is %s, expected a positive duration", result.readyTimeout)
	case result.commandLifetime <= 0:
		return result, fmt.Errorf("command lifetime is %s, expected a positive duration", result.commandLifetime)
	case result.sessionLifetime < time.Second || result.sessionLifetime > maxSessionLifetime:
		return result, fmt.Errorf("session lifetime is %s, expected 1s to %s", result.sessionLifetime, maxSessionLifetime)
	}
	if result.network == nil {
		result.network = transport.NewNetwork(nil)
	}
	return result, nil
}

// WithDialer opens TCP connections with dial, for example through a proxy. TLS runs on top of them.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(s *settingsBuilder) { s.network = transport.NewNetwork(dial) }
}

// WithLogger receives a warning if a reconfiguration cannot be saved, and each disconnection at the debug level.
// The default is slog.Default.
func WithLogger(logger *slog.Logger) Option { return func(s *settingsBuilder) { s.logger = logger } }

// WithReadyTimeout replaces DefaultReadyTimeout.
func WithReadyTimeout(timeout time.Duration) Option {
	return func(s *settingsBuilder) { s.readyTimeout = timeout }
}

// WithCommandLifetime replaces DefaultCommandLifetime. A command that executes later, in cluster time, is rejected
// as expired. Cluster time stands still during an outage, so this is no bound in real time.
func WithCommandLifetime(lifetime time.Duration) Option {
	return func(s *settingsBuilder) { s.commandLifetime = lifetime }
}

// WithSessionLifetime replaces DefaultSessionLifetime.
func WithSessionLifetime(lifetime time.Duration) Option {
	return func(s *settingsBuilder) { s.sessionLifetime = lifetime }
}

// WithWaitForCredits queues commands while the credits are exhausted. By default they are refused at once, which
// keeps latency bounded under overload. Turn it on for bulk submissions that can wait.
func WithWaitForCredits() Option { return func(s *settingsBuilder) { s.waitForCredits = true } }
