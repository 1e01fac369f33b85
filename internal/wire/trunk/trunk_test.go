package trunk

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// linkBytesPerSecond is the bandwidth of each direction of a slowConnection.
const linkBytesPerSecond = 10 << 20

type slowConnection struct {
	transport.Stream
	incoming, outgoing chan []byte
	ctx                context.Context
	cancel             context.CancelFunc
}

func (c *slowConnection) Send(message api.Message) { c.outgoing <- api.Encode(message) }

func (c *slowConnection) Close() { c.cancel() }

func (c *slowConnection) Receive(message api.Message) error {
	select {
	case encoded := <-c.incoming:
		time.Sleep(time.Duration(len(encoded)) * time.Second / linkBytesPerSecond)
		return message.UnmarshalVT(encoded)
	case <-c.ctx.Done():
		return transport.ErrClosed
	}
}

// endpoint is one end of a stream, which records its input.
type endpoint struct {
	*Stream
	messages chan transport.Encoded
	ended    chan error
}

func newEndpoint(stream *Stream) *endpoint {
	return &endpoint{Stream: stream, messages: make(chan transport.Encoded, 1024), ended: make(chan error, 1)}
}

func (e *endpoint) HandleMessage(message transport.Encoded) {
	message.Data = bytes.Clone(message.Data)
	e.messages <- message
}

func (e *endpoint) HandleEnd(cause error) { e.ended <- cause }

type fixture struct {
	t            *testing.T
	concentrator *Trunk
	accepted     chan *endpoint
	disconnect   context.CancelFunc
}

// runTest connects two trunks on the virtual clock. After test, they must have released all of their quota.
func runTest(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes = 200 << 20
		ctx, cancel := context.WithCancel(t.Context())
		up, down := make(chan []byte, 1<<12), make(chan []byte, 1<<12)
		quota := fairshare.NewQuota[certificate.PublicKey](fairshare.Resource{}, fairshare.QuotaLimits{KeyLimit: totalBytes})
		f := &fixture{t: t, accepted: make(chan *endpoint, 1), disconnect: cancel}
		f.concentrator = New(&slowConnection{incoming: down, outgoing: up, ctx: ctx, cancel: cancel}, quota)
		manager := New(&slowConnection{incoming: up, outgoing: down, ctx: ctx, cancel: cancel}, quota)
		var trunks sync.WaitGroup
		trunks.Go(func() { _ = f.concentrator.Run(ctx, nil) })
		trunks.Go(func() {
			_ = manager.Run(ctx, &Manager{Accept: func(stream *Stream, _ *streampb.StreamOpening) Handler {
				accepted := newEndpoint(stream)
				f.accepted <- accepted
				return accepted
			}})
		})
		defer cancel()
		test(t, f)
		cancel()
		trunks.Wait()
		for number := range byte(8) {
			require.NoError(t, quota.Acquire(certificate.PublicKey{number}, totalBytes))
		}
	})
}

func (f *fixture) openStream(keyNumber byte) (atConcentrator, atManager *endpoint) {
	atConcentrator = newEndpoint(nil)
	var err error
	atConcentrator.Stream, err = f.concentrator.Open(certificate.PublicKey{keyNumber}, nil, atConcentrator)
	require.NoError(f.t, err)
	atManager = <-f.accepted
	require.Equal(f.t, certificate.PublicKey{keyNumber}, atManager.PeerKey())
	return atConcentrator, atManager
}

func TestMessagesOfAnySizeArriveInOrder(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		random, sizes := rand.NewChaCha8([32]byte{}), []int{0, 1, maxSmallBodyBytes, maxSmallBodyBytes + 1, chunkBytes, 3*chunkBytes + 1, 1 << 20}
		receiver, sender := f.openStream(0)
		var sent [][]byte
		for range 200 {
			data := make([]byte, sizes[random.Uint64()%uint64(len(sizes))])
			_, _ = random.Read(data)
			sender.Send(&transport.Encoded{Data: data})
			sent = append(sent, data)
		}
		for index, expected := range sent {
			require.True(t, bytes.Equal(expected, (<-receiver.messages).Data), "message %d", index)
		}
	})
}

func TestLargeMessagesDelayNoHeartbeat(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		const maxDelay = 2 * maxChunksInFlight * chunkBytes * time.Second / linkBytesPerSecond
		large := make([]byte, api.MaxMessageBytes)
		for range 8 {
			flooding, _ := f.openStream(1)
			flooding.Send(&transport.Encoded{Data: large})
		}
		honest, atManager := f.openStream(2)
		startedAt := time.Now()
		honest.Forward(&transport.Encoded{Data: large[:2<<20], IsBulk: true})
		honest.Forward(&transport.Encoded{Data: []byte("heartbeat")})
		require.Equal(t, "heartbeat", string((<-atManager.messages).Data))
		require.Less(t, time.Since(startedAt), maxDelay)

		// The two keys get equal shares, however many streams each has.
		require.Len(t, (<-atManager.messages).Data, 2<<20)
		require.Less(t, time.Since(startedAt), maxDelay+2*(2<<20)*time.Second/linkBytesPerSecond)
	})
}

func TestStreamWithoutCreditPausesOnlyItself(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		const messageCount = 100
		flooding, throttled := f.openStream(1)
		go func() {
			for range messageCount {
				flooding.Forward(&transport.Encoded{})
			}
		}()
		time.Sleep(time.Second)
		require.Len(t, throttled.messages, windowBytes/messageCostBytes)

		honest, atManager := f.openStream(2)
		honest.Forward(&transport.Encoded{Data: []byte("heartbeat")})
		require.Equal(t, "heartbeat", string((<-atManager.messages).Data))
		for range messageCount {
			throttled.ReturnCredit(<-throttled.messages)
		}
	})
}

func TestKeyAboveItsQuotaLosesOnlyItsStream(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		atConcentrator, greedy := f.openStream(1)
		honest, atManager := f.openStream(2)
		for range 13 {
			greedy.Send(&transport.Encoded{Data: make([]byte, api.MaxMessageBytes)})
		}
		require.ErrorIs(t, <-greedy.ended, fairshare.ErrExhausted)
		require.ErrorIs(t, <-atConcentrator.ended, errClosedByPeer)
		atManager.Send(&transport.Encoded{Data: make([]byte, 1<<20)})
		require.Len(t, (<-honest.messages).Data, 1<<20)
	})
}

func TestEndOfTheConnectionEndsEveryStream(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		atConcentrator, atManager := f.openStream(1)
		time.AfterFunc(100*time.Millisecond, f.disconnect)
		atConcentrator.Forward(&transport.Encoded{Data: make([]byte, api.MaxMessageBytes)})
		require.ErrorIs(t, <-atConcentrator.ended, ErrEnded)
		require.ErrorIs(t, <-atManager.ended, ErrEnded)
		_, err := f.concentrator.Open(certificate.PublicKey{}, nil, atConcentrator)
		require.ErrorIs(t, err, ErrEnded)
	})
}

type discardingHandler struct{}

func (discardingHandler) HandleMessage(transport.Encoded) {}

func (discardingHandler) HandleEnd(error) {}

func FuzzBatch(f *testing.F) {
	opening := api.Encode(&streampb.StreamOpening{WorkerKey: make([]byte, len(certificate.PublicKey{}))})
	batch := append(frame{kind: kindOpen, streamID: 1}.appendHeader(nil, len(opening)), opening...)
	for kind := kindCredit; kind > kindOpen; kind-- {
		batch = append(frame{kind: kind, streamID: 1, number: 2}.appendHeader(batch, 1), 0)
	}
	f.Add(batch)
	f.Fuzz(func(t *testing.T, batch []byte) {
		quota := fairshare.NewQuota[certificate.PublicKey](fairshare.Resource{}, fairshare.QuotaLimits{KeyLimit: 1 << 20})
		manager := New(&slowConnection{outgoing: make(chan []byte, 1024)}, quota)
		for err := error(nil); err == nil && len(batch) > 0; {
			var next frame
			next, batch, err = parseFrame(batch)
			if err == nil {
				err = manager.receiveFrame(next, &Manager{Accept: func(*Stream, *streampb.StreamOpening) Handler { return discardingHandler{} }})
			}
		}
		manager.endStreams()
		require.NoError(t, quota.Acquire(certificate.PublicKey{}, 1<<20))
	})
}

func TestOnlyUrgentMessagesShortenTheIntervalOfBatches(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		atConcentrator, atManager := f.openStream(0)
		measureDelay := func(sender, receiver *endpoint, message api.Message) time.Duration {
			sentAt := time.Now()
			sender.Send(message)
			<-receiver.messages
			return time.Since(sentAt).Round(time.Millisecond)
		}
		reply := &workerpb.WorkerResponse{Heartbeat: &workerpb.HeartbeatReply{Number: 1}}
		time.Sleep(deferredBatchInterval)
		require.Zero(t, measureDelay(atManager, atConcentrator, reply), "the trunk is idle")
		require.Equal(t, deferredBatchInterval, measureDelay(atManager, atConcentrator, reply))
		for _, urgent := range []*workerpb.WorkerResponse{
			{AssignmentDelta: &workerpb.AssignmentDelta{}}, {Heartbeat: reply.Heartbeat, AssignmentUpdate: &workerpb.AssignmentUpdate{}}, {Secret: &workerpb.SecretReply{}},
		} {
			require.Equal(t, batchInterval, measureDelay(atManager, atConcentrator, urgent))
		}
		require.Zero(t, measureDelay(atConcentrator, atManager, &transport.Encoded{}), "the trunk is idle")
		require.Equal(t, deferredBatchInterval, measureDelay(atConcentrator, atManager, &transport.Encoded{}))
	})
}
