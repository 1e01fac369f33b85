package manager_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// partitionedNetwork holds back the messages of other managers while isPartitioned is set.
type partitionedNetwork struct {
	transport.Network
	isPartitioned *atomic.Bool
}

func (n partitionedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return &hangingStream{stream, n.isPartitioned}, nil
}

func TestReadsAreRefusedWhileTheManagersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var isPartitioned atomic.Bool
		cluster := start(testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return partitionedNetwork{network, &isPartitioned}
		}})
		defer isPartitioned.Store(false)
		reader := cluster.Dial(cluster.AdminConfig)
		time.Sleep(1100 * time.Millisecond)
		isPartitioned.Store(true)
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := reader.GetCluster(ctx)
		require.ErrorIs(t, err, client.ErrRefused)
		isPartitioned.Store(false)
		waitForClusterTime(cluster, time.Now())
	})
}

func TestAbandonedReadsFreeTheirSlots(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var refusalCount atomic.Int32
		cluster := start(testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if strings.Contains(response.Error, "requests are in progress") {
					refusalCount.Add(1)
				}
			})
		}})
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			var watches sync.WaitGroup
			for range 10 {
				// Each manager waits for this height.
				watches.Go(func() { <-cluster.Client.Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}, 1<<40) })
			}
			watches.Wait()
			cancel()
		}
		_, err := cluster.Client.GetCluster(t.Context())
		require.NoError(t, err)
		require.Zero(t, refusalCount.Load())
	})
}
