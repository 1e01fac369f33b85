package transport

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// largeMessageBytes exceeds what the buffers of a loopback connection hold.
const largeMessageBytes = 12 << 20

func receiveEpochs(t *testing.T, stream Stream, count int) (epochs []uint64) {
	t.Helper()
	for range count {
		message := &peerpb.PeerMessage{}
		require.NoError(t, stream.Receive(message))
		epochs = append(epochs, message.Epoch)
	}
	return epochs
}

func sendAllPriorities(stream Stream) {
	stream.Send(&peerpb.PeerMessage{Epoch: 1, Gossip: make([]byte, largeMessageBytes)})
	stream.Send(&peerpb.PeerMessage{Epoch: 2, Block: &peerpb.Block{Payload: make([]byte, largeMessageBytes)}})
	stream.Send(&peerpb.PeerMessage{Epoch: 3, Block: &peerpb.Block{}})
	stream.Send(&peerpb.PeerMessage{Epoch: 4, Vote: &peerpb.Vote{}})
}

func TestVotesOvertakeBlocksAndBlocksOvertakeBulkData(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, accepted := openPair(t, n)
		sendAllPriorities(dialed)
		if actual, expected := receiveEpochs(t, accepted, 4), []uint64{4, 2, 3, 1}; !slices.Equal(actual, expected) {
			t.Errorf("messages arrived in order %v, expected %v", actual, expected)
		}
	})
}

func TestQueuedBulkMessageOfAPeerIsNotQueuedAgain(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, accepted := openPair(t, n)
		dialed.Send(&peerpb.PeerMessage{Epoch: 1, Gossip: make([]byte, largeMessageBytes)})
		for _, epoch := range []uint64{2, 3, 2, 3, 4} {
			dialed.Send(&peerpb.PeerMessage{Epoch: epoch, FetchedBlocks: []*peerpb.Block{{Payload: make([]byte, maxUnfragmentedBytes)}}})
		}
		require.Equal(t, []uint64{1, 2, 3, 4}, receiveEpochs(t, accepted, 4))
	})
}

func TestSmallMessagesOfClientsAndWorkersOvertakeBulkData(t *testing.T) {
	data := make([]byte, largeMessageBytes)
	for name, test := range map[string]struct{ bulk, small, received api.Message }{
		"receipt after a listing":   {&api.ClientResponse{Read: &api.ReadReply{Result: data}}, &api.ClientResponse{Receipts: &api.ReceiptBatch{}}, &api.ClientResponse{}},
		"vote after fetched blocks": {&peerpb.PeerMessage{FetchedBlocks: []*peerpb.Block{{Payload: data}}}, &peerpb.PeerMessage{Vote: &peerpb.Vote{}}, &peerpb.PeerMessage{}},
		"read after a backup":       {&api.ClientResponse{Backup: &api.BackupReply{Chunk: data}}, &api.ClientResponse{Read: &api.ReadReply{}}, &api.ClientResponse{}},
		"read after a command":      {&api.ClientRequest{Commands: []*api.SignedCommand{{Command: data}}}, &api.ClientRequest{Read: &api.ReadRequest{}}, &api.ClientRequest{}},
		"lease after a secret":      {&workerpb.WorkerResponse{Secret: &workerpb.SecretReply{Share: data}}, &workerpb.WorkerResponse{Heartbeat: &workerpb.HeartbeatReply{}}, &workerpb.WorkerResponse{}},
		"heartbeat after task log":  {&workerpb.WorkerRequest{Relay: &api.RelayMessage{Body: data}}, &workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{}}, &workerpb.WorkerRequest{}},
	} {
		runOnNetwork(t, func(t *testing.T, n *network) {
			dialed, accepted := openPair(t, n)
			dialed.Send(test.bulk)
			dialed.Send(test.small)
			require.NoError(t, accepted.Receive(test.received))
			if actual, expected := test.received.SizeVT(), test.small.SizeVT(); actual != expected {
				t.Errorf("%s: the first message has %d bytes, expected %d", name, actual, expected)
			}
		})
	}
}

func TestInterleavedMessagesArriveIntactAndInOrderWithinAPriority(t *testing.T) {
	dialed, accepted := openPair(t, NewNetwork(nil).(*network))
	rapid.Check(t, func(t *rapid.T) {
		var expected [priorityCount][]*peerpb.PeerMessage
		sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, maxUnfragmentedBytes - 8, maxUnfragmentedBytes, maxFragmentBytes + 1}), 1, 12).Draw(t, "sizes")
		for index, size := range sizes {
			data := bytes.Repeat([]byte{byte(index)}, size)
			level := rapid.IntRange(0, int(priorityCount)-1).Draw(t, "priority")
			message := []*peerpb.PeerMessage{
				{Vote: &peerpb.Vote{Signature: data}}, {Block: &peerpb.Block{Payload: data}}, {SyncResponse: &peerpb.SyncResponse{Chunk: data}},
			}[level]
			expected[level] = append(expected[level], message)
			dialed.Send(message)
		}
		for range sizes {
			message := &peerpb.PeerMessage{}
			if err := accepted.Receive(message); err != nil {
				t.Fatal(err)
			}
			level := getPriority(message, message.SizeVT())
			if !message.EqualVT(expected[level][0]) {
				t.Fatalf("priority %d: received %d bytes, expected another message of %d", level, message.SizeVT(), expected[level][0].SizeVT())
			}
			expected[level] = expected[level][1:]
		}
	})
}

func TestIncompleteMessagesCountTowardTheKeyBudget(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		n.limits.maxKeyBytes = 3 << 20
		results, budgets := make(chan error, 1), make(chan *streamBudget, 1)
		server := startServer(t, n, func(_ context.Context, _ Channel, accepted Stream) {
			budgets <- accepted.(*stream).wire.budget
			results <- drainStream(accepted)
		})
		dialed, err := n.Dial(t.Context(), server.address, ChannelClient, certificate.GenerateKey())
		require.NoError(t, err)
		defer dialed.Close()
		frames := appendFragment(make([]byte, frameHeaderSize), priorityBlock, make([]byte, 2<<20), false)
		_ = dialed.(*stream).wire.writeFrames(&buffer{appendFragment(frames, priorityBulk, make([]byte, 2<<20), false)})
		if err := waitForValue(t, results); !errors.Is(err, fairshare.ErrExhausted) {
			t.Errorf("Receive returned %v, expected fairshare.ErrExhausted", err)
		}
		server.stop()
		if usedBytes := (<-budgets).usedBytes; usedBytes != 0 {
			t.Errorf("the closed stream holds %d bytes of the budget, expected 0", usedBytes)
		}
	})
}

// The model is one bottleneck with an unbounded queue, and a sender that always has fragments.
func TestWindowFillsTheLinkWithoutFillingItsQueue(t *testing.T) {
	const step, stepCount, segmentBytes = time.Millisecond, 20_000, 1448
	for _, bytesPerStep := range []int{1_250, 10_000, 125_000} {
		for _, baseRoundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond} {
			type segment struct{ sentAt, acknowledgedAt time.Duration }
			var window fragmentWindow
			var inFlight []segment
			var idleAt, longestQueue time.Duration
			path := pathStatistics{roundTrip: baseRoundTrip, minRoundTrip: baseRoundTrip, segmentBytes: segmentBytes}
			for now := time.Duration(0); now < stepCount*step; now += step {
				for ; len(inFlight) > 0 && inFlight[0].acknowledgedAt <= now; inFlight = inFlight[1:] {
					path.outstandingBytes -= segmentBytes
					path.acknowledgedBytes += segmentBytes
					path.roundTrip += (inFlight[0].acknowledgedAt - inFlight[0].sentAt - path.roundTrip) / 8
				}
				for window.computeAllowance(path, time.Unix(0, 0).Add(now)) > 0 {
					idleAt = max(idleAt, now) + step*segmentBytes/time.Duration(bytesPerStep)
					path.outstandingBytes += segmentBytes
					inFlight = append(inFlight, segment{now, idleAt + baseRoundTrip})
				}
				if now > 2*time.Second {
					longestQueue = max(longestQueue, idleAt-now)
				}
			}
			if utilization := float64(path.acknowledgedBytes) / float64(bytesPerStep*stepCount); utilization < 0.9 || longestQueue > 2*targetQueueDelay {
				t.Errorf("%d bytes/ms, round trip %v: utilization %.2f and queue delay %v, expected at least 0.9 and at most %v",
					bytesPerStep, baseRoundTrip, utilization, longestQueue, 2*targetQueueDelay)
			}
		}
	}
}
