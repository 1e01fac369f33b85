//go:build !race

package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// rawSyscallConnection reads and writes a non-blocking socket without telling the Go scheduler about the system call.
// In a mostly idle process, each ordinary system call wakes the runtime's monitor thread, which costs a quarter of
// an idle manager's CPU time (journal/manager-cpu.md). The calls cannot block, and TLS writes one record at a time.
// Waiting, deadlines and Close still go through the runtime's poller.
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
	count  uintptr
	errno  syscall.Errno
}

func newSocketCall(name string, trap uintptr, poll func(func(uintptr) bool) error) *socketCall {
	call := &socketCall{name: name, poll: poll}
	call.attempt = func(descriptor uintptr) bool {
		for call.errno = syscall.EINTR; call.errno == syscall.EINTR; {
			call.count, _, call.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&call.buffer[0])), uintptr(len(call.buffer)))
		}
		return call.errno != syscall.EAGAIN
	}
	return call
}

// useRawSyscalls returns connection itself unless it is a plain TCP connection.
func useRawSyscalls(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawSyscallConnection{connection, newSocketCall("read", syscall.SYS_READ, raw.Read), newSocketCall("write", syscall.SYS_WRITE, raw.Write)}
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
	if call.errno != 0 {
		return 0, &net.OpError{Op: call.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(call.name, call.errno)}
	}
	return int(call.count), nil
}
