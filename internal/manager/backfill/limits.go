package backfill

import "time"

const (
	// segmentOverheadBytes is charged to a peer for each request, besides the segment.
	segmentOverheadBytes = 8 << 10

	// archiveCheckInterval is the time between two comparisons of the archive with the state. An expired segment stays
	// for at least that long, for the reads that are pinned to an earlier state.
	archiveCheckInterval = 30 * time.Second
	// verificationInterval is the time between two passes over the checksums of the archive. Each pass but the first
	// waits for verificationDelay after each segment.
	verificationInterval = 10 * time.Minute
	verificationDelay    = 250 * time.Millisecond
	// archiveRetryDelay is the least time between two attempts to copy missing segments.
	archiveRetryDelay = time.Second
	// segmentBytesPerSecond and segmentBurstBytes bound the compressed segments that a manager sends to one peer.
	segmentBytesPerSecond = 1 << 20
	segmentBurstBytes     = 4 << 20
)
