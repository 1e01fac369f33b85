package manager_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestReboundConnectionsCarryLeasesAndReceiptsOfTheNewEpoch(t *testing.T) {
	t.Parallel()
	// A dialer reconnects if a manager's EpochEnd is 250 ms late, so the result must not depend on the machine's load.
	runVirtualSubtest(t, "replacement", checkReboundConnections)
}

func checkReboundConnections(t *testing.T, start testcluster.StartFunc) {
	var leaseCount, receiptCount atomic.Int64
	cluster := start(testcluster.Options{Workers: 2, WrapNetwork: func(_ int, network transport.Network) transport.Network {
		return hookedNetwork{network, func(stream transport.Stream) transport.Stream {
			var isRebound atomic.Bool
			return &filteredStream{stream, func(message api.Message) bool {
				switch message := message.(type) {
				case *streampb.Welcome:
					isRebound.Store(message.KeyBinding != nil)
				case *workerpb.WorkerResponse:
					if isRebound.Load() && message.Heartbeat.GetEpoch() == 2 {
						leaseCount.Add(1)
					}
				case *api.ClientResponse:
					if isRebound.Load() && message.Receipts != nil {
						receiptCount.Add(1)
					}
				}
				return true
			}}
		}}
	}})
	cluster.Apply(newDeployOperation(2))
	cluster.WaitForService("web", 2)
	// link.Dial greets as the first release does.
	oldClient, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, cluster.AdminConfig.Key, cluster.Trust, cluster.Managers[0].Identity)
	require.NoError(t, err)
	defer oldClient.Close()

	ctx, cancel := context.WithCancel(t.Context())
	var replacement sync.WaitGroup
	defer replacement.Wait()
	defer cancel()
	options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity}
	replacement.Go(func() {
		if err := cluster.Client.ReplaceManager(ctx, options); err != nil && ctx.Err() == nil {
			t.Error(err)
			oldClient.Close()
		}
	})
	for response := (&api.ClientResponse{}); oldClient.Receive(response) == nil; response.Reset() {
		if response.Readiness == nil {
			t.Fatalf("a client without supports_rebinding received %v, expected the end of its connection", response)
		}
	}
	require.NoError(t, cluster.Client.ScaleService(ctx, "web", 4).Err)
	cluster.WaitForService("web", 4)
	cluster.WaitUntil(func(context.Context) error {
		if leaseCount.Load() == 0 || receiptCount.Load() == 0 {
			return fmt.Errorf("rebound connections carried %d leases and %d receipts", leaseCount.Load(), receiptCount.Load())
		}
		return nil
	})
}
