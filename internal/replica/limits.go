package replica

import "time"

// Limits on one peer, for each channel. A peer that exceeds a rate is slowed down, and delays only itself.
const (
	maxMessagesPerSecond   = 20_000
	maxBytesPerSecond      = 256 << 20
	maxSignaturesPerSecond = 10_000
	// maxLoopTimeFraction is the share of the event loop's time, and maxLoopTimeBurst what may be used ahead of it. The
	// latter exceeds the time for the largest message.
	maxLoopTimeFraction = 0.2
	maxLoopTimeBurst    = 100 * time.Millisecond
	// maxSyncRequestsPerSecond limits the background jobs that a peer can cause. The node limits their bytes.
	maxSyncRequestsPerSecond = 100
	// maxSignaturesPerMessage limits the new signatures in one message. It must be below signatureCacheSize, and above
	// what fits the 1 MiB of proofs in a response to a block request, whose justifications a faulty manager can lengthen.
	maxSignaturesPerMessage = 16_000
	// maxStatementBytes exceeds the size of a header and of a checkpoint.
	maxStatementBytes = 512
	// maxQueuedMessages and maxQueuedBytes limit what waits for the event loop. The bytes, here and in
	// maxBytesPerSecond, are those of api.EstimateMemory.
	maxQueuedMessages = 256
	maxQueuedBytes    = 32 << 20
	// maxQueuedGossipBytes limits the encoded gossip that waits for the application.
	maxQueuedGossipBytes = 8 << 20
	// maxGossipTimeFraction is the share of one processor for gossip, and maxGossipTimeBurst what may be used ahead of it.
	maxGossipTimeFraction = 0.125
	maxGossipTimeBurst    = 250 * time.Millisecond
)

const (
	// After messagesPerBatch messages of one peer, or after batchTimeSlice, the event loop serves the next.
	messagesPerBatch = 16
	batchTimeSlice   = 250 * time.Microsecond
	// signatureCacheSize is the number of verdicts in each of the cache's two generations.
	signatureCacheSize = 16_384

	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// dialHedgeInterval is the time after which a dial gets a second attempt beside it, and the timeout of that one.
	dialHedgeInterval = time.Second
	// backoffHedgeInterval replaces it during a backoff, when the handshakes alone could fill the links.
	backoffHedgeInterval = 6 * time.Second
	// mutualDialWindow is how far apart two managers that start together dial each other, if one packet is lost.
	mutualDialWindow = 2 * time.Second
	// brokenStreamTimeout exceeds the time after which a stream to an unreachable peer fails.
	brokenStreamTimeout = 7 * time.Second
	// minReopenDelay and maxReopenDelay bound the pause after a disk failure, which counts toward the 10 s of P5.
	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 2 * time.Second
	// maxExecutionRetryDelay replaces maxReopenDelay after a divergence or an unsupported block. Such a failure tends
	// to repeat, and each attempt costs a replay.
	maxExecutionRetryDelay = time.Minute
	// salvageTimeout bounds the wait for the blocks of a salvage, which is polled at salvagePollInterval.
	salvageTimeout      = 15 * time.Second
	salvagePollInterval = 20 * time.Millisecond
	// describeInterval is the age that Describe and the metrics may have.
	describeInterval = 50 * time.Millisecond
)
