package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socket is the connection below TLS. It measures liveness in bytes, not messages, so that a large message on a slow
// link does not look like a dead peer.
type socket struct {
	net.Conn
	// tcp and raw are nil unless the connection is a plain TCP connection.
	tcp         *net.TCPConn
	raw         syscall.RawConn
	idleTimeout time.Duration
	interrupted atomic.Bool
	closed      chan struct{}
	closeOnce   sync.Once
	// onSilence, if set, can extend idleTimeout to maxSilence.
	onSilence  SilenceFunc
	maxSilence time.Duration

	// prefetched is input that a pooledReader has read ahead. Read returns nothing else while isNonBlocking is set.
	prefetched    []byte
	isNonBlocking bool
	// readHook, if set, runs once before the next read.
	readHook func()
	// While isHandshaking is set, Read returns at most maxHandshakeBytes in total, which handshakeBytes counts.
	isHandshaking  bool
	handshakeBytes int
	// unmatchedBytes is the input since the handshake for which a recordReader has got no data.
	unmatchedBytes int
	// backlog, if set, takes all writes.
	backlog *writeBacklog
}

var errHandshakeTooLarge = fmt.Errorf("the peer sent more than %d bytes in the handshake", maxHandshakeBytes)

func newSocket(connection net.Conn, idleTimeout time.Duration) *socket {
	s := &socket{Conn: useRawSyscalls(connection), idleTimeout: idleTimeout, closed: make(chan struct{})}
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		s.tcp = tcp
		s.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	}
	return s
}

func (s *socket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

// configureTCP sets the options of a connection whose delays affect the whole cluster.
func (s *socket) configureTCP(channel Channel) {
	if channel == ChannelPeer || channel == ChannelTrunk {
		s.replaceBBR()
	}
	if channel == ChannelTrunk {
		s.disableRetransmissionBackoff()
	}
}

// enableBacklog makes the writes of a plain TCP connection non-blocking. It must not run beside a write.
func (s *socket) enableBacklog() {
	if s.raw != nil {
		s.backlog = newWriteBacklog(s)
	}
}

func (s *socket) Write(data []byte) (int, error) {
	if s.backlog != nil {
		return s.backlog.Write(data)
	}
	return s.Conn.Write(data)
}

// flushBacklog blocks until the kernel has accepted all writes.
func (s *socket) flushBacklog() error {
	if s.backlog == nil {
		return nil
	}
	return s.backlog.flush()
}

func (s *socket) runReadHook() {
	if hook := s.readHook; hook != nil {
		s.readHook = nil
		hook()
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.runReadHook()
	if len(s.prefetched) > 0 {
		count := copy(buffer, s.prefetched)
		s.prefetched = s.prefetched[count:]
		return count, nil
	}
	if s.isNonBlocking {
		return 0, errNoInput
	}
	if s.isHandshaking {
		// TLS reads ahead, so only a read beyond the limit shows that the handshake itself exceeds it.
		if s.handshakeBytes == maxHandshakeBytes {
			return 0, errHandshakeTooLarge
		}
		buffer = buffer[:min(len(buffer), maxHandshakeBytes-s.handshakeBytes)]
	}
	if s.unmatchedBytes > maxUnmatchedBytes {
		return 0, errRecordsWithoutData
	}
	count, err := s.readWithin(buffer, s.idleTimeout)
	if s.isIdleTimeout(err) && s.onSilence != nil {
		count, err = s.extendRead(buffer, err)
	}
	if s.isHandshaking {
		s.handshakeBytes += count
	} else {
		s.unmatchedBytes += count
	}
	if s.isIdleTimeout(err) {
		s.discardUnsentOnClose()
		err = fmt.Errorf("no data from %s for %s: %w", s.RemoteAddr(), s.idleTimeout, os.ErrDeadlineExceeded)
	}
	return count, err
}

func (s *socket) readWithin(buffer []byte, timeout time.Duration) (int, error) {
	deadline := time.Now().Add(timeout)
	count, err := s.readUntil(buffer, deadline)
	if s.isIdleTimeout(err) && time.Since(deadline) >= minStallDuration {
		// This process has not run at the deadline, so the peer's data may be in the kernel's queues.
		return s.readUntil(buffer, time.Now().Add(stallGracePeriod))
	}
	return count, err
}

func (s *socket) readUntil(buffer []byte, deadline time.Time) (int, error) {
	if err := s.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	// Checked after the deadline is set, which would otherwise undo a concurrent interruptReads.
	if s.interrupted.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Conn.Read(buffer)
}

func (s *socket) isIdleTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) && !s.interrupted.Load()
}

// discardUnsentOnClose keeps the kernel from retransmitting on a connection that has been given up. A heartbeat that arrived
// after the worker's next stream had opened would look like that of a second agent.
func (s *socket) discardUnsentOnClose() {
	if s.tcp != nil {
		_ = s.tcp.SetLinger(0) // It fails only for a closed connection.
	}
}

// interruptReads makes Read fail until resumeReads. The error is a bare timeout, after which TLS can read on.
func (s *socket) interruptReads() {
	s.interrupted.Store(true)
	_ = s.SetReadDeadline(time.Unix(1, 0))
}

func (s *socket) resumeReads() { s.interrupted.Store(false) }
