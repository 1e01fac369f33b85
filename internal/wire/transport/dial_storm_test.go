package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func TestDialerTellsADroppedHandshakeFromAServerThatIsDown(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		// Every connection has then waited too long for its slot.
		n.limits.handshakeQueueTimeout = -1
		server := startServer(t, n, echoMessages)
		_, err := n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		require.ErrorIs(t, err, ErrHandshakeDropped)

		server.stop()
		_, err = n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrHandshakeDropped)
	})
}
