package synthetic

import "time"

// These mirror the timing of an agent and of a concentrator.
const (
	// minRetryInterval is the first heartbeat interval without a lease. It then doubles.
	minRetryInterval = 250 * time.Millisecond
	// heartbeatWindow is how many of a stream's newest heartbeats can still get a reply.
	heartbeatWindow = 8
	// maxRedialDelay bounds a worker's delay before it dials again.
	maxRedialDelay = time.Second
	// idleTimeout is how long a concentrator keeps the stream of a worker that sends nothing.
	idleTimeout = 10 * time.Second
	// trunkRedialDelay is the pause between two dials of a manager.
	trunkRedialDelay = 100 * time.Millisecond
	// A concentrator begins the streams of its connections again at one in restartInterval, and completes one TLS handshake in
	// handshakeInterval, which takes four cores.
	restartInterval   = 100 * time.Microsecond
	handshakeInterval = 250 * time.Microsecond
	// maxManagerOutage is how long a concentrator keeps its workers' connections without a trunk.
	maxManagerOutage = 20 * time.Second
)

// maxVerifiedCheckpoints bounds the checkpoints whose signatures the workers of a fleet need not verify again.
const maxVerifiedCheckpoints = 1 << 14
