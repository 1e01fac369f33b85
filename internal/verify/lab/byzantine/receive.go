package byzantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// arrival is an encoded message, or the error that ended the real stream.
type arrival struct {
	api.Message
	encoded []byte
	err     error
}

// UnmarshalVT implements api.Message.
func (a *arrival) UnmarshalVT(encoded []byte) error {
	a.encoded = bytes.Clone(encoded)
	return nil
}

func (s *stream) readMessage() (next arrival) {
	next.err = s.Stream.Receive(&next)
	return next
}

// Receive implements transport.Stream.
func (s *stream) Receive(message api.Message) error {
	if !s.hasReceivedGreeting {
		s.hasReceivedGreeting = true
		return s.Stream.Receive(message)
	}
	var next arrival
	if s.hasDelayed {
		if s.pendingRead == nil {
			s.pendingRead = make(chan arrival, 1)
			go func(result chan<- arrival) { result <- s.readMessage() }(s.pendingRead)
		}
		select {
		case next = <-s.delayed:
			return message.UnmarshalVT(next.encoded)
		case next = <-s.pendingRead:
			s.pendingRead = nil
		}
	} else {
		next = s.readMessage()
	}
	if next.err != nil {
		return next.err
	}
	return message.UnmarshalVT(s.EditMessage(next.encoded))
}

// EditMessage implements trunk.Interceptor. It lets the strategy that is current at the arrival of a message edit it.
func (s *stream) EditMessage(encoded []byte) []byte {
	switch current := s.faulty.mode.Load(); {
	case s.channel == transport.ChannelPeer:
		return editMessage(encoded, func(message *peerpb.PeerMessage) bool { return s.editPeerMessage(current, message) })
	case s.channel == transport.ChannelWorker && current.strategy != nil:
		return editMessage(encoded, func(request *workerpb.WorkerRequest) bool { return current.strategy.editWorkerRequest(s, request) })
	case s.channel == transport.ChannelClient && current.strategy != nil:
		return editMessage(encoded, func(request *api.ClientRequest) bool {
			isChanged := s.delayCommands(current.strategy, &request.Commands, func(commands []*api.SignedCommand) api.Message {
				return &api.ClientRequest{Commands: commands}
			})
			return current.strategy.editClientRequest(s, request) || isChanged
		})
	}
	return encoded
}

func (s *stream) editPeerMessage(current *mode, message *peerpb.PeerMessage) bool {
	from, isMember := current.epoch.findPeer(s, message)
	if isMember && message.Ping != nil {
		current.epoch.recordPing(from, message.Ping)
	}
	if !isMember || current.strategy == nil {
		return false
	}
	if message.Ping != nil {
		current.strategy.recordPing(from, message.Ping)
	}
	isChanged := editGossip(message, func(gossip *statepb.Gossip) bool {
		return s.delayCommands(current.strategy, &gossip.Commands, func(commands []*api.SignedCommand) api.Message {
			return &peerpb.PeerMessage{Gossip: api.Encode(&statepb.Gossip{Commands: commands})}
		})
	})
	return current.strategy.editPeerMessage(message) || isChanged || message.Ping != nil
}

// delayCommands removes from commands those that current delays or drops, and reports whether there were any. Each
// delayed one arrives later, in a message of its own.
func (s *stream) delayCommands(current strategy, commands *[]*api.SignedCommand, buildMessage func([]*api.SignedCommand) api.Message) bool {
	count := len(*commands)
	*commands = slices.DeleteFunc(*commands, func(signed *api.SignedCommand) bool {
		delay := current.getCommandDelay(signed)
		if delay < 0 {
			s.faulty.countAction(CensoredCommands, 1)
		} else if delay > 0 {
			s.faulty.countAction(DelayedCommands, 1)
			s.hasDelayed = true
			time.AfterFunc(delay, func() {
				select {
				case s.delayed <- arrival{encoded: api.Encode(buildMessage([]*api.SignedCommand{signed}))}:
				case <-s.ctx.Done():
				}
			})
		}
		return delay != 0
	})
	return len(*commands) < count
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
