package link_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestRestartedWorkerWithTasksRedialsAFrozenManagerWithinTheHeartbeatTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		network, key := &failingNetwork{dialErrors: []error{transport.ErrHandshakeDropped}, dialCounts: map[string]int{}}, certificate.GenerateKey()
		epoch := linktest.NewEpoch(t)
		link.Maintain(ctx, link.Config{
			Network: network, Channel: transport.ChannelWorker, Trust: epoch.Trust, GetKey: func() *certificate.PrivateKey { return key }, HasTasks: true,
		})
		require.Less(t, duration/time.Duration(network.dialCounts[epoch.GetAddress(0)]), 6*time.Second)
	})
}
