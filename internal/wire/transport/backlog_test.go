package transport

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The worker reads nothing until every Send has returned, and the messages exceed the buffers of both sockets.
func TestSendToAWorkerNeverBlocksAndKeepsTheOrderUntilEOF(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.closeTimeout = testTimeout
		const messageCount = 100_000
		buildMessage := func(index int) *api.MerkleProof {
			if index == messageCount-1 {
				return newMessage(index, 4*maxBacklogBytes)
			}
			return newMessage(index, maxDirectWriteBytes/2)
		}
		hasBacklog := make(chan bool, 1)
		server := startServer(t, n, func(_ context.Context, _ Channel, accepted Stream) {
			for index := range messageCount {
				accepted.Send(buildMessage(index))
			}
			hasBacklog <- accepted.(*stream).wire.socket.backlog != nil
		})
		worker, err := n.Dial(t.Context(), server.address, ChannelWorker, certificate.GenerateKey())
		require.NoError(t, err)
		defer worker.Close()
		require.True(t, waitForValue(t, hasBacklog), "a worker's stream must write directly")
		for index := range messageCount {
			expectMessage(t, worker, buildMessage(index))
		}
		require.ErrorIs(t, drainStream(worker), io.EOF)
	})
}

// TLS writes without a flush when it responds to a key update.
func TestBacklogThatIsNeverFlushedClosesTheSocket(t *testing.T) {
	_, accepted := openTCPPair(t)
	target := newSocket(accepted, testTimeout)
	target.enableBacklog()
	record := make([]byte, 1<<10)
	var err error
	for writtenBytes := 0; err == nil && writtenBytes < maxQueuedBytes; writtenBytes += len(record) {
		_, err = target.Write(record)
	}
	if !errors.Is(err, errBacklogFull) || len(target.backlog.pending) > maxBacklogBytes {
		t.Fatalf("error is %v with %d pending bytes, expected %v", err, len(target.backlog.pending), errBacklogFull)
	}
	waitForValue(t, target.closed)
}
