//go:build race

package nonblocking

import "syscall"

// The race detector learns from the ordinary calls that a write happens before the read of its bytes.

// Read is syscall.Read.
func Read(descriptor int, buffer []byte) (int, error) { return syscall.Read(descriptor, buffer) }

// Write is syscall.Write.
func Write(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }
