//go:build !race

package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSyscallConnection reads and writes a non-blocking socket without telling the Go scheduler about the system call.
// In a mostly idle process, each ordinary system call wakes the runtime's monitor thread, which costs a quarter of
// an idle manager's CPU time (journal/manager-cpu.md). The calls cannot block, and TLS writes one record at a time.
// Waiting, deadlines and Close still go through the runtime's poller.
type rawSyscallConnection struct {
	net.Conn
	raw syscall.RawConn
}

// useRawSyscalls returns connection itself unless it is a plain TCP connection.
func useRawSyscalls(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawSyscallConnection{connection, raw}
		}
	}
	return connection
}

func (c *rawSyscallConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.transferBytes(c.raw.Read, "read", syscall.SYS_READ, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *rawSyscallConnection) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var count int
		count, err = c.transferBytes(c.raw.Write, "write", syscall.SYS_WRITE, buffer[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

// transferBytes makes the system call trap on buffer. poll repeats it when the socket is ready, until it does not fail
// with EAGAIN.
func (c *rawSyscallConnection) transferBytes(poll func(func(uintptr) bool) error, name string, trap uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	if err := poll(func(descriptor uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			count, _, errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		}
		return errno != syscall.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, errno)}
	}
	return int(count), nil
}
