package fleet

// Quotas. They bound every collection, and so the memory of a manager.
const (
	// MaxWorkers is the largest number of workers. Every worker index is below it.
	MaxWorkers = 1 << workerIndexBits
	// MaxRemovedWorkers is the number of removed workers whose keys stay revoked.
	MaxRemovedWorkers = 1 << removalIndexBits
	// MaxServices is the largest number of services, those whose removal is in progress included.
	MaxServices = 100_000
	// MaxGlobalServices is the largest number of global services.
	MaxGlobalServices = 256
	// MaxServiceReplicas is the largest replica count of one service.
	MaxServiceReplicas = 250_000
	// MaxTotalReplicas is the largest sum of replica counts. A global service counts once for each worker.
	MaxTotalReplicas = 1_000_000
	// MaxWorkerTasks is the largest number of tasks on one worker, stopping ones included.
	MaxWorkerTasks = 4096

	// maxTotalSpecBytes bounds the encoded specs of all services, earlier revisions included.
	maxTotalSpecBytes = 256 << 20
	// maxWorkerSpecKiB keeps an order with all its task specs below api.MaxMessageBytes.
	maxWorkerSpecKiB = 12 << 10
	// maxRevisions is the number of revisions that a service keeps, the current one included.
	maxRevisions = 10
	// maxRetainedRevisions is the number of earlier revisions that the slots of a service can have at once. Beyond it,
	// the slots of the oldest superseded update restart with the revision of the next one.
	maxRetainedRevisions = 8
	// maxSampledSlots is the number of slots that are read to decide whether a revision with a failure has succeeded.
	maxSampledSlots = 64
	// maxFailureSearchSlots is the number of unready slots that a query searches for a failure. Delayed ones come early.
	maxFailureSearchSlots = 256
	// maxFailedWorkers is the number of workers that the restart of a failing slot avoids.
	maxFailedWorkers = 16
	// maxExits is the number of exited tasks that a service keeps.
	maxExits = 10
	// maxStoppedTasks is the number of stopped tasks whose IDs a service keeps.
	maxStoppedTasks = 32
	// maxResizes is the number of unfinished scale commands that a service tells apart.
	maxResizes = 256
	// maxServiceNames bounds the networks, aliases and ingress ports of a service together.
	maxServiceNames = 256
	// maxIngressPorts keeps the ingress ports with their endpoints below api.MaxMessageBytes.
	maxIngressPorts = 2048
	// routesPerLeaf is the number of worker indexes that share a leaf of the directory.
	routesPerLeaf = 32

	maxPageItems = 5000
	maxPageBytes = 4 << 20
)

// minParallelWorkers is the number of changed assignments whose hashing is worth waking another processor. It affects
// no result.
const minParallelWorkers = 64

// maxFingerprintedTasks is the number of tasks of a worker above which a lookup is a binary search.
const maxFingerprintedTasks = 32

// Bit widths of the fields that are packed into IDs and index keys.
const (
	workerIndexBits  = 16
	removalIndexBits = 18
	serviceIndexBits = 17
	slotNumberBits   = 20
	slotOrderBits    = 40
	// loadPlaneCount is the number of bits of MaxWorkerTasks.
	loadPlaneCount = 13
	// restoreSequenceStep exceeds the number of tasks that a cluster creates in five years at 400 a second.
	restoreSequenceStep = 1 << 36
)

// The cost of work, in units of about 0.2 microseconds. All replicas must agree on these numbers, on where they are
// charged, and on blockBudget.
const (
	taskChangeCost = 32
	slotWriteCost  = 8
	slotReadCost   = 1
	// serviceVisitCost covers the copy, hash and queue entry of a service.
	serviceVisitCost = 32

	// busyPeriodMs is the time, from a block with a command on, in which the backlog gets the smaller budget.
	busyPeriodMs = 250
	// busyRoundCount is the most turns that a service gets from the backlog of such a block. A slow block collects more
	// commands and so more budget, which one large service must not turn into a still slower block.
	busyRoundCount = 3
	// Outside that period, the backlog gets its budget once for each workersPerBacklogFactor workers, up to
	// maxBacklogFactor times. A report holds the status updates of no larger block.
	workersPerBacklogFactor = 5000
	maxBacklogFactor        = 3
)

// budget is the work that a block may do, in cost units.
type budget struct {
	// foreground is for the services that the block's commands changed. Each command adds perCommand, and each after
	// the first fullShareCount adds perFurtherCommand, which keeps a full block well within the leader timeout.
	foreground, perCommand, fullShareCount, perFurtherCommand int
	// The backlog gets idleBacklog, less what the foreground spent. While commands keep arriving, each block delays
	// the next ones, so it gets only busyBacklog, plus what the commands left of perCommand.
	idleBacklog, busyBacklog int
	// firstQuantum is a service's turn in the first foreground round, and backlogQuantum its turn in the backlog.
	firstQuantum, backlogQuantum int
	// review is for the tasks of changed workers. Each command adds reviewPerCommand.
	review, reviewPerCommand int
	eviction                 int
	// timerCount is the number of services that timers may queue.
	timerCount int
}

var blockBudget = budget{
	foreground: 1536 * taskChangeCost, perCommand: 20 * taskChangeCost,
	fullShareCount: 200, perFurtherCommand: 4 * taskChangeCost,
	idleBacklog: 1024 * taskChangeCost, busyBacklog: 256 * taskChangeCost,
	firstQuantum: 16 * taskChangeCost, backlogQuantum: 96 * taskChangeCost,
	review: 1024 * slotWriteCost, reviewPerCommand: 16 * slotWriteCost,
	eviction:   512 * slotWriteCost,
	timerCount: 512,
}

// Timing of the orchestrator.
const (
	// maxClockStepMs is how far one block advances the orchestration clock, so that an outage fails no rollout.
	maxClockStepMs = 1000

	// evictionDelayMs is how long a worker is down before its eviction. Workers that fail together are marked down
	// over one heartbeat interval and a few reports, and no replacement must go to those that are marked last.
	evictionDelayMs = 3000
	// Each second, at most 1/evictionRateDivisor of the workers are evicted, or minEvictionRate if that is more.
	evictionRateDivisor = 20
	minEvictionRate     = 10
	// Evictions pause while more than half of the workers, and at least minPauseWorkers, are down.
	minPauseWorkers = 3
	// recoveryGraceMs is the heartbeat timeout plus evictionDelayMs: the time that any worker has before its eviction.
	recoveryGraceMs = 10_000 + evictionDelayMs
	// restoreGraceMs replaces recoveryGraceMs after a restore from a backup.
	restoreGraceMs = 300_000
	// minManagerOutageMs is the smallest jump of cluster time that counts as an outage of the managers.
	minManagerOutageMs = 5000

	// The delay before a restart doubles with each consecutive exit, from at least minBackoffMs up to maxBackoffMs.
	minBackoffMs = 100
	maxBackoffMs = 60_000
	// backoffResetMs is how long a task must have run for its exit to count as the first.
	backoffResetMs = 10_000
	// crashLoopExits is the number of consecutive exits of a slot that is reported as a crash loop.
	crashLoopExits = 3
	// failureEventIntervalMs is the least time between two equally severe events about the exits of one service.
	failureEventIntervalMs = 600_000

	rebalanceIntervalMs = 1000
	rebalancePasses     = 3
)

// maxFirstBatchMonitorMs bounds the wait after the first batch of an update that follows no failed one.
const maxFirstBatchMonitorMs = 5000
