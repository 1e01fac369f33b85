// Package orchestrator decides when tasks start and stop. Package scheduler decides where.
//
// A block runs as Fork, BeginBlock, any number of operations and status updates, and EndBlock. Operations, such as
// ScaleService, change only the desired state. EndBlock reconciles the tasks with it, within a budget, and queues what
// is left. Start reading at reconcileService, which lists the steps for one service.
//
// The steps belong to controllers, from the top down:
//
//	workerController    drains, evictions and freed capacity (reconcile_worker.go, eviction.go, recovery.go, waiters.go, timeout.go)
//	replicaController   scaling, restarts and moves (fill.go, scale_down.go, move.go, global.go)
//	rolloutController   rolling updates and rollbacks (rollout.go, batch.go, hold.go, canaries.go)
//	taskController      the start and the stop of one task (task.go)
//	revisionController  the desired spec and replica count (revision.go, resize.go)
//
// preemption.go stops tasks for replicas of a higher priority. job_runs.go starts and ends the runs of jobs.
// volume_rules.go has the interface to the rules that protect data. rules.go lists the other methods that an earlier
// feature level replaces. The replacements are in the files level*.go.
package orchestrator

import (
	"encoding/binary"
	"io"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/validity"
)

// Orchestrator is the only writer of one version of the store. It validates operations, applies status updates, and
// runs the controllers. All that outlasts a block is in the store.
type Orchestrator struct {
	store     *store.Store
	scheduler scheduler.Scheduler
	// signer is that of the command that is executing.
	signer string
	// reportLagMs is the argument of the last SetReportLag.
	reportLagMs int64
	// scanCost is the next result of TakeScanCost.
	scanCost int

	// volumes is the result of selectVolumeRules. The controllers call it, and it calls them.
	volumes volumeRules
	// rules, and the field of that name in each controller, is set by selectRules.
	rules orchestratorRules

	// Each of these uses only those that precede it.
	effects   effectRecorder
	work      workQueue
	revisions revisionController
	tasks     taskController
	rollouts  rolloutController
	replicas  replicaController
	workers   workerController
}

// New returns the orchestrator of st, which must be outside a block.
func New(st *store.Store) *Orchestrator {
	o := &Orchestrator{store: st, scheduler: scheduler.New(st)}
	o.connectControllers()
	return o
}

// Store returns the version that o writes.
func (o *Orchestrator) Store() *store.Store { return o.store }

// Fork returns an orchestrator that continues the current block, if any, on a fork of the store. The rules of
// Store.Fork apply.
func (o *Orchestrator) Fork() *Orchestrator {
	forked := o.store.Fork()
	fork := &Orchestrator{store: forked, scheduler: o.scheduler.Fork(forked), signer: o.signer, reportLagMs: o.reportLagMs, effects: o.effects, work: o.work}
	fork.connectControllers()
	return fork
}

// connectControllers points each controller at the store and at the other controllers of o.
func (o *Orchestrator) connectControllers() {
	st, sc, effects, work, revisions, tasks := o.store, &o.scheduler, &o.effects, &o.work, &o.revisions, &o.tasks
	effects.store, work.store, o.volumes = st, st, o.selectVolumeRules()
	o.revisions = revisionController{store: st, work: work, volumes: o.volumes}
	o.tasks = taskController{store: st, effects: effects, work: work, revisions: revisions, volumes: o.volumes}
	o.rollouts = rolloutController{store: st, scheduler: sc, effects: effects, work: work, revisions: revisions, tasks: tasks, volumes: o.volumes}
	o.replicas = replicaController{store: st, scheduler: sc, work: work, tasks: tasks, rollouts: &o.rollouts, volumes: o.volumes}
	o.workers = workerController{
		store: st, scheduler: sc, effects: effects, work: work, revisions: revisions, tasks: tasks, replicas: &o.replicas, reportLagMs: &o.reportLagMs,
	}
	o.selectRules()
}

// BeginBlock starts the block at height, and advances the clocks to clusterTimeMs.
func (o *Orchestrator) BeginBlock(height uint64, clusterTimeMs int64) {
	o.store.Block.Height, o.work.initialQueueSequence = height, o.store.Queues.Sequence
	o.work.previousClockMs, o.work.previousEvictionCredit = o.store.ClockMs, o.store.EvictionCredit
	if o.IsPaused() {
		o.store.TimeMs = max(o.store.TimeMs, clusterTimeMs)
	} else if clusterTimeMs > o.store.TimeMs {
		stepMs := min(clusterTimeMs-o.store.TimeMs, maxClockStepMs)
		hasManagerOutageEnded := clusterTimeMs-o.store.TimeMs >= MinManagerOutageMs
		o.store.TimeMs, o.store.ClockMs = clusterTimeMs, o.store.ClockMs+stepMs
		o.workers.refillEvictionCredit(stepMs)
		if hasManagerOutageEnded && o.store.EvictionQueue.Len() > 0 || o.store.AreEvictionsPaused() {
			o.workers.rules.beginRecovery()
		}
	}
}

// EndBlock fires the timers, and reconciles within the block's budget. It adds jobs that update the assignments tree,
// and write a self-delimiting encoding of everything that the block wrote to hasher, which must not fail.
func (o *Orchestrator) EndBlock(jobs *parallel.Group, hasher io.Writer) Effects {
	return o.endBlock(jobs, hasher, getBlockBudget(o.store))
}

func (o *Orchestrator) endBlock(jobs *parallel.Group, hasher io.Writer, available *budget) Effects {
	o.work.budget = available
	if o.IsPaused() {
		o.postponeReconciliation()
	} else {
		o.reconcileFleet()
	}

	effects := Effects{ChangedWorkers: o.store.SealBlock(jobs, hasher), TaskChanges: o.effects.takeTaskChanges(), Events: o.effects.events}
	o.scheduler.ReleaseMemory()
	o.signer = ""
	o.effects, o.work = effectRecorder{store: o.store}, workQueue{store: o.store}
	return effects
}

// reconcileFleet runs the steps at the end of a block that a pause suspends.
func (o *Orchestrator) reconcileFleet() {
	o.advanceClaims()
	o.store.AdvanceRouteScan()
	o.workers.advancePeerScan(nil)
	o.workers.reconcileChangedWorkers()
	o.workers.evictWorkers()
	if !o.store.IsAwaitingStatus() {
		o.workers.rules.checkTimeouts()
	}
	o.volumes.advance()
	o.rollouts.endHolds()
	o.fireTimers()
	o.queueDueJobs()
	o.reconcileServices()
	o.advanceSweep()
}

// HasWork reports whether an empty block at the same cluster time would make progress.
func (o *Orchestrator) HasWork() bool {
	if o.IsPaused() {
		return false
	}
	_, jobDue := o.findDueJob()
	_, timerDue := o.store.Queues.FindDueTimer(o.store.ClockMs)
	return o.store.Queues.Backlog.Len() > 0 || len(o.store.WorkerSets.Unreconciled) > 0 || o.workers.findEvictableWorker() != nil || timerDue ||
		o.store.Volumes.Scan.IsPending() || o.store.PeerScan != nil || o.volumes.hasWork() || o.hasCompleteClaim() || jobDue ||
		o.store.HasRouteScan()
}

// PrepareRestore adapts the state of a backup to a new cluster. It skips the task IDs that the old cluster may have
// used after the backup, and keeps every running task assigned, so that none restarts.
func (o *Orchestrator) PrepareRestore() {
	o.store.TaskSequence += restoreSequenceStep
	o.workers.rules.beginRestoreRecovery()
	o.volumes.beginRestore()
	o.store.RecordRestore()
	o.failJobsAtRestore()
}

// BeginCommand names the signer of the operations that follow, for the causes of their task changes.
func (o *Orchestrator) BeginCommand(signer string) {
	if !o.store.IsLevel1() {
		o.signer = signer
	}
}

// acceptCommand adds a command's allowance to the budget, and returns the cause of its direct effects.
func (o *Orchestrator) acceptCommand(commandID certificate.Hash) *api.Cause {
	// One command may hold many operations, and each arrives here.
	o.work.commandCount = min(o.work.commandCount+1, validity.MaxPayloadCommands)
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_COMMAND, CommandId: commandID[:], Signer: o.signer}
}

// SeparateTaskIDs precedes PrepareRestore. It skips a number of task IDs that depends on clusterID, because two clusters
// can be restored from one backup, and a worker that moves between them tells tasks apart only by their IDs.
func (o *Orchestrator) SeparateTaskIDs(clusterID certificate.Hash) {
	if !o.store.IsBelowLevel4() {
		o.store.TaskSequence += binary.BigEndian.Uint64(clusterID[:]) % restoreSequenceRange
	}
}
