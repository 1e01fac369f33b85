package replica

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// PayloadShortener is implemented by an Application whose blocks can travel without the commands that a peer holds.
// Consensus sees only whole payloads.
type PayloadShortener interface {
	// ShortenPayload returns what to send to peer in place of payload, which it does not modify.
	ShortenPayload(peer int, payload []byte) (shortened []byte, omitted []*peerpb.OmittedCommand)
	// RestorePayload undoes the ShortenPayload of peer. If it lacks a command it returns nil, and makes peer send that
	// command the next time. An error means that peer is faulty.
	RestorePayload(peer int, shortened []byte, omitted []*peerpb.OmittedCommand) ([]byte, error)
}

// shortenBlock returns message, or a copy whose block lacks the commands that peer holds.
func (m *mesh) shortenBlock(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
	shortener, isSupported := m.loop.replica.hooks.(PayloadShortener)
	if message.Block == nil || !isSupported || peer == node.LearnerPeerIndex {
		return message
	}
	shortened, omitted := shortener.ShortenPayload(peer, message.Block.Payload)
	if len(omitted) == 0 {
		return message
	}
	message = copyShallow(message)
	message.Block = copyShallow(message.Block)
	message.Block.Payload, message.OmittedCommands = shortened, omitted
	return message
}

func copyShallow[Message proto.Message](source Message) Message {
	copied := source.ProtoReflect().New()
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	return copied.Interface().(Message)
}

// restoreBlock undoes the shortenBlock of peer, and returns by how many bytes message has grown. If a command is
// missing it leaves the block without a payload, which makes consensus fetch it.
func (m *mesh) restoreBlock(peer int, message *peerpb.PeerMessage) (addedBytes int, err error) {
	shortener, isSupported := m.loop.replica.hooks.(PayloadShortener)
	if message.Block == nil || len(message.OmittedCommands) == 0 || !isSupported || peer == node.LearnerPeerIndex {
		return 0, nil
	}
	payload, err := shortener.RestorePayload(peer, message.Block.Payload, message.OmittedCommands)
	addedBytes = max(len(payload)-len(message.Block.Payload), 0)
	message.Block.Payload, message.OmittedCommands = payload, nil
	return addedBytes, err
}
