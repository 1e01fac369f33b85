package volumemove

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

func setSocketTimeout(_, _ string, socket syscall.RawConn) (err error) {
	if controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	}); controlErr != nil {
		return controlErr
	}
	return err
}

// bufferedSocket passes the TLS handshake through, and buffers both directions once it has its buffers.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		return s.Conn.Read(buffer)
	}
	return s.reader.Read(buffer)
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

// connection is a volumecopy.Stream. It lasts until its context ends.
type connection struct {
	*tls.Conn
	ctx    context.Context
	socket *bufferedSocket
	// limiter is optional.
	limiter *rate.Limiter
}

// openConnection runs the handshake of the side that newTLS creates. It leaves the deadline of the handshake set.
func openConnection(ctx context.Context, raw net.Conn, newTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*connection, error) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	socket := &bufferedSocket{Conn: raw}
	c := &connection{Conn: newTLS(socket, config), ctx: ctx, socket: socket}
	if err := raw.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	if err := c.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	socket.reader, socket.writer = bufio.NewReaderSize(raw, socketBufferBytes), bufio.NewWriterSize(raw, socketBufferBytes)
	return c, nil
}

func (c *connection) Write(data []byte) (writtenCount int, _ error) {
	if c.limiter == nil || c.limiter.Limit() == rate.Inf {
		return c.Conn.Write(data)
	}
	for writtenCount < len(data) {
		part := data[writtenCount:min(writtenCount+limitedWriteBytes, len(data))]
		if err := c.limiter.WaitN(c.ctx, len(part)); err != nil {
			return writtenCount, err
		}
		count, err := c.Conn.Write(part)
		if writtenCount += count; err == nil {
			err = c.Flush()
		}
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (c *connection) Flush() error { return c.socket.writer.Flush() }

// setBandwidth makes limiter admit bytesPerSecond, or anything for 0.
func setBandwidth(limiter *rate.Limiter, bytesPerSecond uint64) {
	if bytesPerSecond == 0 {
		limiter.SetLimit(rate.Inf)
		return
	}
	// The burst makes up for timers that fire late.
	const burstsPerSecond, maxBurstBytes = 20, 1 << 30
	limiter.SetBurst(int(min(max(bytesPerSecond/burstsPerSecond, limitedWriteBytes), maxBurstBytes)))
	limiter.SetLimit(rate.Limit(bytesPerSecond))
}
