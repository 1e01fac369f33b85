package concentrator

import "time"

const (
	// minRedialDelay and maxRedialDelay bound the pause between two dials of the manager. All workers wait for it.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// maxUplinkDelay is how long a worker's handshake or greeting waits for a trunk, before the worker tries another path.
	maxUplinkDelay = 500 * time.Millisecond
	// maxGreetingDelay is how long a worker's greeting waits for the manager. The worker's timeout is 5 s.
	maxGreetingDelay = 4500 * time.Millisecond
	// maxManagerOutage is how long the workers' connections are kept without a trunk. It covers a restart, and is well below
	// the time for which the manager reports that it is degraded.
	maxManagerOutage = 20 * time.Second
	// The restarts of the streams are spread over restartDelayPerWorker times their number, so that no queue of a network
	// interface overflows.
	restartDelayPerWorker = 100 * time.Microsecond
	// maxKeptBufferBytes is the largest buffer that a worker's stream keeps between two messages.
	maxKeptBufferBytes = 256
	// A reply to a relayed request of at most maxUnorderedReplyBytes may be overtaken by the worker's heartbeats.
	maxUnorderedReplyBytes = 3 << 20
)
