package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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

// A frame is a big-endian 32-bit size and an encoded message.
const frameHeaderSize = 4

// keepaliveMessage sets only the highest protobuf field number, which no message of the schema uses.
var keepaliveMessage = []byte{0xf8, 0xff, 0xff, 0xff, 0x0f, 0}

// buffer is pooled, so that an idle stream holds none.
type buffer struct{ data []byte }

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.data) <= maxPooledBufferBytes {
		b.data = b.data[:0]
		bufferPool.Put(b)
	}
}

// stream implements Stream. It has a goroutine only while it has something to write.
type stream struct {
	wire    *wire
	peerKey certificate.PublicKey
	limits  *limits
	// onFirstMessage is set on an accepted stream until Receive has read a message.
	onFirstMessage func()
	// onFailure, if set, runs once when the stream fails or is closed.
	onFailure func()
	// done is closed once the connection is closed and the writer has ended.
	done chan struct{}

	mutex sync.Mutex
	// failure is what Receive reports. Once it is set, the writer drains the queue and closes the connection.
	failure error
	queue   *buffer
	// queuedBytes counts queue and the write in progress.
	queuedBytes    int
	writerRunning  bool
	keepaliveTimer *time.Timer
	closeTimer     *time.Timer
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
	s.enqueueFrame(message.SizeVT(), func(body []byte) error {
		_, err := message.MarshalToSizedBufferVT(body)
		return err
	})
}

func (s *stream) sendKeepalive() {
	s.enqueueFrame(len(keepaliveMessage), func(body []byte) error {
		copy(body, keepaliveMessage)
		return nil
	})
}

func (s *stream) enqueueFrame(size int, encode func(body []byte) error) {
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
	if s.queue == nil {
		s.queue = acquireBuffer()
	}
	frames := binary.BigEndian.AppendUint32(s.queue.data, uint32(size))
	frames = append(frames, make([]byte, size)...)
	if err := encode(frames[len(frames)-size:]); err != nil {
		s.wire.budget.releaseBytes(frameHeaderSize + size)
		s.failLocked(fmt.Errorf("encode message: %w", err), s.limits.closeTimeout)
		return
	}
	s.queue.data = frames
	s.queuedBytes += frameHeaderSize + size
	s.startWriterLocked()
}

func (s *stream) startWriterLocked() {
	if !s.writerRunning {
		s.writerRunning = true
		go s.runWriter()
	}
}

// runWriter writes the queue, in as few writes as possible, until it is empty.
func (s *stream) runWriter() {
	s.mutex.Lock()
	for s.queue != nil {
		frames, size := s.queue, len(s.queue.data)
		s.queue = nil
		s.mutex.Unlock()
		// A broken connection fails reads too. Receive reports that, after the messages that did arrive.
		_ = s.wire.writeFrames(frames)
		s.mutex.Lock()
		s.queuedBytes -= size
		s.wire.budget.releaseBytes(size)
	}
	if s.failure == nil {
		s.writerRunning = false
		s.keepaliveTimer.Reset(s.limits.keepaliveInterval)
		s.mutex.Unlock()
		return
	}
	s.mutex.Unlock()
	s.wire.finishWrites()
	s.closeTimer.Stop()
	s.wire.abort()
	close(s.done)
}

func (s *stream) Receive(message api.Message) error {
	maxBytes := api.MaxMessageBytes
	if s.onFirstMessage != nil {
		maxBytes = maxFirstMessageBytes
	}
	for {
		if err := s.getFailure(); err != nil {
			return err
		}
		encoded, err := s.wire.readMessage(maxBytes)
		if err != nil {
			return s.fail(err, 0)
		}
		if bytes.Equal(encoded.data, keepaliveMessage) {
			encoded.release()
			continue
		}
		if s.onFirstMessage != nil {
			s.onFirstMessage()
			s.onFirstMessage = nil
		}
		// UnmarshalVT copies bytes and strings, so message does not alias the buffer.
		err = message.UnmarshalVT(encoded.data)
		encoded.release()
		if err != nil {
			return s.fail(fmt.Errorf("decode %T: %w", message, err), 0)
		}
		return nil
	}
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

func checkMessageSize(size uint64, maxBytes int) error {
	if size > uint64(maxBytes) {
		return fmt.Errorf("receive: %w: %d bytes, limit %d", ErrMessageTooLarge, size, maxBytes)
	}
	return nil
}
