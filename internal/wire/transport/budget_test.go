package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
)

// The heap grows to twice its live size, so maxAdmittedBytes take half of the 2 GiB that docs/deployment.md recommends for a manager.
// Each stream charges its upload to the server's quota as Receive does, but allocates nothing.
func TestConcurrentUploadsAreThrottledWithinTheMemoryOfAManager(t *testing.T) {
	const keyCount, uploadsPerKey, uploadBytes, maxAdmittedBytes = 4, 40, 6 << 20, 512 << 20
	admittedBytes := 0
	runOnNetwork(t, func(t *testing.T, n *network) {
		results := make(chan error)
		server := startServer(t, n, func(ctx context.Context, _ Channel, accepted Stream) {
			err := accepted.Receive(&api.MerkleProof{})
			if err == nil {
				err = accepted.(*stream).wire.budget.reserveBytes(uploadBytes)
			}
			results <- err
			<-ctx.Done()
		})
		admittedBytes = 0
		for range keyCount {
			key := certificate.GenerateKey()
			for range uploadsPerKey {
				dialed, err := n.Dial(t.Context(), server.address, ChannelClient, key)
				require.NoError(t, err)
				t.Cleanup(dialed.Close)
				dialed.Send(newMessage(1, 1))
				if err := waitForValue(t, results); err == nil {
					admittedBytes += uploadBytes
				} else {
					require.ErrorIs(t, err, fairshare.ErrExhausted)
				}
			}
		}
	})
	require.LessOrEqual(t, admittedBytes, maxAdmittedBytes)
}
