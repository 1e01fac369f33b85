package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/quorate/quorate/internal/async/nonblocking"
)

// rawSyscallConnection reads and writes a socket with package nonblocking. The calls are short, because TLS writes one
// record at a time. Waiting, deadlines and Close still go through the runtime's poller.
type rawSyscallConnection struct {
	net.Conn
	read, write *socketCall
}

// socketCall is one direction of a connection. It holds the arguments and results of the call in progress, so that a
// call allocates nothing: a goroutine's first allocation during a collection costs it a large share of the marking.
type socketCall struct {
	name    string
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool

	mutex  sync.Mutex
	buffer []byte
	count  int
	err    error
}

func newSocketCall(name string, transfer func(int, []byte) (int, error), poll func(func(uintptr) bool) error) *socketCall {
	call := &socketCall{name: name, poll: poll}
	call.attempt = func(descriptor uintptr) bool {
		for call.err = syscall.EINTR; errors.Is(call.err, syscall.EINTR); {
			call.count, call.err = transfer(int(descriptor), call.buffer)
		}
		return !errors.Is(call.err, syscall.EAGAIN)
	}
	return call
}

// useRawSyscalls returns connection itself unless it is a plain TCP connection.
func useRawSyscalls(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			read := newSocketCall("read", nonblocking.Read, raw.Read)
			write := newSocketCall("write", nonblocking.Write, raw.Write)
			return &rawSyscallConnection{connection, read, write}
		}
	}
	return connection
}

func (c *rawSyscallConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.transferBytes(c.read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *rawSyscallConnection) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var count int
		count, err = c.transferBytes(c.write, buffer[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

// transferBytes makes the system call on buffer, and repeats it when the socket is ready, until it does not fail with
// EAGAIN.
func (c *rawSyscallConnection) transferBytes(call *socketCall, buffer []byte) (int, error) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.buffer = buffer
	err := call.poll(call.attempt)
	call.buffer = nil
	if err != nil {
		return 0, err
	}
	if call.err != nil {
		return 0, &net.OpError{Op: call.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(call.name, call.err)}
	}
	return call.count, nil
}

// writeOnce returns how many bytes of data the non-blocking socket has accepted.
func writeOnce(descriptor uintptr, data []byte) int {
	count, _ := nonblocking.Write(int(descriptor), data)
	return max(count, 0)
}
