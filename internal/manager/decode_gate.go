package manager

import (
	"runtime"

	"github.com/quorate/quorate/api"
)

// decodeGate is a semaphore for the decoding of workers' requests. It keeps processors free during garbage collection.
//
// The runtime makes each goroutine scan at least 64 KiB of the heap at its first allocation in a collection. For a
// worker's goroutine that allocation is in the decoder, and the heartbeats of a large fleet would occupy every processor,
// ahead of consensus. See journal/order-pacing.md.
type decodeGate chan struct{}

func newDecodeGate() decodeGate {
	return make(decodeGate, max(1, runtime.GOMAXPROCS(0)/processorsPerDecoder))
}

// gatedRequest decodes its request inside gate.
type gatedRequest struct {
	*api.WorkerRequest
	gate decodeGate
}

// UnmarshalVT implements api.Message. A large request bypasses the gate, so that one worker cannot hold it for long.
func (r gatedRequest) UnmarshalVT(encoded []byte) error {
	if len(encoded) <= maxGatedRequestBytes {
		r.gate <- struct{}{}
		defer func() { <-r.gate }()
	}
	return r.WorkerRequest.UnmarshalVT(encoded)
}
