package worker

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

// refusingNetwork counts the requests for a succession at each address.
type refusingNetwork struct {
	transport.Network
	mutex         sync.Mutex
	requestCounts map[string]int
}

func (n *refusingNetwork) Dial(_ context.Context, address string, channel transport.Channel, _ *certificate.PrivateKey) (transport.Stream, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if channel == transport.ChannelSuccession {
		n.requestCounts[address]++
	}
	return nil, syscall.ECONNREFUSED
}

func TestWorkerAsksAManagerWithConcentratorsLessOftenForASuccession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trust, directory, network := newAuthority("main").trust, t.TempDir(), &refusingNetwork{requestCounts: map[string]int{}}
		managers := trust.Current().Set().Managers
		require.NoError(t, SaveConcentratorHints(directory, trust, link.ConcentratorHints{managers[0].Address: {"a:1", "b:1", "c:1"}}))
		ctx, cancel := context.WithTimeout(t.Context(), 40*successionInterval+5*time.Second)
		defer cancel()
		require.NoError(t, lo.Must(NewService(Config{Key: workerKey, Trust: trust, DataDirectory: directory, Driver: memory.New(), Network: network})).Run(ctx))
		require.InDelta(t, 10, network.requestCounts[managers[0].Address], 1)
		require.InDelta(t, 40, network.requestCounts[managers[1].Address], 4)
	})
}
