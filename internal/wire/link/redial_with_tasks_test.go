package link_test

import (
	"context"
	"net"
	"os"
	"slices"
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

func TestWorkerWithTasksRedialsAnUnreachableServerWithinASecond(t *testing.T) {
	const duration = 10 * time.Minute
	timeout := &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	for name, dialErrors := range map[string][]error{
		"stopped server":                      {syscall.ECONNREFUSED},
		"unreachable server":                  {timeout},
		"server that stops after an overload": append([]error{timeout, transport.ErrHandshakeDropped, syscall.ECONNREFUSED}, slices.Repeat([]error{timeout}, 1000)...),
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			network, key := &failingNetwork{dialErrors: dialErrors, dialCounts: map[string]int{}}, certificate.GenerateKey()
			link.Maintain(ctx, link.Config{
				Network: network, Channel: transport.ChannelWorker, HasTasks: true, Trust: linktest.NewEpoch(t).Trust, GetKey: func() *certificate.PrivateKey { return key },
			})
			require.Len(t, network.dialCounts, certificate.ManagerCount)
			for _, dialCount := range network.dialCounts {
				require.InDelta(t, 0.75, duration.Seconds()/float64(dialCount), 0.25, name)
			}
		})
	}
}
