package volumemove

import "time"

// DefaultPort is the TCP port on which a worker receives the data of moves.
const DefaultPort = 7407

const (
	// protocolName is negotiated in the TLS handshake.
	protocolName = "quorate-volume-move/1"
	// handshakeTimeout covers the TLS handshake and the request, and maxHandshakes bounds the connections in that stage.
	handshakeTimeout = 10 * time.Second
	maxHandshakes    = 256
	// unacknowledgedTimeout ends a connection whose peer takes no data, or answers no keep-alive probe.
	unacknowledgedTimeout = time.Minute
	// socketBufferBytes joins TLS records into fewer system calls.
	socketBufferBytes = 256 << 10
	// limitedWriteBytes is the unit in which a bandwidth limit paces a connection.
	limitedWriteBytes = 64 << 10

	retryInterval    = time.Second
	progressInterval = time.Second
	// stoppedRetryTimeout is how long the source retries a connection while the tasks are stopped. It then cancels the move.
	stoppedRetryTimeout = 30 * time.Second
	// defaultStallTimeout is how long the source waits for a connected target while the tasks are stopped. It then cancels the move.
	defaultStallTimeout = time.Minute
	// maxConcurrentPasses is the number of copies that a worker reads at once beside running tasks.
	maxConcurrentPasses = 4

	// A copy has converged after a pass that has sent at most convergedBytes or more than half as much as the pass before it,
	// or after maxPasses. The first pass never suffices, because it is the longest. If the bandwidth limit admits less than
	// convergedBytes in a second, that amount replaces it.
	convergedBytes = 8 << 20
	maxPasses      = 8
	// Under a bandwidth limit, a pass that does not halve is slow and not expensive. The passes then continue while each sends
	// at most nine tenths of the previous one, up to maxLimitedPasses.
	maxLimitedPasses = 64
	// After that, passes pause for idlePassFactor times their duration, and at least for minIdlePause.
	idlePassFactor = 4
	minIdlePause   = 5 * time.Second
)
