// Package fleet holds the services, tasks and workers of the replicated state, with the scheduler and orchestrator.
//
// A block runs as Fork, BeginBlock, any number of operations and status updates, and EndBlock. Operations change only the
// desired state. EndBlock reconciles the tasks with it, within a budget, and queues what is left. After EndBlock a
// Fleet is immutable, and safe for concurrent readers and forks.
//
// Fields marked as derived are functions of the others. They are neither hashed nor stored, and ReadSnapshot
// rebuilds them through the same functions that maintain them.
package fleet

import (
	"io"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Fleet is one version of the services, tasks and workers.
type Fleet struct {
	// featureLevel is derived from the cluster's membership.
	featureLevel uint32

	timeMs int64
	// clockMs is the orchestration clock, which all timers use.
	clockMs         int64
	taskSequence    uint64
	serviceSequence uint64
	queueSequence   uint64
	evictionCredit  int64
	// busyUntilClockMs is the end of the period after a command in which the backlog gets the smaller budget.
	busyUntilClockMs int64
	level1BusyBlocks uint32
	// removedServiceVersion is the highest version that a removed service had.
	removedServiceVersion uint64
	services              table.Array[service]
	workers               table.Array[worker]
	recovery              recovery
	removals              removals
	subnetOffset          uint32

	// Derived from services.
	servicesByName  table.Map[string, uint32]
	removedServices table.Map[string, uint32]
	globalServices  bitmap.Set
	backlog         table.Map[uint64, uint32]
	timers          table.Map[uint64, struct{}]
	waitGroups      table.Map[string, *waitGroup]
	taskSpecs       table.Map[string, storedSpec]
	secretUses      table.Map[string, int]
	prefixUsages    table.Map[string, prefixUsage]

	// Derived from workers.
	workersByName                  table.Map[string, uint32]
	workersByKey                   table.Map[string, uint32]
	workersByTerm                  table.Map[string, bitmap.Set]
	workersByCapacity              table.Map[uint64, bitmap.Set]
	allWorkers                     bitmap.Set
	schedulable                    bitmap.Set
	unreviewed                     bitmap.Set
	evictionQueue                  table.Map[uint64, uint32]
	loads                          table.Array[loadChunk]
	assignments                    *merkleNode
	totalCPUMillis, totalMemoryMiB int64

	// directory is derived from services, tasks and workers.
	directory *directory.Node

	totals totals
	// satisfiable includes every wait group whose task would fit on some worker if that were empty, and contended
	// every such worker that has been reviewed. They only save work: any supersets give the same decisions.
	satisfiable table.Map[string, *parsedRevision]
	contended   bitmap.Set

	// owner marks the services, workers and load chunks that this version has copied, and may therefore write.
	owner uint64
	block block
}

// totals holds the derived sums over all services and workers.
type totals struct {
	tasks                           taskTally
	services                        serviceTally
	replicas, specBytes             int
	downWorkers, drainedDownWorkers int
	usage                           usageSum
}

// block holds what lasts only from BeginBlock to EndBlock.
type block struct {
	height       uint64
	commandCount int
	budget       *budget
	// signer is that of the command that is executing.
	signer string
	// initialQueueSequence is Fleet.queueSequence at the start of the block.
	initialQueueSequence uint64
	// spent is the work done so far, and limit the value at which the current step must return.
	spent, limit int
	// searchCost is charged to the block after a service's turn, so that it never keeps the turn from progressing.
	searchCost int

	dirtyServices      []uint32
	foregroundServices []foregroundService
	foregroundWorkers  []uint32
	freedWorkers       []uint32
	preparedTasks      []uint64
	effects            Effects
	// writes is the input of the state hash.
	writes  []byte
	scratch *scratch
}

// Effects is what a block changed.
type Effects struct {
	// ChangedWorkers lists, in order, the indexes whose assignment changed, added and removed workers included.
	ChangedWorkers []uint32
	TaskChanges    []TaskChange
	Events         []Event
}

// Event is something that the fleet did by itself, such as rollout.paused or worker.down.
type Event struct{ Action, Target, Message string }

// Rejection is the error of an operation that changed nothing.
type Rejection struct {
	Code    api.ResultCode
	Message string
}

// Error returns the message.
func (r *Rejection) Error() string { return r.Message }

func reject(code api.ResultCode, format string, arguments ...any) error {
	return &Rejection{Code: code, Message: stable.Sprintf(format, arguments...)}
}

// rejectInvalid converts a validation error, which may be nil, to a Rejection.
func rejectInvalid(err error) error {
	if err == nil {
		return nil
	}
	return &Rejection{Code: api.ResultCode_RESULT_CODE_INVALID, Message: err.Error()}
}

// New returns a fleet at featureLevel without services or workers.
func New(featureLevel uint32) *Fleet {
	return &Fleet{featureLevel: featureLevel, owner: table.NewOwner()}
}

// Fork returns a copy in O(1). It only reads f, and f must not be written while the copy is in use.
// Inside a block, at most one fork of f may be in use at a time.
func (f *Fleet) Fork() *Fleet {
	fork := *f
	fork.owner = table.NewOwner()
	fork.services, fork.workers, fork.loads = f.services.Fork(), f.workers.Fork(), f.loads.Fork()
	fork.servicesByName, fork.backlog, fork.timers = f.servicesByName.Fork(), f.backlog.Fork(), f.timers.Fork()
	fork.waitGroups, fork.taskSpecs, fork.secretUses = f.waitGroups.Fork(), f.taskSpecs.Fork(), f.secretUses.Fork()
	fork.workersByName, fork.workersByKey = f.workersByName.Fork(), f.workersByKey.Fork()
	fork.workersByTerm, fork.workersByCapacity = f.workersByTerm.Fork(), f.workersByCapacity.Fork()
	fork.removedServices, fork.satisfiable, fork.evictionQueue = f.removedServices.Fork(), f.satisfiable.Fork(), f.evictionQueue.Fork()
	fork.removals, fork.prefixUsages = f.removals.fork(), f.prefixUsages.Fork()
	// The lists in fork.block are append-only until EndBlock, so a discarded fork leaves those of f intact.
	return &fork
}

// BeginBlock starts the block at height, and advances the clocks to clusterTimeMs.
func (f *Fleet) BeginBlock(height uint64, clusterTimeMs int64) {
	f.block.height, f.block.initialQueueSequence = height, f.queueSequence
	if clusterTimeMs > f.timeMs {
		stepMs := min(clusterTimeMs-f.timeMs, maxClockStepMs)
		hasManagerOutageEnded := clusterTimeMs-f.timeMs >= minManagerOutageMs
		f.timeMs, f.clockMs = clusterTimeMs, f.clockMs+stepMs
		f.refillEvictionCredit(stepMs)
		if hasManagerOutageEnded && f.evictionQueue.Len() > 0 || f.areEvictionsPaused() {
			f.beginRecovery()
		}
	}
}

// EndBlock fires the timers, reconciles within the block's budget, updates the assignments tree, and writes a
// self-delimiting encoding of everything that the block wrote to hasher, which must not fail.
func (f *Fleet) EndBlock(hasher io.Writer) Effects { return f.endBlock(hasher, &blockBudget) }

func (f *Fleet) endBlock(hasher io.Writer, available *budget) Effects {
	f.block.budget = available
	f.reviewChangedWorkers()
	f.evictWorkers()
	f.endHolds()
	f.fireTimers()
	f.reconcileServices()
	f.sealBlock(hasher)

	effects := f.block.effects
	effects.TaskChanges = slices.Clone(effects.TaskChanges)
	f.closeBlock()
	return effects
}

// sealBlock updates the totals and the assignments tree for the services and workers that were written, and
// writes the block's records to hasher.
func (f *Fleet) sealBlock(hasher io.Writer) {
	slices.Sort(f.block.effects.ChangedWorkers)
	changed := slices.Compact(f.block.effects.ChangedWorkers)
	f.block.effects.ChangedWorkers = changed
	finishTree := parallel.Start(len(changed) >= minParallelWorkers, func() {
		f.assignments = f.updateSubtree(f.assignments, workerIndexBits, changed)
	})
	for _, index := range f.block.dirtyServices {
		f.sealService(f.editService(index))
	}
	f.directory.Seal(f.block.height)
	f.flushWrites(hasher)
	finishTree()
}

// HasWork reports whether an empty block at the same cluster time would make progress.
func (f *Fleet) HasWork() bool {
	_, timerDue := f.findDueTimer()
	return f.backlog.Len() > 0 || len(f.unreviewed) > 0 || f.findEvictableWorker() != nil || timerDue
}

// Summarize returns the counts of services, workers and tasks.
func (f *Fleet) Summarize() *api.FleetSummary {
	_, timerDue := f.findDueTimer()
	unfinished := int(f.totals.services.unfinished) + f.unreviewed.Count() + countIf(timerDue)
	if !f.areEvictionsPaused() {
		unfinished += f.evictionQueue.Len()
	}
	return f.addTaskCounts(&api.FleetSummary{
		Services:       uint64(f.servicesByName.Len()),
		Workers:        uint64(f.workers.Len()),
		DownWorkers:    uint64(f.totals.downWorkers),
		UnfinishedWork: uint64(unfinished),

		ContainerWorkers: uint64(f.countContainerWorkers()),
	})
}

// PrepareRestore adapts the state of a backup to a new cluster. It skips the task IDs that the old cluster may have
// used after the backup, and keeps every assignment, so that no task restarts.
func (f *Fleet) PrepareRestore() {
	f.taskSequence += restoreSequenceStep
	f.beginRestoreRecovery()
}

func (f *Fleet) emitEvent(action, target, message string) {
	f.block.effects.Events = append(f.block.effects.Events, Event{Action: action, Target: target, Message: message})
}

// BeginCommand names the signer of the operations that follow, for the causes of their task changes.
func (f *Fleet) BeginCommand(signer string) {
	if !f.isLevel1() {
		f.block.signer = signer
	}
}

// acceptCommand adds a command's allowance to the budget, and returns the cause of its direct effects.
func (f *Fleet) acceptCommand(commandID certificate.Hash) *api.Cause {
	// One command may hold many operations, and each arrives here.
	f.block.commandCount = min(f.block.commandCount+1, statepb.MaxPayloadCommands)
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_COMMAND, CommandId: commandID[:], Signer: f.block.signer}
}

func isDirect(cause *api.Cause) bool { return cause.GetKind() == api.CauseKind_CAUSE_KIND_COMMAND }

// deferCause returns the cause of a change that has had to wait for a task, a timer or capacity.
func deferCause(cause *api.Cause) *api.Cause {
	if !isDirect(cause) {
		return cause
	}
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_CONTINUATION, CommandId: cause.GetCommandId(), Signer: cause.GetSigner()}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
