package trunk

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/fairshare"
)

const (
	// batchInterval is the least time between two batches that are not full, and deferredBatchInterval that if the second has
	// no urgent frame. A frame on an idle trunk leaves at once.
	batchInterval         = time.Millisecond
	deferredBatchInterval = 5 * time.Millisecond
	// Each end sends a frame in every keepaliveInterval, and counts as silent after maxSilentIntervals without one. That
	// precedes the next stream of a worker that has left a frozen concentrator.
	keepaliveInterval  = 250 * time.Millisecond
	maxSilentIntervals = 8
	// fullBatchBytes is the size from which a batch leaves at once.
	fullBatchBytes = 64 << 10
	// maxSmallBodyBytes is the largest body that travels in a batch.
	maxSmallBodyBytes = 8 << 10
	// A large body travels in chunks of chunkBytes, of which at most maxChunksInFlight are unacknowledged.
	chunkBytes        = 32 << 10
	maxChunksInFlight = 16
	// maxEarlyFrames bounds the frames of one stream that wait at the receiver for a large predecessor.
	maxEarlyFrames = 4096

	// windowBytes is the cost of a worker's messages that its concentrator may send before the manager has handled them.
	// Any one message fits while the window is not full.
	windowBytes = 4 << 10
	// messageCostBytes is added to the size of each message, and is the whole cost of an unordered one.
	messageCostBytes = 256
)

// heldByteLimits divides the memory of the large bodies that wait in one process among the workers' keys.
var heldByteLimits = fairshare.QuotaLimits{Total: 1 << 30, KeyLimit: 256 << 20, KeyReserve: api.MaxMessageBytes + 4<<20}
