//go:build !race

package nonblocking

import (
	"syscall"
	"unsafe"
)

// Read is syscall.Read for a non-blocking descriptor.
func Read(descriptor int, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

// Write is syscall.Write for a non-blocking descriptor.
func Write(descriptor int, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, error) {
	start := unsafe.Pointer(unsafe.SliceData(buffer))
	count, _, errno := syscall.RawSyscall(trap, uintptr(descriptor), uintptr(start), uintptr(len(buffer)))
	if errno != 0 {
		return -1, errno
	}
	return int(count), nil
}
