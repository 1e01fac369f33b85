// Package prefetch asks the processor to load memory into its caches without waiting for it. It affects no result, and
// accepts nil.
package prefetch

import "unsafe"

// maxBytes bounds the cost of one call. The hardware detects longer sequential reads by itself.
const maxBytes = 2048

// Object prefetches all of *pointer.
func Object[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), min(unsafe.Sizeof(*pointer), maxBytes))
	}
}

// Slice prefetches the first elements of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxBytes))
	}
}

// String prefetches the first bytes of text.
func String(text string) { Object(unsafe.StringData(text)) }
