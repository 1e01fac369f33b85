package dispatcher

import "time"

const (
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

	// The stream of a removed worker lasts removedWorkerStreamDuration, and is read at this rate.
	removedWorkerStreamDuration    = 30 * time.Second
	removedWorkerMessagesPerSecond = 20
	// maxGreetingDelay is how long a worker's greeting waits for the manager's first state. The worker's timeout is
	// 5 s.
	maxGreetingDelay = 4 * time.Second
	// firstWorkerRequestTimeout bounds the wait for the request that identifies a stream's agent.
	firstWorkerRequestTimeout = 30 * time.Second
	// maxPushedShareBytes bounds the secrets that travel with one assignment update. The worker requests the others.
	maxPushedShareBytes = 64 << 10
	// maxUnpacedSecretBytes is the size above which a requested secret waits for the pacer.
	maxUnpacedSecretBytes = 4 << 10
	// maxWorkerRequests bounds the outstanding reads and secret requests of one worker.
	maxWorkerRequests = 64
	// maxWorkerRelays bounds the relayed requests that await the response of one worker.
	maxWorkerRelays = 64
	// maxRelayRequestBytes and maxRelayReplyBytes bound the body of a relayed message.
	maxRelayRequestBytes = 256 << 10
	maxRelayReplyBytes   = 2 << 20

	// minParallelPushes is the number of assignment updates from which they are spread over all processors.
	minParallelPushes = 32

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
