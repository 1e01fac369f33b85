package trunk

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// chunkOwner takes turns with the others. The unordered messages of a key have their own turn, because a client can
// cause those, and heartbeats wait behind the ordered ones.
type chunkOwner struct {
	key       certificate.PublicKey
	isOrdered bool
}

// chunk is a part of a large message that has not been sent.
type chunk struct {
	frame
	stream *Stream
	// messageSize is set in the last chunk, which releases the whole message.
	messageSize int
}

// queueChunksLocked divides the message with sequence number into chunks. The stream holds its size.
func (t *Trunk) queueChunksLocked(stream *Stream, sequence uint64, encoded []byte) {
	var last *chunk
	for body := range slices.Chunk(encoded, chunkBytes) {
		last = &chunk{frame: frame{kind: kindChunk, streamID: stream.id, number: sequence, body: body}, stream: stream}
		t.chunks.Push(chunkOwner{stream.key, sequence != unordered}, last)
	}
	last.kind, last.messageSize = kindLastChunk, len(encoded)
	t.sendChunksLocked()
}

func (t *Trunk) sendChunksLocked() {
	for t.chunksInFlight < maxChunksInFlight {
		owner, next, found := t.chunks.Pop()
		if !found {
			return
		}
		t.chunks.Charge(owner, float64(len(next.body)))
		if next.messageSize > 0 {
			t.quota.Release(owner.key, int64(next.messageSize))
		}
		if next.stream.endCause == nil {
			t.chunksInFlight++
			t.addFrameLocked(next.frame)
		}
	}
}

// releaseChunk lets another chunk leave in place of one that has arrived.
func (t *Trunk) releaseChunk() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chunksInFlight = max(t.chunksInFlight-1, 0)
	t.sendChunksLocked()
}

// discardChunks releases the chunks of a trunk whose streams have all ended.
func (t *Trunk) discardChunks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chunksInFlight = 0
	t.sendChunksLocked()
}

// assembleMessage adds received to its message, and returns the message if that is complete.
func (s *Stream) assembleMessage(received frame) ([]byte, error) {
	s.trunk.mutex.Lock()
	defer s.trunk.mutex.Unlock()
	if s.endCause != nil {
		return nil, nil
	}
	partial := &s.partialOrdered
	if received.number == unordered {
		partial = &s.partialUnordered
	}
	if size := len(*partial) + len(received.body); size > api.MaxMessageBytes {
		return nil, fmt.Errorf("a message has at least %d bytes, limit %d", size, api.MaxMessageBytes)
	}
	err := s.trunk.quota.Acquire(s.key, int64(len(received.body)))
	if err != nil {
		return nil, err
	}
	*partial = append(*partial, received.body...)
	if received.kind != kindLastChunk {
		return nil, nil
	}
	return s.takePartialLocked(partial), nil
}

func (s *Stream) takePartialLocked(partial *[]byte) []byte {
	taken := *partial
	*partial = nil
	if len(taken) > 0 {
		s.trunk.quota.Release(s.key, int64(len(taken)))
	}
	return taken
}
