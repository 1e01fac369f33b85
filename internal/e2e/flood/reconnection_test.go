package flood

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
)

// A goroutine that outlives its stream holds that stream's messages, so a key could multiply its queues by reconnecting.
func TestReconnectionsOfAManagerLeaveNoGoroutines(t *testing.T) {
	const maxMessageBytes, maxExtraGoroutines = 2 << 20, 50
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		faulty, receiver := cluster.Managers[faultyManagerIndex], cluster.Managers[0]
		faulty.Stop()
		keys, err := keystore.Open(faulty.KeyDirectory)
		require.NoError(t, err)
		source := &generator{
			random: rand.New(rand.NewPCG(*seed, 0)), key: keys.GetOldestKeys().Signing, clusterID: cluster.Trust.ClusterID(),
			knownNumbers: map[string][]uint64{"epoch": {1}, "ms": {1}},
		}
		time.Sleep(time.Second)
		maxCount := runtime.NumGoroutine() + maxExtraGoroutines
		for _, channel := range admittedChannels["manager"] {
			for _, field := range listFields(channelSchemas[channel].request) {
				// The content of a field of bytes is decoded later, on behalf of its stream. A nested message is slow to generate.
				streamLimit := 4
				if field.Kind() == protoreflect.BytesKind {
					streamLimit = 300
				}
				for streamCount := 0; streamCount < streamLimit; {
					message := source.generateRequest(field)
					if len(message) > maxMessageBytes {
						continue
					}
					stream, err := link.Dial(t.Context(), cluster.NewNetwork(), channel, source.key, cluster.Trust, receiver.Identity)
					require.NoError(t, err)
					for range 4 {
						stream.Send(&message)
					}
					time.Sleep(time.Millisecond)
					stream.Close()
					streamCount++
				}
				// A connection may linger for the close timeout of the transport.
				time.Sleep(1100 * time.Millisecond)
				require.LessOrEqual(t, runtime.NumGoroutine(), maxCount, "goroutines after streams on %s with %s", channel, field.Name())
			}
		}
	})
}
