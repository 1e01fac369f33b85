package manager_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// forwardCounter counts the Forward streams that the managers have accepted, those of them that are open, and the heartbeats that
// say that they are forwarded.
type forwardCounter struct{ totalCount, openCount, heartbeatCount atomic.Int32 }

type countingStream struct {
	transport.Stream
	counter *forwardCounter
}

func (s countingStream) Receive(message api.Message) error {
	return s.Stream.Receive(countingDecoder{message, s.counter})
}

type countingDecoder struct {
	api.Message
	counter *forwardCounter
}

func (d countingDecoder) UnmarshalVT(encoded []byte) error {
	if request := (&workerpb.WorkerRequest{}); request.UnmarshalVT(encoded) == nil && request.GetHeartbeat().GetIsForwarded() {
		d.counter.heartbeatCount.Add(1)
	}
	return d.Message.UnmarshalVT(encoded)
}

type countingNetwork struct {
	transport.Network
	transport.ConnectionDialer
	counter *forwardCounter
}

func (n countingNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		if channel == transport.ChannelForward {
			n.counter.totalCount.Add(1)
			n.counter.openCount.Add(1)
			defer n.counter.openCount.Add(-1)
		}
		if channel == transport.ChannelWorker {
			stream = countingStream{stream, n.counter}
		}
		handler(ctx, channel, stream)
	})
}

func TestWorkerReachesAThirdManagerThroughAnotherUntilItsPathReturns(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var counter forwardCounter
		c := start(testcluster.Options{Workers: 1, WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return countingNetwork{network, network.(transport.ConnectionDialer), &counter}
		}})
		var isBlocked atomic.Bool
		isBlocked.Store(true)
		c.Workers[0].WrapDial = func(dial transport.DialFunc) transport.DialFunc {
			return func(ctx context.Context, address string) (net.Conn, error) {
				if isBlocked.Load() && address == c.Trust.Current().Set().Managers[1].Address {
					return nil, errors.New("no route")
				}
				return dial(ctx, address)
			}
		}
		c.Workers[0].Start()
		time.Sleep(15 * time.Second)
		require.Zero(t, counter.totalCount.Load(), "forwarded connections of a worker with a lease")
		require.Zero(t, counter.heartbeatCount.Load(), "forwarded heartbeats on direct streams")

		c.Managers[0].Stop()
		time.Sleep(15 * time.Second)
		// The spec needs several chunks.
		spec := &api.ServiceSpec{Name: "web", Replicas: new(uint32(2)), Task: &api.TaskSpec{Image: "app"}}
		for range 1000 {
			spec.Task.Command = append(spec.Task.Command, rand.Text())
		}
		require.NoError(t, c.Client.DeployService(t.Context(), spec).Err)
		c.WaitForService("web", 2)
		require.EqualValues(t, 1, counter.openCount.Load(), "open forwarded connections")
		require.Positive(t, counter.heartbeatCount.Load(), "forwarded heartbeats")

		totalCount := counter.totalCount.Load()
		isBlocked.Store(false)
		time.Sleep(8 * time.Second)
		require.Zero(t, counter.openCount.Load(), "open forwarded connections after the path has returned")
		require.Equal(t, totalCount, counter.totalCount.Load(), "further forwarded connections")
		heartbeatCount := counter.heartbeatCount.Load()
		time.Sleep(5 * time.Second)
		require.Equal(t, heartbeatCount, counter.heartbeatCount.Load(), "forwarded heartbeats after the path has returned")

		_, err := link.Dial(t.Context(), c.NewNetwork(), transport.ChannelForward, certificate.GenerateKey(), c.Trust, c.Trust.Current().Set().Managers[2])
		require.ErrorContains(t, err, link.UnknownWorkerReason)
	})
}
