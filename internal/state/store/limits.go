package store

// Quotas. They bound every collection, and so the memory of a manager.
const (
	// MaxWorkers is the largest number of workers. Every worker index is below it.
	MaxWorkers = 1 << WorkerIndexBits
	// MaxNarrowWorkers is the number of worker indexes that fit in the narrow layout of worker_index.go.
	MaxNarrowWorkers = 1 << narrowIndexBits
	// MaxRemovedWorkers is the number of removed workers whose keys stay revoked.
	MaxRemovedWorkers = 1 << removalIndexBits
	// MaxServices is the largest number of services, those whose removal is in progress included.
	MaxServices = 100_000
	// MaxGlobalServices is the largest number of global services.
	MaxGlobalServices = 256
	// MaxServiceReplicas is the largest replica count of one service.
	MaxServiceReplicas = 250_000
	// MaxTotalReplicas is the largest sum of replica counts. A global service counts once for each worker.
	MaxTotalReplicas = 4_000_000
	// MaxWorkerTasks is the largest number of tasks on one worker, stopping ones included.
	MaxWorkerTasks = min(4096, quotaCap)

	// maxTrackedVolumes is the number of local mounts of a task whose location is stored. One is enough to pin its slot.
	maxTrackedVolumes = 8
	// maxVolumeLocations is the number of locations above which those that no service mounts any more are deleted.
	maxVolumeLocations = 1 << 18

	// MaxTotalSpecBytes bounds the encoded specs of all services, earlier revisions included.
	MaxTotalSpecBytes = 256 << 20
	// maxWorkerSpecKiB keeps an assignment update with all its task specs below api.MaxMessageBytes.
	maxWorkerSpecKiB = 12 << 10
	// MaxStoppedTasks is the number of stopped tasks whose IDs a service keeps.
	MaxStoppedTasks = min(32, quotaCap)
	// maxServiceNames bounds the networks, aliases and ingress ports of a service together.
	maxServiceNames = 256
	// maxIngressPorts keeps the ingress ports with their endpoints below api.MaxMessageBytes.
	maxIngressPorts = 2048
	// routesPerLeaf is the number of worker indexes that share a leaf of the directory.
	routesPerLeaf = 32
)

// Estimates of the work of sealing a block, by which it is divided among processors. They affect no result.
const (
	pathCostUs       = 3
	hashedTasksPerUs = 12
	logRecordsPerUs  = 3
	maxTreeJobCostUs = 40
	// A job encodes logChunkEntryCount records. Its buffer is reused unless large specs have grown it beyond maxReusedLogBytes.
	logChunkEntryCount = 128
	maxReusedLogBytes  = 1 << 20
)

// PrefetchBatchSize is the number of tasks or services whose records are loaded together. They fit in the first-level cache.
const PrefetchBatchSize = 32

// nameHintCount is the number of hints for the lookup of services by name.
const nameHintCount = 1 << 16

// The layout of a TaskList. It affects no result.
const (
	// inlineTaskCount is the number of entries that fit in the worker's own record.
	inlineTaskCount = 21
	// maxScannedTasks is the number of tasks above which a lookup is a binary search.
	maxScannedTasks = 256
)

// Bit widths of the fields that are packed into IDs and index keys.
const (
	WorkerIndexBits  = 18
	narrowIndexBits  = 16
	removalIndexBits = 18
	ServiceIndexBits = 17
	SlotNumberBits   = 20
	slotOrderBits    = 40
)

// SlotWriteCost is what WriteSlot adds to the cost of a block, in units of about 0.2 microseconds. Package orchestrator
// has the other costs and the budgets. All managers must agree on them, and on where they are charged.
const SlotWriteCost = 8

// hostPortCost is what each host port adds to the cost of a task's start, and of a search for its worker.
const hostPortCost = 4

// Thresholds of evictions.
const (
	// EvictionDelayMs is how long a worker is down before its eviction. Workers that fail together are marked down
	// over one heartbeat interval and a few reports, and no replacement must go to those that are marked last.
	EvictionDelayMs = 3000
	// Evictions pause while more than half of the workers, and at least minPauseWorkers, are down.
	minPauseWorkers = 3
	// RecoveryGraceMs is the heartbeat timeout plus EvictionDelayMs: the time that any worker has before its eviction.
	RecoveryGraceMs = 10_000 + EvictionDelayMs
)
