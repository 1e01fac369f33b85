//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches each 64-byte line that has one of the byteCount bytes from start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
