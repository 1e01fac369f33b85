package transport

import "time"

// pathStatistics is what the kernel knows about a TCP connection.
type pathStatistics struct {
	roundTrip, minRoundTrip time.Duration
	// outstandingBytes have been written and not acknowledged. They include unsentBytes.
	outstandingBytes, unsentBytes int
	acknowledgedBytes             uint64
	// sentSegments and lostSegments wrap around.
	sentSegments, lostSegments uint32
	// isStalled is set if the congestion window is full, or the receiver waits for a lost segment.
	isStalled    bool
	segmentBytes int
	// backedOffCount counts the connections whose next retransmission is more than maxRetransmissionTimeout away.
	backedOffCount int
}

// fragmentWindow bounds the outstanding bytes of a connection while it carries fragments.
//
// Loss-based congestion control fills the socket's buffer and the bottleneck's queue, and small messages on every
// connection of that link wait behind both. The window instead settles where the round trip exceeds its minimum by
// targetQueueDelay. TCP's own window applies as well, so this one only ever slows a sender down.
type fragmentWindow struct {
	sizeBytes int
	usedAt    time.Time
	// A round ends when roundEnd bytes are acknowledged. wasFull records whether the window has held back a fragment in it.
	roundEnd uint64
	wasFull  bool
	// isStarting is set until a queue first appears.
	isStarting bool
}

// computeAllowance returns how many bytes of fragments may be written now.
func (w *fragmentWindow) computeAllowance(path pathStatistics, now time.Time) int {
	if now.Sub(w.usedAt) > windowIdleTimeout {
		*w = fragmentWindow{isStarting: true}
	}
	w.usedAt = now
	if path.acknowledgedBytes >= w.roundEnd {
		w.startRound(path)
	}
	freeBytes := w.sizeBytes - path.outstandingBytes
	w.wasFull = w.wasFull || freeBytes < minFragmentBytes
	allowance := min(freeBytes, max(w.sizeBytes/unsentDivisor, minWindowBytes, 2*path.segmentBytes)-path.unsentBytes, maxFragmentBytes)
	if allowance < minFragmentBytes {
		return 0
	}
	return allowance
}

func (w *fragmentWindow) startRound(path pathStatistics) {
	// Before the first round, the round trip of a connection with little traffic includes delayed acknowledgements.
	if w.sizeBytes > 0 && path.roundTrip >= path.minRoundTrip+targetQueueDelay/2 {
		w.isStarting = false
	}
	gain := 2.0
	if !w.isStarting {
		gain = min(gain, float64(path.minRoundTrip+targetQueueDelay)/float64(path.roundTrip))
	}
	if w.wasFull || gain < 1 {
		w.sizeBytes = int(gain * float64(w.sizeBytes))
	}
	// With fewer than three segments in flight, the sender would wait for delayed acknowledgements.
	w.sizeBytes = max(w.sizeBytes, minWindowBytes, 3*path.segmentBytes)
	w.roundEnd, w.wasFull = path.acknowledgedBytes+uint64(w.sizeBytes), false
}
