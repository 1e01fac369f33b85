package transport

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// priority selects the queue of a message. Messages of one priority keep their order, and overtake large messages of
// a lower one.
type priority uint32

const (
	priorityUrgent priority = iota
	priorityBlock
	priorityBulk
	priorityCount
	// priorityControl marks a frame for the transport itself, which is queued like an urgent message. With a laneToken
	// as its body it announces lanes. Empty, it says that the bytes continue on the lanes, or return from them.
	priorityControl = priorityCount
)

// IsBulk reports whether later messages may overtake message.
func IsBulk(message api.Message) bool { return getPriority(message, message.SizeVT()) == priorityBulk }

// Encoded is a message that is sent or received without being decoded.
type Encoded struct {
	Data []byte
	// IsBulk lets later messages overtake this one. The receiver does not learn it.
	IsBulk bool
	// UsesWriter keeps Send from writing a small message on the caller's goroutine.
	UsesWriter bool
}

// SizeVT implements api.Message.
func (e *Encoded) SizeVT() int { return len(e.Data) }

// MarshalToSizedBufferVT implements api.Message.
func (e *Encoded) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(e.Data):], e.Data), nil
}

// UnmarshalVT implements api.Message. It reuses the memory of Data.
func (e *Encoded) UnmarshalVT(encoded []byte) error {
	e.Data = append(e.Data[:0], encoded...)
	return nil
}

// getPriority returns a lower priority only for a message that its receiver lets others overtake. Assignment updates
// are urgent at any size, because each is a delta against the one before.
func getPriority(message api.Message, size int) priority {
	isBulk, isLarge := false, size > maxUnfragmentedBytes
	switch message := message.(type) {
	case *Encoded:
		isBulk = message.IsBulk
	case *peerpb.PeerMessage:
		if message.Block != nil {
			return priorityBlock
		}
		isBulk = message.SyncResponse != nil || isLarge && (len(message.Gossip) > 0 || len(message.FetchedBlocks) > 0)
	case *streampb.EpochEnd, *streampb.Hello:
		// They must follow every message of the previous epoch.
		isBulk = true
	case *api.ClientRequest:
		isBulk = len(message.Commands) > 0
	case *api.ClientResponse:
		isBulk = isLarge && (message.Read != nil || message.Backup != nil || message.Relay != nil)
	case *workerpb.ExecChunk:
		isBulk = len(message.Data) > 0
	case *workerpb.WorkerRequest:
		isBulk = isLarge && message.Relay != nil && message.Status == nil
	case *workerpb.WorkerResponse:
		isBulk = isLarge && (message.Secret != nil || message.Relay != nil || message.Directory != nil || message.SwarmView != nil) && message.AssignmentUpdate == nil && message.AssignmentDelta == nil
	}
	if isBulk {
		return priorityBulk
	}
	return priorityUrgent
}

// isIdempotent reports whether message is a bulk message of which one queued copy suffices. Fetched blocks and forwarded
// commands are repeated after a timeout, which their transfer on a slow link outlasts.
func isIdempotent(message api.Message, size int) bool {
	peerMessage, _ := message.(*peerpb.PeerMessage)
	return len(peerMessage.GetFetchedBlocks())+len(peerMessage.GetGossip()) > 0 && size > maxUnfragmentedBytes && getPriority(message, size) == priorityBulk
}
