package fleet

// Quotas. They bound every collection, and so the memory of a manager.
const (
	// MaxWorkers is the largest number of workers. Every worker index is below it.
	MaxWorkers = 1 << workerIndexBits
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
	// maxExits is the number of exited tasks that a service keeps.
	maxExits = 10
	// maxResizes is the number of unfinished scale commands that a service tells apart.
	maxResizes = 256

	maxPageItems = 5000
	maxPageBytes = 4 << 20
)

// Bit widths of the fields that are packed into IDs and index keys.
const (
	workerIndexBits  = 16
	serviceIndexBits = 17
	slotNumberBits   = 20
	slotOrderBits    = 40
	// loadPlaneCount is the number of bits of MaxWorkerTasks.
	loadPlaneCount = 13
	// restoreSequenceStep exceeds the number of tasks that a cluster creates in five years at 400 a second.
	restoreSequenceStep = 1 << 36
)

// The work budget of a block, in units of about 0.2 microseconds. All replicas must agree on these numbers, and on
// where they are charged.
const (
	taskChangeCost = 32
	slotWriteCost  = 8
	slotReadCost   = 1
	// serviceVisitCost covers the copy, hash and queue entry of a service.
	serviceVisitCost = 32

	// foregroundBudget is for the services that a block's commands changed. Each command adds commandAllowance.
	foregroundBudget = 1536 * taskChangeCost
	commandAllowance = 20 * taskChangeCost
	// The backlog gets what the foreground left of idleBacklogBudget, and at least busyBacklogBudget.
	idleBacklogBudget = 1280 * taskChangeCost
	busyBacklogBudget = 384 * taskChangeCost
	// foregroundQuantum is a service's share of the first round. It doubles with each round.
	foregroundQuantum = 16 * taskChangeCost
	backlogQuantum    = 96 * taskChangeCost
	// reviewBudget is for the tasks of changed workers. Each command adds reviewAllowance.
	reviewBudget    = 1024 * slotWriteCost
	reviewAllowance = 16 * slotWriteCost
	evictionBudget  = 512 * slotWriteCost
	// maxTimersPerBlock is the number of services that timers queue in one block.
	maxTimersPerBlock = 512
)

// Timing of the orchestrator.
const (
	// maxClockStepMs is how far one block advances the orchestration clock, so that an outage fails no rollout.
	maxClockStepMs = 1000

	// Each second, at most 1/evictionRateDivisor of the workers are evicted, or minEvictionRate if that is more.
	evictionRateDivisor = 20
	minEvictionRate     = 10
	// Evictions pause while more than half of the workers, and at least minPauseWorkers, are down.
	minPauseWorkers = 3

	// The delay before a restart doubles with each consecutive exit, from at least minBackoffMs up to maxBackoffMs.
	minBackoffMs = 100
	maxBackoffMs = 60_000
	// backoffResetMs is how long a task must have run for its exit to count as the first.
	backoffResetMs = 10_000

	rebalanceIntervalMs = 1000
	rebalancePasses     = 3
)
