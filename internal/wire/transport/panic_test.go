package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/async/panics"
)

func TestEmptyControlFrameWithoutLanesFailsOnlyTheStream(t *testing.T) {
	for _, channel := range allChannels {
		t.Run(string(channel), func(t *testing.T) {
			n, failures := NewNetwork(nil), make(chan error, 1)
			server := startServer(t, n, func(_ context.Context, _ Channel, accepted Stream) {
				_ = accepted.Receive(&api.MerkleProof{})
				failures <- accepted.Receive(&api.MerkleProof{})
			})
			dialed, err := n.Dial(t.Context(), server.address, channel, certificate.GenerateKey())
			require.NoError(t, err)
			defer dialed.Close()
			frames := appendFragment([]byte("\x00\x00\x00\x02\x08\x01"), priorityControl, nil, true)
			_, err = dialed.(*stream).wire.connection.Write(frames)
			require.NoError(t, err)
			require.ErrorContains(t, waitForValue(t, failures), "unexpected control frame")
		})
	}
}

// panickingMessage panics in its decoder, which runs as a coroutine job like that of a worker's requests.
type panickingMessage struct{ api.MerkleProof }

func (*panickingMessage) UnmarshalVT([]byte) error {
	coroutine.RunJob(func() { panic("decoder bug") })
	return nil
}

func TestPanicEndsOnlyItsStreamAndIsCounted(t *testing.T) {
	defer coroutine.StartPool()()
	n, failures, countBefore := NewNetwork(nil), make(chan error, 1), panics.GetCount()
	server := startServer(t, n, func(_ context.Context, _ Channel, accepted Stream) {
		failures <- accepted.Receive(&panickingMessage{})
		panic("handler bug")
	})
	for range 2 {
		dialed := dialServer(t, n, server)
		dialed.Send(&api.MerkleProof{Index: 1})
		require.EqualError(t, waitForValue(t, failures), "internal error: decoder bug")
		require.Error(t, dialed.Receive(&api.MerkleProof{}))
	}
	require.Eventually(t, func() bool { return panics.GetCount() == countBefore+4 }, testTimeout, testTimeout/1000)
}
