package dispatcher

import (
	"time"

	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

const (
	// Each goroutine that pushes assignment updates can exceed the pacer's window by one assignment update, so a nearly
	// full window gets only one.
	freeBytesPerPushGoroutine = 256 << 10
	// A block that changes minBulkBlockWorkers of at least minBulkFleetWorkers is part of a bulk change. For those, a
	// manager sends one assignment update for each worker in bulkPushPeriod, in batches that are bulkPushInterval apart.
	minBulkBlockWorkers = 1500
	minBulkFleetWorkers = 5000
	bulkPushPeriod      = 5 * time.Second
	bulkPushInterval    = 10 * time.Millisecond
	// A pushed assignment update of minChargedPushBytes counts toward responseByteLimits.
	minChargedPushBytes = 32 << 10
	// An assignment update of up to typicalWorkerTasks lists its specs on the stack.
	typicalWorkerTasks = 32

	// removedWorkerStreamDuration is how long the stream of a removed worker lasts.
	removedWorkerStreamDuration = 30 * time.Second
	// maxGreetingDelay is how long a worker's greeting waits for the manager's first state. The worker's timeout is
	// 5 s.
	maxGreetingDelay = 4 * time.Second
	// maxInlineMessageBytes is the largest message that the goroutine of a trunk handles itself.
	maxInlineMessageBytes = 1 << 10
	// maxFallbackStreams bounds the workers that a manager with concentrators accepts itself, because none has worked for them.
	maxFallbackStreams = 10_000
	// A manager is degraded for maxDegradedDuration after it has lost a trunk, or until it has had all of them for
	// recoveryDuration. By then the workers have left the concentrator, or begun their streams again.
	maxDegradedDuration = time.Minute
	recoveryDuration    = 10 * time.Second
	// firstWorkerRequestTimeout bounds the wait for the request that identifies a stream's agent.
	firstWorkerRequestTimeout = 30 * time.Second
	// maxPushedShareBytes bounds the secrets that travel with one assignment update. The worker requests the others.
	maxPushedShareBytes = 64 << 10
	// maxUnpacedSecretBytes is the size above which a requested secret waits for the pacer.
	maxUnpacedSecretBytes = 4 << 10
	// maxSecretNameBytes and maxDirectoryRequestBytes bound what a waiting request holds. No valid one comes near them.
	maxSecretNameBytes       = 1 << 10
	maxDirectoryRequestBytes = 256 << 10
	// maxWorkerRequests bounds the outstanding reads and secret requests of one worker.
	maxWorkerRequests = 64
	// maxWorkerRelays bounds the relayed requests that await the response of one worker, each for relayTimeout.
	maxWorkerRelays = 4
	relayTimeout    = 3 * tasklog.ReadTimeout
	// maxRelayReplyBytes bounds a worker's response to a relayed request.
	maxRelayReplyBytes = 2 << 20
	// A relayed request counts as one more for each relayRequestUnitBytes.
	relayRequestUnitBytes = 8 << 10

	// minParallelPushes is the number of assignment updates from which they are spread over all processors.
	minParallelPushes = 32

	// directoryBytesPerSecond bounds the updates to all workers together, unless their fleetAllowance is more, and
	// workerDirectoryBytesPerSecond those to one.
	directoryBytesPerSecond       = 16 << 20
	workerDirectoryBytesPerSecond = 512 << 10
	// directoryWindowsPerSecond is about half of the link, whose window holds what it delivers in 100 ms.
	directoryWindowsPerSecond = 5
	// One worker gets at most 1/directoryKeyDivisor of the rate of all.
	directoryKeyDivisor = 4
	// directorySlotCount is the number of updates that are built at once.
	directorySlotCount = 2
	// directoryRequestTimeout is how long a request waits for its turn. The worker has asked other managers by then.
	directoryRequestTimeout = time.Second
)

// The charges to resources.processingTime. At processingTimeLimits, a worker may send 500 messages or 4,000 status
// updates a second, after a burst that covers the largest complete status.
const (
	messageTime        = 20 * time.Microsecond
	statusUpdateTime   = 2 * time.Microsecond
	directoryQueryTime = 2 * time.Microsecond
	// volumeUpdateTime is charged for each update in the status of a store, and possessionProofTime for each change of its key.
	volumeUpdateTime    = time.Microsecond
	possessionProofTime = 100 * time.Microsecond
	// streamOpeningTime is charged for each stream, and removedWorkerMessageTime for each message of a removed worker.
	streamOpeningTime        = time.Millisecond
	removedWorkerMessageTime = 500 * time.Microsecond
	// minChargedTime is the sum from which the costs of a stream's messages are charged.
	minChargedTime = time.Millisecond
	// A change of an assignment causes a probe reply and a few statuses, and a task up to four status updates.
	creditPerChange = 5 * messageTime
	creditPerTask   = 8 * statusUpdateTime
)

// The shares of each key.
var (
	// An agent has one stream, and opens the next while a manager may not have noticed the end of earlier ones.
	streamLimits         = fairshare.QuotaLimits{KeyLimit: 8}
	processingTimeLimits = fairshare.RateLimits{KeyPerSecond: float64(10 * time.Millisecond), KeyBurst: float64(100 * time.Millisecond)}
	// These three stay below the rates at which a worker reads its stream and serves logs. The pacer bounds the total.
	responseByteLimits   = fairshare.RateLimits{KeyPerSecond: 4 << 20, KeyBurst: 8 << 20}
	refusalByteLimits    = fairshare.RateLimits{TotalPerSecond: 1 << 20, KeyPerSecond: 64 << 10, KeyBurst: 64 << 10}
	relayRequestLimits   = fairshare.RateLimits{KeyPerSecond: 45, KeyBurst: 40}
	relayReplyByteLimits = fairshare.RateLimits{KeyPerSecond: 2 << 20, KeyBurst: 12 << 20}
)

// getDirectoryLinkLimits returns the limits of all directory updates together, at linkBytesPerSecond.
func getDirectoryLinkLimits(linkBytesPerSecond float64) fairshare.RateLimits {
	return fairshare.RateLimits{TotalPerSecond: linkBytesPerSecond, KeyBurst: linkBytesPerSecond / directoryWindowsPerSecond}
}

// getDirectoryKeyLimits returns the limits of the directory updates to one worker, at linkBytesPerSecond.
func getDirectoryKeyLimits(linkBytesPerSecond float64) fairshare.RateLimits {
	bytesPerSecond := min(workerDirectoryBytesPerSecond, linkBytesPerSecond/directoryKeyDivisor)
	return fairshare.RateLimits{KeyPerSecond: bytesPerSecond, KeyBurst: bytesPerSecond}
}

// The limits of ConfirmTasks.
const (
	// probeDelay combines the requests for one worker, which thus echoes at most 100 probes a second.
	probeDelay = 10 * time.Millisecond
	// confirmationTimeout is how long a request waits for the workers. It covers a round trip on a saturated link.
	confirmationTimeout = 5 * time.Second
	// tasksPerWorkerCharge is the number of tasks that cost as much as one probe and its reply.
	tasksPerWorkerCharge = 64
)

// confirmedTaskLimits allows one key 4,000 probes a second, and all keys 10,000.
var confirmedTaskLimits = fairshare.RateLimits{
	TotalPerSecond: 10_000 * tasksPerWorkerCharge, KeyPerSecond: 4000 * tasksPerWorkerCharge, KeyBurst: 4000 * tasksPerWorkerCharge,
}
