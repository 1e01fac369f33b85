package transport

import (
	"context"
	"testing"

	"github.com/quorate/quorate/api"
)

// FuzzReadFrames sends any bytes on an authenticated stream over loopback.
func FuzzReadFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x08\x01\x00\x00\x00\x00"))
	f.Add([]byte("\x60\x00\x00\x01\x08\x00\x00\x00\x02\x08\x01\x40\x00\x00\x01\x01"))
	f.Add([]byte("\xa0\x00\x00\x01\x08\x1f\xff\xff\xff"))
	n, receivedSizes := NewNetwork(nil), make(chan int, 1)
	server := startServer(f, n, func(_ context.Context, _ Channel, accepted Stream) {
		size := 0
		for message := (&api.MerkleProof{}); accepted.Receive(message) == nil; message.Reset() {
			size += message.SizeVT()
		}
		receivedSizes <- size
	})
	f.Fuzz(func(t *testing.T, frames []byte) {
		dialed := dialServer(t, n, server)
		// The first message has a lower size limit than later ones. The server may close before the write ends.
		frames = append([]byte("\x00\x00\x00\x02\x08\x01"), frames...)
		_, _ = dialed.(*stream).wire.connection.Write(frames)
		dialed.Close()
		if size := waitForValue(t, receivedSizes); size < 2 || size > len(frames) {
			t.Fatalf("%d bytes of frames gave messages of %d bytes", len(frames), size)
		}
	})
}
