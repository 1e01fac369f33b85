// Package orchestrator decides when tasks start and stop. Package scheduler decides where.
//
// A block runs as Fork, BeginBlock, any number of operations and status updates, and EndBlock. Operations, such as
// ScaleService, change only the desired state. EndBlock reconciles the tasks with it, within a budget, and queues what
// is left. Start reading at reconcileService, which lists the steps for one service.
//
// The behavior of feature level 1 is in the files level1*.go, and in branches on Store.IsLevel1.
package orchestrator

import (
	"io"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Orchestrator is the only writer of one version of the store. All that outlasts a block is in the store.
type Orchestrator struct {
	store     *store.Store
	scheduler scheduler.Scheduler
	block     block
}

// New returns the orchestrator of st, which must be outside a block.
func New(st *store.Store) *Orchestrator {
	return &Orchestrator{store: st, scheduler: scheduler.New(st)}
}

// Store returns the version that o writes.
func (o *Orchestrator) Store() *store.Store { return o.store }

// Fork returns an orchestrator that continues the current block, if any, on a fork of the store. The rules of
// Store.Fork apply.
func (o *Orchestrator) Fork() *Orchestrator {
	forked := o.store.Fork()
	return &Orchestrator{store: forked, scheduler: o.scheduler.Fork(forked), block: o.block}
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

// BeginBlock starts the block at height, and advances the clocks to clusterTimeMs.
func (o *Orchestrator) BeginBlock(height uint64, clusterTimeMs int64) {
	o.store.Block.Height, o.block.initialQueueSequence = height, o.store.Queues.Sequence
	if clusterTimeMs > o.store.TimeMs {
		stepMs := min(clusterTimeMs-o.store.TimeMs, maxClockStepMs)
		hasManagerOutageEnded := clusterTimeMs-o.store.TimeMs >= minManagerOutageMs
		o.store.TimeMs, o.store.ClockMs = clusterTimeMs, o.store.ClockMs+stepMs
		o.refillEvictionCredit(stepMs)
		if hasManagerOutageEnded && o.store.EvictionQueue.Len() > 0 || o.store.AreEvictionsPaused() {
			o.beginRecovery()
		}
	}
}

// EndBlock fires the timers, reconciles within the block's budget, updates the assignments tree, and writes a
// self-delimiting encoding of everything that the block wrote to hasher, which must not fail.
func (o *Orchestrator) EndBlock(hasher io.Writer) Effects { return o.endBlock(hasher, &blockBudget) }

// HasWork reports whether an empty block at the same cluster time would make progress.
func (o *Orchestrator) HasWork() bool {
	_, timerDue := o.store.Queues.FindDueTimer(o.store.ClockMs)
	return o.store.Queues.Backlog.Len() > 0 || len(o.store.WorkerSets.Unreconciled) > 0 || o.findEvictableWorker() != nil || timerDue
}

// PrepareRestore adapts the state of a backup to a new cluster. It skips the task IDs that the old cluster may have
// used after the backup, and keeps every assignment, so that no task restarts.
func (o *Orchestrator) PrepareRestore() {
	o.store.TaskSequence += restoreSequenceStep
	o.beginRestoreRecovery()
}

func (o *Orchestrator) emitEvent(action, target, message string) {
	o.block.effects.Events = append(o.block.effects.Events, Event{Action: action, Target: target, Message: message})
}

// BeginCommand names the signer of the operations that follow, for the causes of their task changes.
func (o *Orchestrator) BeginCommand(signer string) {
	if !o.store.IsLevel1() {
		o.block.signer = signer
	}
}

// acceptCommand adds a command's allowance to the budget, and returns the cause of its direct effects.
func (o *Orchestrator) acceptCommand(commandID certificate.Hash) *api.Cause {
	// One command may hold many operations, and each arrives here.
	o.block.commandCount = min(o.block.commandCount+1, statepb.MaxPayloadCommands)
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_COMMAND, CommandId: commandID[:], Signer: o.block.signer}
}

// block holds what lasts only from BeginBlock to EndBlock.
type block struct {
	commandCount int
	budget       *budget
	// signer is that of the command that is executing.
	signer string
	// initialQueueSequence is the sequence number of the backlog at the start of the block.
	initialQueueSequence uint64
	// limit is the cost of the block at which the current step must return.
	limit int

	foregroundServices []foregroundService
	foregroundWorkers  []uint32
	preparedTasks      []uint64
	effects            Effects
	// changeBuffer is the pooled memory of effects.TaskChanges, or nil.
	changeBuffer *[]TaskChange
}

func (o *Orchestrator) endBlock(hasher io.Writer, available *budget) Effects {
	o.block.budget = available
	o.reconcileChangedWorkers()
	o.evictWorkers()
	o.endHolds()
	o.fireTimers()
	o.reconcileServices()

	effects := Effects{ChangedWorkers: o.store.SealBlock(hasher), TaskChanges: o.takeTaskChanges(), Events: o.block.effects.Events}
	o.scheduler.ReleaseMemory()
	o.block = block{}
	return effects
}
