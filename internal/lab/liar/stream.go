package liar

import (
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/orderdelta"
	"github.com/quorate/quorate/internal/transport"
)

// stream passes the messages of one of the manager's streams through the current strategy. The embedded Stream is
// the real one. The first message in each direction is the greeting, which always passes.
type stream struct {
	transport.Stream
	liar    *Liar
	channel transport.Channel

	hasSentGreeting     atomic.Bool
	hasReceivedGreeting bool
	// isIncomplete is set once the manager has missed a worker's status, which only a new stream repairs.
	isIncomplete atomic.Bool
	// deltaBase follows the manager's orders, which it sends one at a time.
	deltaBase orderdelta.Base
}

// Send implements transport.Stream.
func (s *stream) Send(message api.Message) {
	if !s.hasSentGreeting.Swap(true) {
		s.Stream.Send(message)
		return
	}
	if response, isResponse := message.(*api.WorkerResponse); isResponse {
		// Strategies drop and insert orders, so the worker could not rebuild the manager's deltas.
		_ = s.deltaBase.Expand(response, api.MaxMessageBytes) // The manager's own deltas are well-formed.
	}
	current := s.liar.mode.Load()
	if current.behavior.Name == Silent {
		s.liar.countAction(SuppressedMessages, 1)
		return
	}
	switch s.channel {
	case transport.ChannelPeer, transport.ChannelSync:
		s.sendPeerMessage(convertMessage[api.PeerMessage](message))
	case transport.ChannelWorker:
		response := convertMessage[api.WorkerResponse](message)
		if response.Order != nil {
			s.liar.orders.recordOrder(s, response.Order)
		}
		if current.strategy == nil {
			s.Stream.Send(response)
		} else {
			current.strategy.sendWorkerResponse(s, response)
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
func (s *stream) sendPeerMessage(message *api.PeerMessage) {
	current := s.liar.followEpoch(message.Epoch)
	to, isMember := current.epoch.findPeer(s, message)
	if isMember && s.channel == transport.ChannelPeer {
		current.epoch.recordSent(s, to, message)
	}
	if !isMember || current.strategy == nil {
		s.Stream.Send(message)
		return
	}
	if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); err == nil {
		if current.epoch.isOwnView(header.View) {
			current.strategy.sendProposal(to, message.Block, header)
		} else if !current.epoch.areAllPeersVoting() {
			current.epoch.sendToPeer(to, &api.PeerMessage{Block: message.Block})
		}
	}
	if message.Vote != nil {
		current.strategy.sendVote(to, message.Vote)
	}
	if message.Ping != nil {
		ping := message.Ping.CloneVT()
		if current.epoch.areAllPeersVoting() {
			ping.Commit = nil
		}
		current.strategy.sendPing(to, ping)
	}
	if gossip := (&api.Gossip{}); len(message.Gossip) > 0 && gossip.UnmarshalVT(message.Gossip) == nil {
		current.strategy.sendGossip(to, gossip)
	}
	// Evidence is never forwarded: it could only be against the liar.
	rest := &api.PeerMessage{BlockRequest: message.BlockRequest, StartupReply: message.StartupReply, SyncRequest: message.SyncRequest}
	if !current.epoch.areAllPeersVoting() {
		rest.Commit, rest.Justification, rest.SyncResponse = message.Commit, message.Justification, message.SyncResponse
	}
	if rest.SizeVT() > 0 {
		rest.Epoch = message.Epoch
		s.Stream.Send(rest)
	}
}

// Receive implements transport.Stream.
func (s *stream) Receive(message api.Message) error {
	if !s.hasReceivedGreeting {
		s.hasReceivedGreeting = true
		return s.Stream.Receive(message)
	}
	return s.Stream.Receive(filteredMessage{message, s})
}

// filteredMessage lets the strategy that is current at the arrival of a message edit it before it is decoded.
type filteredMessage struct {
	api.Message
	stream *stream
}

// UnmarshalVT implements api.Message.
func (m filteredMessage) UnmarshalVT(encoded []byte) error {
	s, current := m.stream, m.stream.liar.mode.Load()
	switch {
	case s.channel == transport.ChannelPeer:
		encoded = editMessage(encoded, func(message *api.PeerMessage) bool {
			from, isMember := current.epoch.findPeer(s, message)
			if isMember && message.Ping != nil {
				current.epoch.recordPing(from, message.Ping)
			}
			return isMember && current.strategy != nil && current.strategy.editPeerMessage(message)
		})
	case s.channel == transport.ChannelWorker && current.strategy != nil:
		encoded = editMessage(encoded, func(request *api.WorkerRequest) bool { return current.strategy.editWorkerRequest(s, request) })
	case s.channel == transport.ChannelClient && current.strategy != nil:
		encoded = editMessage(encoded, func(request *api.ClientRequest) bool { return current.strategy.editClientRequest(s, request) })
	}
	return m.Message.UnmarshalVT(encoded)
}

// editMessage returns encoded after edit, which reports whether it has changed the message.
func editMessage[T any, P interface {
	*T
	api.Message
}](encoded []byte, edit func(P) bool) []byte {
	if message := P(new(T)); message.UnmarshalVT(encoded) == nil && edit(message) {
		return api.Encode(message)
	}
	return encoded
}
