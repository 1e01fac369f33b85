package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorate/quorate/certificate"
)

func TestHandshakeAnnouncesReadinessOnlyToClientsOfAReadyServer(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		var isReady atomic.Bool
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		listener, key, channels := listenOnLoopback(t), certificate.GenerateKey(), make(chan Channel, 1)
		group.Go(func() {
			_ = n.Serve(WithReadiness(t.Context(), isReady.Load), listener, func() *certificate.PrivateKey { return key },
				func(ctx context.Context, channel Channel, stream Stream) {
					channels <- channel
					echoMessages(ctx, channel, stream)
				})
		})
		for _, testCase := range []struct {
			channel           Channel
			isReady, expected bool
		}{{ChannelClient, false, false}, {ChannelClient, true, true}, {ChannelWorker, true, false}, {ChannelClient, false, false}} {
			isReady.Store(testCase.isReady)
			stream, err := n.Dial(t.Context(), listener.Addr().String(), testCase.channel, certificate.GenerateKey())
			if err != nil {
				t.Fatal(err)
			}
			expectEcho(t, stream, 100)
			actual, channel := stream.(ReadinessAnnouncer).HasAnnouncedReadiness(), waitForValue(t, channels)
			if stream.Close(); actual != testCase.expected || channel != testCase.channel {
				t.Errorf("%+v: the announcement is %t on channel %s", testCase, actual, channel)
			}
		}
		if dialServer(t, n, startServer(t, n, echoMessages)).(ReadinessAnnouncer).HasAnnouncedReadiness() {
			t.Error("a server without WithReadiness announced readiness")
		}
	})
}
