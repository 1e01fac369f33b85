package manager

import "time"

const (
	// clockReportInterval is the longest time between two reports, and so the resolution of cluster time.
	clockReportInterval = 250 * time.Millisecond
	// statusUpdateReportInterval is the shortest time between two reports. It keeps a manager within
	// peerReportsPerSecond.
	statusUpdateReportInterval = 10 * time.Millisecond
	// Up to maxUnproposedReports reports with status updates may be on their way to a block, while the newest has at most
	// maxRepeatedStatusUpdates.
	maxUnproposedReports     = 2
	maxRepeatedStatusUpdates = 256
	// A leader omits a peer's report that exceeds a small one by more than maxReportSizeRatio times the largest of the
	// other managers. A manager whose status updates no block has held for smallReportDelay signs small reports.
	maxReportSizeRatio = 2
	smallReportDelay   = time.Second
	// oversizedReportWorkDuration is how long an omitted report counts as pending work.
	oversizedReportWorkDuration = 2 * smallReportDelay
	// Status updates wait while the uncommitted blocks with commands took more than maxUncommittedExecution to execute:
	// for at most maxStatusUpdateDeferral at once, and half of the time. For statusUpdateRecoveryDuration afterwards, a
	// report holds maxRecoveryStatusUpdates.
	maxUncommittedExecution      = 70 * time.Millisecond
	maxStatusUpdateDeferral      = time.Second
	statusUpdateRecoveryDuration = 500 * time.Millisecond
	maxRecoveryStatusUpdates     = 1024
	// maxDeferralBlocks is the number of newest blocks that count towards maxUncommittedExecution.
	maxDeferralBlocks = 128
	// recentReportCount is how many verified reports of each manager are remembered, so that a block that
	// holds one needs no second verification.
	recentReportCount = 16
	// Gossip beyond these rates, for each peer, is dropped before any signature is verified.
	peerReportsPerSecond  = 100
	peerCommandsPerSecond = 4096

	// maxAdmissionBatchBytes is the size from which the commands of a message are verified before more are decoded.
	maxAdmissionBatchBytes = 256 << 10
	// maxReportFields admits witness.MaxReportStatusUpdates status updates, each with all its fields.
	maxReportFields = 1 << 15

	// historyDuration is how long every committed state stays available to pinned reads.
	historyDuration = 2 * time.Second
	// maxRecentStates bounds those states while the manager catches up faster than real time.
	maxRecentStates = 2048
	// pinDuration is how long a state stays available after a request has named its height.
	pinDuration = 10 * time.Second
	// maxPinnedStates bounds the states that are held beyond historyDuration.
	maxPinnedStates = 64
	// maxPinnedHistories is the same bound for the much smaller states that serve only events.
	maxPinnedHistories = 1024
	// requestTimeout bounds the wait for a read barrier, a height or a relayed answer.
	requestTimeout = 10 * time.Second

	// A read that waits for a change pauses between evaluations for changeCheckFactor times what the last one took, and
	// for minChangeCheckInterval times the number of such reads.
	changeCheckFactor      = 20
	minChangeCheckInterval = 500 * time.Microsecond

	// freshnessInterval is the time between a manager's own read waits.
	freshnessInterval = 250 * time.Millisecond
	// maxLeaseStaleness is how long after the start of its last successful read wait a manager confirms leases.
	maxLeaseStaleness = 2 * time.Second

	// maxOperatorStreams bounds the open streams of one operator or join token.
	maxOperatorStreams = 1024
	// maxClientRequests bounds the unanswered requests of one client stream, commands aside.
	maxClientRequests = 256
	// maxKeyRequestBytes bounds the unanswered requests of all streams of one key. Each is charged its size and
	// requestOverheadBytes, for its goroutine.
	maxKeyRequestBytes   = 64 << 20
	requestOverheadBytes = 8 << 10
	// maxConcurrentQueries leaves processors to consensus while large pages are built.
	maxConcurrentQueries = 2
	// A client stream is read no faster than this many commands and requests a second.
	clientItemsPerSecond = 20000

	// A worker stream is read no faster than this many messages a second.
	workerMessagesPerSecond = 500
	// Each goroutine that pushes assignment updates can exceed the pacer's window by one assignment update, so a nearly
	// full window gets only one.
	freeBytesPerPushGoroutine = 256 << 10
	// A block that changes minBulkBlockWorkers of at least minBulkFleetWorkers is part of a bulk change. For those, a
	// manager sends one assignment update for each worker in bulkPushPeriod, in batches that are bulkPushInterval apart.
	minBulkBlockWorkers = 1500
	minBulkFleetWorkers = 5000
	bulkPushPeriod      = 5 * time.Second
	bulkPushInterval    = 10 * time.Millisecond
	// An assignment update of up to typicalWorkerTasks lists its specs on the stack.
	typicalWorkerTasks = 32
	// The scans for unresponsive workers are at least scanPausePerWorker apart for each worker, up to maxScanPause.
	scanPausePerWorker = 40 * time.Microsecond
	maxScanPause       = 700 * time.Millisecond
	// maxCommitStall is how long cluster time may stand still before the manager stops evaluating heartbeats. Without
	// commits, a worker can lack a lease through no fault of its own.
	maxCommitStall = 2 * time.Second
	// The stream of a removed worker lasts removedWorkerStreamDuration, and is read at this rate.
	removedWorkerStreamDuration    = 30 * time.Second
	removedWorkerMessagesPerSecond = 20
	// maxGreetingDelay is how long a worker's greeting waits for the manager's first state. The worker gives up after 5
	// s.
	maxGreetingDelay = 4 * time.Second
	// firstWorkerRequestTimeout bounds the wait for the request that identifies a stream's agent.
	firstWorkerRequestTimeout = 30 * time.Second
	// maxPushedShareBytes bounds the secrets that travel with one assignment update. The worker requests the others.
	maxPushedShareBytes = 64 << 10
	// maxUnpacedSecretBytes is the size above which a requested secret waits for the pacer.
	maxUnpacedSecretBytes = 4 << 10
	// maxWorkerRequests bounds the unanswered reads and secret requests of one worker.
	maxWorkerRequests = 64
	// maxWorkerRelays bounds the relayed requests that one worker has not answered.
	maxWorkerRelays = 64
	// maxRelayRequestBytes and maxRelayReplyBytes bound the body of a relayed message.
	maxRelayRequestBytes = 256 << 10
	maxRelayReplyBytes   = 2 << 20

	// minBatchSignatures is the number of signatures from which batch verification is faster than single verification.
	minBatchSignatures = 3
	// parallelThreshold is the number of signatures or assignment updates from which they are spread over all processors.
	parallelThreshold = 32

	// The heap may grow by heapHeadroomBytes between collections, within the range of GOGC from minGCPercent to
	// maxGCPercent, in multiples of gcPercentStep.
	heapHeadroomBytes          = 192 << 20
	minGCPercent, maxGCPercent = 100, 300
	gcPercentStep              = 25
	gcTuningInterval           = 250 * time.Millisecond

	// hugePageHeapBytes is the part of the heap that gets huge pages. It is address space until it is used.
	hugePageHeapBytes  = 2 << 30
	hugePageChunkBytes = 8 << 20
	// snapshotWritePause follows each write of a snapshot, which is about 1 ms of encoding.
	snapshotWritePause = time.Millisecond

	// backupChunkBytes is the size of one BackupReply.
	backupChunkBytes = 1 << 20
	// backupDuration is how long the file of a backup outlives the last request for it.
	backupDuration = time.Minute
)

// Limits of directory updates.
const (
	// directoryBytesPerSecond bounds the updates to all workers together, and workerDirectoryBytesPerSecond those to one.
	directoryBytesPerSecond       = 16 << 20
	workerDirectoryBytesPerSecond = 512 << 10
	// directoryWindowsPerSecond is about half of the link, whose window holds what it delivers in 100 ms.
	directoryWindowsPerSecond = 5
	// directoryQueryBytes is charged to a worker for each query.
	directoryQueryBytes = 64
	// directoryUpdateBytes is the size from which an update gets no further proof.
	directoryUpdateBytes   = 256 << 10
	maxDirectoryProofBytes = 15 << 20
)

// Limits of the event archive.
const (
	// archiveCheckInterval is the time between two comparisons of the archive with the state. An expired segment stays
	// for at least that long, for the reads that are pinned to an earlier state.
	archiveCheckInterval = 30 * time.Second
	// archiveRetryDelay is the least time between two attempts to copy missing segments.
	archiveRetryDelay = time.Second
	// segmentBytesPerSecond and segmentBurstBytes bound the compressed segments that a manager sends to one peer.
	segmentBytesPerSecond = 1 << 20
	segmentBurstBytes     = 4 << 20
)
