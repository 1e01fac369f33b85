package transport

import (
	"context"
	"strconv"
	"strings"
)

// concentratorALPNPrefix starts the application protocol of a worker's connection to a concentrator. The index of the
// concentrator's manager follows. A faulty manager therefore cannot name another manager, or one of that manager's
// concentrators, as its own: the handshake fails before it has cost anything, and replaces no stream of the worker.
const concentratorALPNPrefix = alpnPrefix + string(ChannelWorker) + "+manager"

type concentratorKey struct{}

// WithConcentrator returns a context with which Network.Dial reaches only a concentrator of manager index, on
// ChannelWorker, and with which Network.Serve accepts only such dials.
func WithConcentrator(ctx context.Context, index int) context.Context {
	return context.WithValue(ctx, concentratorKey{}, concentratorALPNPrefix+strconv.Itoa(index))
}

func findConcentratorALPN(ctx context.Context) (protocol string, found bool) {
	protocol, found = ctx.Value(concentratorKey{}).(string)
	return protocol, found
}

func isConcentratorALPN(protocol string) bool {
	return strings.HasPrefix(protocol, concentratorALPNPrefix)
}
