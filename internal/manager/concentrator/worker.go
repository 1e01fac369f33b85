package concentrator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// relayReplyPrefix starts a workerpb.WorkerRequest that has no heartbeat or status before its relay field.
var relayReplyPrefix = protowire.AppendTag(nil, 4, protowire.BytesType)

// workerStream joins one stream of a worker's connection to a stream on the trunk.
type workerStream struct {
	downstream *link.ServerStream
	// upstream is nil until the greeting has opened it.
	upstream *trunk.Stream
	replica  *directoryReplica
	// welcomes receives the manager's first message, or nil if the stream ends before that.
	welcomes chan []byte
	// ended ends when the manager has closed upstream.
	ended context.Context
	end   context.CancelFunc
	// These belong to the trunk's goroutine.
	hasWelcome bool
	outgoing   transport.Encoded

	reader directoryReader
}

func (c *Concentrator) serveConnection(ctx context.Context, _ transport.Channel, connection transport.Stream) {
	// greetedEpoch is that of the connection's first Hello, or 0.
	var greetedEpoch uint64
	err := link.ServeEpochs(connection, func(stream *link.ServerStream) error {
		worker := &workerStream{downstream: stream, welcomes: make(chan []byte, 1)}
		worker.reader.sender.stream = stream
		worker.ended, worker.end = context.WithCancel(context.Background())
		current, err := c.greetWorker(ctx, worker, &greetedEpoch)
		if worker.upstream != nil {
			defer worker.upstream.Close()
		}
		if err != nil {
			return err
		}
		// A refusal also closes upstream, and must reach the worker first.
		defer context.AfterFunc(worker.ended, stream.Close)()
		c.workerCount.Add(1)
		defer c.workerCount.Add(-1)
		defer context.AfterFunc(current.retired, func() { c.restartStream(ctx, stream, current) })()
		return worker.forwardRequests(current.replica)
	})
	c.config.Logger.Debug("stream ended", "key", connection.PeerKey(), "error", err)
}

// greetWorker responds to the worker's Hello with the decision of the manager, and returns the uplink that it has used.
func (c *Concentrator) greetWorker(ctx context.Context, worker *workerStream, greetedEpoch *uint64) (*uplink, error) {
	current, err := c.waitForUplink(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxGreetingDelay)
	defer cancel()
	return current, worker.downstream.AcceptWith(current.trust, func(hello *streampb.Hello, welcome *streampb.Welcome) (err error) {
		defer func() {
			// After a refusal the worker dials the same address again, so only the manager's own reach it.
			if err != nil && welcome.Refusal == "" {
				worker.downstream.Close()
			}
		}()
		// The key that has signed the handshake has lost its validity with the epoch.
		var channelBinding []byte
		if *greetedEpoch = cmp.Or(*greetedEpoch, hello.Epoch); *greetedEpoch != hello.Epoch {
			channelBinding, err = worker.downstream.ExportChannelBinding()
			if err != nil {
				return err
			}
		}
		worker.replica = current.replica
		worker.upstream, err = current.Open(worker.downstream.PeerKey(), channelBinding, worker)
		if err != nil {
			return err
		}
		return worker.completeWelcome(ctx, welcome)
	})
}

// completeWelcome waits for the manager's decision. It returns a refusal as an error.
func (w *workerStream) completeWelcome(ctx context.Context, welcome *streampb.Welcome) error {
	var encoded []byte
	select {
	case encoded = <-w.welcomes:
	case <-ctx.Done():
	}
	if encoded == nil {
		return errors.New("the concentrator has no response from its manager")
	}
	decision := &streampb.Welcome{}
	err := api.DecodeBounded(encoded, decision)
	if err != nil {
		return fmt.Errorf("decode the manager's Welcome: %w", err)
	}
	welcome.KeyBinding, welcome.ConcentratorAddresses, welcome.Refusal = decision.KeyBinding, decision.ConcentratorAddresses, decision.Refusal
	if decision.Refusal != "" {
		return errors.New(decision.Refusal)
	}
	return nil
}

// forwardRequests passes on the requests that replica does not take, until the worker's stream ends. While the manager is
// down, the requests are dropped.
func (w *workerStream) forwardRequests(replica *directoryReplica) error {
	defer replica.closeReader(&w.reader)
	var request transport.Encoded
	for {
		err := w.downstream.Receive(&request)
		if err != nil {
			return err
		}
		heartbeat, remainder := splitHeartbeat(request.Data)
		if heartbeat != nil {
			w.reader.sender.expectReply()
			w.upstream.Forward(&transport.Encoded{Data: heartbeat})
		}
		if !replica.takePoll(w.ended, &w.reader, remainder) {
			request.Data, request.IsBulk = remainder, len(remainder) <= maxUnorderedReplyBytes && bytes.HasPrefix(remainder, relayReplyPrefix)
			w.upstream.Forward(&request)
		}
		if cap(request.Data) > maxKeptBufferBytes {
			request.Data = nil
		}
	}
}

// restartStream makes the worker greet again on its connection, and send its complete status, after previous has retired.
func (c *Concentrator) restartStream(ctx context.Context, stream *link.ServerStream, previous *uplink) {
	if errors.Is(context.Cause(previous.retired), errManagerOutage) {
		stream.Close()
		return
	}
	_, trust, _ := c.getUplink()
	// A worker that has learned of a new epoch from another manager waits only briefly.
	if trust == previous.trust {
		_ = wait.Sleep(ctx, rand.N(time.Duration(c.CountWorkers()+1)*restartDelayPerWorker))
	}
	stream.EndEpoch(trust)
}

// HandleMessage implements trunk.Handler.
func (w *workerStream) HandleMessage(message transport.Encoded) {
	if !w.hasWelcome {
		w.hasWelcome = true
		w.offerWelcome(append([]byte{}, message.Data...))
		return
	}
	w.outgoing = message
	// The writes are most of the work of the trunk's goroutine, which gets no more CPU time than that of one worker.
	w.outgoing.UsesWriter = w.replica.isLagging.Load()
	w.reader.sender.forwardResponse(&w.outgoing)
	w.outgoing.Data = nil
}

// HandleEnd implements trunk.Handler.
func (w *workerStream) HandleEnd(cause error) {
	w.offerWelcome(nil)
	if !errors.Is(cause, trunk.ErrEnded) {
		w.end()
	}
}

func (w *workerStream) offerWelcome(encoded []byte) {
	select {
	case w.welcomes <- encoded:
	default:
	}
}
