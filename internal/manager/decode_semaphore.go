package manager

import (
	"runtime"

	"github.com/quorate/quorate/api"
)

// decodeSemaphore bounds the concurrent decoding of workers' requests. It keeps processors free during garbage collection.
//
// The runtime makes each goroutine scan at least 64 KiB of the heap at its first allocation in a collection. For a
// worker's goroutine that allocation is in the decoder, and the heartbeats of a large fleet would occupy every processor,
// ahead of consensus. See journal/order-pacing.md.
type decodeSemaphore chan struct{}

func newDecodeSemaphore() decodeSemaphore {
	return make(decodeSemaphore, max(1, runtime.GOMAXPROCS(0)/processorsPerDecoder))
}

// throttledRequest decodes its request while it holds semaphore.
type throttledRequest struct {
	*api.WorkerRequest
	semaphore decodeSemaphore
}

// UnmarshalVT implements api.Message. A large request bypasses the semaphore, so that one worker cannot hold it for long.
func (r throttledRequest) UnmarshalVT(encoded []byte) error {
	if len(encoded) <= maxThrottledRequestBytes {
		r.semaphore <- struct{}{}
		defer func() { <-r.semaphore }()
	}
	return r.WorkerRequest.UnmarshalVT(encoded)
}
