package link_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

// failingNetwork fails every dial with dialError.
type failingNetwork struct {
	linktest.Network
	dialError error
	dialCount atomic.Int64
}

func (n *failingNetwork) Dial(context.Context, string, transport.Channel, *certificate.PrivateKey) (transport.Stream, error) {
	n.dialCount.Add(1)
	return nil, n.dialError
}

func TestOnlyWorkersOfAnOverloadedServerBackOffBeyondASecond(t *testing.T) {
	for name, test := range map[string]struct {
		channel                transport.Channel
		dialError              error
		minSeconds, maxSeconds float64
	}{
		"new worker of an overloaded server": {transport.ChannelWorker, transport.ErrHandshakeDropped, 20, 40},
		"worker of a stopped server":         {transport.ChannelWorker, syscall.ECONNREFUSED, 0.5, 1},
		"client of an overloaded server":     {transport.ChannelClient, transport.ErrHandshakeDropped, 0.5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration = 10 * time.Minute
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				network, key := &failingNetwork{dialError: test.dialError}, certificate.GenerateKey()
				link.Maintain(ctx, link.Config{
					Network: network, Channel: test.channel, Trust: linktest.NewEpoch(t).Trust, GetKey: func() *certificate.PrivateKey { return key },
				})
				intervalSeconds := duration.Seconds() * certificate.ManagerCount / float64(network.dialCount.Load())
				require.Greater(t, intervalSeconds, test.minSeconds)
				require.Less(t, intervalSeconds, test.maxSeconds)
			})
		})
	}
}
