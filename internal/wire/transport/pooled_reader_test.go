package transport

import (
	"testing"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/coroutine"
)

func TestWorkerStreamCarriesRecordsOfEverySizeAroundThePrefetch(t *testing.T) {
	defer coroutine.StartPool()()
	runOnNetwork(t, func(t *testing.T, n *network) {
		stream, err := n.Dial(t.Context(), startServer(t, n, echoMessages).address, ChannelWorker, certificate.GenerateKey())
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		for size := range 3 * prefetchBytes {
			expectEcho(t, stream, size+1)
		}
		expectEcho(t, stream, 1<<20)
		for index := range 3 * prefetchBytes {
			stream.Send(newMessage(index, index+1))
		}
		for index := range 3 * prefetchBytes {
			expectMessage(t, stream, newMessage(index, index+1))
		}
	})
}
