package manager_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Sent in blocks, the secrets would occupy the leader's link for 15 s. A manager that stalls for seconds rightly gets
// whole blocks, so this test does not share the disk with the package's parallel tests.
func TestLargeSecretsDoNotTravelBetweenManagers(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const secretCount, linkBytesPerSecond = 12, 10_000_000 / 8
		var uplinks [certificate.ManagerCount]netem.Uplink
		var peerBytes atomic.Int64
		countBytes := func(message api.Message) bool {
			if peerMessage, isPeerMessage := message.(*peerpb.PeerMessage); isPeerMessage && peerMessage.SyncResponse == nil && message.SizeVT() > api.MaxSecretBytes {
				peerBytes.Add(int64(message.SizeVT()))
			}
			return true
		}
		// The virtual clock stops when the test ends, so the uplinks must have sent their queues by then.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		cluster := start(testcluster.Options{
			WrapDial: func(index int, dial transport.DialFunc) transport.DialFunc { return uplinks[index].WrapDial(dial) },
			ConfigureManager: func(index int, config *manager.Config) {
				uplinks[index].SetRate(linkBytesPerSecond)
				config.Listener = uplinks[index].WrapListener(config.Listener)
				config.Network = hookedNetwork{config.Network, func(stream transport.Stream) transport.Stream {
					return &filteredStream{stream, countBytes}
				}}
			},
		})
		var group sync.WaitGroup
		for index := range secretCount {
			group.Go(func() {
				if err := cluster.Client.PutSecret(t.Context(), fmt.Sprint("secret", index), make([]byte, api.MaxSecretBytes), 0, nil).Err; err != nil {
					t.Errorf("secret %d: %v", index, err)
				}
			})
		}
		group.Wait()
		if limit := int64(secretCount * api.MaxSecretBytes); peerBytes.Load() >= limit {
			t.Errorf("managers sent each other %d bytes in large messages, expected less than one copy of %d", peerBytes.Load(), limit)
		}
	})
}
