package link_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A frozen manager's kernel accepts each connection, and its handshake times out.
func TestNewWorkerRedialsAFrozenManagerPromptly(t *testing.T) {
	const duration, maxInterval = 10 * time.Minute, 10 * time.Second
	network, key := &failingNetwork{dialErrors: []error{transport.ErrHandshakeDropped}, dialCounts: map[string]int{}}, certificate.GenerateKey()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		link.Maintain(ctx, link.Config{
			Network: network, Channel: transport.ChannelWorker, Trust: linktest.NewEpoch(t).Trust, GetKey: func() *certificate.PrivateKey { return key },
		})
	})
	interval := duration / time.Duration(lo.Max(lo.Values(network.dialCounts)))
	knownissue.ExpectFailure(t, "HALT-128", lo.Validate(interval <= maxInterval, "the worker dials every %v, expected at most %v", interval, maxInterval))
}
