package orchestrator

import (
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/state/store"
)

// Bounds of the lists that a service or a slot keeps. Package store has the quotas of the cluster.
const (
	// maxRevisions is the number of revisions that a service keeps, the current one included.
	maxRevisions = 10
	// maxRetainedRevisions is the number of earlier revisions that the slots of a service can have at once. Beyond it,
	// the slots of the oldest superseded update restart with the revision of the next one.
	maxRetainedRevisions = 8
	// maxSampledSlots is the number of slots that are read to decide whether a revision with a failure has succeeded.
	maxSampledSlots = 64
	// maxFailedWorkers is the number of workers that the restart of a failing slot avoids.
	maxFailedWorkers = 16
	// maxExits is the number of exited tasks that a service keeps.
	maxExits = 10
	// maxResizes is the number of unfinished scale commands that a service tells apart.
	maxResizes = 256
)

// restoreSequenceStep exceeds the number of tasks that a cluster creates in five years at 400 a second.
const restoreSequenceStep = 1 << 36

// restoreSequenceRange bounds the further step that differs between clusters. The IDs after a first restore stay below 2^53.
const restoreSequenceRange = 1 << 35

// The cost of work, in units of about 0.2 microseconds. All replicas must agree on these numbers, on where they are
// charged, and on blockBudget.
const (
	taskChangeCost = 32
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

// Timing of the orchestrator.
const (
	// maxClockStepMs is how far one block advances the orchestration clock, so that an outage fails no rollout.
	maxClockStepMs = 1000
	// Each second, at most 1/evictionRateDivisor of the workers are evicted, or minEvictionRate if that is more.
	evictionRateDivisor = 20
	minEvictionRate     = 10
	// restoreGraceMs replaces RecoveryGraceMs after a restore from a backup.
	restoreGraceMs = store.RestoreGraceMs
	// MinManagerOutageMs is the smallest jump of cluster time that counts as an outage of the managers.
	MinManagerOutageMs = 5000

	// backoffResetMs is how long a task must have run for its exit to count as the first.
	backoffResetMs = taskspec.BackoffResetMs
	// crashLoopExits is the number of consecutive exits of a slot that is reported as a crash loop.
	crashLoopExits = 3
	// failureEventIntervalMs is the least time between two equally severe events about the exits of one service.
	failureEventIntervalMs = 600_000

	// maxTimeoutDoublings bounds how far the timeout of a slot's start grows with each worker on which it has failed.
	maxTimeoutDoublings = 4
	// removalMarginMs is the time for a worker that is up to learn of its removal.
	removalMarginMs = store.RemovalMarginMs

	rebalanceIntervalMs = 1000
	rebalancePasses     = 3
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
	// workers is for the tasks of changed workers. Each command adds workersPerCommand.
	workers, workersPerCommand int
	eviction                   int
	// timerCount is the number of services that timers may queue.
	timerCount int
	// conversion is for the raise to feature level 5, and for the comparison of the markers after a restore.
	conversion int
	// idlePreemption and busyPreemption are for the search for victims, and claims is for the turns of the services whose victims have exited.
	idlePreemption, busyPreemption, claims int
}

// blockBudget limits a block beside a bulk change to a few milliseconds, which a small command may have to wait for. At 300
// blocks a second, it still lets such a change use most of a manager. See journal/bulk-work.md.
var blockBudget = budget{
	foreground: 832 * taskChangeCost, perCommand: 20 * taskChangeCost,
	fullShareCount: 200, perFurtherCommand: 4 * taskChangeCost,
	idleBacklog: 1024 * taskChangeCost, busyBacklog: 96 * taskChangeCost,
	firstQuantum: 16 * taskChangeCost, backlogQuantum: 64 * taskChangeCost,
	workers: 1024 * store.SlotWriteCost, workersPerCommand: 16 * store.SlotWriteCost,
	eviction:       512 * store.SlotWriteCost,
	timerCount:     512,
	conversion:     4096 * claimConversionCost,
	idlePreemption: 512 * taskChangeCost, busyPreemption: 64 * taskChangeCost, claims: 256 * taskChangeCost,
}

// maxFirstBatchMonitorMs bounds the wait after the first batch of an update that follows no failed one.
const maxFirstBatchMonitorMs = 5000
