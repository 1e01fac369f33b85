package trunk

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/transport"
)

var errClosedByPeer = errors.New("the other end of the trunk has closed the stream")

// Handler receives the input of one stream. Its methods must not block.
type Handler interface {
	// HandleMessage runs on the trunk's goroutine, and must not keep message.Data.
	HandleMessage(message transport.Encoded)
	// HandleEnd is called once, on any goroutine, and possibly beside a last HandleMessage.
	HandleEnd(cause error)
}

// Stream is one worker's stream on a trunk. As on a transport.Stream, messages arrive in order, except that others
// overtake those for which transport.IsBulk holds.
type Stream struct {
	trunk *Trunk
	id    uint64
	key   certificate.PublicKey
	// creditSignal wakes Forward. It is nil at the manager.
	creditSignal wait.Signal

	// The trunk's mutex guards these.
	handler  Handler
	endCause error
	// sentSequence is that of the last ordered message.
	sentSequence uint64
	// usedWindowBytes is the cost of the forwarded messages for which no credit has arrived.
	usedWindowBytes int
	// These hold the chunks that have arrived.
	partialOrdered, partialUnordered []byte

	// These belong to the trunk's goroutine. earlyMessages have overtaken a large predecessor.
	receivedSequence uint64
	earlyMessages    map[uint64][]byte

	// unreturnedCredit belongs to the caller of ReturnCredit.
	unreturnedCredit int
}

// PeerKey returns the worker's key, as the concentrator has stated it.
func (s *Stream) PeerKey() certificate.PublicKey { return s.key }

// IsTrunkSilent reports whether the other end of the trunk is frozen, cut off or overloaded.
func (s *Stream) IsTrunkSilent() bool { return s.trunk.silentIntervals.Load() > maxSilentIntervals }

// Send queues message, and never blocks. If the worker's key holds too many bytes, the stream ends instead.
func (s *Stream) Send(message api.Message) {
	size := message.SizeVT()
	if size > maxSmallBodyBytes {
		s.sendLargeMessage(message, size)
		return
	}
	t := s.trunk
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s.endCause != nil {
		return
	}
	s.sentSequence++
	header := frame{kind: kindMessage, streamID: s.id, number: s.sentSequence}
	t.batch.Data = api.AppendEncoded(header.appendHeader(t.batch.Data, size), message)
	t.scheduleBatchLocked(s.isUrgent(message))
}

func (s *Stream) sendLargeMessage(message api.Message, size int) {
	t := s.trunk
	err := t.quota.Acquire(s.key, int64(size))
	if err != nil {
		s.end(err)
		return
	}
	encoded, isBulk := api.Encode(message), transport.IsBulk(message)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case s.endCause != nil:
		t.quota.Release(s.key, int64(size))
	case isBulk:
		t.queueChunksLocked(s, unordered, encoded)
	default:
		s.sentSequence++
		t.queueChunksLocked(s, s.sentSequence, encoded)
	}
}

// Forward is the concentrator's Send. It then blocks until the window has room for another message, or the stream has
// ended. One goroutine calls it.
func (s *Stream) Forward(message *transport.Encoded) {
	s.changeUsedWindow(getWindowCost(*message))
	s.Send(message)
	for s.changeUsedWindow(0) {
		<-s.creditSignal
	}
}

// changeUsedWindow reports whether the stream is open and its window is full.
func (s *Stream) changeUsedWindow(byteCount int) bool {
	s.trunk.mutex.Lock()
	defer s.trunk.mutex.Unlock()
	s.usedWindowBytes += byteCount
	return s.endCause == nil && s.usedWindowBytes >= windowBytes
}

// getWindowCost does not count the size of an unordered message, which must not delay the heartbeats behind it.
func getWindowCost(message transport.Encoded) int {
	if message.IsBulk && len(message.Data) > maxSmallBodyBytes {
		return messageCostBytes
	}
	return messageCostBytes + len(message.Data)
}

// ReturnCredit lets the concentrator forward more, in place of a message that the manager has handled. Calls must not
// overlap.
func (s *Stream) ReturnCredit(handled transport.Encoded) {
	s.unreturnedCredit += getWindowCost(handled)
	if s.unreturnedCredit >= windowBytes/2 {
		s.trunk.addFrame(frame{kind: kindCredit, streamID: s.id, number: uint64(s.unreturnedCredit)})
		s.unreturnedCredit = 0
	}
}

// Close ends the stream at both ends. It never blocks, and may be called repeatedly.
func (s *Stream) Close() { s.end(transport.ErrClosed) }

func (s *Stream) end(cause error) {
	t := s.trunk
	t.mutex.Lock()
	if s.endCause != nil {
		t.mutex.Unlock()
		return
	}
	s.endCause = cause
	delete(t.streams, s.id)
	s.takePartialLocked(&s.partialOrdered)
	s.takePartialLocked(&s.partialUnordered)
	if !t.isEnded && !errors.Is(cause, errClosedByPeer) {
		t.addFrameLocked(frame{kind: kindClose, streamID: s.id})
	}
	handler := s.handler
	t.mutex.Unlock()
	s.creditSignal.Notify()
	if handler != nil {
		handler.HandleEnd(cause)
	}
}

func (s *Stream) receiveFrame(received frame) {
	var err error
	switch received.kind {
	case kindClose:
		err = errClosedByPeer
	case kindCredit:
		s.changeUsedWindow(-int(received.number))
		s.creditSignal.Notify()
	case kindMessage:
		err = s.deliverMessage(received.number, received.body)
	default:
		var assembled []byte
		assembled, err = s.assembleMessage(received)
		if assembled != nil {
			err = s.deliverMessage(received.number, assembled)
		}
	}
	if err != nil {
		s.end(err)
	}
}

// deliverMessage passes the message with sequence number to the handler, once its predecessors have arrived.
func (s *Stream) deliverMessage(sequence uint64, encoded []byte) error {
	if sequence == unordered {
		s.handler.HandleMessage(transport.Encoded{Data: encoded, IsBulk: true})
		return nil
	}
	if sequence != s.receivedSequence+1 {
		return s.keepEarlyMessage(sequence, encoded)
	}
	for found := true; found; encoded, found = s.earlyMessages[s.receivedSequence+1] {
		s.receivedSequence++
		delete(s.earlyMessages, s.receivedSequence)
		s.handler.HandleMessage(transport.Encoded{Data: encoded})
	}
	return nil
}

func (s *Stream) keepEarlyMessage(sequence uint64, encoded []byte) error {
	if len(s.earlyMessages) >= maxEarlyFrames || len(encoded) > maxSmallBodyBytes {
		return fmt.Errorf("message %d of %d bytes cannot wait behind %d others for message %d",
			sequence, len(encoded), len(s.earlyMessages), s.receivedSequence+1)
	}
	if s.earlyMessages == nil {
		s.earlyMessages = map[uint64][]byte{}
	}
	s.earlyMessages[sequence] = bytes.Clone(encoded)
	return nil
}
