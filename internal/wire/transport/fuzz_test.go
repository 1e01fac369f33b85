package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
)

// receiveUntilFailure returns the total size of the messages of source.
func receiveUntilFailure(source Stream) (size int) {
	for message := (&api.MerkleProof{}); source.Receive(message) == nil; message.Reset() {
		size += message.SizeVT()
	}
	return size
}

// listFrameSeeds returns a frame for each combination of a header's high bits and a small size.
func listFrameSeeds() (seeds [][]byte) {
	for level := range priorityControl + 1 {
		for _, size := range []int{0, 1, len(laneToken{})} {
			for _, isLast := range []bool{false, true} {
				seeds = append(seeds, appendFragment(nil, level, make([]byte, size), isLast))
			}
		}
	}
	return append(seeds,
		[]byte("\x00\x00\x00\x02\x08\x01\x00\x00\x00\x00"),
		[]byte("\x60\x00\x00\x01\x08\x00\x00\x00\x02\x08\x01\x40\x00\x00\x01\x01"),
		[]byte("\xa0\x00\x00\x01\x08\x1f\xff\xff\xff"))
}

// FuzzReadFrames sends any bytes over loopback, on an authenticated stream of every channel, in both directions.
func FuzzReadFrames(f *testing.F) {
	for _, seed := range listFrameSeeds() {
		f.Add(seed)
	}
	n, key, acceptedStreams := NewNetwork(nil), certificate.GenerateKey(), make(chan Stream, 1)
	server := startServer(f, n, func(ctx context.Context, _ Channel, accepted Stream) {
		acceptedStreams <- accepted
		<-ctx.Done()
	})
	f.Fuzz(func(t *testing.T, frames []byte) {
		// The first message has a lower size limit than later ones.
		frames = append([]byte("\x00\x00\x00\x02\x08\x01"), frames...)
		panicCount := panics.GetCount()
		for _, channel := range allChannels {
			for _, isSentByServer := range []bool{false, true} {
				sender, err := n.Dial(t.Context(), server.address, channel, key)
				require.NoError(t, err)
				receiver := waitForValue(t, acceptedStreams)
				if isSentByServer {
					sender, receiver = receiver, sender
				}
				go func() {
					// The receiver may close before the write ends.
					_, _ = sender.(*stream).wire.connection.Write(frames)
					sender.Close()
				}()
				size := receiveUntilFailure(receiver)
				require.True(t, 2 <= size && size <= len(frames), "%d bytes gave messages of %d bytes", len(frames), size)
			}
		}
		require.Equal(t, panicCount, panics.GetCount(), "recovered panics")
	})
}
