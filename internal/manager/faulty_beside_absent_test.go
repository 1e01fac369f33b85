package manager_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// workerRefusingNetwork closes the streams of all workers.
type workerRefusingNetwork struct{ transport.Network }

func (n workerRefusingNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		if channel == transport.ChannelWorker {
			stream.Close()
			return
		}
		handler(ctx, channel, stream)
	})
}

func TestWorkerWithoutALeaseIsNotReadyBesideAnAbsentAndAFaultyManager(t *testing.T) {
	t.Parallel()
	var violation error
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 1, WrapNetwork: func(index int, network transport.Network) transport.Network {
			return lo.Ternary[transport.Network](index == 2, workerRefusingNetwork{network}, network)
		}})
		c.Managers[3].Stop()
		time.Sleep(time.Minute)
		workers, err := c.Client.ListWorkers(t.Context())
		require.NoError(t, err)
		leaseErr := c.Workers[0].CheckReady()
		violation = lo.Validate(leaseErr == nil || workers[0].Down, "the worker counts as ready, but reports: %v", leaseErr)
	})
	knownissue.ExpectFailure(t, "TASK-228", violation)
}
