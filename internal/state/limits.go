package state

// Limits and intervals of the state machine. They are part of its behavior: changing one needs a new feature level.
const (
	// MaxOperations is the largest number of operations in a command.
	MaxOperations = 4096
	// MaxOperators is the largest number of operators.
	MaxOperators = 4096
	// MaxJoinTokens is the largest number of join tokens.
	MaxJoinTokens = 1024
	// MaxSecrets is the largest number of secrets.
	MaxSecrets = 10_000
	// MaxSecretVersions is the largest number of versions of one secret that are in use at once.
	MaxSecretVersions = 16
	// MaxTotalSecretBytes is the largest size of all secret ciphertexts together.
	MaxTotalSecretBytes = 256 << 20

	// A tombstone lasts for tombstoneLifetimeMs, unless all together exceed maxTombstoneBytes. Each is charged its size and
	// tombstoneOverheadBytes. A block deletes at most tombstoneSweepRows, and two more for each that it adds.
	tombstoneLifetimeMs    = 24 * 3_600_000
	maxTombstoneBytes      = 64 << 20
	tombstoneOverheadBytes = 1 << 10
	tombstoneSweepRows     = 256
	// The tombstone of a service names at most maxLostVolumes, and the row of a stack at most maxLostMembers.
	maxLostVolumes = 4
	maxLostMembers = 16

	// volumesPerReplicaQuota is the number of volumes, and of copies, that a key may have for each replica of its quota.
	volumesPerReplicaQuota = 64

	// The default quotas of an operator with a prefix. Its reservations get 1/defaultCapacityDivisor of all workers' capacity.
	defaultReplicaQuota    = 1000
	defaultServiceQuota    = 1000
	defaultSecretQuota     = 1000
	defaultCapacityDivisor = 2
	// Of a cluster quota that its bounds do not name, such an operator gets 1/prefixShareDivisor.
	prefixShareDivisor = 4
	// Only administrators can use the last 1/reserveDivisor of each cluster quota.
	reserveDivisor = 10
	// maxQuota keeps arithmetic on a quota far from overflow.
	maxQuota = 1 << 53

	// Each administrator has at most maxOpenProposals, so that none can keep another from proposing.
	maxOpenProposals   = 32
	maxProposalChanges = 64
	maxProposalBytes   = 32 << 10
	proposalLifetimeMs = 24 * 3_600_000

	// maxRevisionCost is the cost, in the units of orchestrator.GetRevisionCost, after which a command may hold no further
	// secret write or rollback, and a block postpones further commands that hold one.
	maxRevisionCost = 8192
	// maxScanCost is the same limit for the scan cost, and the operations for which scansState holds.
	maxScanCost = 32768
	// One unit of each cost takes this much from the signer's byte budget.
	chargedBytesPerRevisionCost = 256
	chargedBytesPerScanCost     = 64

	// A command counts with its bytes and chargedBytesPerField, and takes the part beyond FreeCommandBytes from its
	// signer's byte budget. That gains byteRatePerWorker for each worker in a second, at least MinByteRate, and holds
	// ByteBurstSeconds of that gain.
	chargedBytesPerField = 16
	FreeCommandBytes     = 2 << 10
	MinByteRate          = 1 << 20
	byteRatePerWorker    = 512
	ByteBurstSeconds     = 6
	// maxByteRefillMs keeps the refill far from overflow, and covers any usage.
	maxByteRefillMs = 3_600_000

	maxMessageBytes = 512
	maxTargetBytes  = 128
	maxAddressBytes = 260
	// maxClockMs keeps arithmetic on cluster time far from overflow.
	maxClockMs = 1 << 53

	// maxRecentResults is the number of the newest results that a lookup by command ID scans. It affects no result.
	maxRecentResults = 2048
	// A signer is charged recordOverheadBytes for each session, and that plus the encoding for each stored result.
	recordOverheadBytes = 256
	// A signer's oldest results are evicted above signerEvictionBytes, or above an equal share of clusterEvictionBytes
	// while all signers together exceed that. maxEvictedResults bounds the work of a block, and exceeds what one adds.
	signerEvictionBytes  = 24 << 20
	clusterEvictionBytes = 192 << 20
	maxEvictedResults    = 16384
	// maxSignerCancellations bounds the unexpired cancellations of a key, and those of all administrators together.
	maxSignerCancellations = 256
	// Above signerQuotaBytes a signer's commands are rejected. Rejections are stored too, so above
	// signerLimitBytes its commands wait until it acknowledges results or sessions expire.
	signerQuotaBytes = 32 << 20
	signerLimitBytes = 40 << 20
	// The same two thresholds for all signers together. They spare signers below signerReserveBytes, so that
	// other keys cannot lock an administrator out.
	clusterQuotaBytes  = 256 << 20
	clusterLimitBytes  = 288 << 20
	signerReserveBytes = 64 << 10

	// joinTokenRetentionMs is how long after its expiry a token gets a rejection that says so.
	joinTokenRetentionMs = 3_600_000
	logGrantLifetimeMs   = 600_000

	// A report is recent if it was signed after a block of the last reportLifetimeMs of cluster time committed.
	reportLifetimeMs     = 5000
	timeSampleIntervalMs = 500

	// Rows that the sweeps visit in a block that advances cluster time. The first two also visit two more for
	// each row that a block adds, so that they keep up under any load.
	sessionSweepRows = 512
	claimSweepRows   = 32
	// markerSubjectsPerWorker is how many markers of one inventory can await their second report at once.
	markerSubjectsPerWorker = 256
	secretSweepRows         = 16

	// eventsPerClass is the length of the trail of each eventClass at feature level 1.
	eventsPerClass = 8192
	// maxPageEvents is about the number of events that fill a page.
	maxPageEvents = 8192
	// An event has at most maxEventChanges changes, with values of at most maxValueBytes.
	maxEventChanges = 16
	maxValueBytes   = 256
	// defaultEventCount is the number of events that a query without a limit or a position returns.
	defaultEventCount = 1000
	// pageBytes is the size after which a page takes no further item.
	pageBytes = 1 << 20
)

// Limits of a query of the task history.
const (
	maxPagePastTasks = 2000
	// maxPendingReplacements bounds the replacements in a page token. A page boundary at which more of the selected slots
	// had no task loses the replacements of the rest.
	maxPendingReplacements   = 8192
	maxTaskHistoryTokenBytes = 2 << 20
)
