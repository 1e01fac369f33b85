package link

import "github.com/quorate/quorate/internal/wire/transport"

// WithNetwork returns an option that replaces the transport of a client, for tests and the lab:
//
//	client.Dial(ctx, config, link.WithNetwork[client.Option](network))
//
// It is not in package client, whose signatures name no internal type.
func WithNetwork[Option ~func(Settings), Settings interface{ SetNetwork(transport.Network) }](network transport.Network) Option {
	return func(settings Settings) { settings.SetNetwork(network) }
}
