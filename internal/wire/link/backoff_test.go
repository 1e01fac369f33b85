package link_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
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

// failingNetwork fails the dials of each address with dialErrors in turn.
type failingNetwork struct {
	linktest.Network
	dialErrors []error
	mutex      sync.Mutex
	dialCounts map[string]int
}

func (n *failingNetwork) Dial(_ context.Context, address string, _ transport.Channel, _ *certificate.PrivateKey) (transport.Stream, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dialCounts[address]++
	return nil, n.dialErrors[n.dialCounts[address]%len(n.dialErrors)]
}

func TestOnlyWorkersOfAnOverloadedServerBackOffBeyondTenSeconds(t *testing.T) {
	dropped, timeout := transport.ErrHandshakeDropped, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	for name, test := range map[string]struct {
		channel                transport.Channel
		dialErrors             []error
		minSeconds, maxSeconds float64
	}{
		"new worker of an overloaded server":              {transport.ChannelWorker, []error{dropped}, 20, 40},
		"worker of a stopped server":                      {transport.ChannelWorker, []error{syscall.ECONNREFUSED}, 0.5, 1},
		"new worker of an unreachable server":             {transport.ChannelWorker, []error{timeout}, 5, 10},
		"new worker of a frozen server":                   {transport.ChannelWorker, []error{fmt.Errorf("%w: %w", dropped, context.DeadlineExceeded)}, 5, 10},
		"new worker of a server with a full link":         {transport.ChannelWorker, []error{timeout, dropped, timeout, timeout}, 20, 40},
		"worker of a server that stops after an overload": {transport.ChannelWorker, append([]error{timeout, dropped, syscall.ECONNREFUSED}, slices.Repeat([]error{timeout}, 1000)...), 5, 10},
		"client of an overloaded server":                  {transport.ChannelClient, []error{dropped}, 0.5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration = 10 * time.Minute
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				network, key := &failingNetwork{dialErrors: test.dialErrors, dialCounts: map[string]int{}}, certificate.GenerateKey()
				link.Maintain(ctx, link.Config{
					Network: network, Channel: test.channel, Trust: linktest.NewEpoch(t).Trust, GetKey: func() *certificate.PrivateKey { return key },
				})
				require.Len(t, network.dialCounts, certificate.ManagerCount)
				for _, dialCount := range network.dialCounts {
					intervalSeconds := duration.Seconds() / float64(dialCount)
					require.Greater(t, intervalSeconds, test.minSeconds)
					require.Less(t, intervalSeconds, test.maxSeconds)
				}
			})
		})
	}
}
