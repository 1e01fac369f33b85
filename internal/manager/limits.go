package manager

import (
	"time"

	"github.com/quorate/quorate/internal/async/fairshare"
)

const (
	// The commands of a message are decoded, charged and verified in batches, which end at either limit.
	maxAdmissionBatchBytes    = 256 << 10
	maxAdmissionBatchCommands = 256

	// maxClientRequests bounds the outstanding requests of one client stream, commands aside.
	maxClientRequests = 256
	// The dealings of a replacement get half of the processors, and at most maxDealingSlots.
	maxDealingSlots = 4
	// requestOverheadBytes is charged for the goroutine of each outstanding request.
	requestOverheadBytes = 16 << 10

	// The scans for unresponsive workers are at least scanPausePerWorker apart for each worker, up to maxScanPause.
	scanPausePerWorker = 40 * time.Microsecond
	maxScanPause       = 700 * time.Millisecond
	// maxCommitStall is how long cluster time may stand still before the manager stops evaluating heartbeats. Without
	// commits, a worker can lack a lease through no fault of its own.
	maxCommitStall = 2 * time.Second

	// minBatchSignatures is the number of signatures from which batch verification is faster than single verification.
	minBatchSignatures = 3
	// parallelThreshold is the number of signatures from which they are spread over all processors.
	parallelThreshold = 32

	// snapshotWritePause follows each snapshotPauseIntervalBytes of a snapshot, which take about 4 ms to encode.
	snapshotWritePause         = time.Millisecond
	snapshotPauseIntervalBytes = 512 << 10
)

// The charges in processing time, beside the time to decode a message.
const (
	clientMessageTime = 25 * time.Microsecond
	// commandTime covers the verification of a signature, and repeatedCommandTime the lookup of a known command.
	commandTime         = 50 * time.Microsecond
	repeatedCommandTime = 3 * time.Microsecond
	// rejectedCommandTime covers a rejected command in a block, which all managers verify, execute and store.
	rejectedCommandTime = 200 * time.Microsecond
	// signedRequestTime covers the verification of a log grant, the signing of a key offer, or a secret's comparison.
	signedRequestTime = 250 * time.Microsecond
	// sentByteTime is charged for receipts, statuses and relayed replies, which limits a key to 62 MB/s of them.
	sentByteTime = 8 * time.Nanosecond
	// announcementTime is charged for each ID of a large command, for which the pool is locked.
	announcementTime = time.Microsecond
)

// The shares of each key.
var (
	clientStreamLimits = fairshare.QuotaLimits{Total: 16384, KeyLimit: 1024, KeyReserve: 16}
	clientMemoryLimits = fairshare.QuotaLimits{Total: 512 << 20, KeyLimit: 64 << 20, KeyReserve: 1 << 20}
	clientTimeLimits   = fairshare.RateLimits{
		TotalPerSecond: float64(time.Second), KeyPerSecond: float64(time.Second / 2), KeyBurst: float64(time.Second / 4),
	}
	// secretComparisonLimits has a burst for the default quota of secrets.
	secretComparisonLimits = fairshare.RateLimits{KeyPerSecond: 20, KeyBurst: 1000}
	// The signers divide forwardedCommandLimits. Their bursts add up, so forwardedTotalLimits keeps the sum within
	// peerCommandLimits, with slack for messages that arrive together.
	forwardedCommandLimits = fairshare.RateLimits{TotalPerSecond: 4096 * float64(commandTime), KeyBurst: 256 * float64(commandTime)}
	forwardedTotalLimits   = fairshare.RateLimits{KeyPerSecond: 5120 * float64(commandTime), KeyBurst: 3072 * float64(commandTime)}

	// Reports and commands beyond these rates are dropped before any signature is verified.
	peerReportLimits  = fairshare.RateLimits{KeyPerSecond: 100, KeyBurst: 100}
	peerCommandLimits = fairshare.RateLimits{KeyPerSecond: 6144 * float64(commandTime), KeyBurst: 6144 * float64(commandTime)}
)

// The screening of pending work.
const (
	// screeningDuration is for how long after a panic in an execution a manager screens.
	screeningDuration = 10 * time.Minute
	// A follower screens at most every minScreeningInterval, which is well below the timeout of a leader, and for at most one
	// part in screeningTimeDivisor of its time.
	minScreeningInterval = 10 * time.Millisecond
	screeningTimeDivisor = 4
	// panicLogInterval is the least time between two stacks in the log.
	panicLogInterval = time.Minute
)

// votedBlockTimeout is how long a report of the manager's votes waits for the execution of its last voted block.
const votedBlockTimeout = 200 * time.Millisecond

// The connections that a manager forwards for workers.
const (
	// Connections that stay silent need 5 s at maxForwardedDialsPerSecond to fill the target's slots for pending ones. The target
	// then evicts the oldest without a delay, and no other dialer waits that long for its handshake.
	maxForwardedDialsPerSecond = 200
	forwardedDialTimeout       = 3 * time.Second
	// minForwardedChunkCost is the number of bytes that is charged for a smaller message.
	minForwardedChunkCost = 1 << 10
)

var (
	// Each connection buffers at most 272 KiB.
	forwardedConnectionLimits = fairshare.QuotaLimits{Total: 4096, KeyLimit: 4}
	forwardedDialLimits       = fairshare.RateLimits{KeyPerSecond: 0.5, KeyBurst: 4}
	forwardedByteLimits       = fairshare.RateLimits{TotalPerSecond: 32 << 20, KeyPerSecond: 4 << 20, KeyBurst: 1 << 20}
)
