package synthetic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// stream is one stream of a worker to a manager. The worker's mutex guards its mutable fields.
type stream struct {
	worker       *Worker
	managerIndex int
	upstream     *trunk.Stream
	// isOpen is set from the manager's Welcome until the worker has lost the stream.
	isOpen    bool
	deltaBase delta.Base

	lastHeartbeatNumber uint64
	heartbeats          [heartbeatWindow]sentHeartbeat
	// replyDelay is that of the last reply, and waitingSince when the first heartbeat after it was sent, or zero.
	replyDelay   time.Duration
	waitingSince time.Time
	// claimedCounter is the change counter in the last heartbeat reply.
	claimedCounter uint64
}

// scheduleOpening opens a stream to manager managerIndex after delay, unless the worker has one by then, or cannot have one.
func (w *Worker) scheduleOpening(managerIndex int, delay time.Duration, needsHandshake bool) {
	time.AfterFunc(delay, func() {
		current := w.fleet.uplinks[managerIndex].trunk.Load()
		if current == nil || !w.lacksStream(managerIndex) {
			return
		}
		if needsHandshake {
			if _, err := current.SignHandshake(context.Background(), make([]byte, sha256.Size)); err != nil {
				return
			}
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !w.lacksStreamLocked(managerIndex) {
			return
		}
		opened := &stream{worker: w, managerIndex: managerIndex}
		var err error
		if opened.upstream, err = current.Open(w.key, nil, opened); err == nil {
			w.streams[managerIndex] = opened
		}
	})
}

func (w *Worker) lacksStream(managerIndex int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lacksStreamLocked(managerIndex)
}

func (w *Worker) lacksStreamLocked(managerIndex int) bool {
	return w.streams[managerIndex] == nil && !w.isCutOff[managerIndex] && !w.isStopped
}

// SetCutOff says which managers the worker cannot reach from now on. It loses its streams to those, which their
// concentrators notice after idleTimeout.
func (w *Worker) SetCutOff(isCutOff [certificate.ManagerCount]bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, lost := range w.streams {
		if lost != nil && isCutOff[index] {
			lost.isOpen, w.streams[index] = false, nil
			time.AfterFunc(idleTimeout, lost.upstream.Close)
		}
		if w.isCutOff[index] && !isCutOff[index] {
			w.scheduleOpening(index, w.fleet.drawOpeningDelay(true), true)
		}
	}
	w.isCutOff = isCutOff
}

// HandleMessage implements trunk.Handler.
func (s *stream) HandleMessage(message transport.Encoded) {
	encoded := bytes.Clone(message.Data)
	s.worker.fleet.uplinks[s.managerIndex].responses.push(func() {
		w := s.worker
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.streams[s.managerIndex] != s || w.isStopped {
			return
		}
		if err := s.receiveMessage(encoded); err != nil {
			w.fleet.config.Logger.Debug("a stream has failed", "worker", w.index, "manager", s.managerIndex, "error", err)
			s.upstream.Close()
		}
	})
}

// HandleEnd implements trunk.Handler.
func (s *stream) HandleEnd(cause error) {
	w := s.worker
	w.fleet.uplinks[s.managerIndex].responses.push(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.streams[s.managerIndex] == s {
			s.isOpen, w.streams[s.managerIndex] = false, nil
			// After the end of a trunk, the next one may have found this stream still in its place.
			w.scheduleOpening(s.managerIndex, maxRedialDelay+w.fleet.drawOpeningDelay(false), !errors.Is(cause, trunk.ErrEnded))
		}
	})
}

func (s *stream) receiveMessage(encoded []byte) error {
	if s.isOpen {
		response := &workerpb.WorkerResponse{}
		if err := response.UnmarshalVT(encoded); err != nil {
			return err
		}
		return s.worker.receiveResponse(s, response)
	}
	welcome := &streampb.Welcome{}
	if err := api.DecodeBounded(encoded, welcome); err != nil {
		return err
	}
	if welcome.Refusal != "" {
		return errors.New(welcome.Refusal)
	}
	s.worker.sendFirstRequest(s)
	return nil
}

// send queues request, which the caller must not modify afterwards. It ignores the stream's window, which only a worker
// above its share of the manager's time fills.
func (s *stream) send(request *workerpb.WorkerRequest) {
	s.worker.fleet.uplinks[s.managerIndex].requests.push(func() { s.upstream.Send(request) })
}
