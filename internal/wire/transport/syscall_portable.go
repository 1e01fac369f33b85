//go:build !linux || race

package transport

import "net"

// useRawSyscalls returns connection itself. Only Linux has stable system call numbers, and the race detector learns
// from the ordinary calls that a write happens before the read of its bytes.
func useRawSyscalls(connection net.Conn) net.Conn { return connection }
