//go:build !linux

package transport

import "net"

// useRawSyscalls returns connection itself. Only Linux has stable system call numbers.
func useRawSyscalls(connection net.Conn) net.Conn { return connection }

// writeOnce accepts no bytes, which leaves every write to the stream's writer.
func writeOnce(uintptr, []byte) int { return 0 }
