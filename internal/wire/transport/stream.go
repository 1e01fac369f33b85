package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
)

// Errors of Stream.Receive.
var (
	// ErrClosed reports that this end has closed the stream.
	ErrClosed = errors.New("stream is closed")
	// ErrQueueFull reports that the peer did not keep up with Send.
	ErrQueueFull = errors.New("send queue is full")
	// ErrMessageTooLarge reports that either end exceeded the message size limit.
	ErrMessageTooLarge = errors.New("message is too large")
)

// stream implements Stream. It has a goroutine only while it has something to write.
type stream struct {
	wire    *wire
	peerKey certificate.PublicKey
	limits  *limits
	// isExec limits received messages to maxExecMessageBytes.
	isExec bool
	// onFirstMessage is set on an accepted stream until Receive has read a message.
	onFirstMessage func()
	// onFailure, if set, runs once when the stream fails or is closed.
	onFailure func()
	// done is closed once the connection is closed and the writer has ended.
	done chan struct{}

	mutex sync.Mutex
	// failure is what Receive reports. Once it is set, the writer drains the queue and closes the connection.
	failure error
	queue   sendQueue
	// queuedBytes counts queue and the write in progress.
	queuedBytes    int
	writerRunning  bool
	keepaliveTimer *time.Timer
	closeTimer     *time.Timer

	// The writer switches from activeLanes to selectedLanes. nil stands for the stream's own connection.
	selectedLanes, activeLanes *laneWriter
	parityCount                int

	window fragmentWindow
	// isPolling is set while a timer of pollDelay will restart the writer, which has found the window full.
	isPolling bool
	pollDelay time.Duration
}

func newStream(wire *wire, peerKey certificate.PublicKey, limits *limits, onFirstMessage, onFailure func()) *stream {
	s := &stream{
		wire: wire, peerKey: peerKey, limits: limits, onFirstMessage: onFirstMessage, onFailure: onFailure,
		done: make(chan struct{}),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepaliveTimer = time.AfterFunc(limits.keepaliveInterval, s.sendKeepalive)
	return s
}

func (s *stream) PeerKey() certificate.PublicKey { return s.peerKey }

func (s *stream) Send(message api.Message) {
	size := message.SizeVT()
	encoded, isEncoded := message.(*Encoded)
	s.enqueueFrame(getPriority(message, size), size, isIdempotent(message, size), isEncoded && encoded.UsesWriter, func(body []byte) error {
		_, err := message.MarshalToSizedBufferVT(body)
		return err
	})
}

func (s *stream) sendKeepalive() {
	s.enqueueFrame(priorityUrgent, len(keepaliveMessage), false, false, func(body []byte) error {
		copy(body, keepaliveMessage)
		return nil
	})
}

func (s *stream) enqueueFrame(level priority, size int, isIdempotent, usesWriter bool, encode func(body []byte) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.failure != nil:
		return
	case size > api.MaxMessageBytes:
		s.failLocked(fmt.Errorf("send: %w: %d bytes, limit %d", ErrMessageTooLarge, size, api.MaxMessageBytes), s.limits.closeTimeout)
		return
	case s.queuedBytes+frameHeaderSize+size > s.limits.maxQueuedBytes:
		s.failLocked(fmt.Errorf("%w: limit %d bytes", ErrQueueFull, s.limits.maxQueuedBytes), 0)
		return
	}
	if err := s.wire.budget.reserveBytes(frameHeaderSize + size); err != nil {
		s.failLocked(fmt.Errorf("send: %w", err), 0)
		return
	}
	if err := s.queue.addMessage(level, size, encode); err != nil {
		s.wire.budget.releaseBytes(frameHeaderSize + size)
		s.failLocked(fmt.Errorf("encode message: %w", err), s.limits.closeTimeout)
		return
	}
	if isIdempotent && s.queue.dropRepetition() {
		s.wire.budget.releaseBytes(frameHeaderSize + size)
		return
	}
	s.queuedBytes += frameHeaderSize + size
	if !usesWriter && s.canWriteDirectlyLocked() {
		s.writeDirectlyLocked()
	} else {
		s.startWriterLocked()
	}
}

// canWriteDirectlyLocked reports whether the queue holds only one small message, whose write cannot block.
func (s *stream) canWriteDirectlyLocked() bool {
	isOnlyMessage := !s.writerRunning && s.queue.frames != nil && s.queue.findFragmented() < 0
	return s.wire.socket.backlog != nil && isOnlyMessage && s.queuedBytes <= maxDirectWriteBytes
}

// writeDirectlyLocked writes the queue on the caller's goroutine, since waking the writer costs as much as the write.
func (s *stream) writeDirectlyLocked() {
	frames := s.queue.takeFrames()
	// A broken connection fails reads too.
	_, _ = s.wire.connection.Write(frames.data)
	s.queuedBytes -= len(frames.data)
	s.wire.budget.releaseBytes(len(frames.data))
	frames.release()
	s.keepaliveTimer.Reset(s.limits.keepaliveInterval)
	if !s.wire.socket.backlog.isEmpty() {
		s.startWriterLocked()
	}
}

func (s *stream) startWriterLocked() {
	if !s.writerRunning {
		s.writerRunning = true
		go s.runWriter()
	}
}

// runWriter writes the queue, in as few writes as possible, until it is empty or the window is full.
func (s *stream) runWriter() {
	// A direct write may have left a backlog.
	_ = s.wire.socket.flushBacklog()
	s.mutex.Lock()
	hasWritten := false
	for frames, size := s.takeWriteLocked(); frames != nil; frames, size = s.takeWriteLocked() {
		s.mutex.Unlock()
		// A broken connection fails reads too. Receive reports that, after the messages that did arrive.
		_ = s.wire.writeFrames(frames)
		s.mutex.Lock()
		hasWritten = true
		s.queuedBytes -= size
		s.wire.budget.releaseBytes(size)
	}
	if s.failure == nil {
		s.writerRunning = false
		if hasWritten {
			s.keepaliveTimer.Reset(s.limits.keepaliveInterval)
		}
		s.mutex.Unlock()
		return
	}
	s.mutex.Unlock()
	s.wire.finishWrites()
	s.closeTimer.Stop()
	s.wire.abort()
	close(s.done)
}

// takeWriteLocked returns the frames to write next, or nil, and the number of queued bytes that the write releases.
func (s *stream) takeWriteLocked() (*buffer, int) {
	s.switchLanesLocked()
	if frames := s.queue.takeFrames(); frames != nil {
		return frames, len(frames.data)
	}
	if s.queue.findFragmented() < 0 {
		return nil, 0
	}
	allowance := minWindowBytes
	if path, ok := s.wire.readStatistics(s.activeLanes); ok && s.failure == nil {
		allowance = s.window.computeAllowance(path, time.Now())
	}
	if allowance > 0 {
		s.pollDelay = 0
		return s.queue.takeFragments(allowance)
	}
	if !s.isPolling {
		// The kernel has no event for acknowledged bytes.
		s.isPolling, s.pollDelay = true, min(s.pollDelay+pollDelayStep, maxPollDelay)
		time.AfterFunc(s.pollDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.isPolling = false
			s.startWriterLocked()
		})
	}
	return nil, 0
}

func (s *stream) Receive(message api.Message) error {
	err := s.receiveMessage(message)
	if err != nil {
		return s.fail(err, 0)
	}
	return nil
}

func (s *stream) receiveMessage(message api.Message) (err error) {
	defer panics.Recover(&err)
	maxBytes := api.MaxMessageBytes
	if s.onFirstMessage != nil {
		maxBytes = maxFirstMessageBytes
	} else if s.isExec {
		maxBytes = maxExecMessageBytes
	}
	err = s.getFailure()
	if err != nil {
		return err
	}
	encoded, err := s.wire.readMessage(maxBytes)
	if err != nil {
		return err
	}
	if s.onFirstMessage != nil {
		s.onFirstMessage()
		s.onFirstMessage = nil
	}
	// UnmarshalVT copies bytes and strings, so message does not alias the buffer.
	err = message.UnmarshalVT(encoded.data)
	encoded.release()
	if err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}

func (s *stream) Close() { _ = s.fail(ErrClosed, s.limits.closeTimeout) }

func (s *stream) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// fail ends the stream, and closes the connection within timeout. It returns the stream's first failure.
func (s *stream) fail(err error, timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failLocked(err, timeout)
	}
	return s.failure
}

func (s *stream) failLocked(err error, timeout time.Duration) {
	s.failure = err
	s.keepaliveTimer.Stop()
	s.closeTimer = time.AfterFunc(timeout, s.wire.abort)
	s.wire.interruptReads()
	s.startWriterLocked()
	if s.onFailure != nil {
		s.onFailure()
	}
}
