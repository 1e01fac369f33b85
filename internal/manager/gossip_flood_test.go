package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestReplacementInheritsNoDebtOfTheReplacedKey(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const faultyIndex, streamCount = 3, 60
		cluster := start(testcluster.Options{})
		faulty, trust := cluster.Managers[faultyIndex], cluster.Client.Trust()
		faulty.Stop()
		keys, err := keystore.Open(faulty.KeyDirectory)
		require.NoError(t, err)
		// Each copy costs over a second of the sender's share.
		costly := &peerpb.PeerMessage{Gossip: api.Encode(&statepb.Gossip{HeldCommands: make([][]byte, api.MaxMessageFields)})}
		for range streamCount {
			for _, receiver := range cluster.Managers[:faultyIndex] {
				stream, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelPeer, keys.GetOldestKeys().Signing, trust, receiver.Identity)
				require.NoError(t, err)
				stream.Send(costly)
				time.Sleep(5 * time.Millisecond)
				stream.Close()
			}
		}

		learner := cluster.AddLearner()
		options := client.ReplaceOptions{OldName: faulty.Identity.Name, Newcomer: learner.Identity}
		require.NoError(t, cluster.Client.ReplaceManager(t.Context(), options))
		learner.WaitUntilReady()
		for _, survivor := range cluster.Managers[:faultyIndex] {
			stoppedAt := time.Now()
			survivor.Stop()
			require.Less(t, time.Since(stoppedAt), 10*time.Second, "the time to stop %s", survivor.Identity.Name)
			cluster.Apply(newDeployOperation(0))
			require.Less(t, time.Since(stoppedAt), 10*time.Second, "the time to commit without %s", survivor.Identity.Name)
			survivor.Start()
			survivor.WaitUntilReady()
		}
	})
}
