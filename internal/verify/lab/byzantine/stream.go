package byzantine

import (
	"context"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// stream passes the messages of one of the manager's streams through the current strategy. The embedded Stream is
// the real one. The first message in each direction is the greeting, which always passes.
type stream struct {
	transport.Stream
	faulty  *Controller
	channel transport.Channel

	hasSentGreeting     atomic.Bool
	hasReceivedGreeting bool
	// isIncomplete is set once the manager has missed a worker's status, which only a new stream repairs.
	isIncomplete atomic.Bool
	// deltaBase follows the manager's assignment updates, which it sends one at a time.
	deltaBase delta.Base

	// delayed carries the messages whose delay has passed. hasDelayed is set once there can be any.
	delayed    chan arrival
	hasDelayed bool
	// pendingRead is set while a goroutine waits for the next message of the real stream.
	pendingRead chan arrival
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelFunc
}

func newStream(inner transport.Stream, owner *Controller, channel transport.Channel) *stream {
	s := &stream{Stream: inner, faulty: owner, channel: channel, delayed: make(chan arrival)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close implements transport.Stream.
func (s *stream) Close() {
	s.cancel()
	s.Stream.Close()
}

// Send implements transport.Stream.
func (s *stream) Send(message api.Message) {
	// The stream of a concentrator's replica has no greeting.
	if update, isUpdate := message.(*workerpb.ReplicaUpdate); isUpdate {
		if current := s.faulty.mode.Load().strategy; current != nil {
			current.sendReplicaUpdate(s, update)
		} else {
			s.Stream.Send(update)
		}
		return
	}
	if !s.hasSentGreeting.Swap(true) {
		s.Stream.Send(message)
		s.faulty.streams.Store(s, nil)
		context.AfterFunc(s.ctx, func() { s.faulty.streams.Delete(s) })
		return
	}
	if response, isResponse := message.(*workerpb.WorkerResponse); isResponse {
		// Strategies drop and insert assignment updates, so the worker could not rebuild the manager's deltas.
		_ = s.deltaBase.Expand(response, api.MaxMessageBytes) // The manager's own deltas are well-formed.
	}
	current := s.faulty.mode.Load()
	if current.behavior.Name == Silent && s.channel != transport.ChannelTrunk {
		s.faulty.countAction(SuppressedMessages, 1)
		return
	}
	switch message.(type) {
	case *streampb.EpochEnd, *streampb.Welcome:
		s.Stream.Send(message)
		return
	}
	switch s.channel {
	case transport.ChannelPeer, transport.ChannelSync:
		s.sendPeerMessage(convertMessage[peerpb.PeerMessage](message))
	case transport.ChannelWorker:
		response := convertMessage[workerpb.WorkerResponse](message)
		if response.AssignmentUpdate != nil {
			s.faulty.assignmentUpdates.recordAssignment(s, response.AssignmentUpdate)
		}
		if current.strategy == nil {
			s.Stream.Send(response)
		} else {
			current.strategy.sendWorkerResponse(s, response)
		}
	case transport.ChannelTrunk:
		// InterceptStream has wrapped each stream on the trunk.
		s.Stream.Send(message)
	case transport.ChannelArchive:
		response, isResponse := message.(*statepb.SegmentResponse)
		if isResponse && current.strategy != nil {
			current.strategy.sendSegment(s, response)
		} else {
			s.Stream.Send(message)
		}
	case transport.ChannelClient:
		if current.strategy == nil {
			s.Stream.Send(message)
		} else {
			current.strategy.sendClientResponse(s, convertMessage[api.ClientResponse](message))
		}
	}
}

// convertMessage returns message as a *T. The manager may send a message that it has already encoded.
func convertMessage[T any, P interface {
	*T
	api.Message
}](message api.Message) P {
	typed, isTyped := message.(P)
	if !isTyped {
		typed = new(T)
		_ = typed.UnmarshalVT(api.Encode(message)) // The manager's own messages are well-formed.
	}
	return typed
}

// sendPeerMessage gives each part of message to the strategy's method for it.
func (s *stream) sendPeerMessage(message *peerpb.PeerMessage) {
	current := s.faulty.followEpoch(message.Epoch)
	to, isMember := current.epoch.findPeer(s, message)
	if isMember && s.channel == transport.ChannelPeer {
		current.epoch.recordSent(s, to, message)
	}
	if message.SyncResponse != nil && current.strategy != nil {
		current.strategy.sendSyncResponse(s, message.SyncResponse)
		return
	}
	if !isMember || current.strategy == nil {
		s.Stream.Send(message)
		return
	}
	current.strategy.sendConsensus(to, message)
	if gossip := (&statepb.Gossip{}); len(message.Gossip) > 0 && gossip.UnmarshalVT(message.Gossip) == nil {
		current.strategy.sendGossip(to, gossip)
	}
	// Evidence is never forwarded: it could only be against the faulty manager.
	rest := &peerpb.PeerMessage{
		BlockRequest: message.BlockRequest, RequestedBlockCount: message.RequestedBlockCount,
		StartupReply: message.StartupReply, SyncRequest: message.SyncRequest,
	}
	if rest.SizeVT() > 0 {
		rest.Epoch = message.Epoch
		s.Stream.Send(rest)
	}
}
