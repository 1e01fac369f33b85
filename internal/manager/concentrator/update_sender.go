package concentrator

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// heartbeatPrefix starts a workerpb.WorkerRequest with a heartbeat, and a workerpb.WorkerResponse with its reply.
var heartbeatPrefix = protowire.AppendTag(nil, 1, protowire.BytesType)

// measureHeartbeat returns the length of the field with heartbeatPrefix that starts encoded. Without one, that is not positive.
func measureHeartbeat(encoded []byte) (length int) {
	if bytes.HasPrefix(encoded, heartbeatPrefix) {
		_, _, length = protowire.ConsumeField(encoded)
	}
	return length
}

// splitHeartbeat divides an encoded workerpb.WorkerRequest that has a heartbeat and then a poll into one for each. For any
// other, heartbeat is nil and remainder is encoded.
func splitHeartbeat(encoded []byte) (heartbeat, remainder []byte) {
	if length := measureHeartbeat(encoded); length > 0 && findPoll(encoded[length:]) != nil {
		return encoded[:length], encoded[length:]
	}
	return nil, encoded
}

// updateSender sends the update for a poll that came with a heartbeat in the message of that heartbeat's reply, so that the
// poll costs no packet of its own. The update waits for the reply, for at most maxUpdateDelay. The reply never waits.
type updateSender struct {
	stream *link.ServerStream

	// hasForwarded belongs to the caller of forwardResponse.
	hasForwarded bool

	mutex       sync.Mutex
	awaitsReply bool
	// pending is the update that waits, or nil. timer then runs.
	pending *builtUpdate
	timer   *time.Timer
}

// builtUpdate is a message with a directory update, after the fields of prefix. Its proofs are in the memory of response.
type builtUpdate struct {
	*workerpb.WorkerResponse
	prefix   []byte
	response *directory.Response
}

// SizeVT implements api.Message.
func (u *builtUpdate) SizeVT() int { return len(u.prefix) + u.WorkerResponse.SizeVT() }

// MarshalToSizedBufferVT implements api.Message.
func (u *builtUpdate) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	size, err := u.WorkerResponse.MarshalToSizedBufferVT(buffer)
	return size + copy(buffer[len(buffer)-size-len(u.prefix):], u.prefix), err
}

// expectReply precedes the forwarding of a heartbeat that came with a poll.
func (s *updateSender) expectReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitsReply = true
}

// sendUpdate takes ownership of update, which has size bytes. It does not block.
func (s *updateSender) sendUpdate(update *builtUpdate, size int) {
	if size > maxCombinedUpdateBytes || !s.tryDelay(update) {
		s.stream.Send(update.WorkerResponse)
		update.response.Release()
	}
}

// tryDelay reports whether update has become the pending one.
func (s *updateSender) tryDelay(update *builtUpdate) (isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.awaitsReply || s.pending != nil {
		return false
	}
	if s.pending = update; s.timer == nil {
		s.timer = time.AfterFunc(maxUpdateDelay, s.stopWaiting)
	} else {
		s.timer.Reset(maxUpdateDelay)
	}
	return true
}

// forwardResponse sends a message of the manager. The first one also invites the worker to send its polls with heartbeats.
func (s *updateSender) forwardResponse(message *transport.Encoded) {
	if !s.hasForwarded {
		s.hasForwarded, message.Data = true, api.AppendEncoded(slices.Clip(message.Data), &workerpb.WorkerResponse{AcceptsPollsWithHeartbeats: true})
	}
	if length := measureHeartbeat(message.Data); length > 0 && length == len(message.Data) {
		if update := s.takePending(); update != nil {
			update.prefix = message.Data
			s.stream.Send(update)
			update.response.Release()
			return
		}
	}
	s.stream.Send(message)
}

// takePending ends the wait for the reply.
func (s *updateSender) takePending() (update *builtUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update, s.pending, s.awaitsReply = s.pending, nil, false; update != nil {
		s.timer.Stop()
	}
	return update
}

func (s *updateSender) stopWaiting() {
	if update := s.takePending(); update != nil {
		s.stream.Send(update.WorkerResponse)
		update.response.Release()
	}
}
